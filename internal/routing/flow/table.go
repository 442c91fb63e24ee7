// Package flow is the layer of the Flow API over path groups.
//
// A flow that a client opens waits in a pending queue until the selector has a path for it (open.go, pending.go), and then becomes
// a member of a group of package pathgroup, which signals, moves and stores it. This package adds what only single flows have:
// IDs, leases (lease.go), denials (denial.go) and events, into which it expands the changes of their groups (expand.go, change.go).
// After a reboot, an open with a tuple first asks the remote sites for the flow's group (restore.go).
//
// The flows of the built-in forwarder are no members, and cause no events here. The table places their classes and lists them (forwarder.go).
package flow

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// DefaultMaxFlows is the default of Options.MaxFlows.
	DefaultMaxFlows = pathgroup.DefaultMaxMembers
	// MaxRate bounds a flow's rate, so that the sum over a full table cannot overflow.
	MaxRate = units.Tbit

	// workLimit is the number of flows that one bulk operation processes per wake-up: about a millisecond of work.
	workLimit = 8192
)

// Selector chooses and measures paths. The table calls it from any of its own methods, MoveGroup included.
type Selector interface {
	pathgroup.Prober
	// PlaceFlow chooses a new flow's path. After ReasonPending the table asks again in RetryPending.
	PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision
	// AddSecondPath returns a decision of PlaceFlow with the second path that the flow should have, if any.
	AddSecondPath(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Decision
	// HasPermittedPath reports whether a path to site that flowPolicy permits is alive.
	HasPermittedPath(site mesh.SiteID, flowPolicy *policy.Policy) bool
	// GetLastRoundTripTime returns the start of the last round trip on any path to site, or 0.
	GetLastRoundTripTime(site mesh.SiteID) mesh.Time
	// AddGroup reports an owned group that may have flows.
	AddGroup(now mesh.Time, group *Group)
	// RemoveGroup reports that group has no flows, or that one of its exported fields is about to change.
	RemoveGroup(now mesh.Time, group *Group)
}

// Options configures a Table.
type Options struct {
	Site mesh.SiteID
	// GetRoutes returns the active configuration with the routes of a segment. SetConfig or SetRoutes must follow each change.
	GetRoutes func(mesh.SegmentID) *rib.Table
	Random    rand.Source
	Selector  Selector
	Sender    pathgroup.Sender
	// HasSession reports whether the transport has a session with a site.
	HasSession func(mesh.SiteID) bool
	// Memory and HasLostState are those of pathgroup.Options.
	Memory       mesh.RuntimeMemory
	HasLostState bool
	// OnEvent must not call the table's mutating methods.
	OnEvent func(Event)
	// OnPathUse reports that paths may have gained flows.
	OnPathUse func(now mesh.Time, paths *mesh.PathSet)
	// OnInboundFlow is optional. It gets each inbound flow of the Flow API with a tuple, at its start and about once a second.
	OnInboundFlow func(owner mesh.SiteID, key *mesh.ConnectionKey)
	// MaxFlows limits the owned flows and, separately, the inbound ones. 0 selects DefaultMaxFlows.
	MaxFlows int
}

// environment is what the parts of a Table share. Only the Table sets its fields.
type environment struct {
	options   Options
	config    *rib.Table // of the default segment
	groups    *pathgroup.Table
	forwarder Forwarder // nil without one
}

// Table is the flow table of one gateway. It is not safe for concurrent use.
type Table struct {
	environment
	isProvisional bool
	isCatchingUp  bool
	catchUpTime   mesh.Time // when isCatchingUp last changed
	resumeTime    mesh.Time // see HandlePause
	deadline      mesh.Time

	slots    slotArray
	pending  pendingFlows
	changes  changeQueue
	arrivals []arrival
	contacts contactor
	leases   leaseState
	services serviceAliases

	denialScan denialScan
	// firstQueryTimes holds when a flow first waited for the answer of each site of a service.
	firstQueryTimes map[mesh.SiteID]mesh.Time
}

// NewTable returns a table with the groups that options.Memory holds. Start must precede every other call but PathGroups.
func NewTable(now mesh.Time, options Options) *Table {
	if options.MaxFlows == 0 {
		options.MaxFlows = DefaultMaxFlows
	}
	t := &Table{
		environment: environment{options: options, config: options.GetRoutes(mesh.DefaultSegment)}, deadline: mesh.Never,
		pending: newPendingFlows(), changes: changeQueue{budget: workLimit},
		leases: leaseState{clients: make(map[ClientID]bool)}, firstQueryTimes: make(map[mesh.SiteID]mesh.Time),
	}
	t.contacts = newContactor(now, &t.environment)
	t.groups = pathgroup.NewTable(now, pathgroup.Options{
		Site: options.Site, Config: t.config.Config, Random: options.Random, Prober: options.Selector, Sender: options.Sender,
		Memory: options.Memory, HasLostState: options.HasLostState, MaxMembers: options.MaxFlows,
		OnEvent: t.handleGroupEvent, IsServiceSite: t.isServiceSite, IsForeignTuple: t.isForeignTuple, FindConnection: t.answerQuery,
	})
	return t
}

// Start takes over the flows of the previous process. Each gets its EventRestored when its remote site has answered.
func (t *Table) Start(now mesh.Time, isCatchingUp bool) {
	t.isCatchingUp = isCatchingUp
	t.groups.Start(now, isCatchingUp)
	t.SetConfig(now)
}

// PathGroups returns the table of groups.
func (t *Table) PathGroups() *pathgroup.Table { return t.groups }

// Advance continues bulk work, expires flows and transmits records. It must be
// called at least every tick, because retransmission and expiry set no deadline.
func (t *Table) Advance(now mesh.Time) {
	t.handleArrivals(now)
	if t.denialScan.isActive {
		t.continueDenialScan(now)
	}
	if t.pending.hasBacklog {
		t.RetryPending(now)
	}
	if now >= t.leases.sweepTime {
		t.sweepFlows(now)
	}
	t.contacts.contactSilentSites(now)
	t.groups.Advance(now)
	t.continueChanges()
	t.deadline = mesh.Never
	if len(t.arrivals)+len(t.changes.groups) > 0 || t.denialScan.isActive || t.pending.hasBacklog {
		t.deadline = now
	}
}

// NextDeadline returns a time that is not in the future if urgent or bulk work awaits Advance, and otherwise mesh.Never.
func (t *Table) NextDeadline() mesh.Time { return min(t.deadline, t.groups.NextDeadline()) }

// SetProvisional sets whether later decisions are marked provisional.
func (t *Table) SetProvisional(isProvisional bool) {
	t.isProvisional = isProvisional
	t.groups.SetProvisional(isProvisional)
}

// SetCatchingUp sets whether the configuration may be out of date, so that nothing may be decided (P2).
func (t *Table) SetCatchingUp(now mesh.Time, isCatchingUp bool) {
	if isCatchingUp != t.isCatchingUp {
		t.isCatchingUp, t.catchUpTime = isCatchingUp, now
		t.groups.SetCatchingUp(isCatchingUp)
		t.SetConfig(now)
	}
}

// SetConfig activates a new version. It moves no flow. Flows of a deleted policy continue under the default policy,
// flows to a deleted service stay at their site until it is created again, and flows to or from a revoked site end.
// Flows that the version denies end in the following calls of Advance.
func (t *Table) SetConfig(now mesh.Time) {
	previous := t.config
	t.config, t.services = t.options.GetRoutes(mesh.DefaultSegment), serviceAliases{}
	if t.config.Version != previous.Version {
		t.finishOwnedChanges()
	}
	t.groups.SetConfig(now, t.config.Config)
	t.resolveGroups(now, previous)
	t.startDenialScan(now)
}

// SetRoutes follows a change of the learned routes alone.
func (t *Table) SetRoutes(now mesh.Time) {
	previous := t.config
	t.config = t.options.GetRoutes(mesh.DefaultSegment)
	t.groups.SuspendAllJoins()
	if !t.config.HasSameLearnedServices(previous) {
		t.resolveGroups(now, previous)
	}
}

// Routes returns the active configuration with the routes of the default segment.
func (t *Table) Routes() *rib.Table { return t.config }

// Find returns the owned flow with id, or nil.
func (t *Table) Find(id ID) *Flow {
	if flow := getFlow(t.groups.FindMember(pathgroup.MemberID(id))); flow != nil {
		return flow
	}
	return t.pending.byID[id]
}

// FindByTuple is FindByKey in the default segment.
func (t *Table) FindByTuple(tuple policy.FiveTuple) *Flow {
	return t.FindByKey(NewTupleKey(tuple))
}

// FindByKey returns the owned or inbound flow that carries the packets which the local site sends with key, or nil.
func (t *Table) FindByKey(key TupleKey) *Flow {
	if flow := t.findOpenFlow(key); flow != nil {
		return flow
	}
	return t.findForwardedFlow(key)
}

func (t *Table) findOpenFlow(key TupleKey) *Flow {
	if flow := t.pending.byTuple[key]; flow != nil {
		return flow
	}
	return getFlow(t.groups.FindMemberByTuple(mesh.ConnectionKey(key)))
}

// OwnedCount returns the number of owned flows that have a path. Like the other counts, it includes
// only those of the forwarder's flows that have had a packet in the last second.
func (t *Table) OwnedCount() int {
	ownedCount, _ := t.groups.CountFlows()
	return ownedCount
}

// InboundCount returns the number of inbound flows.
func (t *Table) InboundCount() int {
	_, inboundCount := t.groups.CountFlows()
	return inboundCount
}

// PendingCount returns the number of owned flows that await a decision.
func (t *Table) PendingCount() int { return len(t.pending.byID) }

// Scan visits a bounded number of flows, owned and inbound, until visit returns false. A scan
// starts at cursor 0 and is complete when the returned cursor is 0. The table may change
// between calls: a flow that exists throughout the scan is visited exactly once.
// The forwarder's flows come last. Each is valid only during its visit, and in rare cases one more is visited after visit has returned false.
func (t *Table) Scan(cursor int, visit func(*Flow) bool) int {
	if cursor >= firstForwarderCursor {
		return t.scanForwardedFlows(cursor, visit)
	}
	cursor = t.slots.scanFlows(cursor, func(flow *Flow) bool { return flow.isUnreported || visit(flow) })
	if cursor == 0 && t.forwarder != nil {
		return firstForwarderCursor
	}
	return cursor
}

func (e *environment) isSiteLive(now mesh.Time, site mesh.SiteID) bool {
	_, _, isLive := e.options.Selector.SelectControlPath(now, site, 0)
	return isLive
}

func (t *Table) emitEvent(eventTime mesh.Time, flow *Flow, event Event, measurementAge time.Duration) {
	event.Time = eventTime
	flow.fillInfo(&event.Info)
	event.Decision.MeasurementAge = measurementAge
	t.options.OnEvent(event)
}
