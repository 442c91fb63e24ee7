package transport

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestHandshakeThroughARelayIsRepeatedWhenThatRelayAnswers(t *testing.T) {
	n := newTestNetwork(t)
	n.connectHomeRelays()
	branch, relayLink := n.getNode(branchA), n.getNode(relayA).links[0]
	branch.startProcess()
	relayLink.isDown = true
	sendRequests := func() {
		branch.Send(n.now, mesh.Path{Site: branchB, Relay: relayA}, mesh.Urgent, []byte{oneWay})
		branch.requestEcho(mesh.Path{Site: relayB}) // The branch is not isolated.
	}
	attempts := &branch.ensureSetup(n.now, branch.ensurePeer(n.now, branchB)).handshake.backoff
	for attempts.attemptCount < 2*maxBusyAttempts {
		n.runPeriodically(tickInterval, tickInterval, sendRequests)
	}
	n.runFor(tickInterval)
	relayLink.isDown = false
	n.getNode(relayA).Send(n.now, mesh.Path{Site: branchA}, mesh.Urgent, []byte{oneWay})
	if n.runPeriodically(500*time.Millisecond, tickInterval, sendRequests); branch.GetWireVersion(branchB) == 0 {
		t.Error("no session 500ms after the relay became reachable, expected one")
	}
}

func TestClosedTunnelIsSignalledAtOnceWhenItsPeerReturnsThroughARelay(t *testing.T) {
	relayedPath, closedPath := mesh.Path{Site: branchB, Relay: relayA}, mesh.Path{Site: branchB, Local: 1, Remote: 2}
	for outage := 5 * time.Second; outage < 7*time.Second; outage += 400 * time.Millisecond {
		network := newConnectedTestNetwork(t, branchA, relayedPath)
		node := network.getNode(branchA)
		network.filter = func(*testPacket) bool { return false }
		network.runPeriodically(outage, 100*time.Millisecond, func() { node.requestEcho(closedPath) })
		network.filter = nil
		network.measureEcho(branchA, relayedPath)
		network.runPeriodically(400*time.Millisecond, 100*time.Millisecond, func() { node.requestEcho(closedPath) })
		if !slices.ContainsFunc(node.received, func(received receivedMessage) bool { return received.path == closedPath }) {
			t.Errorf("after an outage of %v, no reply on %+v within 400 ms of the peer's return", outage, closedPath)
		}
	}
}

func TestSignalAvoidsTheTunnelOnWhichItsRelayCannotSend(t *testing.T) {
	n := newTestNetwork(t)
	n.connectHomeRelays()
	relay, target, closedPath := n.getNode(relayA), n.getNode(branchB), mesh.Path{Site: branchB, Local: 1, Remote: 2}
	n.getNode(relayB).Transport = nil
	relay.routes[branchB], relay.downPath = []mesh.Path{{Site: branchB}}, closedPath
	n.filter = func(packet *testPacket) bool { return packet.source != relay.links[1].endpoint }
	n.runPeriodically(time.Second, tickInterval, func() {
		target.Send(n.now, mesh.Path{Site: relayA, Local: 2, Remote: 1}, mesh.Urgent, []byte{oneWay})
		n.runFor(tickInterval)
		n.getNode(branchA).requestEcho(closedPath)
	})
	if n.getNode(branchA).GetWireVersion(branchB) == 0 {
		t.Error("no session through the NAT, expected a signal on the relay's private line")
	}
}

func TestSignalWithoutRelaysAvoidsATunnelThatIsDeadOutbound(t *testing.T) {
	livePath, downPath := mesh.Path{Site: branchB}, mesh.Path{Site: branchB, Local: 1, Remote: 1}
	closedPath := mesh.Path{Site: branchB, Local: 1, Remote: 2}
	n := newConnectedTestNetwork(t, branchA, livePath)
	source, target := n.getNode(branchA), n.getNode(branchB)
	n.getNode(relayA).Transport, n.getNode(relayB).Transport = nil, nil
	source.routes[branchB], source.downPath = []mesh.Path{livePath}, downPath
	n.filter = func(packet *testPacket) bool { return packet.destination != target.links[1].endpoint }
	n.runPeriodically(time.Second, 2*tickInterval, func() {
		target.Send(n.now, downPath.Reverse(branchA), mesh.Urgent, []byte{oneWay})
		n.runFor(tickInterval)
		source.requestEcho(closedPath)
	})
	if !slices.ContainsFunc(source.received, func(received receivedMessage) bool { return received.path == closedPath }) {
		t.Errorf("no reply on %+v, expected a signal on the live tunnel", closedPath)
	}
}
