package config_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/units"
)

// drawLoggedEdit returns an edit that release 0.2 could commit, although the review may refuse it today.
func drawLoggedEdit(t *testing.T, random *rand.Rand, current *config.Config) *config.Edit {
	if waiting := current.UnconfirmedEdits(); len(waiting) > 0 && random.IntN(6) == 0 {
		return config.NewExpiry(waiting[random.IntN(len(waiting))].Version)
	}
	name, number, uplink := string(rune('a'+random.IntN(5))), 1+random.IntN(2), []string{"mpls", "isp", "lte", "x", "y"}[random.IntN(5)]
	site, manyUplinks := fmt.Sprint("update site site-", 1+random.IntN(8)), ""
	for index := range 10 {
		manyUplinks += fmt.Sprintf(" uplinks.u%d.nat=true !uplinks.u%[1]d", index)
	}
	texts := []string{
		"create policy " + name, "delete policy " + name, "set policy " + name + " match={} sla={}", "set policy " + name + " cost=latency_ms//2",
		fmt.Sprintf("set policy %s sla.latency=%dms match.dst_ports=%[2]d", name, number), fmt.Sprintf("update policy %s labels.a=%d", name, number),
		site + " !uplinks." + uplink, fmt.Sprintf("%s uplinks.%s.carrier=isp uplinks.%[2]s.capacity=%dMbit", site, uplink, number), site + manyUplinks,
		fmt.Sprintf("set service %s sites=site-%d", name, number),
	}
	draft := config.Edit{ID: "id", Time: time.Unix(0, 0), Operations: configtest.ParseOperations(t, texts[random.IntN(len(texts))])}
	if random.IntN(4) == 0 {
		order := []string{name, string(rune('a' + random.IntN(5)))}
		draft.Operations = append(draft.Operations, config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: order})
	}
	if random.IntN(3) == 0 {
		draft.ConfirmWithin = units.Duration(time.Minute)
	}
	edit, err := current.SignEdit(configtest.OperatorKey(), draft)
	if err != nil {
		t.Fatal(err)
	}
	return edit
}

func TestLogOfSecondReleaseReplaysToTheSameVersions(t *testing.T) {
	const expected = "version 1084, 6 waiting, d88975ece94bc24a2b49330931d923d2" // the result of this test in release 0.2
	current := configtest.WithFeatureLevel(t, configtest.New(t, 8), 3)
	current.MeshID = config.Digest{} // it depends on the level at which the mesh was created
	random, history := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range 1500 {
		if next, err := current.Apply(drawLoggedEdit(t, random, current)); err == nil {
			fmt.Fprintf(history, "%v %s", next.Digest(), config.EncodeUndo(current, next))
			current = next
		}
	}
	if actual := fmt.Sprintf("version %d, %d waiting, %.16x", current.Version, len(current.UnconfirmedEdits()), history.Sum(nil)); actual != expected {
		t.Errorf("result is %q, expected %q", actual, expected)
	}
}
