package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	minDwellTime = 30 * time.Second
	// A path has failed if its delivery was below minWorkingDelivery within failureLookback before a move.
	minWorkingDelivery = 0.5
	failureLookback    = 3 * time.Second
	// minUsableDelivery is the round-trip delivery with a loss of 10% in each direction.
	minUsableDelivery = 0.81
	maxBindingDelay   = time.Second
	maxFailoverTime   = 3 * time.Second
	// A failover to a slow path may take slowFailoverBase plus 1.5 round trips. Beyond maxDeliveryRoundTrip, a path does not deliver.
	slowFailoverBase     = 1200 * time.Millisecond
	maxDeliveryRoundTrip = 2500 * time.Millisecond
	// The failed path's round trip is added to the limit of a failover if it exceeds maxFastRoundTrip.
	maxFastRoundTrip = 1100 * time.Millisecond
	// maxSubtractedPause is the longest pause of the owner that does not restart the count of a failover.
	maxSubtractedPause = time.Second
	// minNoticedReturn is the total time for which a site must deliver during an outage before a gateway has to notice it.
	minNoticedReturn = time.Second
	// failoverDelay is the default failover_delay, which all services of scenario.yaml have.
	failoverDelay = 3 * time.Second
	// scanStep is the resolution at which a period is searched for a violation.
	scanStep = 50 * time.Millisecond
)

// flowHistory holds the events of one flow at all gateways.
type flowHistory struct {
	owner       int
	ownerEvents []*flowEvent
	peerEvents  []*flowEvent // grouped by gateway
}

func (r *record) collectFlows() (flows []*flowHistory) {
	type flowKey struct {
		owner int
		id    uint64
	}
	flowsByKey := map[flowKey]*flowHistory{}
	for siteIndex, s := range r.Sites {
		for index := range s.Events {
			event := &s.Events[index]
			key := flowKey{siteIndex, event.ID}
			if event.IsInbound {
				key.owner = int(event.Path.Remote.Site)
			}
			if flowsByKey[key] == nil {
				flowsByKey[key] = &flowHistory{owner: key.owner}
				flows = append(flows, flowsByKey[key])
			}
			if f := flowsByKey[key]; event.IsInbound {
				f.peerEvents = append(f.peerEvents, event)
			} else {
				f.ownerEvents = append(f.ownerEvents, event)
			}
		}
	}
	for _, f := range flows {
		// The client may record its close command before it receives an earlier event.
		slices.SortStableFunc(f.ownerEvents, func(x, y *flowEvent) int { return cmp.Compare(x.Time, y.Time) })
		r.classifyRestorations(f)
	}
	return flows
}

func (a auditor) checkFlow(f *flowHistory) {
	closeTime := a.Load.End
	if index := slices.IndexFunc(f.ownerEvents, func(e *flowEvent) bool {
		return e.Kind == eventCloseSent || e.Kind == eventClosed
	}); index >= 0 {
		event := f.ownerEvents[index]
		closeTime = event.Time
		a.expect(checkFlowRetention, event.Kind == eventCloseSent, f.owner, event.Time, func() string { return a.formatEvent(event) })
	}
	for index, event := range f.ownerEvents {
		if event.Kind == eventIDLost && index > 0 {
			a.expect(checkFlowRetention, a.hasRebooted(f.owner, interval{f.ownerEvents[index-1].Time, event.Time}), f.owner, event.Time, func() string {
				return "a restart without a reboot lost the ID after " + a.formatEvent(f.ownerEvents[index-1])
			})
		}
		if event.Path.isZero() || event.Kind == eventClosed {
			continue
		}
		tenure := interval{event.Time, min(closeTime, a.Sites[f.owner].getSession(event.ReceiveTime).End)}
		for _, p := range event.listActivePaths() {
			a.checkDeadPath(f, event, p, f.limitToUse(index, p, tenure))
		}
		if index+1 < len(f.ownerEvents) {
			tenure.End = min(tenure.End, f.ownerEvents[index+1].Time)
		}
		a.checkBinding(f, event, tenure)
		a.checkSecondPath(f, event)
		a.checkSampleCounts(f, event, tenure)
	}
	// A site that missed the close may return the flow after a restart. It has no connection left that a path could disturb.
	moves := slices.DeleteFunc(listPathChanges(f.ownerEvents), func(move *flowEvent) bool {
		return move.Kind != eventMoved && move.ReceiveTime > closeTime
	})
	for _, move := range moves {
		a.checkSiteChange(f, move)
	}
	a.checkDwell(checkOwnerDwell, f, moves, a.mayFollowFailure)
	a.checkDwell(checkPeerDwell, f, listPathChanges(f.peerEvents), func(move *flowEvent) bool {
		// The peer only mirrors a move, so the time of the owner's counts too.
		var nearest *flowEvent
		for _, ownerMove := range moves {
			isSame := move.addsPath(ownerMove.Path.reverse()) && ownerMove.Path == move.Path.reverse() || ownerMove.mirrorsPaths(move)
			if isSame && (nearest == nil || (ownerMove.Time-move.Time).Abs() < (nearest.Time-move.Time).Abs()) {
				nearest = ownerMove
			}
		}
		return a.mayFollowFailure(move) || nearest != nil && a.mayFollowFailure(nearest)
	})
}

// mayFollowFailure reports whether a path that the flow had before move may have failed in the failureLookback before it.
func (r *record) mayFollowFailure(move *flowEvent) bool {
	return slices.ContainsFunc([]path{move.PreviousPath, move.PreviousSecondPath}, func(p path) bool {
		if move.IsInbound {
			p = p.reverse()
		}
		return !p.isZero() && r.getNetwork(lookBack(move.Time, failureLookback)).mayBeFailed(p)
	})
}

// getSession returns the session that includes t, which must exist.
func (s *site) getSession(t time.Duration) interval {
	return s.Sessions[slices.IndexFunc(s.Sessions, func(session interval) bool { return session.End >= t })]
}

func findLastEvent(events []*flowEvent, matches func(*flowEvent) bool) *flowEvent {
	for _, event := range slices.Backward(events) {
		if matches(event) {
			return event
		}
	}
	return nil
}

// listPathChanges returns the events that give a gateway a first or second path that it did not have, each with its previous paths.
// A flow that comes back on another path after a restart has changed paths.
func listPathChanges(events []*flowEvent) (changes []*flowEvent) {
	var current, currentSecond path
	for _, event := range events {
		if event.Path.isZero() || event.Kind == eventClosed || event.Kind == eventUnbound {
			continue
		}
		change := *event
		if change.PreviousPath.isZero() && current.Local.Site == event.Path.Local.Site {
			change.PreviousPath, change.PreviousSecondPath = current, currentSecond
		}
		current, currentSecond = event.Path, event.SecondPath
		if !change.PreviousPath.isZero() && change.addsAnyPath() && !change.restoration.isNoChange {
			change.Time = cmp.Or(change.restoration.peerTime, change.Time)
			changes = append(changes, &change)
		}
	}
	return changes
}

// checkSiteChange checks that a flow leaves a site of its service only if that site may have been unreachable for failoverDelay.
func (a auditor) checkSiteChange(f *flowHistory, move *flowEvent) {
	previousSite := int(move.PreviousPath.Remote.Site)
	if int(move.Path.Remote.Site) == previousSite {
		return
	}
	longestOutage := a.getNetwork(lookBack(move.Time, failoverDelay+failureLookback)).measureLongestOutage(f.owner, previousSite)
	a.expect(checkServiceAffinity, longestOutage >= failoverDelay, f.owner, move.Time, func() string {
		return fmt.Sprintf("%s, whose site had been unreachable for at most %v", a.formatEvent(move), longestOutage+scanStep)
	})
}

// measureLongestOutage returns the longest time for which destination may have been unreachable, with
// returns that total under minNoticedReturn. It ends in such a return only at the end of the period.
func (n network) measureLongestOutage(source, destination int) (longest time.Duration) {
	var isReachable []bool
	for t := n.period.Start; t <= n.period.End; t += scanStep {
		isReachable = append(isReachable, n.narrowPeriod(interval{t, t}).reachesSite(source, destination))
	}
	for first := range isReachable {
		var returnTime time.Duration
		for last := first; !isReachable[first] && last < len(isReachable); last++ {
			if isReachable[last] {
				returnTime += scanStep
			}
			if returnTime <= minNoticedReturn && (!isReachable[last] || last == len(isReachable)-1) {
				longest = max(longest, time.Duration(last-first+1)*scanStep)
			}
		}
	}
	return longest
}

// checkDwell checks each of moves, which belong to f.
func (a auditor) checkDwell(name check, f *flowHistory, moves []*flowEvent, mayFollowFailure func(move *flowEvent) bool) {
	var previous *flowEvent
	for _, move := range moves {
		isRenewal := func(e *flowEvent) bool {
			return e.restoration.isNewFlow && previous.Time < e.Time && e.Time <= move.Time
		}
		holds := previous == nil || previous.Path.Local.Site != move.Path.Local.Site || move.Time-previous.Time >= minDwellTime ||
			slices.ContainsFunc(f.ownerEvents, isRenewal) || mayFollowFailure(move)
		a.expect(name, holds, int(move.Path.Local.Site), move.Time, func() string {
			return fmt.Sprintf("%s, %v after the previous move", a.formatEvent(move), move.Time-previous.Time)
		})
		previous = move
	}
}

// checkBinding checks that the peer mirrors decision whenever its path has been usable for 1 s plus a round trip.
func (a auditor) checkBinding(f *flowHistory, decision *flowEvent, tenure interval) {
	expectedPath := decision.Path.reverse()
	isMirror := func(e *flowEvent) bool {
		return e.Kind != eventUnbound && e.mirrorsPaths(decision) && e.Version == decision.Version && e.IsSecondPathPaused == decision.IsSecondPathPaused
	}
	var binding *flowEvent
	a.expectNever(checkSymmetry, f.owner, interval{
		tenure.Start + maxBindingDelay + maxTunnelRoundTrip, tenure.End,
	}, func(t time.Duration) bool {
		binding = findLastEvent(f.peerEvents, func(e *flowEvent) bool { return e.Path.Local.Site == expectedPath.Local.Site && e.Time <= t })
		if binding != nil && (binding.Kind == eventUnbound || a.Sites[expectedPath.Local.Site].getSession(binding.ReceiveTime).End < t) {
			binding = nil
		}
		if binding != nil && isMirror(binding) {
			return false
		}
		_, roundTrip := a.getNetwork(interval{tenure.Start, t}).getWorstQuality(decision.Path)
		n := a.getNetwork(lookBack(t, a.getSetupTime(decision)+maxBindingDelay+roundTrip))
		delivery, _ := n.getWorstQuality(decision.Path)
		// The owner moves first, so a change at the peer restarts the count only if it has ended an agreement.
		wasMirrored := slices.ContainsFunc(f.peerEvents, func(e *flowEvent) bool { return e.Time <= t && isMirror(e) })
		hasDifferedThroughout := tenure.contains(n.period) && (binding == nil || !wasMirrored || binding.Time <= n.period.Start)
		return hasDifferedThroughout && delivery >= minUsableDelivery && roundTrip <= maxDeliveryRoundTrip && n.isRunning(int32(f.owner))
	}, func() string {
		return fmt.Sprintf("%s at %.3f s; the peer has %s",
			a.formatEvent(decision), (decision.Time - a.Load.Start).Seconds(), a.formatEvent(cmp.Or(binding, &flowEvent{})))
	})
}

// getSetupTime returns the documented time for hole punching if the path of decision may need it before it
// delivers: it was chosen unchecked, and it ends at a branch's Internet uplink, which may be behind NAT.
func (r *record) getSetupTime(decision *flowEvent) time.Duration {
	if decision.Reason != reasonDefaultPath || decision.MeasurementAge > 0 || r.isPublic(decision.Path.Remote) {
		return 0
	}
	return 3 * maxTunnelRoundTrip
}

// checkDeadPath checks that the flow does not stay on p while it is dead and a tunnel to its site delivers.
func (a auditor) checkDeadPath(f *flowHistory, decision *flowEvent, p path, tenure interval) {
	if tenure.length() <= maxFailoverTime {
		return
	}
	tenureNetwork := a.getNetwork(tenure)
	if delivery, _ := tenureNetwork.getWorstQuality(p); delivery > 0 {
		return
	}
	a.expectNever(checkFailover, f.owner, interval{tenure.Start + maxFailoverTime, tenure.End}, func(t time.Duration) bool {
		return slices.ContainsFunc(a.listDirectPaths(f.owner, int(decision.Path.Remote.Site)), func(alternative path) bool {
			_, roundTrip := tenureNetwork.narrowPeriod(lookBack(t, maxFailoverTime)).getWorstQuality(alternative)
			limit := max(maxFailoverTime, slowFailoverBase+roundTrip*3/2)
			// The path failed at t - limit at the latest, so a delay that began later hid nothing.
			if _, failedRoundTrip := tenureNetwork.narrowPeriod(lookBack(t-limit, scanStep)).getWorstQuality(p); failedRoundTrip > maxFastRoundTrip {
				limit += failedRoundTrip
			}
			n, ranThroughout := tenureNetwork.subtractPauses(f.owner, lookBack(t, limit))
			if !ranThroughout || !tenure.contains(n.period) || !n.isSilent(p) {
				return false
			}
			delivery, worstRoundTrip := n.getWorstQuality(alternative)
			return a.isPublic(alternative.Remote) && delivery >= minWorkingDelivery && worstRoundTrip <= min(roundTrip, maxDeliveryRoundTrip)
		})
	}, func() string {
		return fmt.Sprintf("%s; %s has been dead for %v", a.formatEvent(decision), a.formatPath(p), maxFailoverTime)
	})
}

// subtractPauses narrows n to period, extended backwards by a gateway's pauses of up to maxSubtractedPause.
// It also reports whether the gateway certainly had to decide for all the rest of that time.
func (n network) subtractPauses(siteIndex int, period interval) (extended network, ranThroughout bool) {
	var pauses []interval
	for _, f := range n.faults {
		if f.Action == actionPause && f.Sites[int32(siteIndex)] && f.Heal.End-f.Inject.Start <= maxSubtractedPause {
			pause := interval{f.Inject.Start, f.getLatestEnd()}
			pauses = append(pauses, pause)
			for _, stall := range n.Sites[siteIndex].Stalls {
				if stall.overlaps(pause) {
					pauses = append(pauses, stall)
				}
			}
		}
	}
	runningEnd := period.End
	for _, pause := range slices.Backward(mergeIntervals(pauses)) {
		if pause.End < period.Start || pause.End >= runningEnd {
			continue
		}
		if !n.narrowPeriod(interval{pause.End + 1, runningEnd}).mustDecide(siteIndex) {
			return n, false
		}
		period.Start, runningEnd = period.Start-pause.length()-1, pause.Start-1
	}
	return n.narrowPeriod(period), n.narrowPeriod(interval{period.Start, runningEnd}).mustDecide(siteIndex)
}

// expectNever counts one check that isViolated is false throughout period, unless period is empty.
func (a auditor) expectNever(name check, siteIndex int, period interval, isViolated func(time.Duration) bool, describe func() string) {
	t := period.Start
	for t < period.End && !isViolated(t) {
		t += scanStep
	}
	if period.length() > 0 {
		a.expect(name, t >= period.End, siteIndex, t, describe)
	}
}
