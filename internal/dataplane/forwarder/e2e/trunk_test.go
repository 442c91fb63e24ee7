package e2e

import (
	"io"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

// The server's "isp" line stands for a trunk that all branches share. Their other uplink is metered, so no flow starts there.
// It runs alone, because a stall of the emulated line lengthens the outage that its overflow causes.
//
// The overflow can take every probe for seconds, and P5 then permits a move on suspicion. The test ends within the dwell time that follows.
func TestTransfersSurviveATrunkThatShrinks(t *testing.T) {
	const branchCount, transferCount, trunkRate, shrunkRate = 6, 4, 40 * units.Mbit, 5 * units.Mbit
	bulk := newPortPolicy("bulk", 7, bulkPort)
	bulk.Cost = "1 + 100 * metered_count"
	m := newMesh(t, meshOptions{
		isFlooded: true, extraSiteCount: branchCount - 1, policies: []policy.Spec{bulk},
		editInventory: meterPrivateUplinks,
	})
	m.disableSegmentationOffload()
	line := m.insertLine(m.server, lineRates{trunkRate, trunkRate, lineBuffer}, lineConditions{roundTrip: lineRoundTrip})
	m.startBranches()
	branches := m.sites[clientSite:]
	received := make([]byteCounter, len(branches))
	for index, branch := range branches {
		for range transferCount {
			sender, receiver := m.connectToServer(branch)
			if index%2 == 0 {
				sender, receiver = receiver, sender
			}
			go func() { _, _ = io.Copy(&received[index], receiver) }()
			go writeUntilClosed(sender)
		}
	}
	for cycle := range 3 {
		time.Sleep(5 * time.Second)
		line.setRates(lineRates{shrunkRate, shrunkRate, 2 * lineBuffer})
		time.Sleep(4 * time.Second)
		line.setRates(lineRates{trunkRate, trunkRate, lineBuffer})
		for index, branch := range branches {
			if received[index].Swap(0) == 0 {
				t.Errorf("cycle %d: the transfers of branch %d delivered nothing", cycle, index)
			}
			moveCount := branch.sumMetrics(`flow_moves_total{reason="path_failed"}`)
			if t.Logf("cycle %d, branch %d: %d failovers so far", cycle, index, moveCount); moveCount > transferCount {
				t.Errorf("cycle %d: %d failovers at branch %d, expected at most one for each of %d transfers", cycle, moveCount, index, transferCount)
			}
		}
	}
}
