package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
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
	// minStandingDuration is longer than a spike, and shorter than the period of the thinnest path.
	minStandingDuration = maxPeriod - controlInterval
	// settlingDuration covers two experiments after a path's first packet.
	settlingDuration = 2 * (lossResponseTimeout + maxPeriod + controlInterval)
	// surgeFactor is the growth of a path's packet rate that can explain a step of its delay.
	surgeFactor = 1.5
	// A like growth of the rate of its flows, by at least minLoadSurge bit/s, explains one for loadSurgeDuration.
	minLoadSurge      = 4e6
	loadSurgeDuration = 2 * time.Second
	// episodeTimeout ends an episode without a report. It outlasts the senders' pause between two tests of a link's rate.
	episodeTimeout = 15 * time.Second
	// verdictCount copies of a verdict are sent, because the loss that it accepts may take one.
	verdictCount = 3

	// maxToleratedDelay covers the variation of a radio link. A longer delay that did not respond is a change of route.
	maxToleratedDelay = 50 * time.Millisecond
	// Delay and loss that did not respond are tolerated for a time that doubles between these bounds. Then the senders try again.
	minToleranceDuration = time.Minute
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
	floor      windowedMinimum // of period.standingTransit
	smoothed   smoothedTransit
	deviation  time.Duration // of one packet's delay
	queueDelay time.Duration // a lower bound, in the latest period
	noise      time.Duration // the change of queueDelay that jitter can explain

	packetRate               float64   // the mean, per second
	loss                     lossCount // decayed by lossMemory
	delayedTime              mesh.Time // the end of the latest period above onsetDelay
	lossTime                 mesh.Time // the end of the latest period with loss
	losslessPacketCount      float64   // since lossTime
	delayedCount, lossyCount int       // the consecutive periods above onsetDelay, and with loss

	standingDuration time.Duration // for which the queue has exceeded onsetDelay
	loadSurgeEndTime mesh.Time
	rise             delayRise
	stalls           stallFilter
	spikes           spikeFilter

	episode      episode
	experiment   experiment
	experimentID uint8
	// verdict is sent unsentVerdictCount more times.
	verdict            wire.CongestionReport
	unsentVerdictCount int

	// rejected is the path's own latest rejection, and inherited that of its risk groups if it applies.
	rejected, inherited rejection

	toleratedLoss     float64
	toleratedDelay    time.Duration // does not begin an episode
	toleranceEndTime  mesh.Time
	toleranceDuration time.Duration
}

// rejection is the delay and the loss that did not respond to an experiment.
type rejection struct {
	time       mesh.Time
	queueDelay time.Duration
	loss       float64
}

// episode is the time in which a path is reported. The zero value has ended.
type episode struct {
	endTime mesh.Time
	// Until policerEndTime, loss without a queue is known to respond, and so is reported without an onset.
	policerEndTime mesh.Time
}

func (d *detector) isCongested(now mesh.Time) bool { return now < d.episode.endTime }

// hasStandingQueue reports whether the delay has been raised for longer than a spike. On a thin path, a slow growth has no onset.
func (d *detector) hasStandingQueue(now mesh.Time) bool {
	return d.standingDuration >= minStandingDuration && now.Sub(d.current.endTime) < maxPeriod
}

// meetsCongestion reports whether the sender gets reports, or would if the episode had begun.
func (d *detector) meetsCongestion(now mesh.Time) bool {
	return now.Sub(d.current.endTime) < maxPeriod && (d.queueDelay > lowestDelayTarget || d.experiment.wasReported)
}

func (d *detector) mayBePoliced(now mesh.Time) bool {
	return now < d.episode.policerEndTime || d.experiment.testsPolicer()
}

// evaluatePeriod returns the report of latest, and whether to send it. probeFloor may be nil.
func (d *detector) evaluatePeriod(latest period, probeFloor *windowedMinimum, group groupState) (wire.CongestionReport, bool) {
	now := latest.endTime
	report := wire.CongestionReport{Period: latest.duration, PreviousQueueDelay: d.queueDelay}
	d.adoptRejection(latest, probeFloor)
	isQueueOnset, isLossOnset := d.addPeriod(latest, probeFloor)
	report.QueueDelay = d.queueDelay

	isPoliced := isLossOnset || d.mayBePoliced(now) || group == groupPoliced && now >= d.toleranceEndTime
	isActive := isPoliced || isQueueOnset || d.isCongested(now) || group != groupHealthy
	// Jitter alone would end each such queue, which would pass for the effect of a cut.
	hasQueue := isActive && d.queueDelay > max(lowestDelayTarget, d.noise)
	isLossy := isPoliced && d.hasExcessLoss() || hasQueue && d.hasOnsetLoss()
	// Outside an episode nobody yields, so the experiment only adopts a step of the delay.
	d.updateExperiment(latest, hasQueue || d.queueDelay > delayTargets[firstLimitedPriority], isLossy)
	if d.experiment.hasTimedOut(now) {
		d.finishExperiment(now, probeFloor)
		return d.takeVerdict()
	}
	if isLossy {
		report.Loss = max(latest.getBound(0)-d.toleratedLoss, 0)
	}
	if isLossOnset || isQueueOnset || hasQueue || report.Loss > 0 {
		d.episode.endTime = now.Add(episodeTimeout)
	}
	if now < d.episode.policerEndTime && report.Loss > 0 {
		d.episode.policerEndTime = d.episode.endTime
	}
	// The senders must not take back their cuts before the experiment has succeeded.
	isDraining := d.experiment.wasReported && d.experiment.wasDelayed
	if !hasQueue && !isDraining && report.Loss == 0 {
		return d.takeVerdict()
	}
	report.ExperimentID, d.unsentVerdictCount, d.experiment.wasReported = d.experimentID, 0, true
	return report, true
}

// adoptRejection tolerates the inherited loss, and takes a delay that is no higher than the inherited one as the baseline.
func (d *detector) adoptRejection(latest period, probeFloor *windowedMinimum) {
	if d.inherited.time == 0 {
		return
	}
	if d.inherited.loss > d.toleratedLoss {
		d.toleratedLoss, d.toleranceEndTime = d.inherited.loss, max(d.toleranceEndTime, d.inherited.time.Add(minToleranceDuration))
	}
	if latest.delayCount > 0 && probeFloor.hasSamples(latest.endTime) &&
		scaleDuration(probeFloor.getExcess(latest.meanTransit)-3*latest.deviation, progressFactor) <= d.inherited.queueDelay {
		d.resetBaselines(probeFloor)
	}
}

// resetBaselines takes the present delay as that of empty queues. probeFloor may be nil.
func (d *detector) resetBaselines(probeFloor *windowedMinimum) {
	d.baseline, d.floor = windowedMinimum{}, windowedMinimum{}
	d.queueDelay, d.delayedCount, d.standingDuration = 0, 0, 0
	if probeFloor != nil {
		*probeFloor = windowedMinimum{}
	}
}

func (d *detector) hasOnsetLoss() bool { return d.loss.getBound(-1) > d.toleratedLoss+onsetLoss }

// hasExcessLoss reports whether a policer is exceeded. The excess must be significant: a line's background loss pauses
// after each lost packet as a policer's does after a cut, so it would confirm a known policer without end.
func (d *detector) hasExcessLoss() bool { return d.loss.getBound(-1) > d.toleratedLoss+reportedLoss }

// updateExperiment adds latest to the running experiment, or to a new one if that has succeeded and the path is still impaired.
func (d *detector) updateExperiment(latest period, isDelayed, isLossy bool) {
	now := latest.endTime
	hasLossFallen := d.experiment.hasLossFallen(now)
	// The last losses of a full buffer are counted after it has drained.
	if hasLossFallen && d.experiment.startTime.Sub(d.delayedTime) > maxPeriod {
		d.episode.policerEndTime = now.Add(episodeTimeout)
	}
	// The senders exceed a known policer by too little for a significant result.
	hasLossPaused := d.toleratedLoss > 0 || now.Sub(d.lossTime) >= responseTimeout/2
	hasLossEnded := now < d.episode.policerEndTime && hasLossPaused && !isLossy && !isDelayed
	hasDrained := d.experiment.hasDrained(d.queueDelay, isDelayed)
	switch {
	case hasDrained && d.experiment.testsPolicer() && isLossy:
		hasDrained, d.experiment.wasDelayed = false, false // The loss remains to be explained.
	// A spike ends before a cut could show, and jitter sustains no queue beyond its noise.
	case hasDrained && (now.Sub(d.experiment.startTime) < minFeedbackDelay || d.noise > lowestDelayTarget && d.experiment.maxSustainedDelay < d.noise):
		d.rejectExperiment(now, &d.experiment, 1)
	}
	isInconclusive := d.experiment.hasTimedOut(now) && d.isVerdictPremature(now)
	hasDelayFallen, previousEpisode := hasDrained || d.experiment.hasDelayFallen(d.queueDelay, d.noise), d.episode
	if (isInconclusive || hasLossFallen && d.experiment.testsFullBuffer()) && !hasDelayFallen { // A rejection of the next one covers both.
		previousEpisode = d.experiment.previousEpisode
	}
	if isInconclusive || hasLossFallen || hasLossEnded || hasDelayFallen {
		d.experiment = experiment{}
	}
	if d.experiment.startTime == 0 && (isDelayed || isLossy && latest.lostCount > 0) {
		d.experiment = experiment{startTime: now, previousEpisode: previousEpisode}
		d.experimentID = d.experimentID%wire.MaxExperimentID + 1
	}
	if d.experiment.startTime != 0 {
		d.experiment.wasDelayed, d.experiment.wasLossy = d.experiment.wasDelayed || isDelayed, d.experiment.wasLossy || isLossy
		d.experiment.addPeriod(latest, d.queueDelay, d.noise)
	}
}

// isVerdictPremature reports whether other load may have replaced what the senders cut. A longer route
// does not keep growing, and when many sites have just failed over to a link, their tests fill its buffer.
func (d *detector) isVerdictPremature(now mesh.Time) bool {
	isGrowing := d.queueDelay-d.experiment.midwayDelay > max(delayTargets[policy.DefaultPriority], d.noise)
	isOverflowing := d.experiment.testsFullBuffer() && d.experiment.late.getBound(0) > collapseLoss
	return isGrowing || isOverflowing && now.Sub(d.silenceEndTime) < settlingDuration
}

// rejectExperiment ends the effects of the latest experiment, at the sender with sendCount copies of a verdict.
func (d *detector) rejectExperiment(now mesh.Time, rejected *experiment, sendCount int) {
	if !rejected.wasReported {
		return
	}
	d.episode, d.unsentVerdictCount = rejected.previousEpisode, sendCount
	d.verdict = wire.CongestionReport{ExperimentID: d.experimentID, IsUnresponsive: true, EndsLimits: !d.isCongested(now)}
}

func (d *detector) takeVerdict() (verdict wire.CongestionReport, isDue bool) {
	if d.unsentVerdictCount == 0 {
		return wire.CongestionReport{}, false
	}
	d.unsentVerdictCount--
	return d.verdict, true
}

// addPeriod updates the estimates, and reports whether they can begin an episode. A
// step or a spike of the delay cannot, unless the path's own packets may have caused it.
func (d *detector) addPeriod(latest period, probeFloor *windowedMinimum) (isQueueOnset, isLossOnset bool) {
	previousDelay, previousRate := d.queueDelay, d.packetRate
	d.noise = d.updateQueueDelay(latest, probeFloor)
	hasLoadSurged := latest.endTime < d.loadSurgeEndTime
	hasSurged := d.updatePacketRate(latest) || hasLoadSurged
	isStep := d.rise.addPeriod(latest, previousRate, d.spikes.previousDelay, d.queueDelay, d.noise)
	followsSilence := latest.endTime.Add(-latest.duration) <= d.silenceEndTime
	if filtered := d.spikes.filterDelay(latest, d.queueDelay, d.noise, hasSurged || followsSilence); filtered != d.queueDelay {
		d.queueDelay, d.delayedCount, d.standingDuration = filtered, 0, 0
	}
	if isStep && !hasLoadSurged && !d.isCongested(latest.endTime) {
		d.resetBaselines(probeFloor)
	}
	d.updateLoss(latest)
	isGrowing := d.queueDelay > previousDelay+d.noise
	hasLoss := d.hasOnsetLoss()
	// The periods of a thin path are longer than a spike.
	isFull := hasLoss && d.lossyCount > 1 && (d.delayedCount >= onsetPeriodCount || d.delayedCount > 1 && latest.duration > 2*controlInterval)
	return isFull || d.delayedCount > 0 && hasSurged || d.delayedCount >= onsetPeriodCount && isGrowing,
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
	if probeFloor.hasSamples(latest.endTime) {
		excess = max(excess, probeFloor.getExcess(latest.meanTransit)-3*d.deviation)
	}
	d.queueDelay = max(excess-standardError/2, 0)
	if latest.standingTransit != 0 {
		d.queueDelay = min(d.queueDelay, d.updateStandingDelay(latest, probeFloor))
	}
	d.delayedCount++
	d.standingDuration += latest.duration
	if d.queueDelay <= onsetDelay+d.toleratedDelay {
		d.standingDuration = 0
	}
	if d.queueDelay <= onsetDelay+d.toleratedDelay+standardError {
		d.delayedCount = 0
	} else {
		d.delayedTime = latest.endTime
	}
	return time.Millisecond + 4*standardError
}

// updateStandingDelay returns the queue that all of the latest packets met. Stalls of a host or a link raise only the mean.
func (d *detector) updateStandingDelay(latest period, probeFloor *windowedMinimum) time.Duration {
	d.floor.addSample(latest.endTime, latest.standingTransit)
	excess := d.floor.getExcess(latest.standingTransit)
	if probeFloor.hasSamples(latest.endTime) {
		excess = max(excess, probeFloor.getExcess(latest.standingTransit))
	}
	return excess
}

func (d *detector) updateLoss(latest period) {
	retention := math.Exp(-min(latest.duration.Seconds()/lossMemory.Seconds(), latest.expectedCount/minLossMemoryCount))
	d.loss = lossCount{d.loss.expectedCount * retention, d.loss.lostCount * retention}
	d.loss.add(latest.lossCount)
	if latest.lostCount > 0 {
		d.lossyCount, d.losslessPacketCount, d.lossTime = d.lossyCount+1, 0, latest.endTime
	} else {
		d.lossyCount, d.losslessPacketCount = 0, d.losslessPacketCount+latest.expectedCount
	}
	if d.toleratedLoss == 0 && d.losslessPacketCount*d.loss.getBound(0) > maxAvoidedLossCount {
		d.loss.expectedCount, d.loss.lostCount = min(d.loss.expectedCount, d.losslessPacketCount), 0
	}
	if d.loss.getBound(3) < d.toleratedLoss/2 {
		d.toleratedLoss /= 2
	}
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

// finishExperiment accepts the delay and the loss that remain at the timeout as those of the path.
func (d *detector) finishExperiment(now mesh.Time, probeFloor *windowedMinimum) {
	finished := d.experiment
	d.experiment = experiment{}
	if finished.wasLossy || d.queueDelay > delayTargets[firstLimitedPriority] {
		d.extendTolerance(now)
	}
	if finished.wasLossy {
		d.loss = finished.late
		d.loss.add(finished.early)
		d.toleratedLoss = d.loss.getBound(1.5)
	}
	if finished.wasReported {
		d.rejected = rejection{time: now, queueDelay: d.queueDelay, loss: d.toleratedLoss}
	}
	if finished.wasDelayed {
		if !finished.wasLossy && finished.maxQueueDelay <= maxToleratedDelay {
			d.toleratedDelay = max(d.toleratedDelay, finished.maxQueueDelay)
		}
		d.resetBaselines(probeFloor)
	}
	d.rejectExperiment(now, &finished, verdictCount)
}

func (d *detector) extendTolerance(now mesh.Time) {
	if now.Sub(d.toleranceEndTime) > minToleranceDuration {
		d.toleranceDuration = 0
	}
	d.toleranceDuration = min(max(2*d.toleranceDuration, minToleranceDuration), maxToleranceDuration)
	d.toleranceEndTime = now.Add(d.toleranceDuration)
}
