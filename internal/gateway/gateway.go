// Package gateway composes the routing core of one site.
//
// The core does no I/O. Datagrams, API calls and the time go in; datagrams,
// events and the next deadline come out. On each wake-up a driver reads the clock,
// passes every queued datagram to Receive, makes its API calls, and calls Advance.
// It wakes at NextDeadline, for an urgent datagram, for an API call and for the
// completion of an executor job. The daemon and the simulator are the two drivers.
//
// With Options.Threads, the datagrams go to the shards instead, each of which a thread of its own drives in the same way.
package gateway

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/enrollment"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/announce"
	"pathmesh.example/pathmesh/internal/routing/budget"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// Gateway is the routing core of one site. It is not safe for concurrent use.
type Gateway struct {
	site     mesh.SiteID
	strategy selector.Strategy
	onEvent  func(Event)

	tuning        Tuning
	dataPlane     attachedDataPlane
	acceptsCopies bool // see SetAcceptsCopies
	isCatchingUp  bool // so the active policies may permit a standby that newer ones forbid (P2)

	withdrawnServices []mesh.ServiceID
	unusableUplinks   mesh.UplinkSet // down or drained at the latest tick

	queries    *query.Service
	plane      *replication.Plane
	shards     *shard.Set
	transport  *shard.Transport
	prober     *probe.Prober
	steering   *steering.Steering
	capacities *capacity.Tester
	flows      *flow.Table
	groups     *pathgroup.Table
	adapter    *legacy.Adapter
	routes     *rib.RIB
	speaker    *announce.Speaker
	budget     *budget.Budget

	enrollments *enrollment.Server

	startTime        mesh.Time
	planeAdvanceTime mesh.Time // when the configuration plane last ran
}

// New returns a Gateway that runs the newest version in options.Storage. It sends nothing until Advance.
func New(now mesh.Time, options Options) (*Gateway, error) {
	g := &Gateway{
		site: options.Site, strategy: options.Strategy, onEvent: options.OnEvent,
		startTime: now, planeAdvanceTime: now, tuning: options.getTuning().resolve(options.Strategy),
	}
	source := rand.NewChaCha8(options.Seed)
	random, links := rand.New(source), (*dispatcher)(g)

	// A seed of its own keeps queries from changing the random choices of routing.
	querySeed := sha256.Sum256(append([]byte("query"), options.Seed[:]...))
	g.queries = query.New(options.Site, querySource{g, options.Release, options.ListProblems}, querySeed)

	var err error
	g.plane, err = replication.New(now, replication.Options{
		Site: options.Site, Key: options.Key, Genesis: options.Genesis,
		Storage: options.Storage, Executor: options.Executor, Random: random, Logger: options.Logger,
		Network: links, Peers: links, OnApply: g.applyConfig, OnStateChange: g.applyState,
		ReadWallClock: options.ReadWallClock, PrepareVersion: options.PrepareVersion,
	})
	if err != nil {
		return nil, fmt.Errorf("load configuration: %w", err)
	}
	active := g.plane.Config()
	if active.Site(options.Site) == nil {
		return nil, fmt.Errorf("site ID %d is not in the inventory of version %d", options.Site, active.Version)
	}
	g.shards, err = shard.NewSet(now, shard.Options{
		Site: options.Site, Key: options.Key, Config: active, FormerEndpoints: g.plane.SnapshotFormerEndpoints(),
		Strategy: options.Strategy, TickInterval: g.tuning.TickInterval, IdleProbeInterval: options.IdleProbeInterval, HasGrants: !g.tuning.DisableGrants,
		Random: source, Logger: options.Logger, Core: links, Sender: options.Sender, Threads: options.Threads,
	})
	if err != nil {
		return nil, err
	}
	g.prober, g.transport = g.shards.Prober(), g.shards.Transport()
	g.enrollments = enrollment.NewServer(enrollment.Options{
		Site: options.Site, Key: options.Key, Plane: g.plane, Sender: g.shards, Executor: options.Executor,
		Logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), ReadWallClock: options.ReadWallClock,
	})
	g.budget = budget.New(now, budget.Options{
		BytesPerDay: g.tuning.MeteredCopyBytesPerDay, StartDate: options.StartDate,
		Storage: options.Storage, Executor: options.Executor, Logger: options.Logger,
	})
	g.startRouting(now, active, &options)
	g.capacities = capacity.NewTester(g.transport)
	g.steering = steering.New(now, steering.Options{
		Strategy: options.Strategy, Config: active, Random: random,
		Prober: g.prober, Sender: g.transport,
		Budget: g.budget, Grants: g.newGrantHolder(), Standbys: g.shards, Capacities: g.capacities,
	})
	g.startFlows(now, source, &options)
	g.SetAcceptsCopies(false)
	g.applyState(now, g.plane.State())
	g.setStandingProbes(active)
	g.activateServiceSites(now, active)
	return g, nil
}

func (g *Gateway) startFlows(now mesh.Time, random rand.Source, options *Options) {
	g.adapter = legacy.NewAdapter(legacy.Options{Site: options.Site, Seed: options.Seed, Transport: g.transport, Router: g.shards})
	flowOptions := flow.Options{
		Site: options.Site, GetRoutes: g.routes.Table, Random: random, Selector: (*lockingSelector)(g), Sender: g.adapter,
		Memory: options.GroupMemory, HasLostState: options.HasLostState, OnPathUse: g.shards.RecordPathUse, OnInboundFlow: g.speaker.RecordInboundFlow,
		MaxFlows: options.MaxFlows, HasSession: func(site mesh.SiteID) bool { return g.transport.GetWireVersion(site) != 0 },
	}
	if flowOptions.Memory == nil {
		flowOptions.Memory = new(mesh.HeapMemory)
	}
	onFlowEvent := options.OnFlowEvent
	flowOptions.OnEvent = func(event flow.Event) {
		g.shards.RecordUnlockedWork()
		if onFlowEvent != nil {
			onFlowEvent(event)
		}
	}
	g.flows = flow.NewTable(now, flowOptions)
	g.groups = g.flows.PathGroups()
	g.adapter.SetTable(g.groups)
	g.steering.SetFlowTable(g.flows)
	g.flows.Start(now, g.plane.State() == replication.StateCatchingUp)
}

// Flows returns the flow table.
func (g *Gateway) Flows() *flow.Table { return g.flows }

// LegacyAdapter returns the component that stands in for the sites of release 0.3.
func (g *Gateway) LegacyAdapter() *legacy.Adapter { return g.adapter }

// ConfigPlane returns the component that edits and replicates the configuration.
func (g *Gateway) ConfigPlane() *replication.Plane { return g.plane }

// Transport returns the transport layer.
func (g *Gateway) Transport() *shard.Transport { return g.transport }

// Shards returns the per-peer part of the gateway.
func (g *Gateway) Shards() *shard.Set { return g.shards }

// Config returns the active configuration.
func (g *Gateway) Config() *config.Config { return g.plane.Config() }

// Receive processes one datagram of a gateway without Options.Threads.
func (g *Gateway) Receive(now mesh.Time, datagram mesh.Datagram) {
	g.shards.GetShard(0).Receive(now, datagram)
	// A long backlog must not look like a stall to the configuration plane, nor hold up a replica's heartbeats or a new flow's record (P6).
	if now.Sub(g.planeAdvanceTime) > 2*g.tuning.TickInterval {
		g.groups.SendQueuedRecords(now)
		g.advancePlane(now)
	}
}

// Advance does the work that is due. Each component runs after those whose results
// it consumes, so that a timeout, the moves and their records take one wake-up.
func (g *Gateway) Advance(now mesh.Time) {
	g.advanceRoutes(now)
	if isTick := g.shards.StartStep(now); isTick || g.steering.HasWork(now) {
		g.shards.Lock()
		if isTick {
			status := g.prober.UplinkStatus()
			g.unusableUplinks = status.Down | status.Drained
			g.chargeBudget(now)
			g.steering.Tick(now)
		}
		g.steering.Advance(now)
		g.shards.Unlock()
	}
	g.shards.SendTests(now)
	g.adapter.Advance(now)
	g.flows.Advance(now)
	g.enrollments.Advance(now)
	g.advancePlane(now)
	g.queries.Advance(now)
	g.shards.FinishStep(now)
}

func (g *Gateway) advancePlane(now mesh.Time) {
	g.planeAdvanceTime = now
	g.plane.Advance(now)
}

// NextDeadline returns the latest time at which Advance must be called.
func (g *Gateway) NextDeadline() mesh.Time {
	return min(g.shards.NextDeadline(), g.steering.NextDeadline(), g.flows.NextDeadline(), g.plane.NextDeadline(), g.queries.NextDeadline(),
		g.adapter.NextDeadline(), g.speaker.NextDeadline())
}

// SetUplinkPresent applies the kernel's link state of a local uplink.
func (g *Gateway) SetUplinkPresent(now mesh.Time, uplink mesh.UplinkIndex, isPresent bool) {
	for probes := range g.shards.Probes {
		probes.SetUplinkPresent(now, uplink, isPresent)
	}
}

// SetUplinkDrained sets whether both ends move flows off a local uplink, as their dwell times allow.
func (g *Gateway) SetUplinkDrained(_ mesh.Time, uplink mesh.UplinkIndex, isDrained bool) {
	for probes := range g.shards.Probes {
		probes.SetUplinkDrained(uplink, isDrained)
	}
	g.groups.SuspendAllJoins()
}

// SetServiceState announces whether the local site can serve service. Peers learn it from the next probes.
func (g *Gateway) SetServiceState(_ mesh.Time, service mesh.ServiceID, state mesh.ServiceState) {
	for probes := range g.shards.Probes {
		probes.SetServiceState(service, state)
	}
	g.recordServiceState(service, state)
}

func (g *Gateway) applyConfig(now mesh.Time, next *config.Config) {
	g.speaker.SetConfig(now, next)
	g.routes.SetConfig(next)
	g.shards.Lock()
	g.shards.SetConfig(now, next, g.plane.SnapshotFormerEndpoints())
	g.steering.SetConfig(now, next)
	g.shards.Unlock()
	g.flows.SetConfig(now)
	g.setStandingProbes(next)
	g.emitEvent(Event{Kind: EventVersionApplied, Time: now, Version: next.Version})
}

func (g *Gateway) applyState(now mesh.Time, state replication.State) {
	g.steering.SetEnabled(now, state != replication.StateCatchingUp)
	g.flows.SetCatchingUp(now, state == replication.StateCatchingUp)
	g.flows.SetProvisional(state == replication.StateProvisional)
	if isCatchingUp := state == replication.StateCatchingUp; isCatchingUp != g.isCatchingUp {
		g.isCatchingUp = isCatchingUp
		g.applyStandby()
	}
}
