// Package steering connects the flow table to the prober and the selector.
//
// It describes paths and flows to the selector as values (state.go, group.go), and executes the plans that come back (execute.go, pending_move.go):
// for new flows (place.go), and for the flows on each path in use (path_in_use.go). It also finds the metered and relayed paths that
// nothing measures until a plan asks for them (path_search.go, relayed_path.go), and pauses the measurements that find
// nothing better (measure.go, backoff.go). It holds every timer, and makes no choice between paths.
//
// The package does no I/O and is not safe for concurrent use.
package steering

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/budget"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

// PeerIdleTimeout is how long a peer stays active after its last flow.
const PeerIdleTimeout = 5 * time.Minute

// Options configures a Steering.
type Options struct {
	Strategy   selector.Strategy
	Config     *config.Config
	Random     *rand.Rand
	Prober     *probe.Prober
	Sender     pathgroup.Sender
	Budget     *budget.Budget
	Grants     *grant.Holder // may be nil
	Standbys   Standbys
	Capacities *capacity.Tester
}

// Steering implements flow.Selector.
type Steering struct {
	strategy   selector.Strategy
	config     *config.Config
	random     *rand.Rand
	prober     *probe.Prober
	planner    *selector.Planner
	table      *flow.Table
	grants     *grant.Holder
	standbys   Standbys
	capacities *capacity.Tester

	budget        *budget.Budget
	acceptsCopies bool

	isEnabled   bool
	enableTime  mesh.Time
	inUseByPath map[mesh.Path]*pathInUse
	pathsInUse  []*pathInUse
	groupCount  int
	failing     []*pathInUse // those whose path is not up, which cannot wait for a tick
	services    serviceCache
	searcher    pathSearcher
	backoff     searchBackoff

	pendingMoves    pendingMoves
	driftDrawCounts map[*flow.Group]int // see maxDriftDraws

	alternativeWaits map[searchKey]alternativeWait
	replacedPaths    map[mesh.Path]mesh.Time   // until when each counts as removed; see markReplacedPaths
	silentSites      map[mesh.SiteID]mesh.Time // see recordSilentSite
	transitOutages   *probe.TransitOutages     // nil until a placement needs them in this tick

	lastTickTime mesh.Time
	elapsed      time.Duration // since the previous tick; 0 once Advance has used it
	hasNewInput  bool          // a path changed state or passed a test since the last Advance
	deadline     mesh.Time     // the earliest RetryTime of a plan

	// Scratch space.
	states     []selector.PathState
	service    selector.Service
	groups     []*flow.Group
	singleSite [1]mesh.SiteID
}

// New returns a Steering that defers every decision until SetEnabled(true). SetFlowTable must be called before any other method.
func New(now mesh.Time, options Options) *Steering {
	planner := selector.NewPlanner(options.Strategy, options.Prober.Site().ID, options.Random)
	return &Steering{
		strategy: options.Strategy, config: options.Config, random: options.Random, prober: options.Prober, planner: planner,
		searcher: pathSearcher{
			config: options.Config, random: options.Random, prober: options.Prober, sender: options.Sender, planner: planner,
			searches: make(map[searchKey]*pathSearch),
		},
		budget: options.Budget,
		grants: options.Grants, standbys: options.Standbys, capacities: options.Capacities,
		inUseByPath:      make(map[mesh.Path]*pathInUse),
		services:         serviceCache{},
		backoff:          newSearchBackoff(),
		pendingMoves:     pendingMoves{byGroup: make(map[*flow.Group]*pendingMove)},
		driftDrawCounts:  make(map[*flow.Group]int),
		alternativeWaits: make(map[searchKey]alternativeWait),
		replacedPaths:    make(map[mesh.Path]mesh.Time),
		silentSites:      make(map[mesh.SiteID]mesh.Time),
		lastTickTime:     now, deadline: mesh.Never,
	}
}

// SetFlowTable sets the table whose flows are steered.
func (s *Steering) SetFlowTable(table *flow.Table) { s.table = table }

// SetEnabled sets whether decisions are made. They are not while the configuration may be out of date.
func (s *Steering) SetEnabled(now mesh.Time, isEnabled bool) {
	if isEnabled != s.isEnabled {
		s.isEnabled, s.enableTime, s.hasNewInput = isEnabled, now, true
		clear(s.services)
	}
}

// SetConfig activates next. The prober must have activated it before.
func (s *Steering) SetConfig(now mesh.Time, next *config.Config) {
	s.markReplacedPaths(now, next)
	if !next.SharesInventory(s.config) {
		s.capacities.Reset()
	}
	s.config, s.searcher.config = next, next
	s.grants.SetConfig(next)
	clear(s.services)
	for _, u := range s.pathsInUse {
		s.attachMonitor(now, u)
	}
}

// HandleStateChange notes a new state of path. Like HandleTestPassed and HasWork, it does not access the prober.
func (s *Steering) HandleStateChange(path mesh.Path) {
	s.hasNewInput = true
	clear(s.services)
	if u := s.inUseByPath[path]; u != nil {
		s.markFailing(u)
		s.suspendJoins(u)
	}
}

// HandleTestPassed notes a new round trip, for which flows may be waiting.
func (s *Steering) HandleTestPassed() { s.hasNewInput = true }

// HandleLegReport tests the most promising paths through relay. The report selects what to measure, and moves no flow.
func (s *Steering) HandleLegReport(now mesh.Time, relay mesh.SiteID, report wire.LegMessage) {
	s.searcher.handleLegReport(now, relay, report)
}

// Tick reviews every path in use. Advance must follow it.
func (s *Steering) Tick(now mesh.Time) {
	// A stall must not release the moves of its whole duration at once.
	s.elapsed = min(now.Sub(s.lastTickTime), 2*s.prober.TickInterval())
	s.lastTickTime, s.hasNewInput = now, true
	s.prefetchPathsInUse()
	s.pathsInUse = slices.DeleteFunc(s.pathsInUse, func(u *pathInUse) bool { return !s.refreshPathInUse(now, u) })
	s.searcher.expireSearches(now)
	s.backoff.tick(now, len(s.pathsInUse))
	s.transitOutages = nil
	s.expireAlternativeWaits(now)
	s.expireReplacedPaths(now)
	s.expireSilentSites()
	s.capacities.Tick(now)
	s.announceCopyStates()
	s.prober.SetMoveDuration(s.estimateMoveDuration())
	clear(s.services)
	if !s.isEnabled {
		return
	}
	for _, u := range s.pathsInUse {
		s.reviewPathInUse(now, u)
	}
}

// Advance moves flows off the paths that have stopped delivering, and decides the flows that were waiting for an answer.
func (s *Steering) Advance(now mesh.Time) {
	if now >= s.deadline {
		s.hasNewInput, s.deadline = true, mesh.Never
	}
	if !s.hasNewInput || !s.isEnabled {
		return
	}
	s.hasNewInput = false
	s.stepFailingPaths(now)
	s.retryMoves(now)
	s.grants.SendRequests(now)
	s.elapsed, s.deadline = 0, max(s.deadline, now.Add(probe.DeadlineGranularity))
	s.table.RetryPending(now)
}

// HasWork reports whether Advance would do anything.
func (s *Steering) HasWork(now mesh.Time) bool {
	return now >= s.deadline || s.hasNewInput && s.isEnabled
}

// NextDeadline returns when Advance has work that cannot wait for a tick.
func (s *Steering) NextDeadline() mesh.Time { return s.deadline }
