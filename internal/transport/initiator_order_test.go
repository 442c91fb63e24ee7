package transport

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDeadRelaysDoNotStarveHandshakeOnPublicTunnel(t *testing.T) {
	for outage := 5 * time.Second; outage < 10*time.Second; outage += 500 * time.Millisecond {
		network := newTestNetwork(t)
		sender, direct := network.getNode(branchA), mesh.Path{Site: relayA}
		paths := []mesh.Path{direct}
		for firstLeg := range allTunnelsBetween(sender.local, network.config.Site(relayB)) {
			for secondLeg := range allTunnelsBetween(network.config.Site(relayB), network.config.Site(relayA)) {
				paths = append(paths, mesh.JoinLegs(firstLeg, secondLeg))
			}
		}
		requestEchoes := func() {
			for _, path := range paths {
				sender.requestEcho(path)
			}
		}
		for _, link := range network.getNode(relayB).links {
			link.isDown = true
		}
		network.filter = func(*testPacket) bool { return false }
		network.runPeriodically(outage, tickInterval, requestEchoes)
		network.filter = nil
		network.runPeriodically(maxRetryInterval+2*roundTrip, tickInterval, requestEchoes)
		if sender.peers.Get(relayA).current == nil {
			t.Errorf("no session after an outage of %v, expected one from the next attempt", outage)
		}
	}
}
