package checker

import (
	"slices"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pathEvent is an event that gives a flow paths at one of its ends, as P5 classifies it.
type pathEvent struct {
	history.PathChange
	// isDecision means that the source chose the paths: it placed or moved the flow, or restored it on paths that its peer was not using.
	isDecision bool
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
// peer was using its paths. If only the peer had applied the last move, that move counts from the peer's time.
func (c *checker) classifyRestoration(flow *flowLog, index int) {
	restoration := &flow.pathEvents[index]
	previous, hasPrevious := findLastEvent(flow.pathEvents[:index], func(event pathEvent) bool { return event.Site == flow.Source })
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
	if !isBound || !hasRestoredPaths(binding) {
		return
	}
	peerMove, _ := findLastEvent(flow.pathEvents, func(event pathEvent) bool {
		return isAtPeer(event) && (event.AddsPath() || previous.To.Site != event.Site)
	})
	switch {
	case !hasPrevious:
	case restoration.AddsPath() && c.isUnreportedMove(flow, index, peerMove):
		retimed := *restoration.FlowEvent
		retimed.Time = min(peerMove.Time, retimed.Time)
		restoration.FlowEvent = &retimed
	case previous.To.Site == restoration.To.Site:
		// A return to an earlier path is a change, unless a lost disk has left the source nothing but its peer's paths.
		if c.hadLostDisk(flow.Source, history.NewClosedInterval(flow.findLastAddition(index).Time, restoration.Time)) {
			restoration.From, restoration.FromSecond = restoration.To, restoration.ToSecond
		}
	case c.isNewAgain(flow, index, previous):
		restoration.From, restoration.FromSecond = mesh.Path{}, mesh.Path{}
		return // A new flow's first path is no change, but a decision.
	default:
		return // The binding is an obsolete one, at a site that the flow has left.
	}
	restoration.isDecision = false
}

// isUnreportedMove reports whether peerMove followed the last change that the source reported before flow.pathEvents[index].
func (c *checker) isUnreportedMove(flow *flowLog, index int, peerMove pathEvent) bool {
	last := flow.findLastAddition(index)
	isLateFirstBinding := peerMove.From.Site == 0 && peerMove.Site == last.To.Site
	fromLast := history.PathChange{From: last.To, FromSecond: last.ToSecond, To: peerMove.To, ToSecond: peerMove.ToSecond}
	return !isLateFirstBinding && fromLast.AddsPath() && peerMove.Time > c.getEffectWindow(flow, last.SiteFlowEvent).Start
}

// isNewAgain reports whether the peer of the source's previous event restarted too, before the restoration at index.
// The source's journal holds a flow only until that peer has its last move, and is lost with the disk.
func (c *checker) isNewAgain(flow *flowLog, index int, previous pathEvent) bool {
	period := history.NewClosedInterval(previous.Time, flow.pathEvents[index].Time)
	if binding, found := findLastEvent(flow.pathEvents[:index], func(event pathEvent) bool { return event.Site == previous.To.Site }); found {
		isMoveJournaled := previous.isChange() && binding.To != previous.To && binding.Time < previous.Time
		if isMoveJournaled && !c.hadLostDisk(flow.Source, period) {
			return false
		}
		period.Start = binding.Time
	}
	return c.model.WasStopped(previous.To.Site, period)
}

func (c *checker) hadLostDisk(site mesh.SiteID, interval history.Interval) bool {
	return slices.ContainsFunc(c.model.ListLostDisks(site), interval.Overlaps)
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
