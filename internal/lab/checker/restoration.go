package checker

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pathEvent is an event that gives a flow paths at one of its ends, as P5 classifies it.
type pathEvent struct {
	history.PathChange
	// isDecision means that the source chose the paths: it placed or moved the flow, or restored it on paths that its peer was not using.
	isDecision bool
}

// chooses reports whether the event is a decision for path, which P3, P4 and the policy govern.
func (e pathEvent) chooses(path mesh.Path) bool {
	return e.isDecision && (e.IsAdded(path) || e.IsPlacement && path.Site != 0)
}

// isChange reports whether the event adds or replaces a path. Dropping, pausing and resuming one are no changes.
func (e pathEvent) isChange() bool { return e.From.Site != 0 && e.AddsPath() }

// flowLog is a flow and its classified events, which all checks share.
type flowLog struct {
	*history.FlowLog
	pathEvents []pathEvent // in time order at each end
}

func (c *checker) classifyEvents(flow *history.FlowLog) *flowLog {
	log := &flowLog{FlowLog: flow}
	for _, change := range flow.ListPathEvents() {
		log.pathEvents = append(log.pathEvents, pathEvent{PathChange: change, isDecision: change.Site == flow.Source})
	}
	for index, event := range log.pathEvents {
		if event.Site == flow.Source && event.Kind == history.FlowBound {
			c.classifyRestoration(log, index)
		}
	}
	return log
}

// classifyRestoration applies P5's rules for the restoration at index in flow.pathEvents. It is no decision if the
// source took its paths from a peer that was using them. If only the peer had applied the last move, that move counts from the peer's time.
func (c *checker) classifyRestoration(flow *flowLog, index int) {
	restoration := &flow.pathEvents[index]
	previous, hasPrevious := findLastEvent(flow.pathEvents[:index], func(event pathEvent) bool { return event.Site == flow.Source })
	if !hasPrevious {
		previous = *restoration
	}
	isReopening := c.hadRebooted(flow.Source, previous.Time, restoration.Time)
	if isReopening && hasPrevious && !restoration.IsPlacement {
		previous = flow.findLastReachedEvent(index, previous)
	}
	hasRestoredPaths := func(binding pathEvent) bool {
		return !history.PathChange{From: binding.To, FromSecond: binding.ToSecond, To: restoration.To, ToSecond: restoration.ToSecond}.AddsPath()
	}
	earliestTime := c.getEffectWindow(flow, restoration.SiteFlowEvent).Start
	isAtPeer := func(event pathEvent) bool {
		// Within the tolerance of the records' times, the peer may have left the paths only after the restoration.
		return event.Site == restoration.To.Site && c.getEffectWindow(flow, event.SiteFlowEvent).Start < restoration.Time &&
			(event.Time < earliestTime || hasRestoredPaths(event))
	}
	binding, isBound := findLastEvent(flow.pathEvents, isAtPeer)
	isOnPeerPaths := isBound && hasRestoredPaths(binding)
	peerMove, _ := findLastEvent(flow.pathEvents, func(event pathEvent) bool {
		return isAtPeer(event) && (event.AddsPath() || previous.To.Site != event.Site)
	})
	isSameSite, lastAddition := previous.To.Site == restoration.To.Site, flow.findLastAddition(index)
	mayBeBound, mayBeUnbound := c.findBindingStates(flow, previous.To.Site, restoration.SiteFlowEvent)
	switch {
	case isReopening && mayBeUnbound: // The flow is new again. Its first path is no change, but a decision.
		flow.forgetPaths(earliestTime)
		if !mayBeBound || !isOnPeerPaths || !isSameSite {
			return
		}
	case !isOnPeerPaths:
		return
	case !hasPrevious:
	case restoration.IsPlacement && isSameSite: // The peer's paths do not change.
		restoration.From, restoration.FromSecond = restoration.To, restoration.ToSecond
	case !restoration.IsPlacement && restoration.AddsPath() && c.isUnreportedMove(flow, index, peerMove):
		retimed := *restoration.FlowEvent
		retimed.Time = min(peerMove.Time, retimed.Time)
		restoration.FlowEvent = &retimed
	case !isSameSite:
		return // The binding is an obsolete one, at a site that the flow has left.
	case c.hadRebooted(flow.Source, lastAddition.Time, restoration.Time):
		// A return to an earlier path is a change, but a move that did not reach the peer before a reboot did not happen.
		restoration.From, restoration.FromSecond = restoration.To, restoration.ToSecond
	}
	restoration.isDecision = restoration.IsPlacement
}

// findLastReachedEvent returns the source's last event before f.pathEvents[index] whose site has ever had the flow, or else last.
// A change of site that no record brought to the new one before a reboot did not happen.
func (f *flowLog) findLastReachedEvent(index int, last pathEvent) pathEvent {
	reached, found := findLastEvent(f.pathEvents[:index], func(event pathEvent) bool {
		return event.Site == f.Source && slices.ContainsFunc(f.pathEvents[:index], func(binding pathEvent) bool { return binding.Site == event.To.Site })
	})
	if !found {
		return last
	}
	return reached
}

// forgetPaths makes the first event from startTime on at each end the first of a new flow.
func (f *flowLog) forgetPaths(startTime time.Duration) {
	var sites []mesh.SiteID
	for index := range f.pathEvents {
		if event := &f.pathEvents[index]; event.Time >= startTime && !slices.Contains(sites, event.Site) {
			event.From, event.FromSecond, sites = mesh.Path{}, mesh.Path{}, append(sites, event.Site)
		}
	}
}

// isUnreportedMove reports whether peerMove followed the last change that the source reported before flow.pathEvents[index].
func (c *checker) isUnreportedMove(flow *flowLog, index int, peerMove pathEvent) bool {
	last := flow.findLastAddition(index)
	isLateFirstBinding := peerMove.From.Site == 0 && peerMove.Site == last.To.Site
	fromLast := history.PathChange{From: last.To, FromSecond: last.ToSecond, To: peerMove.To, ToSecond: peerMove.ToSecond}
	return !isLateFirstBinding && fromLast.AddsPath() && peerMove.Time > c.getEffectWindow(flow, last.SiteFlowEvent).Start
}

// findBindingStates reports whether site may have held a binding of flow when restoration took effect, and whether it may have held none.
func (c *checker) findBindingStates(flow *flowLog, site mesh.SiteID, restoration history.SiteFlowEvent) (mayBeBound, mayBeUnbound bool) {
	earliestTime, mayBeUnbound := c.getEffectWindow(flow, restoration).Start, true
	for _, event := range flow.Events {
		switch {
		case event.Site != site:
		case event.Time < earliestTime && !event.HasPath() && c.mayHaveAnsweredBeforeStop(flow.Source, site, event.Time, earliestTime):
			mayBeUnbound = true // mayBeBound stays.
		case event.Time < earliestTime:
			mayBeBound, mayBeUnbound = event.HasPath(), !event.HasPath()
		case !event.HasPath() && c.getEffectWindow(flow, event).Start < restoration.Time:
			mayBeUnbound = true
		}
	}
	return mayBeBound, mayBeUnbound
}

// mayHaveAnsweredBeforeStop reports whether site stopped at stopTime, during a round trip from source that ended at answerTime.
//
// P5 counts a binding as of the peer's answer. The source sees the same whether or not the peer stops just after it, and must stay on the
// peer's paths if it does not, even on one that an edit has forbidden. So no gateway could keep P5 under any other reading.
func (c *checker) mayHaveAnsweredBeforeStop(source, site mesh.SiteID, stopTime, answerTime time.Duration) bool {
	if c.model.IsRunning(site, stopTime) {
		return false
	}
	for path := range c.model.GetUnloadedSnapshot(stopTime-1).Paths(source, site, nil) {
		if answerTime-stopTime <= c.model.MeasureRoute(newAlternativeRoute(source, path), stopTime-1).Latency() {
			return true
		}
	}
	return false
}

// findRebootTime returns the first end, after startTime, of a kill that reboots site, or scenario.Forever.
func (c *checker) findRebootTime(site mesh.SiteID, startTime time.Duration) time.Duration {
	rebootTime := scenario.Forever
	for index := range c.model.Activations {
		if kill := &c.model.Activations[index]; kill.Event.Reboot && kill.End > startTime && slices.Contains(kill.Event.Sites, site) {
			rebootTime = min(rebootTime, kill.End)
		}
	}
	return rebootTime
}

// hadRebooted reports whether a kill of site with a reboot ended between startTime and endTime.
func (c *checker) hadRebooted(site mesh.SiteID, startTime, endTime time.Duration) bool {
	return c.findRebootTime(site, startTime) <= endTime+c.model.History.Run.ClockUncertainty
}

// findLastAddition returns the source's last event before f.pathEvents[index] that added a path.
func (f *flowLog) findLastAddition(index int) pathEvent {
	addition, _ := findLastEvent(f.pathEvents[:index], func(event pathEvent) bool { return event.Site == f.Source && event.AddsPath() })
	return addition
}

func findLastEvent(events []pathEvent, matches func(pathEvent) bool) (pathEvent, bool) {
	for _, event := range slices.Backward(events) {
		if matches(event) {
			return event, true
		}
	}
	return pathEvent{}, false
}
