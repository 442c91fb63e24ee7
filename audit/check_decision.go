package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	maxDetectionTime  = 3 * time.Second
	maxMeasurementAge = 10 * time.Second
	// maxOpenDuration is the documented 4 s for which an open waits for a path, plus the delays of the request and of the tick.
	maxOpenDuration = 4*time.Second + stallThreshold + timingTolerance
	// maxAnsweredWait is how much longer it may wait once its destination has answered.
	maxAnsweredWait = 2500 * time.Millisecond
	// isolationTime is the 10 s of unanswered probes, plus the packets in flight and a tick.
	isolationTime = 11 * time.Second
	// maxVerdictDelay is the time from the end of a stall until its last effect: a path that answers again keeps its flows.
	maxVerdictDelay = time.Second
)

var defaultPathOrder = []string{"private", "broadband", "cellular"}

// isDecision reports whether the event's gateway chose a path. Dropping one of a pair chooses none.
func (e *flowEvent) isDecision() bool {
	return e.restoration.isDecision ||
		(e.Kind == eventMoved || e.Kind == eventDecided || e.Kind == eventSecondPathChanged && !e.IsInbound) && e.addsAnyPath()
}

func (r *record) formatEvent(e *flowEvent) string {
	text := fmt.Sprintf("%v of flow %d: %s, %s, version %d, measurement age %v",
		e.Kind, e.ID, r.formatPath(e.Path), e.Reason, e.Version, e.MeasurementAge)
	if !e.SecondPath.isZero() {
		text += fmt.Sprintf(", second path %s (paused: %t)", r.formatPath(e.SecondPath), e.IsSecondPathPaused)
	}
	if e.Kind == eventDecided {
		text += fmt.Sprintf(", %v after the request", e.Time-e.Request.Time)
	}
	if !e.PreviousPath.isZero() {
		text += ", from " + r.formatPath(e.PreviousPath)
	}
	if !e.PreviousSecondPath.isZero() {
		text += " and " + r.formatPath(e.PreviousSecondPath)
	}
	return text
}

// checkEvents applies the checks that concern one event of one gateway.
func (a auditor) checkEvents(siteIndex int) {
	s := a.Sites[siteIndex]
	for index := range s.Events {
		event := &s.Events[index]
		expect := func(name check, holds bool) {
			a.expect(name, holds, siteIndex, event.Time, func() string { return a.formatEvent(event) })
		}
		if event.isDecision() {
			n := a.getNetwork(lookBack(event.Time, maxMeasurementAge))
			isUnmeasured := event.Reason != reasonDefaultPath && n.isDead(event.Path)
			expect(checkMeasurementAge, event.MeasurementAge <= maxMeasurementAge && !isUnmeasured)
			// A restarted owner reports a flow whose peer is silent only with its next move.
			isLateRestoration := event.Kind == eventRestored && event.Time-s.getSession(event.ReceiveTime).Start >= maxMeasurementAge-time.Second
			isDefaultMove := (event.Kind == eventMoved || isLateRestoration) && event.Reason == reasonDefaultPath
			if event.Kind != eventDecided && !isDefaultMove && event.addsPath(event.Path) {
				expect(checkFailedLink, !n.narrowPeriod(lookBack(event.Time, maxDetectionTime)).isDead(event.Path))
			}
			if event.Reason == reasonWithinSLA && event.Request.IsCritical {
				expect(checkSLAVerdict, !n.exceedsLatency(event.Path, maxSLALatency))
			}
		}
		if event.Kind == eventMoved && event.Reason == reasonPathFailed && !a.mayHaveFailed(event.PreviousPath, event.Time) &&
			(event.PreviousSecondPath.isZero() || !a.mayHaveFailed(event.PreviousSecondPath, event.Time)) {
			a.result.FalseFailureCount++
		}
		if event.Kind == eventDecided {
			a.checkOpen(siteIndex, event, expect)
		}
	}
}

// mayHaveFailed reports whether p may have stopped delivering shortly before t.
// An outage of 100 ms is a failure (P5), and only a gateway's log shows a stall that short.
func (r *record) mayHaveFailed(p path, t time.Duration) bool {
	return !r.getNetwork(lookBack(t, failureLookback)).isHealthy(p) || slices.ContainsFunc(p.listTunnels(), func(leg tunnel) bool {
		return r.Sites[leg[1].Site].getLongestLoggedStall(lookBack(t, maxVerdictDelay)) > 0
	})
}

func (a auditor) checkFinalState(siteIndex int) {
	s := a.Sites[siteIndex]
	processCount := 1
	for _, f := range a.Faults {
		if f.Action == actionKill && f.Sites[int32(siteIndex)] {
			processCount++
		}
	}
	runsAtEnd := len(s.Sessions) > 0 && s.Sessions[len(s.Sessions)-1].End >= a.Load.End
	a.expect(checkUptime, len(s.Sessions) <= processCount && runsAtEnd, siteIndex, a.Load.End, func() string {
		return fmt.Sprintf("a flow stream ended without a kill: %d streams, %d processes", len(s.Sessions), processCount)
	})
	a.expect(checkAvailability, s.UnansweredOpenCount == 0, siteIndex, a.Load.End, func() string {
		return fmt.Sprintf("%d opens got no decision", s.UnansweredOpenCount)
	})
	a.expect(checkFlowCleanup, s.FinalFlowCount == 0, siteIndex, a.Load.End, func() string {
		return fmt.Sprintf("%d flows remain %v after all were closed", s.FinalFlowCount, recoveryTimeout)
	})
}

func (a auditor) checkOpen(siteIndex int, event *flowEvent, expect func(check, bool)) {
	request := event.Request
	// The other checks rely on the gateway's timestamp. It reads the clock once per wake-up, which a request can join.
	expect(checkTimestamps, event.Time <= event.ReceiveTime && event.Time >= request.Time-timingTolerance)
	decisionTime := max(event.Time, request.Time)
	wait := interval{request.Time, decisionTime}
	if !event.Path.isZero() {
		isDead := a.getNetwork(lookBack(decisionTime, maxDetectionTime)).isDead(event.Path)
		expect(checkFailedLink, !isDead || event.Reason == reasonDefaultPath && !a.getNetwork(wait).reachesRelay(siteIndex))
		if isDead && event.Reason == reasonDefaultPath {
			expect(checkUncheckedDefault, a.mayHaveHeardNobody(siteIndex, decisionTime))
		}
	}
	if !a.getNetwork(wait).mustDecide(siteIndex) {
		return
	}
	if a.getNetwork(interval{request.Time - maxDetectionTime, decisionTime}).hasHealthyTunnel(siteIndex, request.Destination) {
		expect(checkAvailability, !event.Path.isZero() && a.Sites[siteIndex].isWithinLimit(wait, maxOpenDuration))
	}
	n := a.getNetwork(wait)
	limit := maxOpenDuration
	mayBeService := a.Sites[request.Destination].Name == commonServiceSite
	// A site is not cut off while its delayed packets still arrive.
	n.faults = slices.DeleteFunc(slices.Clone(n.faults), func(f *fault) bool { return n.getLatestArrival(f.Inject.End) > wait.Start })
	if mayBeService || !n.isCutOff(siteIndex, request.Destination) {
		limit += maxAnsweredWait
	}
	expect(checkOpenDeadline, a.Sites[siteIndex].isWithinLimit(wait, limit))
	tunnels := a.listDirectPaths(siteIndex, request.Destination)
	if len(tunnels) > 0 && a.getNetwork(lookBack(decisionTime, isolationTime)).isIsolated(int32(siteIndex)) {
		hasBetterTunnel := slices.ContainsFunc(tunnels, func(p path) bool { return a.getDefaultRank(p) < a.getDefaultRank(event.Path) })
		// P4 allows the default only after 10 s without a stall. One that the host caused leaves the check undecided.
		mayRefuse := event.Path.isZero() && a.hadHostCausedStall(siteIndex, lookBack(decisionTime, isolationTime))
		expect(checkDefaultPath, event.Reason == reasonDefaultPath && !hasBetterTunnel || mayRefuse)
	}
}

// mayHaveHeardNobody reports whether a gateway may have probed for the 10 s before t without an answer.
func (r *record) mayHaveHeardNobody(siteIndex int, t time.Duration) bool {
	silence := lookBack(t, maxMeasurementAge)
	wasStopped := slices.ContainsFunc(r.Faults, func(f *fault) bool {
		return f.Target == targetSites && f.Sites[int32(siteIndex)] && silence.contains(lookBack(f.Heal.Start, time.Second))
	})
	// A gateway probes the relays all the time, so it hears one that is reachable for maxDetectionTime.
	for end := silence.Start + maxDetectionTime; end <= t && !wasStopped; end += time.Second {
		if r.getNetwork(lookBack(end, maxDetectionTime)).reachesRelay(siteIndex) {
			return false
		}
	}
	return !wasStopped
}

// isIsolated reports whether a gateway certainly ran while all of its uplinks had failed, and no delayed packet was left to arrive.
func (n network) isIsolated(siteIndex int32) bool {
	return slices.ContainsFunc(n.faults, func(f *fault) bool {
		return f.Action == actionFail && f.Sites[siteIndex] && f.Carrier == "" && f.Direction == "" && n.isCertainThroughout(f) &&
			n.getLatestArrival(f.Inject.End) <= n.period.Start
	}) && n.isRunning(siteIndex)
}

func (r *record) getDefaultRank(p path) int {
	return max(slices.Index(defaultPathOrder, r.getUplink(p.Local).Transport), slices.Index(defaultPathOrder, r.getUplink(p.Remote).Transport))
}
