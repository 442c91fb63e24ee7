package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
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
