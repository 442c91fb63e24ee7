// Package flow holds a gateway's flows and mirrors each one at its remote site.
//
// The site that opens a flow owns it. Only the owner decides its path; the
// remote site holds an inbound binding that copies the decision, whatever
// configuration version it runs itself (P6). A move is an offer (offer.go) until one
// guard (guard.go) finds, at that instant, that it keeps P2 to P5.
//
// Bindings are replicated as state, not as a log. A changed flow enters its
// peer's queue (peer.go). Each update message takes a new sequence number and
// the current state of the queued flows, and a timeout queues them again
// (send.go). The receiver applies a record only if its sequence number is the
// highest that it has seen for that flow (receive.go).
//
// The bindings are also what a restarted owner recovers its flows from (restart.go). So a move takes
// effect only once the remote site or the local disk (journal.go) has stored its offer. model/move.pml is a Spin model of a move.
package flow

import (
	"iter"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// DefaultMaxFlows is the default of Options.MaxFlows.
	DefaultMaxFlows = 2_000_000
	// MaxRate bounds a flow's rate, so that the sum over a full table cannot overflow.
	MaxRate = units.Tbit

	// workLimit is the number of flows that one bulk operation processes per wake-up: about a millisecond of work.
	workLimit = 8192
)

// Selector chooses paths. The table calls it from any of its own methods, Move and MoveGroup included.
type Selector interface {
	// PlaceFlow chooses a new flow's path. After ReasonPending the table asks again in RetryPending.
	PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision
	// AddSecondPath returns a decision of PlaceFlow with the second path that the flow should have, if any.
	AddSecondPath(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Decision
	// GetEvidence describes path at now. It returns the zero value while no decision may be made.
	GetEvidence(now mesh.Time, path mesh.Path) Evidence
	// RequestRoundTrip probes path at once.
	RequestRoundTrip(now mesh.Time, path mesh.Path)
	// AddGroup reports that group received its first flow.
	AddGroup(now mesh.Time, group *Group)
	// RemoveGroup reports that group lost its last flow, or that its Destination or policy ID is about to change.
	RemoveGroup(now mesh.Time, group *Group)
}

// Sender is the transport.
type Sender interface {
	// GetWireVersion returns the version of the session with site, or 0 if there is none.
	GetWireVersion(site mesh.SiteID) uint8
	// Send transmits one unreliable message on a path. It does not retain message.
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
}

// Router supplies measured paths.
type Router interface {
	// SelectControlPath returns a live path to site, a different one for each attempt where possible.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
}

// Options configures a Table.
type Options struct {
	Site     mesh.SiteID
	Config   *rib.Table
	Random   rand.Source
	Selector Selector
	Sender   Sender
	Router   Router
	// Key authenticates the tuples that other sites return after a restart.
	Key config.PrivateKey
	// Storage holds the journal and the summary, which Executor writes. Without them, every start counts as one with a lost disk.
	Storage  Storage
	Executor mesh.Executor
	// LogCopies hold the log. A start reads the first that is current. Without any, no placement waits, and a crash loses the newest changes.
	LogCopies []LogCopy
	// OnEvent is optional. It must not call the table's mutating methods.
	OnEvent func(Event)
	// MaxFlows limits the owned flows and, separately, the inbound bindings. 0 selects DefaultMaxFlows.
	MaxFlows int
}

// Table is the flow table of one gateway. It is not safe for concurrent use.
type Table struct {
	site          mesh.SiteID
	config        *rib.Table
	selector      Selector
	sender        Sender
	router        Router
	onEvent       func(Event)
	maxFlows      int
	bootNonce     uint32
	bootTime      mesh.Time
	isProvisional bool
	isCatchingUp  bool
	hasForwarder  bool

	lastID       ID
	owned        map[ID]*Flow // pending and placed
	inboundCount int
	pendingCount int
	slots        slotArray
	tuples       tupleIndex
	groups       map[groupKey]*Group
	uplinks      uplinkLoads

	pendingQueues     []*pendingQueue
	pendingQueueByKey map[pendingKey]*pendingQueue
	classifiers       map[*Flow]Classifier // of the pending flows; may hold nil
	classifiedConfig  *rib.Table           // of the last reclassifyPendingFlows
	hasPendingBacklog bool                 // Advance must call RetryPending

	criticalMoves, otherMoves []*Group // groups whose MoveGroup is unfinished
	moveBudget                int      // flows that MoveGroup may still process before the next Advance
	offeringGroups            []*Group // those with an offer; may contain empty ones
	offerReviewTime           mesh.Time

	peers            []*peer
	peerBySite       map[mesh.SiteID]*peer
	activePeers      []*peer   // those with queued flows or messages in flight
	destinationPeers []*peer   // those with owned flows; may contain others
	sendTime         mesh.Time // no active peer has work before this time
	lastSequence     uint64    // shared by all peers, so that a peer's state can be deleted and recreated

	restoredIDs     map[ID]struct{} // released bindingTimeout after restoreTime
	restoreTime     mesh.Time
	serviceRestores []*serviceRestore
	heldRestores    []*queuedRestore // see holdRestore
	heldByID        map[ID]*queuedRestore
	restoreByTuple  map[TupleKey]*queuedRestore // the queued restore records that have a tuple
	journal         journal
	restart         restartState
	summary         summaryState
	log             flowLog
	search          siteSearch
	random          *rand.Rand
	proofKey        []byte

	denialScan          denialScan
	suspensionTimes     map[forbiddenKey]mesh.Time // outlasts the groups, which offers replace
	deletedServiceNames map[mesh.ServiceID]string
	serviceByAlias      map[mesh.ServiceID]*config.Service // nil until findServiceByAlias needs it

	clients           map[ClientID]bool
	lastClient        ClientID
	sweepCursor       int
	sweepTime         mesh.Time
	maintenanceCursor int
	maintenanceTime   mesh.Time
	pollTime          mesh.Time
	deadline          mesh.Time

	writer       wire.FlowUpdateWriter
	ackBuffer    []byte
	recordBuffer []wire.FlowRecord
	flowBuffer   []*Flow
}

// NewTable returns an empty table. It reads options.Storage.
func NewTable(now mesh.Time, options Options) *Table {
	if options.MaxFlows == 0 {
		options.MaxFlows = DefaultMaxFlows
	}
	// The range excludes 0, which means "unknown", and leaves room for IDs to count up without wrapping.
	random := rand.New(options.Random)
	bootNonce := 1 + random.Uint32N(1<<32-1<<16)
	t := &Table{
		site: options.Site, config: options.Config, maxFlows: options.MaxFlows,
		selector: options.Selector, sender: options.Sender, router: options.Router, onEvent: options.OnEvent,
		random: random, bootNonce: bootNonce, bootTime: now, lastID: ID(bootNonce) << 32,
		owned:               make(map[ID]*Flow),
		tuples:              newTupleIndex(),
		groups:              make(map[groupKey]*Group),
		pendingQueueByKey:   make(map[pendingKey]*pendingQueue),
		classifiers:         make(map[*Flow]Classifier),
		peerBySite:          make(map[mesh.SiteID]*peer),
		clients:             make(map[ClientID]bool),
		restart:             newRestartState(),
		suspensionTimes:     make(map[forbiddenKey]mesh.Time),
		deletedServiceNames: make(map[mesh.ServiceID]string),
		summary:             newSummaryState(options.Storage),
		proofKey:            computeMAC(options.Key[:], []byte("pathmesh tuple proof")),
		heldByID:            make(map[ID]*queuedRestore),
		restoreByTuple:      make(map[TupleKey]*queuedRestore),
		journal:             loadJournal(options, bootNonce),
		moveBudget:          workLimit, sendTime: mesh.Never, deadline: mesh.Never,
	}
	t.loadLog(now, options.LogCopies)
	t.loadUnboundRecords()
	t.disclaimClosedFlows(now)
	return t
}

// Advance continues bulk work, expires flows and transmits bindings. It must be
// called at least every tick, because retransmission and expiry set no deadline.
func (t *Table) Advance(now mesh.Time) {
	t.advanceRestartState(now)
	if now >= t.maintenanceTime {
		t.maintainPeers(now)
	}
	if now >= t.pollTime {
		t.pollPeers(now)
		t.contactFormerOwners(now)
		t.probeHolderSites(now)
		t.reviewCloses(now)
		t.summary.reviewUnboundFlows(now)
		t.restoreUnboundFlows(now)
	}
	if now >= t.search.stepTime {
		t.searchSilentSites(now)
	}
	if now >= t.sweepTime {
		t.sweepExpiredFlows(now)
	}
	hasRestoreBacklog := len(t.serviceRestores) > 0 && t.restoreServiceFlows(now)
	if t.denialScan.isActive {
		t.continueDenialScan(now)
	}
	if now >= t.offerReviewTime {
		t.reviewOffers(now)
		t.restoreHeldFlows(now)
	}
	if t.hasPendingBacklog {
		t.RetryPending(now)
	}
	t.continueGroupMoves(now)
	hasLogBacklog := t.endLogWaits(now)
	t.writeLog(now) // The log must name this boot before the journal does.
	t.writeJournal(now)
	if now >= t.summary.scanTime {
		t.pruneSummary(now)
	}
	t.writeSummary(now)
	if now >= t.sendTime {
		t.servicePeers(now)
	}
	t.deadline = mesh.Never
	if hasRestoreBacklog || hasLogBacklog || t.denialScan.isActive || t.hasPendingBacklog || len(t.criticalMoves)+len(t.otherMoves) > 0 ||
		min(t.sendTime, t.offerReviewTime) <= now {
		t.deadline = now
	}
}

// NextDeadline returns a time that is not in the future if urgent or bulk work awaits Advance, and otherwise mesh.Never.
func (t *Table) NextDeadline() mesh.Time { return t.deadline }

// SetProvisional sets whether later decisions are marked provisional.
func (t *Table) SetProvisional(isProvisional bool) { t.isProvisional = isProvisional }

// SetHasForwarder sets whether a restored flow that no client has claimed may be the built-in forwarder's.
func (t *Table) SetHasForwarder(hasForwarder bool) { t.hasForwarder = hasForwarder }

// SetCatchingUp sets whether the configuration may be out of date, so that nothing may be decided (P2).
func (t *Table) SetCatchingUp(isCatchingUp bool) {
	if isCatchingUp != t.isCatchingUp {
		t.isCatchingUp = isCatchingUp
		t.startDenialScan(0)
	}
}

// SetConfig activates next. It moves no flow. Flows of a deleted policy continue under the
// default policy, flows to a deleted service stay at their site until it is created again, and flows to or from a revoked site end.
// Flows that next denies end in the following calls of Advance.
func (t *Table) SetConfig(now mesh.Time, next *rib.Table) {
	t.recordDeletedServices(now, next.Config)
	t.config, t.serviceByAlias = next, nil
	t.startDenialScan(now)
	previousTimes := t.suspensionTimes
	t.suspensionTimes = make(map[forbiddenKey]mesh.Time)
	for _, peer := range t.peers {
		if next.Site(peer.site) == nil || next.Site(t.site) == nil {
			t.revokePeer(now, peer)
		}
		for _, group := range peer.groups {
			t.resolveGroup(now, group)
			t.updateSuspensionTime(now, group, previousTimes)
		}
	}
}

// Find returns the owned flow with id, or nil.
func (t *Table) Find(id ID) *Flow { return t.owned[id] }

// FindByTuple returns the owned or inbound flow that carries the packets which the local site sends with tuple, or nil.
func (t *Table) FindByTuple(tuple policy.FiveTuple) *Flow { return t.tuples.find(NewTupleKey(tuple)) }

// OwnedCount returns the number of owned flows that have a path.
func (t *Table) OwnedCount() int { return len(t.owned) - t.pendingCount }

// PendingCount returns the number of owned flows that await a decision.
func (t *Table) PendingCount() int { return t.pendingCount }

// InboundCount returns the number of inbound bindings.
func (t *Table) InboundCount() int { return t.inboundCount }

// PeerFlowCount returns the number of owned flows placed on paths to site, and of its inbound bindings.
func (t *Table) PeerFlowCount(site mesh.SiteID) (owned, inbound int) {
	peer := t.peerBySite[site]
	if peer == nil {
		return 0, 0
	}
	for _, group := range peer.groups {
		owned += group.Len()
	}
	return owned, len(peer.inbound)
}

// UplinkRate returns the summed rate of the owned flows and inbound bindings on a local uplink.
func (t *Table) UplinkRate(uplink mesh.UplinkIndex) units.Rate { return t.uplinks[uplink].rate }

// UplinkFlowCount returns the number of owned flows and inbound bindings on a local uplink.
func (t *Table) UplinkFlowCount(uplink mesh.UplinkIndex) int { return t.uplinks[uplink].flowCount }

// Groups iterates over all groups. The table must not change during the iteration.
func (t *Table) Groups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for _, peer := range t.peers {
			for _, group := range peer.groups {
				if !yield(group) {
					return
				}
			}
		}
	}
}

// Scan visits a bounded number of flows, owned and inbound, until visit returns false. A scan
// starts at cursor 0 and is complete when the returned cursor is 0. The table may change
// between calls: a flow that exists throughout the scan is visited exactly once.
func (t *Table) Scan(cursor int, visit func(*Flow) bool) int {
	for end := min(cursor+workLimit, len(t.slots.flows)); cursor < end; {
		flow := t.slots.flows[cursor]
		cursor++
		if flow != nil && !visit(flow) {
			break
		}
	}
	if cursor >= len(t.slots.flows) {
		return 0
	}
	return cursor
}

func (t *Table) emitEvent(now mesh.Time, flow *Flow, event Event) {
	if t.onEvent != nil {
		event.Time = now
		flow.fillInfo(&event.Info)
		t.onEvent(event)
	}
}
