package transport

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A peer with a single tunnel sends one probe per second, and P6 does not allow waiting for the next.
func TestRestartIsReportedAfterOnePacketDespiteLoss(t *testing.T) {
	for lostPacket, lostIndex := range map[string]int{"initiation": 1, "response": 2, "confirmation": 3} {
		network := newTestNetwork(t)
		network.measureEcho(branchA, pathToBranchB)
		network.getNode(branchB).startProcess()
		network.dropPacket(lostIndex)
		sender := network.getNode(branchA)
		sender.requestEcho(pathToBranchB)
		network.runFor(500 * time.Millisecond)
		if len(sender.restarts) != 1 {
			t.Errorf("%d restarts reported within 500ms after a lost %s, expected 1", len(sender.restarts), lostPacket)
		}
	}
}

func TestRestartedHubContactsNoPeerBehindABacklog(t *testing.T) {
	for name, testCase := range map[string]struct {
		path             mesh.Path
		uptime, waitTime time.Duration
		isDeferred       bool
	}{
		"hub with a backlog":    {branchToHub, 0, maxRecoveryBacklog + 1, true},
		"hub without a backlog": {branchToHub, 0, maxRecoveryBacklog, false},
		"hub after its start":   {branchToHub, maxRecoveryDeferral, maxRecoveryBacklog + 1, false},
		"branch":                {mesh.Path{Site: officeA, Local: 1}, 0, maxRecoveryBacklog + 1, false},
	} {
		n := newConnectedTestNetwork(t, branchA, testCase.path)
		sender, receiver := n.getNode(branchA), n.getNode(testCase.path.Site)
		receiver.startProcess()
		receiver.recordDatagram(n.now, n.now, mesh.Urgent)
		n.now = n.now.Add(testCase.uptime)
		receiver.recordDatagram(n.now, n.now.Add(-testCase.waitTime), mesh.Urgent)
		p := receiver.ensurePeer(n.now, branchA)
		from := arrival{path: testCase.path.Reverse(branchA), source: sender.links[testCase.path.Local].endpoint, time: n.now}
		if receiver.recoverSession(n.now, p, &from); (p.getInitiation() == nil) != testCase.isDeferred {
			t.Errorf("%s: initiation %v, expected a deferral: %v", name, p.getInitiation(), testCase.isDeferred)
		}
		if n.runFor(minRetryInterval); len(sender.restarts) != 1 {
			t.Errorf("%s: %d restarts reported after the backlog, expected 1", name, len(sender.restarts))
		}
	}
}
