package transport

import (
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
