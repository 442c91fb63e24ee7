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
func TestTransfersDoNotFailOverFromATrunkThatShrinks(t *testing.T) {
	const branchCount, trunkRate, shrunkRate = 6, 40 * units.Mbit, 5 * units.Mbit
	bulk := newPortPolicy("bulk", 7, bulkPort)
	bulk.Cost = "1 + 100 * metered_count"
	m := newMesh(t, meshOptions{
		isFlooded: true, extraSiteCount: branchCount - 1, policies: []policy.Spec{bulk},
		editInventory: meterPrivateUplinks,
	})
	m.disableSegmentationOffload()
	line := m.insertLine(m.server, lineRates{trunkRate, trunkRate, lineBuffer}, lineConditions{roundTrip: lineRoundTrip})
	m.startBranches()
	received := new(byteCounter)
	for index, branch := range m.sites[clientSite:] {
		for range 4 {
			sender, receiver := m.connectToServer(branch)
			if index%2 == 0 {
				sender, receiver = receiver, sender
			}
			go func() { _, _ = io.Copy(received, receiver) }()
			go writeUntilClosed(sender)
		}
	}
	countFailovers := func() (count int) {
		for _, branch := range m.sites[clientSite:] {
			count += branch.sumMetrics(`flow_moves_total{reason="path_failed"}`)
		}
		return count
	}
	for range 3 {
		time.Sleep(5 * time.Second)
		line.setRates(lineRates{shrunkRate, shrunkRate, 2 * lineBuffer})
		time.Sleep(4 * time.Second)
		line.setRates(lineRates{trunkRate, trunkRate, lineBuffer})
		t.Logf("%d failovers and %d bytes so far", countFailovers(), received.Load())
	}
	if count := countFailovers(); count != 0 || received.Load() == 0 {
		t.Errorf("%d failovers and %d bytes, expected no failover from a trunk that delivers", count, received.Load())
	}
}
