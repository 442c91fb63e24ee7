package flow

import (
	"testing"
	"time"
)

func TestBindingsOfOtherPathsFillTheLastEarlyUpdate(t *testing.T) {
	for flowCount, isComplete := range map[int]bool{3: true, 1000: false} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.placementUplink = 1
		for port := range flowCount {
			owner.openFlow(owner.newTupleRequest(remote, uint16(port)))
		}
		network.runFor(time.Second)
		remote.restartWithEarlyBindings(owner)
		if count := remote.inboundCount; count == 0 || (count == flowCount) != isComplete {
			t.Errorf("%d of %d flows on another path are bound, expected as many as one update holds", count, flowCount)
		}
	}
}
