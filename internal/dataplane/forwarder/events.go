package forwarder

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// The history, the event log and the metrics count flows, not groups. No packet waits for their events: the data plane
// only counts and queues, and the core's goroutine finds the flows of a changed group afterwards, by a scan in small steps.

const (
	// maxQueuedEventCount bounds the refusals that wait for Advance. A flood's others count only as dropped packets.
	maxQueuedEventCount = 1024
	// scanBatchesPerStep limits the scan in one Advance to about 4,000 connections.
	scanBatchesPerStep = 4
	// maxChangeCount bounds the changes of one group that wait for a scan.
	maxChangeCount = 4
)

// flowEvents produces the events of Options.OnEvent.
type flowEvents struct {
	// These are safe for concurrent use.
	placementCounts [mesh.ReasonShed + 1]atomic.Uint32 // by reason, since the last Advance
	queued          chan flow.Event

	// The changes of each group, as events without a flow. Only the core's goroutine uses these.
	scanning, waiting map[pathgroup.Handle][]flow.Event
	cursor            int
	scanned           []conntrack.Info // the buffer of a step
}

func (e *flowEvents) countPlacement(reason mesh.Reason) {
	if int(reason) < len(e.placementCounts) {
		e.placementCounts[reason].Add(1)
	}
}

func (e *flowEvents) queueEvent(event flow.Event) {
	select {
	case e.queued <- event:
	default:
	}
}

func (e *flowEvents) queueRefusal(now mesh.Time, key *mesh.ConnectionKey, policyID policy.ID, reason mesh.Reason, isInbound bool) {
	e.queueEvent(flow.Event{Kind: flow.EventOpened, Time: now, Info: flow.Info{
		Tuple: flow.TupleKey(*key), Segment: key.Segment, Inbound: isInbound, Policy: policyID,
		Decision: flow.Decision{Decision: mesh.Decision{Reason: reason}},
	}})
}

func (e *flowEvents) queueCutOff(now mesh.Time, result *conntrack.Result) {
	event := flow.Event{Kind: flow.EventClosed, Cause: flow.CauseDenied, Time: now, Info: flow.Info{Policy: result.Policy}}
	if result.Route != nil {
		event.Info = describeRoute(now, result.Route)
	}
	event.Tuple, event.Segment = flow.TupleKey(result.Key), result.Key.Segment
	e.queueEvent(event)
}

func describeRoute(decisionTime mesh.Time, route *pathgroup.Route) flow.Info {
	decision := mesh.Decision{Path: route.Paths.Primary, Second: route.Paths.Second, Reason: route.Reason}
	return flow.Info{
		Inbound: !route.IsOwned, Segment: route.Segment, Policy: route.PolicyID(), Service: route.Service,
		Decision: flow.Decision{Decision: decision, Version: route.Version, Provisional: route.IsProvisional, Time: decisionTime},
	}
}

// addChange takes a pathgroup.EventChanged.
func (e *flowEvents) addChange(change *pathgroup.Event) {
	route, previous := change.Group.Route, &change.Previous.Paths
	event := flow.Event{Info: describeRoute(change.Time, route), Time: change.Time, PreviousPath: previous.Primary, PreviousSecond: previous.Second}
	switch isMove := route.Paths.Primary != previous.Primary; {
	case isMove && route.IsOwned:
		event.Kind = flow.EventMoved
	case isMove:
		event.Kind = flow.EventRebound
	case route.Paths.Second != previous.Second:
		event.Kind = flow.EventSecondPathChanged
	default:
		return
	}
	if e.waiting == nil {
		e.waiting = make(map[pathgroup.Handle][]flow.Event)
	}
	if changes := e.waiting[route.Handle]; len(changes) < maxChangeCount {
		e.waiting[route.Handle] = append(changes, event)
	}
}

// publishEvents runs on the core's goroutine. publish may be nil.
func (e *flowEvents) publishEvents(connections *conntrack.Table, groups *pathgroup.Table, publish func(flow.Event)) {
	if publish == nil {
		publish = func(flow.Event) {}
	}
	for range len(e.queued) {
		publish(<-e.queued)
	}
	for reason := range e.placementCounts {
		placement := flow.Event{Kind: flow.EventOpened, Info: flow.Info{Decision: flow.Decision{Decision: mesh.Decision{Reason: mesh.Reason(reason)}}}}
		for range e.placementCounts[reason].Swap(0) {
			publish(placement)
		}
	}
	if len(e.scanning) == 0 {
		e.scanning, e.waiting = e.waiting, nil
	}
	if len(e.scanning) > 0 {
		e.publishChanges(connections, groups, publish)
	}
}

// publishChanges takes one step of the scan. The flows of a group are consecutive within it, so that the event log can merge them.
func (e *flowEvents) publishChanges(connections *conntrack.Table, groups *pathgroup.Table, publish func(flow.Event)) {
	infos := e.scanned[:0]
	for range scanBatchesPerStep {
		if infos, e.cursor = connections.ScanConnections(e.cursor, infos); e.cursor == 0 {
			break
		}
	}
	e.scanned = infos
	keysByGroup := make(map[pathgroup.Handle][]flow.TupleKey)
	for index := range infos {
		// The flow table reports the flows of the Flow API's clients.
		info := &infos[index]
		if info.Route != nil && e.scanning[info.Route.Handle] != nil && !info.IsDenied && !info.HasEnded &&
			groups.FindMemberByTuple(info.Key) == nil {
			keysByGroup[info.Route.Handle] = append(keysByGroup[info.Route.Handle], flow.TupleKey(info.Key))
		}
	}
	for handle, keys := range keysByGroup {
		for _, event := range e.scanning[handle] {
			for _, key := range keys {
				event.ID, event.Tuple = key.GetForwardedID(), key
				publish(event)
			}
		}
	}
	if e.cursor == 0 {
		e.scanning = nil
	}
}
