package mesh

import (
	"math"
	"testing"
	"time"
)

func TestTransitFilterShowsAQueueAndHidesAStall(t *testing.T) {
	for _, base := range []uint32{5000, math.MaxUint32 - 5000} {
		var filter TransitFilter
		now := Time(time.Hour)
		receive := func(gap time.Duration, delayUs uint32) (standingDelayUs uint32) {
			now = now.Add(gap)
			filter.AddSample(now, base+delayUs)
			return filter.GetMinimum() - base
		}
		receive(0, 0)
		burst := [...]uint32{receive(time.Second, 1e6), receive(time.Millisecond, 9e5), receive(time.Second/10, 0)}
		if burst != [3]uint32{} {
			t.Errorf("base %d: delays of %v µs after a stall, expected none", base, burst)
		}
		for range 10 {
			receive(10*time.Millisecond, 30_000)
		}
		if delayUs := receive(time.Millisecond, 40_000); delayUs != 30_000 {
			t.Errorf("base %d: delay of %d µs, expected the queue of 30000 µs", base, delayUs)
		}
	}
}
