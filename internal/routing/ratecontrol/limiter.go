package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// publishedResolution is the relative change of a limit that the data plane is told.
const publishedResolution = 0.01

// overshootFactor is the ratio of an estimate to its proven rate from which the rise is fast.
const overshootFactor = 1.1

// maxGain keeps the control loop stable if the local site's traffic is unlike that of the other senders.
const maxGain = 3

// limiter holds the limits of the outbound direction of a path. The zero value has none.
type limiter struct {
	reported    signal    // by the latest report
	reportTime  mesh.Time // when that arrived
	expiryTime  mesh.Time // when the next is overdue
	verdictTime mesh.Time // when the latest verdict arrived

	reportedRanks wire.YieldRanks // by the latest report
	yieldingShare yieldingShare

	// classes is nil until the first signal, because it is the largest part of the state of a path, and few paths ever need it.
	classes   *classLimits
	published mesh.RateLimits

	experimentID   uint8     // of the latest report, or groupExperimentID; 0 after a verdict
	experimentTime mesh.Time // of that experiment's first signal
}

// classLimits holds the limit of each priority.
type classLimits struct {
	current  [mesh.PriorityCount]classLimit
	previous [mesh.PriorityCount]classLimit // at limiter.experimentTime
}

func (l *limiter) ensureClasses() *classLimits {
	if l.classes == nil {
		l.classes = new(classLimits)
	}
	return l.classes
}

// groupExperimentID stands for the signals of a path's risk groups.
const groupExperimentID = wire.MaxExperimentID + 1

// joinExperiment must precede the signals of the experiment with id.
func (l *limiter) joinExperiment(now mesh.Time, id uint8) {
	if id == l.experimentID {
		return
	}
	classes := l.ensureClasses()
	for priority := range classes.current {
		classes.current[priority].cuts = experimentCuts{}
	}
	l.experimentID, l.experimentTime, classes.previous = id, now, classes.current
}

// undoExperiment reverts the cuts of the experiment with id, if that is the current one. The next adjustLimits publishes the result.
func (l *limiter) undoExperiment(now mesh.Time, id uint8) {
	if id != l.experimentID || id == 0 {
		return
	}
	l.experimentID, l.classes.current, l.reported = 0, l.classes.previous, signal{}
	for priority := range l.classes.current {
		class := &l.classes.current[priority]
		class.riseTime += now - l.experimentTime
		// The rise may itself have caused a part of the queue.
		if class.estimate > overshootFactor*class.proven.rate {
			class.riseTime = max(class.riseTime, now)
		}
	}
}

func (l *limiter) hasLimits() bool { return l.published != mesh.RateLimits{} }

// isThrottling reports whether a priority sends at about its limit. An unused limit is unusedLimitFactor times the demand.
func (l *limiter) isThrottling(demand *priorityRates) bool {
	for priority, limit := range l.published {
		if limit != 0 && demand[priority] >= limit*3/4 {
			return true
		}
	}
	return false
}

// hasOwnReports reports whether the receiver is reporting the path, at however low a rate.
func (l *limiter) hasOwnReports(now mesh.Time) bool {
	return l.reportTime != 0 && now.Sub(l.reportTime) <= maxPeriod+controlInterval
}

func (l *limiter) addReport(now mesh.Time, report wire.CongestionReport) {
	l.joinExperiment(now, report.ExperimentID)
	period := min(max(report.Period, controlInterval/2), maxPeriod)
	l.reportTime, l.expiryTime = now, now.Add(period+controlInterval/2)
	// A queue that is not draining lasts at least its own length, and the opposite one may drop or delay the next reports.
	if report.QueueDelay > onsetDelay && report.QueueDelay > scaleDuration(report.PreviousQueueDelay, progressFactor) {
		l.expiryTime = l.expiryTime.Add(min(report.QueueDelay, maxPeriod))
	}
	l.reportedRanks = report.YieldRanks
	l.reported = signal{
		queueDelay: report.QueueDelay, loss: report.Loss, period: period,
		growth: (report.QueueDelay - report.PreviousQueueDelay).Seconds() / period.Seconds(),
	}
}

// followGroups takes the signal of the path's risk groups, and whether most paths of one have had an unresponsive verdict.
func (l *limiter) followGroups(now mesh.Time, congestion signal, isUnresponsive bool) {
	isExperimentOver := now.Sub(l.experimentTime) > 2*lossResponseTimeout
	switch {
	case congestion != signal{} && (isExperimentOver || l.experimentID != groupExperimentID):
		l.experimentID = 0
		l.joinExperiment(now, groupExperimentID)
	case congestion == signal{} && isUnresponsive && !isExperimentOver:
		l.undoExperiment(now, groupExperimentID)
	}
}

// getSignal returns the latest report, unless the next is overdue.
func (l *limiter) getSignal(now mesh.Time) signal {
	if now > l.expiryTime {
		return signal{}
	}
	return l.reported
}

// adjustLimits reports whether l.published has changed. localRanks are those of the classes among the local site's own.
func (l *limiter) adjustLimits(
	now mesh.Time, elapsedTime time.Duration, congestion signal, demand, load *priorityRates, localRanks wire.YieldRanks,
) bool {
	l.yieldingShare.update(now, elapsedTime, congestion)
	hasChanged, yieldingShare := false, l.yieldingShare.getValue(now)
	for priority := firstLimitedPriority; priority < mesh.PriorityCount; priority++ {
		class, published := &l.ensureClasses().current[priority], float64(l.published[priority])
		rank, gain := max(localRanks[priority], l.reportedRanks[priority]), computeGain(load, priority)
		if rank != 0 { // The classes that yield make up for the spared ones.
			gain = max(gain, min(1/yieldingShare, maxGain))
		}
		if rank.PrecedingShare() >= yieldingShare {
			*class = classLimit{}
		} else {
			class.adjust(now, elapsedTime, priority, congestion, float64(demand[priority]), gain)
		}
		if math.Abs(class.rate-published) > publishedResolution*published {
			l.published[priority], hasChanged = units.Rate(class.rate), true
		}
	}
	return hasChanged
}

// computeGain returns by how much more than the link's overload a priority must cut, because the
// higher priorities of load do not yield. The local site's traffic stands for that of all senders.
func computeGain(load *priorityRates, priority int) float64 {
	var total, yielding units.Rate
	for index, rate := range load {
		total += rate
		if index >= priority {
			yielding += rate
		}
	}
	return min(float64(total+1)/float64(yielding+1), maxGain)
}

type priorityRates = [mesh.PriorityCount]units.Rate
