package config_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestInputTakesTheNormalFormOfExistingNames(t *testing.T) {
	const edit = "update site dépôt region=Zürich uplinks.câble.carrier=réseau; " +
		"update service café sites=dépôt,site-1; update policy vidéo priority=1"
	for _, forms := range [][2]norm.Form{{norm.NFC, norm.NFD}, {norm.NFD, norm.NFC}} {
		current := configtest.ApplyText(t, configtest.New(t, 5), forms[0].String(
			"create carrier réseau network=internet transport=broadband; create policy vidéo;"+
				"create site dépôt region=Zürich uplinks.câble.carrier=réseau uplinks.câble.capacity=1Mbit "+unusedKeyField+
				"; create service café sites=dépôt"))
		speller, operations := config.NewSpeller(current), configtest.ParseOperations(t, forms[1].String(edit))
		for index, operation := range operations {
			operations[index] = speller.RespellOperation(operation)
		}
		if expected := configtest.ParseOperations(t, forms[0].String(edit)); fmt.Sprint(operations) != fmt.Sprint(expected) {
			t.Errorf("operations are %+q, expected %+q", operations, expected)
		}
	}
}

func TestInventoryInMixedNormalFormsGivesOneMesh(t *testing.T) {
	meshIDs := map[config.Digest]bool{}
	for _, forms := range [][2]norm.Form{{norm.NFC, norm.NFC}, {norm.NFC, norm.NFD}, {norm.NFD, norm.NFD}} {
		spec := configtest.NewInventory(6)
		spec.Sites[2].Name, spec.Replicas[2] = forms[0].String("dépôt"), forms[1].String("dépôt")
		spec.Sites[0].Region, spec.Sites[5].Region = forms[0].String("Zürich"), strings.ToUpper(forms[1].String("Zürich"))
		config.NewSpeller(nil).RespellInventory(&spec)
		genesis, err := config.NewGenesis(spec, nil)
		if err != nil {
			t.Fatal(err)
		}
		meshIDs[genesis.MeshID] = true
	}
	if len(meshIDs) != 1 {
		t.Errorf("mesh IDs are %v, expected one", meshIDs)
	}
}

func TestRespellingKeepsTheBracketOfAName(t *testing.T) {
	const change = "sites=K\u00f6ln [2]"
	operation := configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "a", change)
	if actual := config.NewSpeller(nil).RespellOperation(operation).Changes[0].String(); actual != change {
		t.Errorf("change is %q, expected %q", actual, change)
	}
}
