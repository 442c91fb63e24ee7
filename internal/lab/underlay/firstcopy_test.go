package underlay

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func newLinkQuality(delayMs, stddevMs, loss float64) OneWayQuality {
	return OneWayQuality{Delay: time.Duration(delayMs * 1e6), Variance: square(stddevMs * 1e6), MeanDelivery: 1 - loss, Delivery: 1 - loss}
}

// sampleFirstCopy sends packets across shared and then across both of branches, and measures the first copy of each.
func sampleFirstCopy(shared OneWayQuality, branches [2]OneWayQuality) (loss float64, delay delayDistribution) {
	const packetCount = 200_000
	random := rand.New(rand.NewPCG(1, 0))
	arrivalCount, previous := 0.0, 0.0
	for range packetCount {
		earliest := math.Inf(1)
		for _, branch := range branches {
			if random.Float64() < branch.Delivery {
				earliest = min(earliest, float64(branch.DrawDelay(random)))
			}
		}
		if random.Float64() >= shared.Delivery || math.IsInf(earliest, 1) {
			continue
		}
		earliest += float64(shared.DrawDelay(random))
		delay.mean, delay.jitter, previous = delay.mean+earliest, delay.jitter+math.Abs(earliest-previous), earliest
		arrivalCount++
	}
	return 1 - arrivalCount/packetCount, delayDistribution{mean: delay.mean / arrivalCount, jitter: delay.jitter / arrivalCount}
}

func TestFirstCopyAgreesWithSampledPackets(t *testing.T) {
	none := newLinkQuality(0, 0, 0)
	for name, testCase := range map[string]struct{ shared, first, second OneWayQuality }{
		"equal paths":        {none, newLinkQuality(20, 2, 0.2), newLinkQuality(20, 2, 0.2)},
		"slow second path":   {none, newLinkQuality(20, 1, 0.05), newLinkQuality(60, 8, 0)},
		"overlapping delays": {none, newLinkQuality(20, 1, 0), newLinkQuality(22, 4, 0)},
		"lossy shared link":  {newLinkQuality(20, 3, 0.1), newLinkQuality(10, 1, 0.2), newLinkQuality(10, 1, 0)},
		"failed first path":  {none, newLinkQuality(20, 1, 1), newLinkQuality(60, 8, 0.1)},
		"no jitter":          {none, newLinkQuality(20, 0, 0.1), newLinkQuality(30, 0, 0.1)},
	} {
		pair := PathPair{First: testCase.shared.Append(testCase.first), Second: testCase.shared.Append(testCase.second), Shared: testCase.shared}
		quality := pair.MeasureFirstCopy()
		loss, delay := 1-quality.MeanDelivery, newDelayDistribution(quality)
		expectedLoss, expected := sampleFirstCopy(testCase.shared, [2]OneWayQuality{testCase.first, testCase.second})
		isClose := math.Abs(loss-expectedLoss) < 0.002 && math.Abs(delay.mean/expected.mean-1) < 0.005 &&
			math.Abs(delay.jitter/expected.jitter-1) < 0.1
		if !isClose {
			t.Errorf("%s: loss %v and delay %+v, expected %v and %+v", name, loss, delay, expectedLoss, expected)
		}
	}
}
