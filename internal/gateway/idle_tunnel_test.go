package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// newSlowlyProbingFixture probes idle tunnels as rarely as a gateway with a data plane does.
func newSlowlyProbingFixture(t *testing.T, inventory config.InventorySpec, policies ...policy.Spec) *fixture {
	t.Helper()
	genesis, err := config.NewGenesis(inventory, policies)
	if err != nil {
		t.Fatal(err)
	}
	f := startFixture(t, genesis, func(options *gateway.Options) { options.IdleProbeInterval = probe.MaxIdleProbeInterval })
	f.RunFor(5 * time.Second)
	return f
}

func TestNewFlowWaitsForAnIdleTunnelThatItsPolicyPrefers(t *testing.T) {
	inventory := configtest.NewInventory(7)
	inventory.Sites[5].Uplinks[lte].Metered = false
	f := newSlowlyProbingFixture(t, inventory, policy.Spec{Name: "backup", Prefer: []policy.Transport{policy.TransportCellular}})
	f.source.Impairments[mpls], f.source.Impairments[lte] = addDelay(20*time.Millisecond), addDelay(100*time.Millisecond)
	f.openSettledFlow(toTarget, "default")
	preferred := f.source.Prober().MonitorPath(mesh.Path{Site: toTarget.Site, Local: lte, Remote: isp})
	f.waitUntil(5*time.Second, "an expired round trip", func() bool { return f.Now.Sub(preferred.LastRoundTripTime()) > mesh.MaxRoundTripAge })
	if path := f.decisions[f.openFlow(toTarget, "backup")].Path; path != preferred.Path {
		t.Errorf("path %+v, expected %+v", path, preferred.Path)
	}
}

// The source loses both of its private lines, and so the relays. The target still hears another site on its own, so it tests no idle tunnel.
func TestTargetOpensItsNATBeforeItsIdleTunnelsTimeOut(t *testing.T) {
	const secondPrivate = lte
	inventory := configtest.NewInventory(7)
	uplink := &inventory.Sites[5].Uplinks[secondPrivate]
	uplink.Name, uplink.Carrier, uplink.Metered = "mpls-2", "mpls", false
	placeCellularUplinkBehindNAT(&inventory.Sites[toTarget.Site-1])
	for offset := time.Duration(0); offset < probe.MaxIdleProbeInterval; offset += 500 * time.Millisecond {
		f := newSlowlyProbingFixture(t, inventory, policy.Spec{Name: "voice", Priority: new(1)})
		f.source.Impairments[isp], f.source.Impairments[secondPrivate] = addDelay(120*time.Millisecond), addDelay(20*time.Millisecond)
		failUplinks(f.target, isp)
		failUplinks(f.Nodes[0], isp, lte)
		failUplinks(f.Nodes[1], isp, lte)
		other := f.Nodes[2]
		if _, err := other.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: other.Config().Policies.ByName("voice")}); err != nil {
			t.Fatal(err)
		}
		id := f.openSettledFlow(toTarget, "default")
		f.RunFor(40*time.Second + offset)
		failUplinks(f.source, mpls, secondPrivate)
		if f.RunFor(mesh.MaxFailoverTime); f.decisions[id].Path.Remote != lte {
			t.Errorf("offset %v: path %+v, expected the cellular uplink of the target", offset, f.decisions[id].Path)
		}
	}
}
