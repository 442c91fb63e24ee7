package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// onsetDelay is the queue that begins an episode of congestion. It is above every delay target, so a healthy path is silent.
	onsetDelay = 20 * time.Millisecond
	// onsetLoss is the loss that begins an episode: the tightest limit that an SLA commonly has.
	onsetLoss = 0.005
	// reportedLoss is the least loss that an episode reports. The senders hold a policer below onsetLoss only if they hear of less.
	reportedLoss = onsetLoss / 4
	// onsetPeriodCount consecutive periods distinguish congestion from one step of the delay or one outage, which can span two.
	onsetPeriodCount = 3
	// surgeFactor is the growth of a path's packet rate that can explain a step of its delay.
	surgeFactor = 1.5
	// episodeTimeout ends an episode without a report. It outlasts the senders' pause between two tests of a link's rate.
	episodeTimeout = 15 * time.Second

	// maxToleratedDelay covers the variation of a radio link. A longer delay that did not respond is a change of route.
	maxToleratedDelay = 50 * time.Millisecond
	// Delay and loss that did not respond are tolerated for a time that doubles between these bounds. Then the senders try again.
	minToleranceDuration = 30 * time.Second
	maxToleranceDuration = 4 * time.Minute

	// lossMemory and rateMemory are the time constants of the mean loss and the mean packet rate.
	lossMemory = time.Second
	rateMemory = 3 * time.Second
	// minLossMemoryCount packets extend lossMemory on a thin path. Light random loss would otherwise seem to come and go.
	minLossMemoryCount = 500
	// Loss has ended once the mean loss predicts maxAvoidedLossCount losses where there were none. That is chance once in 400 times.
	maxAvoidedLossCount = 6
	// deviationGain is the weight of one period in the mean deviation.
	deviationGain = 0.2
)

// detector decides whether the inbound direction of a path is congested. The zero value has seen no packet.
type detector struct {
	periodCounter
	baseline   windowedMinimum
	smoothed   smoothedTransit
	deviation  time.Duration // of one packet's delay
	queueDelay time.Duration // a lower bound, in the latest period

	packetRate               float64   // the mean, per second
	loss                     lossCount // decayed by lossMemory
	losslessPacketCount      float64   // since the latest period with loss
	delayedCount, lossyCount int       // the consecutive periods above onsetDelay, and with loss

	episodeEndTime mesh.Time
	overload       overload
	hasResponded   bool // an overload of this episode has improved or ended, so the limits are of use

	toleratedLoss     float64
	toleratedDelay    time.Duration // does not begin an episode
	toleranceEndTime  mesh.Time
	toleranceDuration time.Duration
}

func (d *detector) isCongested(now mesh.Time) bool { return now < d.episodeEndTime }

// judgePeriod returns the report of latest, and whether to send it. probeFloor may be nil.
func (d *detector) judgePeriod(latest period, probeFloor *windowedMinimum, isGroupCongested bool) (wire.CongestionReport, bool) {
	now := latest.endTime
	report := wire.CongestionReport{Period: latest.duration, PreviousQueueDelay: d.queueDelay}
	isOnset := d.addPeriod(latest, probeFloor)
	report.QueueDelay = d.queueDelay

	isActive := isOnset || d.isCongested(now) || isGroupCongested && now >= d.toleranceEndTime
	isLossy := isActive && d.loss.getBound(0) > d.toleratedLoss+reportedLoss
	wasOverloaded := d.overload.progressTime != 0
	if d.overload.addPeriod(latest, d.queueDelay, isLossy) {
		d.adoptBaseline(now, probeFloor)
		return wire.CongestionReport{IsUnresponsive: true}, isActive && !d.hasResponded
	}
	d.hasResponded = isActive && (d.hasResponded || d.overload.hasImproved || wasOverloaded && d.overload.progressTime == 0)
	if isLossy {
		report.Loss = max(latest.getBound(0)-d.toleratedLoss, 0)
	}
	isDue := isActive && d.queueDelay > delayTargets[mesh.PriorityCount-1] || report.Loss > 0
	if isOnset || isDue {
		d.episodeEndTime = now.Add(episodeTimeout)
	}
	return report, isDue
}

// addPeriod updates the estimates, and reports whether they can begin an episode. A
// step or a spike of the delay cannot, unless the path's own packets may have caused it.
func (d *detector) addPeriod(latest period, probeFloor *windowedMinimum) (isOnset bool) {
	previousDelay := d.queueDelay
	noise := d.updateQueueDelay(latest, probeFloor)
	d.updateLoss(latest)
	hasSurged := d.updatePacketRate(latest)
	isGrowing := d.queueDelay > previousDelay+noise
	hasLoss := d.loss.getBound(-1) > d.toleratedLoss+onsetLoss
	// The periods of a thin path are longer than a spike.
	isFull := hasLoss && d.lossyCount > 1 && (d.delayedCount >= onsetPeriodCount || d.delayedCount > 1 && latest.duration > 2*controlInterval)
	return isFull || d.delayedCount > 0 && hasSurged || d.delayedCount >= onsetPeriodCount && isGrowing ||
		d.lossyCount >= onsetPeriodCount && hasLoss
}

// updateQueueDelay returns the change of the queue delay that jitter can explain.
func (d *detector) updateQueueDelay(latest period, probeFloor *windowedMinimum) (noise time.Duration) {
	if latest.delayCount == 0 {
		d.queueDelay, d.delayedCount = 0, 0
		return 0
	}
	if d.baseline.isExpired(latest.endTime) {
		d.deviation, d.smoothed = latest.deviation, smoothedTransit{}
	}
	d.deviation += scaleDuration(latest.deviation-d.deviation, deviationGain)
	// The minimum of a few hundred means is about three standard errors below their expectation.
	standardError := scaleDuration(d.deviation, 1/math.Sqrt(latest.delayCount))
	d.baseline.addSample(latest.endTime, latest.meanTransit.add(3*standardError))
	// The margin of one short period would hide a queue of that size on a thin path with much jitter.
	d.smoothed.addSamples(latest.meanTransit, latest.delayCount)
	d.baseline.addSample(latest.endTime, d.smoothed.mean.add(scaleDuration(d.deviation, 2/math.Sqrt(d.smoothed.count))))
	excess := d.baseline.getExcess(latest.meanTransit)
	if probeFloor != nil && !probeFloor.isExpired(latest.endTime) {
		excess = max(excess, probeFloor.getExcess(latest.meanTransit)-3*d.deviation)
	}
	d.queueDelay = max(excess-standardError/2, 0)
	d.delayedCount++
	if d.queueDelay <= onsetDelay+d.toleratedDelay+standardError {
		d.delayedCount = 0
	}
	return time.Millisecond + 4*standardError
}

func (d *detector) updateLoss(latest period) {
	retention := math.Exp(-min(latest.duration.Seconds()/lossMemory.Seconds(), latest.expectedCount/minLossMemoryCount))
	d.loss = lossCount{d.loss.expectedCount * retention, d.loss.lostCount * retention}
	d.loss.add(latest.lossCount)
	if latest.lostCount > 0 {
		d.lossyCount, d.losslessPacketCount = d.lossyCount+1, 0
	} else {
		d.lossyCount, d.losslessPacketCount = 0, d.losslessPacketCount+latest.expectedCount
	}
	if d.losslessPacketCount*d.loss.getBound(0) > maxAvoidedLossCount {
		d.loss.expectedCount, d.loss.lostCount = min(d.loss.expectedCount, d.losslessPacketCount), 0
	}
	d.toleratedLoss = min(d.toleratedLoss, d.loss.getBound(2))
	if latest.endTime >= d.toleranceEndTime {
		d.toleratedLoss, d.toleratedDelay = 0, 0
	}
}

// updatePacketRate reports whether the rate of latest is a surge.
func (d *detector) updatePacketRate(latest period) bool {
	usualCount := d.packetRate * latest.duration.Seconds()
	heldCount := d.packetRate * d.queueDelay.Seconds() // a spike of the delay releases these together
	d.packetRate += (latest.packetCount - usualCount) / max(rateMemory, latest.duration).Seconds()
	return latest.packetCount > surgeFactor*(usualCount+heldCount)+minPeriodPacketCount
}

// adoptBaseline accepts the delay and the loss of its overload as those of the path.
func (d *detector) adoptBaseline(now mesh.Time, probeFloor *windowedMinimum) {
	if now.Sub(d.toleranceEndTime) > minToleranceDuration {
		d.toleranceDuration = 0
	}
	d.toleranceDuration = min(max(2*d.toleranceDuration, minToleranceDuration), maxToleranceDuration)
	d.toleratedLoss, d.toleranceEndTime = d.overload.late.getBound(1), now.Add(d.toleranceDuration)
	d.loss = d.overload.late
	if d.queueDelay > delayTargets[firstLimitedPriority] {
		d.toleratedDelay = min(max(d.toleratedDelay, d.overload.queueDelay), maxToleratedDelay)
		d.baseline, d.queueDelay, d.delayedCount = windowedMinimum{}, 0, 0
		if probeFloor != nil {
			*probeFloor = windowedMinimum{}
		}
	}
	d.overload = overload{}
	if !d.hasResponded {
		d.episodeEndTime = 0
	}
}
