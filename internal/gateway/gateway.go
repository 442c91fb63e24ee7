// Package gateway composes the routing core of one site.
//
// The core does no I/O. Datagrams, API calls and the time go in; datagrams,
// events and the next deadline come out. On each wake-up a driver reads the clock,
// passes every queued datagram to Receive, makes its API calls, and calls Advance.
// It wakes at NextDeadline, for an urgent datagram, for an API call and for the
// completion of an executor job. The daemon and the simulator are the two drivers.
package gateway

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// DefaultTickInterval is the default interval at which routine work is batched.
const DefaultTickInterval = 50 * time.Millisecond

// DefaultMeteredCopyBytesPerDay is the default cap on the copies that one metered uplink sends and receives.
const DefaultMeteredCopyBytesPerDay = 100_000_000

// Options configures a Gateway.
type Options struct {
	Site              mesh.SiteID
	Key               config.PrivateKey
	Genesis           *config.Config
	Strategy          selector.Strategy
	TickInterval      time.Duration // 0 selects DefaultTickInterval
	IdleProbeInterval time.Duration // see probe.Options
	// DisableRateControl stops congestion reports and rate limits. The baseline strategies never have them.
	DisableRateControl bool
	// DisableRedundancy keeps every flow on one path, as the baseline strategies do.
	DisableRedundancy bool
	// MeteredCopyBytesPerDay caps the copies on each metered uplink.
	// 0 selects DefaultMeteredCopyBytesPerDay, and a negative value permits none.
	MeteredCopyBytesPerDay int64
	// Seed determines all randomness but the session keys. It must differ at every start.
	Seed [32]byte

	Storage  replication.Storage
	Executor mesh.Executor
	Sender   mesh.DatagramSender

	// The remaining fields are optional. The callbacks must not modify the Gateway.
	Logger      *slog.Logger
	OnFlowEvent func(flow.Event)
	OnEvent     func(Event)

	// A fleet query reports the release, and the driver's reasons why the gateway is not ready.
	Release      string
	ListProblems func() []string
}

// Gateway is the routing core of one site. It is not safe for concurrent use.
type Gateway struct {
	site         mesh.SiteID
	strategy     selector.Strategy
	tickInterval time.Duration
	onEvent      func(Event)

	hasRateControl bool
	hasRedundancy  bool

	queries   *query.Service
	plane     *replication.Plane
	transport *transport.Transport
	prober    *probe.Prober
	estimator *estimator.Estimator
	steering  *steering.Steering
	flows     *flow.Table
	rates     *ratecontrol.Controller

	startTime          mesh.Time
	lastRunTime        mesh.Time
	stallEndTime       mesh.Time // of the latest reported stall, or the start
	nextTickTime       mesh.Time
	backlogAdvanceTime mesh.Time // when Receive last advanced the configuration plane
	isInTick           bool      // a tick needs another Advance
}

// New returns a Gateway that runs the newest version in options.Storage. It sends nothing until Advance.
func New(now mesh.Time, options Options) (*Gateway, error) {
	g := &Gateway{
		site: options.Site, strategy: options.Strategy, onEvent: options.OnEvent,
		tickInterval: cmp.Or(options.TickInterval, DefaultTickInterval),
		startTime:    now, lastRunTime: now, stallEndTime: now, nextTickTime: now,
		hasRedundancy:  !options.DisableRedundancy && options.Strategy == selector.StrategyDefault,
		hasRateControl: !options.DisableRateControl && options.Strategy == selector.StrategyDefault,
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
	})
	if err != nil {
		return nil, fmt.Errorf("load configuration: %w", err)
	}
	active := g.plane.Config()
	if active.Site(options.Site) == nil {
		return nil, fmt.Errorf("site ID %d is not in the inventory of version %d", options.Site, active.Version)
	}
	g.estimator = estimator.New(options.Strategy == selector.StrategyDefault)
	g.prober = probe.New(now, probe.Options{
		Site: options.Site, Config: active, TickInterval: g.tickInterval, Random: random, Sender: links,
		IdleProbeInterval: options.IdleProbeInterval,
		Estimator:         g.estimator, MissCount: options.Strategy.MissCount(),
		IsCongested:    func(now mesh.Time, path mesh.Path) bool { return g.rates.IsCongested(now, path) },
		OnStateChange:  g.handlePathState,
		OnTestPassed:   func() { g.steering.HandleTestPassed() },
		OnUplinkChange: g.handleUplinkState,
		OnPeerVersion:  g.plane.ObservePeerVersion,
	})
	g.transport, err = transport.New(now, transport.Options{
		Site: options.Site, Key: options.Key, Config: active, Random: source,
		Sender: options.Sender, Handler: links, Router: g.prober,
		Logger: options.Logger, FormerEndpoints: g.plane.ListFormerEndpoints,
	})
	if err != nil {
		return nil, fmt.Errorf("start transport: %w", err)
	}
	g.steering = steering.New(now, steering.Options{
		Strategy: options.Strategy, Config: active, Random: random,
		Prober: g.prober, Sender: g.transport,
		MeteredCopyBytesPerDay: cmp.Or(options.MeteredCopyBytesPerDay, DefaultMeteredCopyBytesPerDay),
	})
	g.flows = flow.NewTable(now, flow.Options{
		Storage: options.Storage, Executor: options.Executor,
		Site: options.Site, Config: active, Random: source,
		Selector: g.steering, Sender: g.transport, Router: g.prober, OnEvent: g.observeFlowEvents(options.OnFlowEvent),
	})
	g.rates = ratecontrol.New(ratecontrol.Options{Site: options.Site, Config: active, Flows: g.flows, Sender: g.transport})
	g.steering.SetFlowTable(g.flows)
	g.SetAcceptsCopies(false)
	g.applyState(now, g.plane.State())
	g.setStandingProbes(active)
	g.activateServiceSites(now, active)
	return g, nil
}

// Flows returns the flow table.
func (g *Gateway) Flows() *flow.Table { return g.flows }

// ConfigPlane returns the component that edits and replicates the configuration.
func (g *Gateway) ConfigPlane() *replication.Plane { return g.plane }

// Transport returns the transport layer.
func (g *Gateway) Transport() *transport.Transport { return g.transport }

// Config returns the active configuration.
func (g *Gateway) Config() *config.Config { return g.plane.Config() }

// Receive processes one datagram.
func (g *Gateway) Receive(now mesh.Time, datagram mesh.Datagram) {
	g.detectStall(now)
	g.detectBacklog(now, &datagram)
	g.recordContact(now, datagram.Payload)
	g.transport.Receive(now, datagram)
	// A long backlog must not look like a stall to the configuration plane, nor hold up a replica's heartbeats.
	if now.Sub(max(g.nextTickTime, g.backlogAdvanceTime)) > g.tickInterval {
		g.backlogAdvanceTime = now
		g.plane.Advance(now)
	}
}

// recordContact ends an isolation (P4) on any packet that names a site as its sender, even one that starts no session.
func (g *Gateway) recordContact(now mesh.Time, packet []byte) {
	if header, ok := wire.ParsePacketHeader(packet); ok && g.Config().Site(header.Sender) != nil {
		g.prober.RecordContact(now)
	}
}

// Advance does the work that is due. Each component runs after those whose results
// it consumes, so that a timeout, the moves and their bindings take one wake-up.
func (g *Gateway) Advance(now mesh.Time) {
	g.detectStall(now)
	if now >= g.nextTickTime && !g.isInTick {
		tickTime := now.Add(-(now.Sub(g.nextTickTime) % g.tickInterval))
		g.nextTickTime, g.isInTick = tickTime.Add(g.tickInterval), true
		g.transport.MaintainReachability(now)
		g.updateUtilization()
		g.rates.Tick(now)
		g.prober.StartTick(tickTime)
	}
	if g.isInTick && g.prober.ContinueTick(now) {
		g.isInTick = false
		g.steering.Tick(now)
	}
	g.prober.Advance(now)
	g.steering.Advance(now)
	g.prober.Advance(now) // sends the tests that the steering started
	g.flows.Advance(now)
	g.plane.Advance(now)
	g.queries.Advance(now)
	g.transport.Advance(now)
}

func (g *Gateway) updateUtilization() {
	for index, uplink := range g.prober.Site().Uplinks {
		if uplink.Capacity > 0 {
			g.estimator.SetUtilization(mesh.UplinkIndex(index), float64(g.flows.UplinkRate(mesh.UplinkIndex(index)))/float64(uplink.Capacity))
		}
	}
}

// NextDeadline returns the latest time at which Advance must be called.
func (g *Gateway) NextDeadline() mesh.Time {
	if g.isInTick {
		return g.lastRunTime
	}
	return min(g.nextTickTime, g.prober.NextDeadline(), g.steering.NextDeadline(),
		g.flows.NextDeadline(), g.plane.NextDeadline(), g.queries.NextDeadline(), g.transport.NextDeadline())
}

// SetUplinkPresent applies the kernel's link state of a local uplink.
func (g *Gateway) SetUplinkPresent(now mesh.Time, uplink mesh.UplinkIndex, isPresent bool) {
	g.prober.SetUplinkPresent(now, uplink, isPresent)
}

// SetUplinkDrained sets whether both ends move flows off a local uplink, as their dwell times allow.
func (g *Gateway) SetUplinkDrained(_ mesh.Time, uplink mesh.UplinkIndex, isDrained bool) {
	g.prober.SetUplinkDrained(uplink, isDrained)
}

// SetServiceState announces whether the local site can serve service. Peers learn it from the next probes.
func (g *Gateway) SetServiceState(_ mesh.Time, service mesh.ServiceID, state mesh.ServiceState) {
	g.prober.SetServiceState(service, state)
}

// SetDataPlane makes the packets of a forwarder loss and liveness samples of their paths.
// If dataPlane is a mesh.RateLimiter, it also receives rate limits.
func (g *Gateway) SetDataPlane(dataPlane mesh.DataPlane) {
	g.prober.SetDataPlane(dataPlane)
	g.attachRateLimiter(dataPlane)
}

func (g *Gateway) applyConfig(now mesh.Time, next *config.Config) {
	g.transport.SetConfig(now, next)
	g.prober.SetConfig(now, next)
	g.steering.SetConfig(now, next)
	g.flows.SetConfig(now, next)
	g.rates.SetConfig(next)
	g.setStandingProbes(next)
	g.emitEvent(Event{Kind: EventVersionApplied, Time: now, Version: next.Version})
}

func (g *Gateway) applyState(now mesh.Time, state replication.State) {
	g.steering.SetEnabled(now, state != replication.StateCatchingUp)
	g.flows.SetProvisional(state == replication.StateProvisional)
}
