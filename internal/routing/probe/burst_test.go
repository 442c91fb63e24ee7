package probe

import (
	"testing"
	"time"
)

func TestBurstsShrinkOnASlowPath(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]int{
		0: burstProbeCount, 100 * time.Millisecond: burstProbeCount, 280 * time.Millisecond: 4, 3 * time.Second: 1,
	} {
		var monitor Monitor
		monitor.roundTrip = roundTrip
		if size := monitor.getBurstSize(); size != expected {
			t.Errorf("round trip %v: bursts of %d probes, expected %d", roundTrip, size, expected)
		}
	}
}
