package e2e

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

// No transfer is fast enough to get a group of its own unasked, and together they use a twelfth of the stated capacity.
func TestParallelTransfersSpreadFromAThrottledLine(t *testing.T) {
	t.Parallel()
	const transferCount, lineRate, timeout = 8, 4 * units.Mbit, time.Minute
	bulk := newPortPolicy("bulk", 7, bulkPort)
	bulk.Cost = "1000 - 25 * latency_ms" // so that they start on "isp"
	m := newMesh(t, meshOptions{policies: []policy.Spec{bulk}, editInventory: func(inventory *config.InventorySpec) {
		for index := range inventory.Sites[clientSite-1].Uplinks {
			inventory.Sites[clientSite-1].Uplinks[index].Capacity = 50 * units.Mbit
		}
	}})
	m.disableSegmentationOffload()
	m.insertLine(m.client, lineRates{lineRate, lineRate, lineBuffer}, lineConditions{roundTrip: lineRoundTrip})
	m.client.shapeUplink("mpls", 100)
	m.startBranches()
	waitUntil(t, "both tunnels to the server", func() bool { return strings.Count(m.runCommand(m.client, "paths "+m.server.getName()), "alive") >= 2 })
	var received byteCounter
	var senders []net.Conn // A queue would send the later connections to the other line from their start.
	for range transferCount {
		sender, receiver := m.connectToServer(m.client)
		senders = append(senders, sender)
		go func() { _, _ = io.Copy(&received, receiver) }()
	}
	for _, sender := range senders {
		go writeUntilClosed(sender)
	}
	// Copies on a standby also raise the rate for a moment, so that alone shows no move.
	flowCounts := map[string]int{}
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		isFast := units.Rate(8*received.Swap(0)) >= 2*lineRate
		clear(flowCounts)
		hasMoved := false
		for _, listed := range m.client.listFlows("bulk") {
			flowCounts[listed.Decision.Path.LocalUplink+" for "+listed.Decision.Reason]++
			hasMoved = hasMoved || listed.Decision.Path.LocalUplink == "mpls"
		}
		if isFast && hasMoved {
			break
		} else if time.Since(startTime) > timeout {
			t.Fatalf("flows %v have not moved and reached twice the line's %v after %v", flowCounts, lineRate, timeout)
		}
	}
	if movedCount := flowCounts["mpls for congestion"]; movedCount == 0 || movedCount == transferCount || flowCounts["mpls for path_failed"] > 0 {
		t.Errorf("flows %v, expected that some but not all of %d have moved to mpls, and none by a failover", flowCounts, transferCount)
	}
}
