package estimator

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// A round trip's growth is its excess over the path's mean between these two ages. Flows leave a path within the first.
	minBaselineAge = 3 * time.Second
	maxBaselineAge = 2 * minBaselineAge
	// minQueueDelayMs is the smallest growth that the timestamps resolve.
	minQueueDelayMs = 0.3
	// minStarvedDelayMs exceeds the difference that jitter causes between two traffic classes.
	minStarvedDelayMs = 15
	// The confidence of a queue's bound, as a standard normal score. A false queue costs reports, and a late
	// one overloads a link. The second is likely only while flows are leaving a lossy link.
	steadyQueueScore = 2.2
	lossyQueueScore  = 1.4
	// The histogram's bins widen by a factor of the square root of 2, from minQueueDelayMs to 600 ms.
	binCount = 24
	// A queueGroup keeps the histograms of the last slotCount updates.
	slotCount = 12
)

// histogram counts round trips by growth. Bin 0 has those below minQueueDelayMs.
type histogram [binCount]int32

func (h *histogram) addCounts(other *histogram) {
	for bin, count := range other {
		h[bin] += count
	}
}

func (h *histogram) countSamples() (sampleCount int32) {
	for _, count := range h {
		sampleCount += count
	}
	return sampleCount
}

// queueGroup estimates by how much the queue of a shared link has grown: the median growth
// of the paths that cross it. Unlike a mean, it ignores the delay of a minority of them.
type queueGroup struct {
	slots     [slotCount]histogram
	slotTimes [slotCount]mesh.Time // of the oldest baseline sample; 0 if the slot is empty
	slotIndex int
	estimate  groupEstimate
}

func (g *queueGroup) addGrowth(growthMs float64, oldestTime mesh.Time) {
	bin := 0
	if growthMs >= minQueueDelayMs {
		bin = min(1+int(2*math.Log2(growthMs/minQueueDelayMs)), binCount-1)
	}
	g.slots[g.slotIndex][bin]++
	if slotTime := &g.slotTimes[g.slotIndex]; *slotTime == 0 || oldestTime < *slotTime {
		*slotTime = oldestTime
	}
}

// update recomputes the estimate as the highest lower bound over the runs of newest slots, less hostDelayMs, and starts a new slot.
func (g *queueGroup) update(now mesh.Time, score, hostDelayMs float64) {
	g.estimate = groupEstimate{}
	var total histogram
	oldestTime := now
	for age := range slotCount {
		index := (g.slotIndex + slotCount - age) % slotCount
		if now.Sub(g.slotTimes[index]) >= WindowDuration || g.slotTimes[index] == 0 {
			continue
		}
		total.addCounts(&g.slots[index])
		oldestTime = min(oldestTime, g.slotTimes[index])
		if delayMs := total.boundMedian(score) - hostDelayMs; delayMs > g.estimate.Lower {
			g.estimate = groupEstimate{Interval: Interval{delayMs, delayMs, delayMs}, oldestTime: oldestTime}
		}
	}
	g.slotIndex = (g.slotIndex + 1) % slotCount
	g.slots[g.slotIndex], g.slotTimes[g.slotIndex] = histogram{}, 0
}

// boundMedian returns a lower confidence bound of the median: the order statistic score standard deviations below the middle.
func (h *histogram) boundMedian(score float64) (delayMs float64) {
	sampleCount := h.countSamples()
	rank := float64(sampleCount)/2 - score*math.Sqrt(float64(sampleCount))/2 - float64(h[0])
	if rank <= 0 {
		return 0
	}
	bin := 1
	for ; rank > float64(h[bin]); bin++ {
		rank -= float64(h[bin])
	}
	return minQueueDelayMs * math.Exp2((float64(bin-1)+rank/float64(h[bin]))/2)
}

// GetTrunkQueue returns the growth of the round trips that cross the trunk of a local uplink, or 0, and the time of its oldest sample.
func (e *Estimator) GetTrunkQueue(now mesh.Time, uplink mesh.UplinkIndex) (growthMs float64, oldestTime mesh.Time) {
	if estimate := &e.uplinks[uplink].trunkQueue.estimate; estimate.isValid(now) {
		return estimate.Lower, estimate.oldestTime
	}
	return 0, now
}

// SetDataQueue takes the excess of the queue of a local uplink over its recent minimum. Unlike the growth over a recent mean,
// it persists on a link that keeps filling and draining. It only ranks paths, so it is reported as less than any flow yields to.
func (e *Estimator) SetDataQueue(uplink mesh.UplinkIndex, excessMs float64, oldestTime mesh.Time) {
	// A busy link varies by noiseMs on a healthy day, and reports of that would only add to the probes.
	const noiseMs, maxDelayMs = 2, 9
	excessMs = max(excessMs-noiseMs, 0)
	delayMs := maxDelayMs * excessMs / (excessMs + maxDelayMs)
	e.uplinks[uplink].dataQueue = groupEstimate{Interval: Interval{delayMs, delayMs, delayMs}, oldestTime: oldestTime}
}

// sumBaseline returns the round trips of the baseline period.
func (s *series) sumBaseline(now mesh.Time) (baseline sum, oldestTime mesh.Time) {
	oldestTime = now
	for index := range s.delays {
		existing := &s.buckets[index]
		age := now.Sub(existing.startTime)
		if age < minBaselineAge {
			break
		}
		if age < maxBaselineAge && s.delays[index].roundTrip.count > 0 && now.Sub(existing.oldestTime) < maxReportedAge {
			baseline.add(s.delays[index].roundTrip)
			oldestTime = min(oldestTime, existing.oldestTime)
		}
	}
	return baseline, oldestTime
}

// bypassedQueue is a queue that a path's probes and critical packets overtake, and that its other packets wait in.
type bypassedQueue struct {
	delayMs    float64
	oldestTime mesh.Time
}

// SetBypassedQueue takes by how much the delay and the share of lost packets of the other traffic classes, sent after startTime, exceeded
// those of the probes' class. It counts as growth of the next round trips, so that non-critical flows yield to that queue.
func (p *Path) SetBypassedQueue(startTime mesh.Time, excessDelay time.Duration, excessLoss float64) {
	// A policer drops without delay. Each percent of loss counts as the queue at which one more priority yields.
	const delayMsPerLoss = 1000
	previous := p.bypassedQueue
	p.bypassedQueue = bypassedQueue{delayMs: units.ToMilliseconds(excessDelay) + delayMsPerLoss*excessLoss, oldestTime: startTime}
	p.starvedQueue = groupEstimate{}
	delayMs := min(previous.delayMs, p.bypassedQueue.delayMs)
	if delayMs > minStarvedDelayMs && startTime.Sub(previous.oldestTime) < minBaselineAge {
		p.starvedQueue = groupEstimate{Interval: Interval{delayMs, delayMs, delayMs}, oldestTime: min(startTime, previous.oldestTime)}
		p.estimator.starvationEndTime = startTime.Add(WindowDuration)
	}
}
