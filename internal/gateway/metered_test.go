package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/flow"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/policy"
)

// newFixtureWithInventory is newFixture for a mesh with inventory and policies, and equally fast uplinks.
func newFixtureWithInventory(tb testing.TB, inventory config.InventorySpec, policies ...policy.Spec) *fixture {
	tb.Helper()
	genesis, err := config.NewGenesis(inventory, append(policies, policy.Spec{Name: "voice", Priority: new(1)}))
	if err != nil {
		tb.Fatal(err)
	}
	f := &fixture{tb: tb, decisions: make(map[flow.ID]mesh.Decision), Mesh: gatewaytest.NewMesh(tb, genesis)}
	f.source, f.target = f.Nodes[5], f.Nodes[6]
	f.source.OnFlowEvent = func(event flow.Event) {
		f.decisions[event.ID] = event.Decision.Decision
		if event.Kind == flow.EventMoved {
			f.moves = append(f.moves, event)
		}
	}
	f.RunFor(5 * time.Second)
	return f
}

// newModifiedInventory returns the inventory of newFixture with modifySite applied to every site.
func newModifiedInventory(modifySite func(site *config.SiteSpec)) config.InventorySpec {
	inventory := configtest.NewInventory(7)
	for index := range inventory.Sites {
		modifySite(&inventory.Sites[index])
	}
	return inventory
}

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
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "cellular", Transports: []policy.Transport{policy.TransportCellular}})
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
