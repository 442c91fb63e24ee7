package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// downProbeCount unanswered requests are necessary for StateDown, or lossyDownProbeCount on a path with recent loss.
	downProbeCount      = 3
	lossyDownProbeCount = 8
	// failureProbeCount unanswered requests are necessary for StateFailed. A path that
	// delivers half of its round trips loses that many in a row once in a million trains.
	failureProbeCount = 20
	// The requests after those for StateDown leave in groups of trainGroupSize, trainInterval apart.
	trainGroupSize = 4
	trainInterval  = 70 * time.Millisecond

	// spikeTolerance is the sudden rise in one-way delay that causes no verdict.
	spikeTolerance = 115 * time.Millisecond
	// corroborationTolerance is by how much a second packet must be late for a verdict.
	// The first missed probe may have been lost at random, or sent late by a busy peer.
	corroborationTolerance = 70 * time.Millisecond
	// stepTolerance is half the sudden rise in round-trip time that does not cause StateFailed.
	stepTolerance = 550 * time.Millisecond
	// maxVerdictAge is how long StateFailed justifies a move. A path has failed if it lost packets within 3 s (P5).
	maxVerdictAge = 1500 * time.Millisecond

	// conventionalMissCount missed probes start a check if Options.Conventional is set.
	conventionalMissCount = 3
	// checkGranularity is the minimum interval between two passes over the active checks.
	checkGranularity = 5 * time.Millisecond
	// minCheckInterval limits how often the same path is checked on demand.
	minCheckInterval = 250 * time.Millisecond
)

// check is a train of requests on one path. The first answer ends it. The zero value is inactive.
type check struct {
	startTime        mesh.Time
	silenceTime      mesh.Time // when the first missed inbound probe was due; 0 if packets have arrived since
	announcedTime    mesh.Time // when the next probe that the peer has announced is due; 0 if none
	evidenceTime     mesh.Time // the send time of the first probe that is known to be unanswered
	nextProbeTime    mesh.Time
	downProbeTime    mesh.Time // the send time of request number downCount
	lastProbeTime    mesh.Time
	probeCount       int
	downCount        int       // the number of requests for StateDown
	nextQueryTime    mesh.Time // see querySilence
	isSuspicion      bool      // a missed probe started the check
	isDeferred       bool      // see idleCheckDelay
	isEager          bool      // the requests for StateDown leave at once, even if the path is idle
	isOutboundSilent bool      // the peer has confirmed that no request arrived within stepTolerance
	hasFinalRequest  bool      // see sendFinalRequest
}

// postpone delays every timeout of the check by duration.
func (c *check) postpone(duration time.Duration) {
	for _, eventTime := range [...]*mesh.Time{&c.startTime, &c.silenceTime, &c.downProbeTime, &c.lastProbeTime} {
		if *eventTime != 0 {
			*eventTime = eventTime.Add(duration)
		}
	}
}

// IsChecking reports whether a check of the path is waiting for an answer.
func (m *Monitor) IsChecking() bool { return m.check.startTime != 0 }

// IsSuspect reports whether a probe was missed, and no request has tested the path yet.
func (m *Monitor) IsSuspect() bool { return m.check.isSuspicion && m.check.probeCount == 0 }

// IsOverdue reports whether the first request of a check has timed out.
func (m *Monitor) IsOverdue(now mesh.Time) bool {
	return m.check.probeCount > 0 && now.Sub(m.check.startTime) >= m.Timeout(now)
}

// LastCheckTime returns when the latest check began, or 0.
func (m *Monitor) LastCheckTime() mesh.Time { return m.lastCheckTime }

// Check tests whether the path delivers, unless a check is active. The requests leave in the next Advance.
// A path that needs no further verdict gets a single request, at most once per minCheckInterval.
func (p *Prober) Check(now mesh.Time, monitor *Monitor) {
	switch {
	case monitor.IsSuspect() && monitor.check.isDeferred:
		monitor.check.isDeferred, monitor.check.nextProbeTime = false, now
		p.watchMonitor(now, monitor)
	case monitor.state < StateDown || monitor.state == StateDown && monitor.isInUse():
		p.startCheck(now, monitor, check{evidenceTime: now})
	case now.Sub(monitor.lastCheckTime) >= minCheckInterval:
		monitor.lastCheckTime = now
		p.sendProbe(now, monitor, p.getCheckUrgency(now, monitor), true) // outside the budget, which dead sites must not exhaust
	}
}

// ConfirmVerdict reports whether a recent request on a path with a verdict has timed out. If StateFailed is too
// old to justify a move, it repeats the train: the path may have recovered without a round trip to show it yet.
func (p *Prober) ConfirmVerdict(now mesh.Time, monitor *Monitor) bool {
	if monitor.state == StateFailed && now.Sub(monitor.failureTime) > maxVerdictAge {
		monitor.state = StateDown
		p.Check(now, monitor)
	}
	return monitor.state == StateFailed || monitor.IsOverdue(now)
}

// startCheck starts a check with the evidence in suspicion, unless one is active.
func (p *Prober) startCheck(now mesh.Time, monitor *Monitor, suspicion check) {
	if monitor.IsChecking() || monitor.isRemoved {
		return
	}
	suspicion.startTime, suspicion.nextProbeTime, suspicion.downCount = now, now, downProbeCount
	if monitor.announcedInterval != 0 {
		suspicion.announcedTime = monitor.inbound.arrivalTime.Add(monitor.announcedInterval)
	}
	if monitor.isLossy(now) {
		suspicion.downCount = lossyDownProbeCount
	}
	if suspicion.isDeferred = suspicion.isSuspicion && p.mayDeferCheck(monitor); suspicion.isDeferred {
		suspicion.nextProbeTime = p.tickTime.Add(idleCheckDelay.Round(p.options.TickInterval))
	}
	monitor.check, monitor.lastCheckTime = suspicion, now
	p.watchMonitor(now, monitor)
}

// watchMonitor makes the next Advance visit monitor.
func (p *Prober) watchMonitor(now mesh.Time, monitor *Monitor) {
	p.checkDeadline = now
	if !monitor.isListed {
		monitor.isListed = true
		p.watchedMonitors = append(p.watchedMonitors, monitor)
	}
}

// repeatCheck restarts the check of an idle path. On a path in use it only adds a request, so that the train completes.
func (p *Prober) repeatCheck(now mesh.Time, monitor *Monitor) {
	if monitor.isInUse() {
		p.sendRequest(now, monitor)
		return
	}
	monitor.check = check{}
	p.startCheck(now, monitor, check{evidenceTime: now})
}

// missAllowance returns for how long after the first missed probe no check starts.
func (p *Prober) missAllowance(now mesh.Time, monitor *Monitor) time.Duration {
	switch {
	case p.options.Conventional:
		return (conventionalMissCount - 1) * p.getInterval(monitor, monitor.rate(now))
	case monitor.isLossy(now):
		return p.getInterval(monitor, monitor.rate(now))
	}
	return 0
}

// handleOverdueProbe starts a check if the probe that the peer announced is later than the path's jitter explains.
// It returns when to look again.
func (p *Prober) handleOverdueProbe(now mesh.Time, monitor *Monitor) mesh.Time {
	if monitor.overdueTime == mesh.Never {
		return mesh.Never
	}
	dueTime := monitor.overdueTime.Add(-schedulingMargin)
	if missTime := dueTime.Add(monitor.delayMargin(now)); now < missTime {
		return missTime
	}
	monitor.overdueTime = mesh.Never
	if monitor.state == StateAlive && p.maySuspect(now, monitor) {
		p.startCheck(now, monitor, check{isSuspicion: true, evidenceTime: now, silenceTime: dueTime.Add(-p.missAllowance(now, monitor))})
		p.suspectUplink(now, monitor)
	}
	return mesh.Never
}

// reviewAcknowledgement runs after a probe arrived. It starts a check if that probe should have acknowledged more than it did.
func (p *Prober) reviewAcknowledgement(now, arrivalTime mesh.Time, monitor *Monitor) {
	if monitor.IsSuspect() && monitor.check.silenceTime != 0 {
		p.passCheck(monitor) // the missed probe was only late
	}
	monitor.check.silenceTime = 0
	if monitor.state != StateAlive {
		return
	}
	waitTime := arrivalTime.Sub(monitor.unacknowledgedTime) - p.missAllowance(now, monitor)
	if monitor.unacknowledgedTime != 0 && waitTime > monitor.roundTrip+schedulingMargin && waitTime > monitor.Timeout(now) &&
		p.maySuspect(now, monitor) {
		p.startCheck(now, monitor, check{isSuspicion: true, evidenceTime: monitor.unacknowledgedTime})
		p.suspectUplink(now, monitor)
	}
}

// isRecoveryExpected reports whether a probe that arrived calls for a request, which reverses a verdict sooner than the schedule would.
func (p *Prober) isRecoveryExpected(now mesh.Time, monitor *Monitor) bool {
	if monitor.state == StateAlive || now.Sub(monitor.lastSendTime) < minCheckInterval {
		return false
	}
	hasVerdict := monitor.state >= StateDown && monitor.rate(now) != RateNone || p.status.Down.Contains(monitor.Path.Local)
	return hasVerdict && p.maySuspect(now, monitor)
}

// recordProof handles the completion of a round trip that began at echoTime, later than all before it.
func (p *Prober) recordProof(now mesh.Time, monitor *Monitor, echoTime mesh.Time) {
	latestSendTime := echoTime.Add(wire.TimestampResolution) // echoTime is truncated
	if latestSendTime > monitor.lastSendTime {
		monitor.unacknowledgedTime = 0
	} else if latestSendTime > monitor.unacknowledgedTime {
		monitor.unacknowledgedTime = monitor.lastSendTime
	}
	// A round trip that began before the suspicion does not refute it.
	if monitor.IsChecking() && (latestSendTime > monitor.check.evidenceTime || monitor.proofTime == 0) {
		p.passCheck(monitor)
	}
	if monitor.proofTime == 0 && monitor.lastCheckTime != 0 && now.Sub(echoTime) > initialTimeout {
		p.budget.falseSuspicions += p.budget.pathShare // a first answer that is late starts a search for other paths
	}
	if latestSendTime > monitor.suspicionTime {
		if monitor.state == StateDown && monitor.proofTime != 0 && now.Sub(monitor.suspicionTime) < 2*stepTolerance && !monitor.isInUse() {
			p.budget.falseSuspicions += p.budget.pathShare // the check of an idle path ends at its verdict
		}
		p.setState(now, monitor, StateAlive)
	}
	monitor.proofTime, monitor.lateEcho = echoTime, lateEcho{}
	p.recordUplinkProof(now, monitor.Path.Local, latestSendTime)
}

func (p *Prober) passCheck(monitor *Monitor) {
	if monitor.check.isSuspicion {
		p.budget.falseSuspicions += p.budget.pathShare
	}
	monitor.check = check{}
	p.options.OnCheckPassed()
}

// computeDownTime returns when a spike of tolerance in the delay of each direction no longer explains the missing packets.
func (c *check) computeDownTime(timeout, tolerance time.Duration) mesh.Time {
	if c.silenceTime != 0 {
		return c.silenceTime.Add(tolerance)
	}
	return c.evidenceTime.Add(timeout + 2*tolerance)
}

// computeFailureTime returns when a step of twice stepTolerance in the round-trip time no longer explains the missing packets.
func (c *check) computeFailureTime(timeout time.Duration) mesh.Time {
	failureTime := c.startTime.Add(timeout + 2*stepTolerance)
	if c.silenceTime == 0 || c.announcedTime == 0 {
		return failureTime
	}
	inboundTolerance := 2 * stepTolerance
	if c.isOutboundSilent {
		inboundTolerance = stepTolerance
	}
	// A peer that has not yet heard of the flows sends nothing before announcedTime, so that silence shows no loss.
	return min(failureTime, max(c.startTime, c.announcedTime).Add(inboundTolerance))
}

// computeEarliestFailureTime is computeFailureTime if the peer confirms the silence.
func (c *check) computeEarliestFailureTime(timeout time.Duration) mesh.Time {
	confirmed := *c
	confirmed.isOutboundSilent = true
	return confirmed.computeFailureTime(timeout)
}

// advanceCheck sends the requests and gives the verdicts that are due, and returns the check's next deadline.
func (p *Prober) advanceCheck(now mesh.Time, monitor *Monitor) mesh.Time {
	c, timeout := &monitor.check, monitor.Timeout(now)
	p.sendTrain(now, monitor, timeout)
	deadline := c.nextProbeTime

	// The conventional strategy gives no verdict on a path in use before its train is complete.
	if c.probeCount >= c.downCount && (!p.options.WaitsForTrain || !monitor.isInUse()) {
		downTime := max(c.downProbeTime.Add(timeout), c.computeDownTime(timeout, spikeTolerance), c.startTime.Add(monitor.VerdictTimeout(now)))
		if monitor.isStreaming(now) {
			downTime = c.downProbeTime.Add(timeout)
		}
		if now < downTime {
			return min(deadline, downTime)
		}
		p.markDown(now, monitor, c.evidenceTime)
		if !monitor.isInUse() {
			monitor.check = check{}
			return mesh.Never
		}
	}
	if monitor.roundTrip >= mesh.MaxProofAge {
		// When its requests time out, their loss is too old to show that the path failed within 3 s (P5).
		return deadline
	}
	deadline = min(deadline, p.querySilence(now, monitor))
	if c.probeCount < failureProbeCount {
		return deadline
	}
	if monitor.proofTime <= p.resumeTime {
		timeout = mesh.MaxProofAge // No round trip has completed since the start or a pause, so the path may only be slow.
	}
	if failureTime := max(c.lastProbeTime.Add(timeout), c.computeFailureTime(timeout), monitor.lateEcho.expiryTime); now < failureTime {
		return min(deadline, failureTime, p.sendFinalRequest(now, monitor, failureTime.Add(-timeout)))
	}
	p.markDown(now, monitor, c.evidenceTime)
	monitor.check = check{}
	p.setState(now, monitor, StateFailed)
	return mesh.Never
}

// sendTrain sends the requests of the check that are due. One usually suffices, so the others for StateDown
// follow only if it is late. A clean path in use gets them at once, because there a miss is likely a failure.
func (p *Prober) sendTrain(now mesh.Time, monitor *Monitor, timeout time.Duration) {
	c := &monitor.check
	trainCount, isEager := c.downCount, c.isEager
	if monitor.isInUse() {
		trainCount, isEager = failureProbeCount, isEager || c.downCount == downProbeCount && !monitor.isPeerOverloaded(now)
	}
	for c.probeCount < trainCount {
		switch {
		case c.probeCount == c.downCount, c.probeCount == 1 && !isEager:
			c.nextProbeTime = c.lastProbeTime.Add(min(timeout, initialTimeout+p.budget.getMargin()))
		case c.probeCount > c.downCount && c.probeCount%trainGroupSize == 0:
			// The train ends no sooner than its verdict needs it, because a late answer makes the rest unnecessary.
			remainingTime := timeout + time.Duration((trainCount-c.probeCount)/trainGroupSize)*trainInterval
			c.nextProbeTime = max(c.lastProbeTime.Add(trainInterval), c.computeEarliestFailureTime(timeout).Add(-remainingTime))
		}
		if !p.mayContinueCheck(monitor) {
			c.nextProbeTime = max(c.nextProbeTime, p.tickTime.Add(p.options.TickInterval))
			return
		}
		if now < c.nextProbeTime {
			return
		}
		if c.probeCount == 0 {
			c.startTime = now // the budget may have deferred it
		}
		p.sendRequest(now, monitor)
		c.lastProbeTime = now
		if c.probeCount++; c.probeCount == c.downCount {
			c.downProbeTime = now
		}
	}
	c.nextProbeTime = mesh.Never
}

// sendFinalRequest sends one more request at sendTime if the train ended before then, so that a path
// that recovers between the train and the verdict is not declared failed. It returns the next deadline.
func (p *Prober) sendFinalRequest(now mesh.Time, monitor *Monitor, sendTime mesh.Time) mesh.Time {
	c := &monitor.check
	if c.hasFinalRequest || sendTime <= c.lastProbeTime {
		return mesh.Never
	}
	if now < sendTime {
		return sendTime
	}
	c.hasFinalRequest = true
	p.sendRequest(now, monitor)
	return mesh.Never
}

// markDown sets StateDown, unless the path has a verdict already. Only a round trip that begins after suspicionTime reverses it.
func (p *Prober) markDown(now mesh.Time, monitor *Monitor, suspicionTime mesh.Time) {
	if monitor.state < StateDown {
		monitor.suspicionTime = suspicionTime
		p.setState(now, monitor, StateDown)
	}
}
