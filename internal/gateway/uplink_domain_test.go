package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// One remote fault cuts the broadband tunnels from source to all peers but target, which is much further away than they are.
// The first request to target is lost.
func TestOneRemoteFaultMarksNoUplinkDown(t *testing.T) {
	type trunk struct{ region, carrier string }
	sourceTrunk := trunk{"west", "isp"}
	for _, testCase := range []struct {
		name        string
		peerTrunks  []trunk
		targetTrunk trunk
	}{
		{"remote carrier", []trunk{{"east", "isp-b"}, {"north", "isp-b"}}, trunk{"east", "isp"}},
		{"remote trunk", []trunk{{"east", "isp"}}, trunk{"north", "isp"}},
		{"remote trunk in the region of target", []trunk{{"east", "isp"}}, trunk{"east", "isp-b"}},
		{"core", []trunk{{"east", "isp"}, {"east", "isp-b"}}, trunk{"north", "isp"}},
		{"local trunk", []trunk{{"east", "isp"}, {"north", "isp-b"}}, sourceTrunk},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			inventory := configtest.NewInventory(15)
			inventory.Carriers = append(inventory.Carriers, config.CarrierSpec{
				Name: "isp-b", Network: "internet", Transport: policy.TransportBroadband,
			})
			setTrunk := func(index int, trunk trunk) {
				site := &inventory.Sites[index]
				site.Region, site.Uplinks[isp].Carrier, site.Uplinks = trunk.region, trunk.carrier, site.Uplinks[:lte]
			}
			for index := range config.ReplicaCount {
				inventory.Sites[index].Uplinks = inventory.Sites[index].Uplinks[:isp]
			}
			for index := 7; index < len(inventory.Sites); index++ {
				setTrunk(index, testCase.peerTrunks[index%len(testCase.peerTrunks)])
			}
			setTrunk(5, sourceTrunk)
			setTrunk(6, testCase.targetTrunk)
			for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
				expectDownOnlyAfterUplinkFails(t, newFixtureWithInventory(t, inventory), offset)
			}
		})
	}
}

func expectDownOnlyAfterUplinkFails(t *testing.T, f *fixture, offset time.Duration) {
	t.Helper()
	const targetDelay = 150 * time.Millisecond
	f.target.Impairments[isp] = addDelay(targetDelay)
	nearPeers := f.Nodes[7:]
	for _, node := range nearPeers {
		f.openFlow(mesh.Destination{Site: node.Site.ID}, "default")
	}
	f.openSettledFlow(toTarget, "default")
	f.RunFor(offset)
	hasLostRequest, targetMonitor := false, f.source.Prober().MonitorPath(mesh.Path{Site: toTarget.Site, Local: isp, Remote: isp})
	f.target.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		isLost := !isOutbound && !hasLostRequest && f.source.Prober().GetGroupStatus(targetMonitor).IsLocalSilent
		hasLostRequest = hasLostRequest || isLost
		return targetDelay, isLost
	}
	for _, node := range nearPeers {
		failUplinks(node, isp)
	}
	f.RunFor(3 * time.Second)
	if wasUplinkMarkedDown(f.source, isp) {
		t.Errorf("offset %v: the isp uplink was declared down, although a peer answers on it", offset)
		return
	}
	for _, node := range nearPeers {
		failUplinks(node)
	}
	f.RunFor(mesh.MinDwellTime)
	failUplinks(f.source, isp)
	f.waitUntil(time.Second, "the uplink to be down", func() bool { return wasUplinkMarkedDown(f.source, isp) })
}

func TestUplinkTestWaitsForSlowerTunnelsOfNearestPeers(t *testing.T) {
	inventory := configtest.NewInventory(7)
	for index := range inventory.Sites {
		inventory.Sites[index].Uplinks[lte].Metered = false
	}
	inventory.Sites[5].Uplinks = inventory.Sites[5].Uplinks[:lte]
	inventory.Sites[5].Region = "west"
	for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
		f := newFixtureWithInventory(t, inventory)
		peers := slices.Concat(f.Nodes[:5], f.Nodes[6:])
		for _, node := range peers {
			node.Impairments[lte] = addDelay(300 * time.Millisecond)
		}
		f.source.Impairments[mpls] = addDelay(200 * time.Millisecond) // so that the flow uses isp
		f.RunFor(mesh.MaxMeasurementAge)
		f.openSettledFlow(toTarget, "voice")
		f.RunFor(offset)
		for _, node := range peers {
			failUplinks(node, isp)
		}
		f.RunFor(3 * time.Second)
		if wasUplinkMarkedDown(f.source, isp) {
			t.Errorf("offset %v: the isp uplink was declared down, although every peer answers on it", offset)
		}
	}
}
