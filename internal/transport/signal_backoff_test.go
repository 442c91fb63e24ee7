package transport

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestClosedTunnelIsSignalledAtOnceWhenItsPeerReturns(t *testing.T) {
	openPath, closedPath := mesh.Path{Site: branchB}, mesh.Path{Site: branchB, Local: 1, Remote: 2}
	for outage := 5 * time.Second; outage < 7*time.Second; outage += 400 * time.Millisecond {
		network := newConnectedTestNetwork(t, branchA, openPath)
		node := network.getNode(branchA)
		network.filter = func(*testPacket) bool { return false }
		network.runPeriodically(outage, 100*time.Millisecond, func() { node.requestEcho(closedPath) })
		network.filter = nil
		network.measureEcho(branchA, openPath)
		network.runPeriodically(400*time.Millisecond, 100*time.Millisecond, func() { node.requestEcho(closedPath) })
		if !slices.ContainsFunc(node.received, func(received receivedMessage) bool { return received.path == closedPath }) {
			t.Errorf("after an outage of %v, no reply on %+v within 400 ms of the peer's return", outage, closedPath)
		}
	}
}
