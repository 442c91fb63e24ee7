package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestTargetOpensItsNATForFailoverWithoutRelays(t *testing.T) {
	for _, isolationTime := range []time.Duration{0, 40 * time.Second} {
		f := newFixtureWithInventory(t, newModifiedInventory(placeCellularUplinkBehindNAT))
		id := f.openSettledFlow(toTarget, "default")
		failUplinks(f.Nodes[0], mpls, isp, lte)
		failUplinks(f.Nodes[1], mpls, isp, lte)
		failUplinks(f.target, mpls, isp, lte)
		f.RunFor(isolationTime)
		failUplinks(f.target, mpls, isp)
		f.waitUntil(3*time.Second, "a failover to the cellular uplink", func() bool { return f.decisions[id].Path.Remote == lte })
	}
}

func TestRestartedTargetOpensItsNATForFailoverWithoutRelays(t *testing.T) {
	f := newFixtureWithInventory(t, newModifiedInventory(placeCellularUplinkBehindNAT))
	id := f.openSettledFlow(toTarget, "default")
	failUplinks(f.Nodes[0], mpls, isp, lte)
	failUplinks(f.Nodes[1], mpls, isp, lte)
	failUplinks(f.target, mpls, isp)
	f.target.Restart(t)
	f.waitUntil(3*time.Second, "a failover to the cellular uplink", func() bool { return f.decisions[id].Path.Remote == lte })
}

func placeCellularUplinkBehindNAT(site *config.SiteSpec) {
	if !site.Relay {
		site.Uplinks[lte].NAT, site.Uplinks[lte].Endpoint = true, netip.AddrPort{}
	}
}

// The flow starts on a path that has just failed, so the target knows no owner. The same fault has taken its relays.
func TestTargetOpensItsNATAsSoonAsItsRelaysAreDown(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
		f := newFixtureWithInventory(t, newModifiedInventory(placeCellularUplinkBehindNAT))
		if err := f.source.Flows().Close(f.Now, f.openFlow(toTarget, "default")); err != nil {
			t.Fatal(err)
		}
		f.RunFor(3*time.Second + offset)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		failUplinks(f.Nodes[1], mpls, isp, lte)
		failUplinks(f.target, mpls, isp)
		id := f.openFlow(toTarget, "voice")
		f.waitUntil(mesh.MaxFailoverTime, "a failover to the cellular uplink", func() bool { return f.decisions[id].Path.Remote == lte })
	}
}
