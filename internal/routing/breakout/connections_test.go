package breakout_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
)

func TestConnectionsAreBoundedExpireAndReportEachByteOnce(t *testing.T) {
	var table breakout.Connections
	now, address := mesh.Time(time.Hour), netip.MustParseAddr("10.0.0.0")
	countConnections := func() (count int) {
		for cursor := table.Scan(0, func(*breakout.Connection) bool { count++; return true }); cursor != 0; {
			cursor = table.Scan(cursor, func(*breakout.Connection) bool { count++; return count%100 != 0 })
		}
		return count
	}
	for range breakout.MaxConnectionCount + 10 {
		address = address.Next()
		key := mesh.NewConnectionKey(0, uint8(policy.ProtocolUDP), netip.AddrPortFrom(address, 1), netip.AddrPortFrom(targets[0], 1))
		table.Add(now, &breakout.Connection{Key: key}).CountPacket(now, 100, true)
	}
	if count := countConnections(); count != breakout.MaxConnectionCount {
		t.Fatalf("connection count is %d, expected %d", count, breakout.MaxConnectionCount)
	}
	var sentSize uint64
	for endTime := now.Add(40 * time.Second); now < endTime; now = now.Add(breakout.TickInterval) {
		table.Sweep(now)
		for _, usage := range table.TakeUsages() {
			sentSize += usage.SentBytes
		}
	}
	if count := countConnections(); count != 0 || sentSize != 100*breakout.MaxConnectionCount {
		t.Errorf("%d connections remain, and %d bytes were reported", count, sentSize)
	}
}

// P3 and P4 hold for a decision at the last moment at which its selection may be used.
func TestDecisionsRestOnFreshEvidence(t *testing.T) {
	n := newNetwork(t, policy.Spec{}, false)
	var failureTime mesh.Time
	check := func() {
		decision, isSelected := n.selection.Decisions[breakout.Choice{Policy: policy.DefaultID}]
		if decision.MeasurementAge+breakout.MaxSelectionAge > mesh.MaxMeasurementAge {
			t.Fatalf("a decision rests on a sample of age %v", decision.MeasurementAge)
		}
		if isSelected && failureTime != 0 && decision.Reason != mesh.ReasonDefaultPath && n.now.Sub(failureTime)+breakout.MaxSelectionAge > 3*time.Second {
			t.Fatalf("uplink %d is selected %v after all have failed", decision.Path.Local, n.now.Sub(failureTime))
		}
	}
	n.runFor(30*time.Second, check)
	n.deadTargets, failureTime = targets, n.now
	n.runFor(30*time.Second, check)
}
