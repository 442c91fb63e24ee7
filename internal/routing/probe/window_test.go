package probe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestWindowHoldsExactlyTheFreshSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var window Window[int]
	var expected []Entry[int]
	now := mesh.Time(time.Hour)
	for index := range 5000 {
		maxInterval := []time.Duration{20 * time.Millisecond, 2 * time.Second, 15 * time.Second}[index/500%3]
		window.Add(now, now, index)
		expected = append(expected, Entry[int]{now, index})
		now = now.Add(time.Duration(random.Int64N(int64(maxInterval))))
		expected = slices.DeleteFunc(expected, func(entry Entry[int]) bool { return now.Sub(entry.Time) >= WindowDuration })
		if actual := window.Entries(now); !slices.Equal(actual, expected) {
			t.Fatalf("after sample %d: entries %v, expected %v", index, actual, expected)
		}
	}
}

// Soak seed 101: a hub's windows kept up to 2.5 times their capacity after the faults.
func TestWindowReleasesTheCapacityOfBurst(t *testing.T) {
	measureCapacity := func(burstLength int) int {
		var window Window[int]
		now := mesh.Time(time.Hour)
		for range burstLength {
			window.Add(now, now, 0)
		}
		for range 2 * maxWindowLength {
			window.Add(now, now, 0)
			now = now.Add(probeIntervals[RateNormal])
		}
		return cap(window.entries)
	}
	maxCapacity := measureCapacity(0) * 5 / 4
	for burstLength := range maxWindowLength {
		if capacity := measureCapacity(burstLength); capacity > maxCapacity {
			t.Fatalf("capacity %d after a burst of %d samples, expected at most %d", capacity, burstLength, maxCapacity)
		}
	}
}

func TestWindowRarelyAllocatesAtSteadyRate(t *testing.T) {
	for lossRate, maxAllocationCount := range map[float64]float64{0: 0, 0.1: 2} {
		random := rand.New(rand.NewPCG(1, 1))
		for _, interval := range probeIntervals {
			var window Window[int]
			now := mesh.Time(time.Hour)
			allocationCount := testing.AllocsPerRun(10, func() {
				for range maxWindowLength {
					if random.Float64() >= lossRate {
						window.Add(now, now, 0)
					}
					now = now.Add(interval*19/20 + time.Duration(random.Int64N(int64(interval/10))))
				}
			})
			if allocationCount > maxAllocationCount {
				t.Errorf("interval %v, loss rate %v: %v allocations in %d probes, expected at most %v", interval, lossRate, allocationCount, maxWindowLength, maxAllocationCount)
			}
		}
	}
}
