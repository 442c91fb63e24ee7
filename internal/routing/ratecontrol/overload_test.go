package ratecontrol

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// watchOverloadEnds returns a function that counts the senders for which the loss is now that of an overload which has ended.
func (n *network) watchOverloadEnds() (countSenders func() int) {
	expiryTimes := make([]mesh.Time, len(n.senders))
	for index, s := range n.senders {
		s.options.OnOverloadEnd = func(_ mesh.Path, expiryTime mesh.Time) { expiryTimes[index] = expiryTime }
	}
	return func() (count int) {
		for index, s := range n.senders {
			if n.readClock(s.clockOffset) < expiryTimes[index] {
				count++
			}
		}
		return count
	}
}

func TestEndOfAnOverloadIsAnnouncedForLessThanAWindow(t *testing.T) {
	const senderCount = 8
	n := newNetwork(t, senderCount, priorityRates{backup: 24 * units.Mbit}, 0)
	countSenders := n.watchOverloadEnds()
	n.capacity = 20 * units.Mbit
	n.runFor(600 * time.Millisecond)
	n.capacity = 40 * units.Mbit
	if n.runFor(time.Second); countSenders() != senderCount {
		t.Errorf("%d senders know that the overload has ended, expected %d", countSenders(), senderCount)
	}
	if n.runFor(mesh.MaxMeasurementAge - time.Second); countSenders() != 0 {
		t.Errorf("%d senders remember the overload after %v, expected none", countSenders(), mesh.MaxMeasurementAge)
	}
}

func TestRandomLossIsNoOverloadThatHasEnded(t *testing.T) {
	n := newNetwork(t, 8, priorityRates{backup: 24 * units.Mbit}, 0)
	countSenders := n.watchOverloadEnds()
	n.randomLoss = 0.05
	n.runFor(4 * time.Second)
	for range 20 {
		if n.runFor(time.Second); countSenders() != 0 {
			t.Fatalf("%d senders take lasting loss for a past overload at %v, expected none", countSenders(), n.now)
		}
	}
}
