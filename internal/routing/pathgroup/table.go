// Package pathgroup decides, signals and restores paths for groups of flows, so that none of that costs anything per flow.
//
// A group is a class of flows with one set of paths and one dwell time. The site that opens a group owns it, and only the
// owner moves it (move.go). The remote site holds a mirror, which copies the owner's newest epoch from a packet or a record,
// whatever configuration version it runs itself (P6). A group takes no flow after its first move and groups never merge,
// so a group that keeps P5 keeps it for each of its flows.
//
// The package has two entry points. The routing core calls a Table. The data plane's goroutines call its Directory, which
// lets a new flow join a group without the core. A flow of the Flow API sends no packet here, so it is a Member (member.go).
//
// Every change is stored in runtime memory before it takes effect (store.go), so a restarted process continues where the
// previous one ended. After a reboot, the remote sites return their mirrors (adopt.go) and answer queries by tuple (query.go).
// The package does no I/O and reads no clock. model/group.pml is a Spin model of a group's moves, crashes and reboots.
package pathgroup

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// DefaultMaxGroups is the default of Options.MaxGroups. It allows a hub over 300 mirrors for each of 3,000 branches.
	DefaultMaxGroups = 1_000_000
	// DefaultMaxMembers is the default of Options.MaxMembers.
	DefaultMaxMembers = 2_000_000
)

// ErrTableFull is wrapped by the error of a call that would exceed Options.MaxGroups or Options.MaxMembers.
var ErrTableFull = errors.New("path group table is full")

// Prober supplies the measurements. The table calls it from any of its own methods.
type Prober interface {
	// GetEvidence describes path at now. It returns the zero value while no decision may be made.
	GetEvidence(now mesh.Time, path mesh.Path) Evidence
	// RequestRoundTrip probes path at once, unless a probe is in flight.
	RequestRoundTrip(now mesh.Time, path mesh.Path)
	// SelectControlPath returns a live path to site, a different one for each attempt where possible.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
}

// Sender is the transport. It must deliver no message of a site's earlier process after one of a later process.
type Sender interface {
	// Send transmits one unreliable message on a path. It does not retain message.
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
}

// Options configures a Table.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Random rand.Source
	Prober Prober
	Sender Sender
	// Memory holds the groups, the mirrors and the owned members.
	Memory mesh.RuntimeMemory
	// HasLostState means that an earlier process may have had groups that Memory lacks.
	HasLostState bool
	// OnEvent must not call the table's mutating methods.
	OnEvent func(Event)
	// IsServiceSite reports whether site is one of those of a service, which may be an implicit one or 0.
	IsServiceSite func(service mesh.ServiceID, site mesh.SiteID) bool
	// IsForeignTuple is optional. It reports whether the remote address of key belongs to another site than the
	// one that sent it, which could otherwise capture that site's traffic. Such a member has no tuple.
	IsForeignTuple func(site mesh.SiteID, key mesh.ConnectionKey) bool
	// FindConnection answers the query of site for a tuple that no member has. It returns the connection's group, or 0.
	// It is nil without a built-in forwarder.
	FindConnection func(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, Handle)
	// MaxGroups limits the owned groups and, separately, the mirrors. 0 selects DefaultMaxGroups.
	MaxGroups int
	// MaxMembers limits the owned members and, separately, the inbound ones. 0 selects DefaultMaxMembers.
	MaxMembers int
}

// Table holds the groups and mirrors of one gateway. It is not safe for concurrent use.
type Table struct {
	options          Options
	isProvisional    bool
	isCatchingUp     bool
	doubtEnd         mesh.Time // see doubt.go
	adoptionDoubtEnd mesh.Time // the latest siteState.doubtEnd

	ownedFlowCount, inboundFlowCount int

	directory *Directory
	outbox    outbox
	reviews   reviewQueue
	loads     [mesh.MaxUplinks]UplinkLoad

	groups         map[mesh.GroupLabel]*Group // owned
	reusableGroups map[placementKey]*Group    // those that may take new flows again
	lastLabel      mesh.GroupLabel
	members        memberIndex // owned
	inboundMembers memberIndex
	lastMemberID   MemberID
	sites          map[mesh.SiteID]*siteState
	queries        queryIndex

	ackWriter wire.GroupWriter
	records   []wire.GroupRecord
}

// NewTable returns a table with the state that options.Memory holds. Its Directory can forward at once. See also Start.
func NewTable(now mesh.Time, options Options) *Table {
	options.MaxGroups, options.MaxMembers = cmp.Or(options.MaxGroups, DefaultMaxGroups), cmp.Or(options.MaxMembers, DefaultMaxMembers)
	// Random starts keep labels, IDs and handles apart from those that other sites, clients and connections still hold.
	random := rand.New(options.Random)
	t := &Table{
		options: options, outbox: newOutbox(&options, random.Uint32()),
		groups: make(map[mesh.GroupLabel]*Group), reusableGroups: make(map[placementKey]*Group), lastLabel: mesh.GroupLabel(random.Uint32()),
		members: newMemberIndex(), inboundMembers: newMemberIndex(), lastMemberID: MemberID(random.Uint64() >> 1),
		sites: make(map[mesh.SiteID]*siteState), queries: queryIndex{byKey: make(map[mesh.ConnectionKey]*query)},
	}
	store, slots := openStore(options.Memory)
	t.directory = newDirectory(store, options.MaxGroups, random.Uint32())
	t.startDoubt()
	t.restoreSlots(now, slots)
	return t
}

// Directory returns the data plane's view of t.
func (t *Table) Directory() *Directory { return t.directory }

// Advance takes over what the data plane has learned, measures and expires groups, and transmits records.
// It must be called at least every tick, and at the end of each wake-up.
func (t *Table) Advance(now mesh.Time) {
	t.updateMirrors(now)
	t.reviewGroups(now)
	t.expireQueries(now)
	t.advanceDoubt(now)
	t.outbox.transmit(now)
}

// SendQueuedRecords is the part of Advance that cannot wait while the gateway reads a long backlog.
// It handles no timeout, because the acknowledgement may be in that backlog.
func (t *Table) SendQueuedRecords(now mesh.Time) {
	for _, p := range t.outbox.activePeers {
		for now >= p.flushTime && p.isWindowOpen() {
			t.outbox.sendUpdate(now, p)
		}
	}
}

// NextDeadline returns a time that is not in the future if an urgent record awaits Advance, and otherwise mesh.Never.
// Routine records and timeouts wait for a tick.
func (t *Table) NextDeadline() mesh.Time { return t.outbox.urgentTime }

// SetProvisional sets whether later decisions are marked provisional.
func (t *Table) SetProvisional(isProvisional bool) {
	if isProvisional != t.isProvisional {
		t.isProvisional = isProvisional
		t.SuspendAllJoins()
	}
}

// SetCatchingUp sets whether the configuration may be out of date, so that it may neither end, suspend nor resume a group (P2).
// SetConfig must follow.
func (t *Table) SetCatchingUp(isCatchingUp bool) { t.isCatchingUp = isCatchingUp }

// SetConfig activates next. It moves no group, and suspends all joins. The groups and mirrors of a revoked site end.
func (t *Table) SetConfig(now mesh.Time, next *config.Config) {
	t.options.Config = next
	t.SuspendAllJoins()
	if t.updateMirrors(now); t.isCatchingUp { // The groups may be newer than that version.
		return
	}
	for _, group := range slices.Collect(t.reviews.listGroups()) {
		if next.Site(group.Site()) == nil || next.Site(t.options.Site) == nil {
			t.closeGroup(now, group, CauseSiteRevoked)
		} else if group.IsOwned {
			t.reviewSuspension(now, group)
		}
	}
	t.outbox.dropPeers(func(site mesh.SiteID) bool { return next.Site(site) == nil })
	maps.DeleteFunc(t.sites, func(site mesh.SiteID, _ *siteState) bool { return next.Site(site) == nil })
}

// Groups iterates over the owned groups and the mirrors. The table must not change during the iteration.
func (t *Table) Groups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for group := range t.reviews.listGroups() {
			if group.parent == nil && !yield(group) {
				return
			}
		}
	}
}

// FindGroup returns the owned group or the mirror with handle, or nil.
func (t *Table) FindGroup(now mesh.Time, handle Handle) *Group {
	switch route := t.directory.FindRoute(handle); {
	case route == nil:
		return nil
	case route.IsOwned:
		return t.groups[route.Label]
	default:
		return t.findMirror(now, route.Site(), route.Label)
	}
}

// FindKnownGroup returns the owned group or the mirror of route, which may be nil, as of the last event. It returns nil if there is none.
func (t *Table) FindKnownGroup(route *Route) (group *Group) {
	switch {
	case route == nil:
	case route.IsOwned:
		group = t.groups[route.Label]
	default:
		group, _ = t.directory.findMirror(mirrorKey{route.Site(), route.Label})
	}
	return group
}

// ListSiteGroups returns the owned groups that lead to site, and its mirrors. The slice is valid until the table changes.
func (t *Table) ListSiteGroups(site mesh.SiteID) []*Group {
	if state := t.sites[site]; state != nil {
		return state.groups
	}
	return nil
}
