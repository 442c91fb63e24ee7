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
	// A site that missed the close may hand the flow back after a restart. It has no connection left that a path could disturb.
	moves := slices.DeleteFunc(listPathChanges(f.ownerEvents), func(move *flowEvent) bool {
		return move.Kind != eventMoved && move.Time > closeTime
	})
	for _, move := range moves {
		a.checkSiteChange(f, move)
	}
	a.checkDwell(checkOwnerDwell, f.ownerEvents, moves, func(_, move *flowEvent) interval {
		return interval{f.findFirstTime(move) - failureLookback, move.Time}
	})
	a.checkDwell(checkPeerDwell, f.peerEvents, listPathChanges(f.peerEvents), func(previous, move *flowEvent) interval {
		// The owner left the path at some time after it chose it, which may be long before the peer learned of either.
		decision := findLastEvent(f.ownerEvents, func(e *flowEvent) bool {
			return e.Time <= move.Time && e.mirrorsPaths(previous)
		})
		return interval{min(cmp.Or(decision, previous).Time, previous.Time) - failureLookback, move.Time}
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
		if !change.PreviousPath.isZero() && change.addsAnyPath() {
			changes = append(changes, &change)
		}
	}
	return changes
}

// findFirstTime returns when an owner's move first took effect. The peer stores a move before its owner reports it.
func (f *flowHistory) findFirstTime(move *flowEvent) time.Duration {
	firstTime := move.Time
	previous := findLastEvent(f.ownerEvents, func(e *flowEvent) bool {
		return e.Time < move.Time && e.Path == move.PreviousPath && e.SecondPath == move.PreviousSecondPath
	})
	for _, binding := range f.peerEvents {
		if previous != nil && binding.Time > previous.Time && binding.mirrorsPaths(move) {
			firstTime = min(firstTime, binding.Time)
		}
	}
	return firstTime
}

// checkSiteChange checks that a flow leaves a site of its service only if that site may have been unreachable for failoverDelay.
func (a auditor) checkSiteChange(f *flowHistory, move *flowEvent) {
	previousSite := int(move.PreviousPath.Remote.Site)
	if int(move.Path.Remote.Site) == previousSite {
		return
	}
	n := a.getNetwork(interval{f.findFirstTime(move) - failoverDelay - failureLookback, move.Time})
	var outage, longestOutage time.Duration
	for t := n.period.Start; t <= n.period.End; t += scanStep {
		outage += scanStep
		if n.narrowPeriod(interval{t, t}).reachesSite(f.owner, previousSite) {
			outage = 0
		}
		longestOutage = max(longestOutage, outage)
	}
	a.expect(checkServiceAffinity, longestOutage >= failoverDelay, f.owner, move.Time, func() string {
		return fmt.Sprintf("%s, whose site had been unreachable for at most %v", a.formatEvent(move), longestOutage+scanStep)
	})
}

// checkDwell checks each of moves, which are among events. getFailurePeriod returns when a failure justifies move.
func (a auditor) checkDwell(name check, events, moves []*flowEvent, getFailurePeriod func(previous, move *flowEvent) interval) {
	var previous *flowEvent
	for _, move := range moves {
		holds := previous == nil || previous.Path.Local.Site != move.Path.Local.Site || move.Time-previous.Time >= minDwellTime
		if !holds {
			holds = slices.ContainsFunc(listHeldPaths(events, previous, move), a.getNetwork(getFailurePeriod(previous, move)).mayBeFailed)
		}
		a.expect(name, holds, int(move.Path.Local.Site), move.Time, func() string {
			return fmt.Sprintf("%s, %v after the previous move", a.formatEvent(move), move.Time-previous.Time)
		})
		previous = move
	}
}

// checkBinding checks that the peer mirrors decision whenever its path has been usable for 1 s plus a round trip.
func (a auditor) checkBinding(f *flowHistory, decision *flowEvent, tenure interval) {
	expectedPath := decision.Path.reverse()
	var binding *flowEvent
	a.expectNever(checkSymmetry, f.owner, interval{
		tenure.Start + maxBindingDelay + maxTunnelRoundTrip, tenure.End,
	}, func(t time.Duration) bool {
		binding = findLastEvent(f.peerEvents, func(e *flowEvent) bool { return e.Path.Local.Site == expectedPath.Local.Site && e.Time <= t })
		if binding != nil && (binding.Kind == eventUnbound || a.Sites[expectedPath.Local.Site].getSession(binding.ReceiveTime).End < t) {
			binding = nil
		}
		if binding != nil && binding.mirrorsPaths(decision) && binding.Version == decision.Version &&
			binding.IsSecondPathPaused == decision.IsSecondPathPaused {
			return false
		}
		_, roundTrip := a.getNetwork(interval{tenure.Start, t}).getWorstQuality(decision.Path)
		n := a.getNetwork(lookBack(t, a.getSetupTime(decision)+maxBindingDelay+roundTrip))
		delivery, _ := n.getWorstQuality(decision.Path)
		// The peer stores a move before its owner makes it, so the ends have differed only since the peer's last change.
		hasDifferedThroughout := tenure.contains(n.period) && (binding == nil || binding.Time <= n.period.Start)
		return hasDifferedThroughout && delivery >= minUsableDelivery && n.isRunning(int32(f.owner))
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
		n := tenureNetwork.narrowPeriod(lookBack(t, maxFailoverTime))
		return n.isSilent(p) && n.reachesSite(f.owner, int(decision.Path.Remote.Site)) && n.mustDecide(f.owner)
	}, func() string {
		return fmt.Sprintf("%s; %s has been dead for %v", a.formatEvent(decision), a.formatPath(p), maxFailoverTime)
	})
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
