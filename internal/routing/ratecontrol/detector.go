package ratecontrol

import (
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

	// rateMemory is the time constant of the mean packet rate.
	rateMemory = 3 * time.Second
)

// detector decides whether the inbound direction of a path is congested. The zero value has seen no packet.
type detector struct {
	periodCounter
	queueMeter
	lossMeter
	tolerance

	packetRate       float64 // the mean, per second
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
	d.noise = d.updateQueueDelay(latest, probeFloor, d.toleratedDelay)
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
	d.updateLoss(latest, d.toleratedLoss > 0)
	d.updateTolerance(latest.endTime, &d.loss)
	isGrowing := d.queueDelay > previousDelay+d.noise
	hasLoss := d.hasOnsetLoss()
	// The periods of a thin path are longer than a spike.
	isFull := hasLoss && d.lossyCount > 1 && (d.delayedCount >= onsetPeriodCount || d.delayedCount > 1 && latest.duration > 2*controlInterval)
	return isFull || d.delayedCount > 0 && hasSurged || d.delayedCount >= onsetPeriodCount && isGrowing,
		d.lossyCount >= onsetPeriodCount && hasLoss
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
