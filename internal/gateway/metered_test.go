package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestCellularIsUsedWhenItsKeepaliveTargetsHaveFailed(t *testing.T) {
	f := newFixture(t)
	for _, node := range f.Nodes {
		failUplinks(node, isp)
	}
	failUplinks(f.target, mpls, isp)
	f.RunFor(20 * time.Second)
	f.expectDecision(f.openFlow(toTarget, "direct"), lte, mesh.ReasonDefaultPath)
}

func TestMeteredUplinkIsUsedAgainAfterKernelLinkFlap(t *testing.T) {
	f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[lte:] }))
	for _, isPresent := range []bool{false, true} {
		f.source.SetUplinkPresent(f.Now, 0, isPresent)
		f.RunFor(3 * time.Second)
	}
	f.expectDecision(f.openFlow(toTarget, "voice"), 0, mesh.ReasonDefaultPath)
}

func TestMeshWithoutRelaysPlacesFlowOnLastUplink(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Second, 13 * time.Second} {
		f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = false }))
		failUplinks(f.source, mpls, isp)
		f.RunFor(outage)
		f.expectDecision(f.openFlow(toTarget, "voice"), lte, mesh.ReasonDefaultPath)
	}
}

func TestDefaultOrderIncludesMeteredSecondChoice(t *testing.T) {
	order := []policy.Transport{policy.TransportPrivate, policy.TransportCellular, policy.TransportBroadband}
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "cellular-second", DefaultPath: order})
	failUplinks(f.target, mpls)
	f.expectDecision(f.openFlow(toTarget, "cellular-second"), lte, mesh.ReasonDefaultPath)
}

func TestExpiredMeteredPathDoesNotKeepPeerReachable(t *testing.T) {
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{
		Name: "cellular", Transports: []policy.Transport{policy.TransportCellular},
	})
	if err := f.source.Flows().Close(f.Now, f.openFlow(toTarget, "cellular")); err != nil {
		t.Fatal(err)
	}
	f.RunFor(20 * time.Second)
	expectedCount := f.source.GetStatus(f.Now).ReachablePeerCount - 1
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(5 * time.Second)
	if count := f.source.GetStatus(f.Now).ReachablePeerCount; count != expectedCount {
		t.Errorf("%d reachable peers, expected %d", count, expectedCount)
	}
}
