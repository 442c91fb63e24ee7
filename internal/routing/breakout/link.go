package breakout

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A round probes every target. Between rounds, one target is probed each fastInterval while the link is in use, in doubt or unmeasured.
	roundInterval, idleMeteredInterval = time.Second, 5 * time.Second
	fastInterval                       = 100 * time.Millisecond
	// recentUseDuration is how long a metered link is assumed to carry connections after it was last selected.
	recentUseDuration = time.Hour

	// maxProofAge is how long after its probe was sent an answer lets new connections start (P3).
	maxProofAge = 2500 * time.Millisecond
	// After suspectLossCount consecutive losses, new connections avoid the link. That ends no connection, so it may be wrong.
	suspectLossCount = 3
	// After failedLossCount of them, over at least minFailureDuration, its established connections are reset (P5).
	failedLossCount    = 12
	minFailureDuration = 1100 * time.Millisecond

	initialTimeout, timeoutMargin = time.Second, 50 * time.Millisecond
)

// probe is one echo request. roundTrip is 0 while it has no answer.
type probe struct {
	target    netip.Addr
	sequence  uint16
	sendTime  mesh.Time
	roundTrip time.Duration
}

// link measures one IP version on one uplink. It keeps only the probes of the last mesh.MaxMeasurementAge (P4).
type link struct {
	probes              []probe // oldest first
	nextSequence        uint16
	roundTime, fastTime mesh.Time // of the last round, and the last probe of any kind
	fastIndex           int
	selectedTime        mesh.Time
	// silenceTime is when the first probe since the last answer was sent, or 0.
	silenceTime mesh.Time

	// reviewProbes sets these.
	timeout    time.Duration
	lossCount  int // the send times, since that of the newest answered probe, whose probes are overdue
	isFailed   bool
	isMeasured bool // a probe has an answer
}

func (l *link) recordAnswer(now mesh.Time, source netip.Addr, sequence uint16) (sendTime mesh.Time, delay time.Duration) {
	index := slices.IndexFunc(l.probes, func(sent probe) bool { return sent.sequence == sequence && sent.target == source })
	if index < 0 || l.probes[index].roundTrip != 0 {
		return 0, 0
	}
	answered := &l.probes[index]
	answered.roundTrip, l.silenceTime, l.isFailed = max(now.Sub(answered.sendTime), time.Microsecond), 0, false
	for _, sent := range l.probes {
		if sent.target == source && sent.roundTrip != 0 {
			delay = max(delay, answered.roundTrip-sent.roundTrip)
		}
	}
	return answered.sendTime, delay
}

func (l *link) reviewProbes(now mesh.Time) {
	l.probes = slices.DeleteFunc(l.probes, func(sent probe) bool { return now.Sub(sent.sendTime) > mesh.MaxMeasurementAge-MaxSelectionAge })
	var longest time.Duration
	var answeredTime mesh.Time
	for _, sent := range l.probes {
		if sent.roundTrip != 0 {
			longest, answeredTime = max(longest, sent.roundTrip), sent.sendTime
		}
	}
	if l.timeout, l.isMeasured = longest+longest/2+timeoutMargin, longest != 0; !l.isMeasured {
		l.timeout = initialTimeout
	}
	var firstLossTime mesh.Time
	l.lossCount = 0
	for _, sent := range l.probes {
		if sent.sendTime > answeredTime && now.Sub(sent.sendTime) > l.timeout {
			if l.lossCount++; l.lossCount == 1 {
				firstLossTime = sent.sendTime
			}
			answeredTime = sent.sendTime // The probes of one round count once, because some of its targets may be down.
		}
	}
	l.isFailed = l.isFailed || l.lossCount >= failedLossCount && now.Sub(firstLossTime) >= minFailureDuration+l.timeout
}

func (l *link) isSuspect() bool { return l.isFailed || l.lossCount >= suspectLossCount }

// isSilent reports whether the link has been probed for mesh.MaxMeasurementAge without an answer.
func (l *link) isSilent(now mesh.Time) bool {
	return l.isFailed && l.silenceTime != 0 && now.Sub(l.silenceTime) >= mesh.MaxMeasurementAge
}

// listDueTargets returns the targets to probe now. interval is that of the rounds.
func (l *link) listDueTargets(now mesh.Time, targets []netip.Addr, interval time.Duration, isFast bool) []netip.Addr {
	if l.roundTime == 0 || now.Sub(l.roundTime) >= interval {
		l.roundTime, l.fastTime = now, now
		return targets
	}
	if !isFast || now.Sub(l.fastTime) < fastInterval {
		return nil
	}
	responsive := slices.DeleteFunc(slices.Clone(targets), func(target netip.Addr) bool {
		return !slices.ContainsFunc(l.probes, func(sent probe) bool { return sent.target == target && sent.roundTrip != 0 })
	})
	if len(responsive) == 0 {
		responsive = targets
	}
	l.fastTime, l.fastIndex = now, (l.fastIndex+1)%len(responsive)
	return responsive[l.fastIndex:][:1]
}

func (l *link) addProbe(now mesh.Time, target netip.Addr) (sequence uint16) {
	if l.nextSequence++; l.silenceTime == 0 {
		l.silenceTime = now
	}
	l.probes = append(l.probes, probe{target: target, sequence: l.nextSequence, sendTime: now})
	return l.nextSequence
}

// measureTarget returns the quality of the link to target, and whether that has answered within maxProofAge.
// Loss and jitter are those of the round trip.
func (l *link) measureTarget(now mesh.Time, target netip.Addr) (metrics Measurement, isFresh bool) {
	var answerCount, lossCount, sum, squareSum, differenceSum, previous float64
	for _, sent := range l.probes {
		if sent.target != target {
			continue
		}
		age := now.Sub(sent.sendTime)
		switch metrics.Age = max(metrics.Age, age); {
		case sent.roundTrip != 0:
			milliseconds := float64(sent.roundTrip) / float64(time.Millisecond)
			if answerCount++; answerCount > 1 {
				differenceSum += math.Abs(milliseconds - previous)
			}
			sum, squareSum, previous = sum+milliseconds, squareSum+milliseconds*milliseconds, milliseconds
			metrics.LatencyMaxMs, isFresh = max(metrics.LatencyMaxMs, milliseconds), age < maxProofAge
		case age > l.timeout:
			lossCount++
		}
	}
	if metrics.SampleCount = int(answerCount + lossCount); answerCount > 0 {
		metrics.LatencyMs, metrics.LossPercent = sum/answerCount, 100*lossCount/(answerCount+lossCount)
		metrics.LatencyStddevMs = math.Sqrt(max(squareSum/answerCount-metrics.LatencyMs*metrics.LatencyMs, 0))
		metrics.JitterMs = differenceSum / max(answerCount-1, 1)
	}
	return metrics, isFresh
}
