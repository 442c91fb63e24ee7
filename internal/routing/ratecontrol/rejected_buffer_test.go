package ratecontrol

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

// For 10 s, load that no limit controls fills the link by itself, as the tests and the copies of a mass failover can.
// Afterwards limits could drain the buffer, as they do without that load.
func TestFullBufferIsExpectedToStayFullAfterCutsHadNoEffect(t *testing.T) {
	measureBadTime := func(addedLoad units.Rate) time.Duration {
		n := newNetwork(t, 50, priorityRates{voice: 8 * units.Mbit, business: 3 * units.Mbit}, usualBuffer)
		n.capacity, n.foreignLoad = 10*units.Mbit, addedLoad
		n.runFor(10 * time.Second)
		n.foreignLoad = 0
		n.runFor(5 * time.Second)
		return n.runFor(30 * time.Second).badTime
	}
	const maxBadTime = 10 * time.Second
	if badTime := measureBadTime(0); badTime > maxBadTime {
		t.Fatalf("bad time %v without added load, expected at most %v", badTime, maxBadTime)
	}
	var violation error
	if badTime := measureBadTime(3 * units.Mbit); badTime > maxBadTime {
		violation = fmt.Errorf("bad time %v in 30s after the added load has ended, expected at most %v", badTime, maxBadTime)
	}
	knownbug.ExpectFailure(t, 1041, violation)
}
