package fleetview

import (
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/fleet"
)

func TestClusterListsTheStateOfEachGateway(t *testing.T) {
	inventory := configtest.NewInventory(10)
	for index := 6; index < 10; index++ {
		site := &inventory.Sites[index]
		site.GatewayOf, site.Region, site.Prefixes = "site-6", "", nil
	}
	inventory.Sites[9].PublicKey = config.PublicKey{}
	active, err := config.NewGenesis(inventory, nil)
	if err != nil {
		t.Fatal(err)
	}
	var answered mesh.SiteSet
	for site := range mesh.SiteID(8) {
		answered.Add(site + 1)
	}
	clusters := Encode(1, &query.Fleet{Config: active, Summary: &fleet.Summary{
		Software:       []fleet.SoftwareSites{{Sites: answered}},
		UnhealthySites: []fleet.SiteDetail{{Site: 7, OutOfSLAFlowCount: 1}, {Site: 8, Problems: []string{"disk"}}},
	}}).Clusters
	var states []string
	for _, cluster := range clusters {
		for _, member := range cluster.Members {
			states = append(states, cluster.Site+" "+member.Gateway+" "+member.State)
		}
	}
	expected := []string{
		"site-6 site-6 healthy", "site-6 site-7 degraded", "site-6 site-8 not_ready", "site-6 site-9 unanswered", "site-6 site-10 planned",
	}
	if !slices.Equal(states, expected) {
		t.Errorf("members %q, expected %q", states, expected)
	}
}
