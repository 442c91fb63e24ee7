package ratecontrol

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// countThrottledSenders returns how many senders have a limit below their demand of priority.
func (n *network) countThrottledSenders(priority int) (count int) {
	for _, s := range n.senders {
		if s.getRate(priority) < s.demand[priority] {
			count++
		}
	}
	return count
}

func TestSlightOverloadSparesHigherPrioritiesAndSmallSenders(t *testing.T) {
	const senderCount = 40
	n := newNetwork(t, senderCount, priorityRates{business: 10 * units.Mbit, backup: 40 * units.Mbit}, usualBuffer)
	n.capacity = 47 * units.Mbit
	result := n.runFor(3 * time.Second)
	businessCount, backupCount := n.countThrottledSenders(business), n.countThrottledSenders(backup)
	if result.badTime > time.Second || businessCount > 0 || backupCount == 0 || backupCount > senderCount*3/4 {
		t.Errorf("bad time %v with %d senders of priority %d and %d of priority %d throttled, expected at most 1s, 0 and 1 to %d",
			result.badTime, businessCount, business, backupCount, backup, senderCount*3/4)
	}
}

func TestThinClassBesideATransferIsNotLimited(t *testing.T) {
	n := newNetwork(t, 1, priorityRates{business: 20 * units.Mbit, backup: 32 * units.Kbit}, usualBuffer)
	n.capacity = 10 * units.Mbit
	n.runFor(2 * time.Second)
	if result := n.runFor(20 * time.Second); result.served[backup] < 0.99 || result.served[business] > 0.5 {
		t.Errorf("outcome %+v, expected all of priority %d and at most half of priority %d", result, backup, business)
	}
}

func TestLimitsOfSmallSendersEndSoonAfterATransientOverload(t *testing.T) {
	n := newNetwork(t, 40, priorityRates{backup: 40 * units.Mbit}, usualBuffer)
	n.capacity = 25 * units.Mbit
	n.runFor(time.Second)
	initialCount := n.countThrottledSenders(backup)
	n.capacity = units.Gbit
	if n.runFor(2500 * time.Millisecond); initialCount == 0 || n.countThrottledSenders(backup) > 0 {
		t.Errorf("%d senders are throttled in the overload and %d after it, expected some and none", initialCount, n.countThrottledSenders(backup))
	}
}
