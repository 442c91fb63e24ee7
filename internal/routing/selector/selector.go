// Package selector chooses the path of every flow that a gateway owns.
//
// A new flow takes the lowest-cost proven path within its SLA, unless that path's
// queue is growing (place.go). An existing flow stays until its path fails
// (failover.go), or until the path breaks its SLA, congests or costs much more than
// another (steer.go). Flows leave a path in priority order, at random times and
// towards random good paths, so that thousands of gateways that see the same
// measurements do not overload one alternative. Metered and relayed paths are
// measured only when no other path will do (explore.go).
//
// The package does no I/O and is not safe for concurrent use.
package selector

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/linkstate"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// PeerIdleTimeout is how long a peer stays active after its last flow.
const PeerIdleTimeout = 5 * time.Minute

// deadlineGranularity batches the failovers of a hub, whose paths time out one by one.
const deadlineGranularity = 5 * time.Millisecond

// FlowTable is the part of flow.Table that a Selector calls.
type FlowTable interface {
	Move(now mesh.Time, flow *flow.Flow, decision mesh.Decision) bool
	MoveGroup(now mesh.Time, group *flow.Group, decision mesh.Decision)
	MoveMovable(now mesh.Time, group *flow.Group, decision mesh.Decision)
	RetryPending(now mesh.Time)
}

// Options configures a Selector.
type Options struct {
	Strategy Strategy
	Config   *config.Config
	Random   *rand.Rand
	Prober   *probe.Prober
	Database *linkstate.Database
	Sender   probe.Sender
}

// Selector implements flow.Selector.
type Selector struct {
	strategy Strategy
	config   *config.Config
	random   *rand.Rand
	prober   *probe.Prober
	database *linkstate.Database
	sender   probe.Sender
	table    FlowTable

	isEnabled    bool
	enableTime   mesh.Time
	usagesByPath map[mesh.Path]*usage
	usages       []*usage
	services     serviceCache
	explorations map[explorationKey]*exploration

	lastTickTime mesh.Time
	elapsed      time.Duration // since the previous tick; 0 once Advance has used it
	failing      []*usage      // the usages that Advance revisits: their path is down or being checked
	hasNewInput  bool          // a verdict or a proof arrived since the last Advance
	deadline     mesh.Time     // when the earliest failover stops waiting for an answer
	moveBudget   int           // how many flows may still be moved one by one in this wake-up

	// Scratch space.
	candidates []candidate
	groups     []*flow.Group
	singleSite [1]mesh.SiteID
}

// New returns a Selector that defers every decision until SetEnabled(true).
// SetFlowTable must be called before any other method.
func New(now mesh.Time, options Options) *Selector {
	return &Selector{
		strategy: options.Strategy, config: options.Config, random: options.Random,
		prober: options.Prober, database: options.Database, sender: options.Sender,
		usagesByPath: make(map[mesh.Path]*usage),
		explorations: make(map[explorationKey]*exploration),
		services:     make(serviceCache),
		lastTickTime: now,
		deadline:     mesh.Never,
	}
}

// SetFlowTable sets the table whose flows the selector moves.
func (s *Selector) SetFlowTable(table FlowTable) { s.table = table }

// SetEnabled sets whether the selector decides. It does not while the configuration may be out of date.
func (s *Selector) SetEnabled(now mesh.Time, isEnabled bool) {
	if isEnabled != s.isEnabled {
		s.isEnabled, s.enableTime, s.hasNewInput = isEnabled, now, true
	}
}

// SetConfig activates next. The prober must have activated it before.
func (s *Selector) SetConfig(next *config.Config) {
	s.config = next
	clear(s.services)
	for _, u := range s.usages {
		s.attachMonitor(u)
	}
}

// HandleStateChange notes a new verdict on the path of monitor.
func (s *Selector) HandleStateChange(monitor *probe.Monitor) {
	s.hasNewInput = true
	clear(s.services)
	if u := s.usagesByPath[monitor.Path]; u != nil {
		s.markFailing(u)
	}
}

// HandleCheckPassed notes a new proof, for which flows may be waiting.
func (s *Selector) HandleCheckPassed() { s.hasNewInput = true }

// Tick reviews every path in use. Advance must follow it.
func (s *Selector) Tick(now mesh.Time) {
	// A stall must not release the moves of its whole duration at once.
	s.elapsed = min(now.Sub(s.lastTickTime), 250*time.Millisecond)
	s.lastTickTime, s.hasNewInput, s.moveBudget = now, true, maxMovesPerTick
	s.usages = slices.DeleteFunc(s.usages, func(u *usage) bool { return !s.refreshUsage(now, u) })
	s.expireExplorations(now)
	clear(s.services)
	if !s.isEnabled {
		return
	}
	for _, u := range s.usages {
		if !u.isAlive() || u.monitor.IsChecking() {
			s.markFailing(u)
		}
		if u.isAlive() {
			s.steerUsage(now, u)
		}
	}
}

// Advance moves flows off failed paths and decides the flows that were waiting for a proof.
func (s *Selector) Advance(now mesh.Time) {
	if now >= s.deadline {
		s.hasNewInput, s.deadline = true, mesh.Never
	}
	if !s.hasNewInput || !s.isEnabled {
		return
	}
	s.hasNewInput = false
	s.failOver(now)
	s.elapsed, s.deadline = 0, max(s.deadline, now.Add(deadlineGranularity))
	s.table.RetryPending(now)
}

// NextDeadline returns when Advance has work that cannot wait for a tick.
func (s *Selector) NextDeadline() mesh.Time { return s.deadline }

// listSites returns the remote sites that serve destination. The slice is valid until the next call.
func (s *Selector) listSites(destination mesh.Destination) []mesh.SiteID {
	if destination.Service == 0 {
		s.singleSite[0] = destination.Site
		return s.singleSite[:]
	}
	if service := s.config.Service(destination.Service); service != nil {
		return service.Sites
	}
	return nil
}
