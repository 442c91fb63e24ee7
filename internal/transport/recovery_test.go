package transport

import (
	"testing"
	"time"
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
