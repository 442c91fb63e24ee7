package flow

import (
	"hash/maphash"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// firstForwarderCursor is added to the forwarder's cursors in those of Scan.
	firstForwarderCursor = 1 << 30
	// forwardedIDFlag separates the IDs that listings give the forwarder's flows from those of members.
	forwardedIDFlag ID = 1 << 63
)

var forwardedIDSeed = maphash.MakeSeed()

// GetForwardedID returns the ID of the forwarder's flow with k.
func (k TupleKey) GetForwardedID() ID {
	return ID(maphash.Comparable(forwardedIDSeed, k)) | forwardedIDFlag
}

// Forwarder is the built-in data plane. The table calls it on the core's goroutine.
type Forwarder interface {
	// HandleGroupEvent receives every event of the group table, and must not modify either table.
	HandleGroupEvent(event *pathgroup.Event)
	// HandlePlacement ends a RequestPlacement. route is nil if decision is a refusal. It must not modify either table.
	HandlePlacement(now mesh.Time, class pathgroup.Class, route *pathgroup.Route, decision Decision)
	// AnswerQuery is pathgroup.Options.FindConnection.
	AnswerQuery(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle)
	// ScanConnections returns a small batch of connections, which is valid until the next call. Its cursors are as in Table.Scan, and below 1<<30.
	ScanConnections(cursor int) (_ []Connection, nextCursor int)
	// FindConnection returns the connection with key, if there is one.
	FindConnection(key mesh.ConnectionKey) (Connection, bool)
}

// Connection describes a flow of the forwarder.
type Connection struct {
	Key       mesh.ConnectionKey
	Route     *pathgroup.Route // nil if it has no group
	Initiator mesh.Initiator
	Activity  Activity
	Cursor    int // at which a scan resumes with this connection; it never decreases within a batch
}

// Activity is what the local data plane has recently seen of a flow. It changes no decision:
// a connection is tracked long after its last packet, and must not count as suffering for that time.
type Activity uint8

// The activities.
const (
	// ActivitySending is also that of a flow whose data plane reports nothing.
	ActivitySending Activity = iota
	// ActivitySilent flows have ended, are idle, or are stalled by an outage.
	ActivitySilent
	// ActivityFinished is that of a closed TCP connection.
	ActivityFinished
)

// Activity returns ActivitySending unless f belongs to the forwarder.
func (f *Flow) Activity() Activity { return f.activity }

// SetForwarder connects the built-in data plane. It must precede the first Advance.
func (t *Table) SetForwarder(forwarder Forwarder) {
	t.forwarder = forwarder
	now := t.contacts.startTime
	for base := range t.groups.Groups() {
		t.updateSelection(now, getGroup(base))
		t.options.OnPathUse(now, &base.Paths)
	}
}

type pendingClass struct {
	class       pathgroup.Class
	requestTime mesh.Time
}

// RequestPlacement asks for a group for the forwarder's flows of class, unless a request is
// pending. One call of Forwarder.HandlePlacement follows, possibly before it returns.
func (t *Table) RequestPlacement(now mesh.Time, class pathgroup.Class) {
	if request := (pendingClass{class, now}); !t.pending.hasClass[class] && !t.placeClass(now, request) {
		t.pending.hasClass[class], t.pending.classes = true, append(t.pending.classes, request)
	}
}

func (t *Table) retryClasses(now mesh.Time) {
	t.pending.classes = slices.DeleteFunc(t.pending.classes, func(request pendingClass) bool { return t.placeClass(now, request) })
}

// placeClass reports whether it has ended request.
func (t *Table) placeClass(now mesh.Time, request pendingClass) bool {
	decision := t.selectPlacement(now, request.class, request.requestTime, 0)
	if decision.Reason == mesh.ReasonPending {
		return false
	}
	group, decision := t.openGroup(now, request.class, pathgroup.Placement{Decision: decision, Urgency: mesh.Urgent})
	var route *pathgroup.Route
	if group != nil {
		route = group.Route
	}
	delete(t.pending.hasClass, request.class)
	t.forwarder.HandlePlacement(now, request.class, route, t.stampDecision(now, decision))
	return true
}

func (t *Table) answerQuery(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
	if t.forwarder == nil {
		return wire.TupleAnswer{HasLostState: t.groups.HasLostState()}, 0
	}
	return t.forwarder.AnswerQuery(now, site, key)
}

// describeConnection fills flow, and returns false if connection has no group that the core knows of.
func (t *Table) describeConnection(connection *Connection, flow *Flow) bool {
	group := getGroup(t.groups.FindKnownGroup(connection.Route))
	if group == nil {
		return false
	}
	*flow = Flow{
		id: TupleKey(connection.Key).GetForwardedID(), tuple: TupleKey(connection.Key),
		group: group, route: group.Route, decisionTime: group.changeTime, version: group.Version, activity: connection.Activity,
		isRemoteInitiator: connection.Initiator == mesh.InitiatorRemote || connection.Initiator == mesh.InitiatorUnknown && !group.IsOwned,
		rate:              group.Rate() / units.Rate(max(group.FlowCount(), 1)),
	}
	if flow.activity != ActivitySending {
		flow.rate = 0
	}
	return true
}

func (t *Table) findForwardedFlow(key TupleKey) *Flow {
	if t.forwarder == nil {
		return nil
	}
	flow := new(Flow)
	if connection, exists := t.forwarder.FindConnection(mesh.ConnectionKey(key)); !exists || !t.describeConnection(&connection, flow) {
		return nil
	}
	return flow
}

func (t *Table) scanForwardedFlows(cursor int, visit func(*Flow) bool) int {
	if t.forwarder == nil {
		return 0
	}
	connections, cursor := t.forwarder.ScanConnections(cursor - firstForwarderCursor)
	flow, hasRoom := new(Flow), true
	for index := range connections {
		connection := &connections[index]
		if !hasRoom && connection.Cursor != connections[index-1].Cursor {
			return firstForwarderCursor + connection.Cursor
		}
		if t.findOpenFlow(TupleKey(connection.Key)) == nil && t.describeConnection(connection, flow) {
			hasRoom = visit(flow)
		}
	}
	if cursor == 0 {
		return 0
	}
	return firstForwarderCursor + cursor
}

// VisitSilentFlows visits the forwarder's owned flows with ActivitySilent, which no Group.FlowCount includes.
// It reads only the first 30,000 connections or so, which takes a few milliseconds.
func (t *Table) VisitSilentFlows(visit func(*Group)) {
	const maxBatchCount = 32
	for cursor, batchCount := firstForwarderCursor, 0; cursor != 0 && batchCount < maxBatchCount; batchCount++ {
		cursor = t.scanForwardedFlows(cursor, func(flow *Flow) bool {
			if flow.activity == ActivitySilent && flow.group.IsOwned {
				visit(flow.group)
			}
			return true
		})
	}
}

// minQueryTimeout covers a handshake, a search for a path and several transmissions.
const minQueryTimeout = 3 * time.Second

// QueryConnection is pathgroup.Table.QueryTuple for a connection of the forwarder, and searches a path to each site that has none.
// service is nil unless sites are those of one. A site that such a search has not reached for the failover delay is not asked,
// so that only the first connections wait for it.
func (t *Table) QueryConnection(now mesh.Time, key mesh.ConnectionKey, sites []mesh.SiteID, service *config.Service) {
	timeout := minQueryTimeout
	if service != nil {
		timeout = max(timeout, service.FailoverDelay)
	}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool {
		return site == t.options.Site || t.config.Site(site) == nil || len(sites) > 1 && !t.config.Site(site).IsInstalled()
	})
	awaited := slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool {
		silence := t.contacts.searchQueriedSite(now, site, timeout)
		return service != nil && silence >= max(service.FailoverDelay, time.Second)
	})
	if len(awaited) == 0 {
		awaited = sites
	}
	t.groups.QueryTuple(now, key, awaited, timeout)
}
