package steering

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// Sites 1 to relayCount are relays. Every site has the uplinks mpls, isp and lte.
const (
	relayCount             = 5
	localSite  mesh.SiteID = 6
	targetSite mesh.SiteID = 7
)

const mpls mesh.UplinkIndex = 0

// fixture is a Steering without flows, whose prober has measured its tunnels to the relays. No other path delivers.
type fixture struct {
	*Steering
	now      mesh.Time
	delay    time.Duration // one-way, to every relay
	shards   []*probe.Shard
	inFlight []probeDelivery
	queries  []mesh.SiteID // the relays that were asked for legs

	hasBacklog   bool                 // every peer advertises one
	isCutOff     bool                 // every probe is lost
	isOverBudget bool                 // no test may send
	dropsProbe   func(mesh.Path) bool // optional; it gets the path as localSite sees it

	voice, bulk *policy.Policy // with latency limits of 100 ms and 300 ms
}

type probeDelivery struct {
	arrivalTime mesh.Time
	receiver    mesh.SiteID
	path        mesh.Path
	message     []byte
}

// probeSender implements probe.Sender for one site.
type probeSender struct {
	fixture *fixture
	site    mesh.SiteID
}

func (s probeSender) SendProbe(now mesh.Time, path mesh.Path, _ mesh.Urgency, _ mesh.MessageClass, message []byte) bool {
	f, localPath := s.fixture, path
	if s.site != localSite {
		localPath = path.Reverse(s.site)
	}
	if path.Site <= localSite && !path.IsRelayed() && !f.isCutOff && (f.dropsProbe == nil || !f.dropsProbe(localPath)) {
		f.inFlight = append(f.inFlight, probeDelivery{now.Add(f.delay), path.Site, path.Reverse(s.site), slices.Clone(message)})
	}
	return true
}

func (s probeSender) HasBudget(mesh.Time, mesh.Path, mesh.MessageClass) bool {
	return !s.fixture.isOverBudget
}

func (probeSender) IsBusy(mesh.Path) bool         { return false }
func (s probeSender) HasBacklog(mesh.SiteID) bool { return s.fixture.hasBacklog }

func (*fixture) GetWireVersion(mesh.SiteID) uint8 { return wire.MaxVersion }

func (f *fixture) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, _ []byte) bool {
	f.queries = append(f.queries, path.Site)
	return true
}

func newFixture(t *testing.T, delay time.Duration) *fixture {
	t.Helper()
	inventory := configtest.NewInventory(int(targetSite))
	for index := range relayCount {
		inventory.Sites[index].Relay = true
	}
	newSLA := func(latency time.Duration) *policy.SLASpec {
		return &policy.SLASpec{Latency: new(units.Duration(latency)), Loss: new(units.Percent(1))}
	}
	genesis, err := config.NewGenesis(inventory, []policy.Spec{
		{Name: "voice", Priority: new(1), SLA: newSLA(100 * time.Millisecond), Cost: "latency_ms + 100 * metered_count"},
		{Name: "bulk", Priority: new(6), SLA: newSLA(300 * time.Millisecond)},
	})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{now: mesh.Time(time.Hour), delay: delay, voice: genesis.Policies.ByName("voice"), bulk: genesis.Policies.ByName("bulk")}
	for site := mesh.SiteID(1); site <= localSite; site++ {
		f.shards = append(f.shards, probe.NewShard(f.now, probe.Options{
			Site: site, Config: genesis, TickInterval: testTickInterval, Random: rand.New(rand.NewPCG(1, uint64(site))),
			Sender: probeSender{f, site}, Estimator: estimator.New(true), MissCount: 1,
			OnStateChange: func(_ mesh.Time, monitor *probe.Monitor) {
				if site == localSite {
					f.HandleStateChange(monitor.Path)
				}
			},
			OnTestPassed:   func() { f.HandleTestPassed() },
			OnUplinkChange: func(mesh.Time, mesh.UplinkIndex, bool) {}, OnPeerVersion: func(mesh.Time, mesh.SiteID, uint64) {},
		}))
	}
	prober := probe.NewProber(mesh.Sharding{Count: 1}, f.shards[localSite-1])
	f.Steering = New(f.now, Options{
		Config: genesis, Random: rand.New(rand.NewPCG(1, 0)), Prober: prober, Sender: f, Capacities: capacity.NewTester(nil),
	})
	f.SetFlowTable(new(flow.Table))
	for _, relay := range genesis.Relays() {
		prober.ActivatePeer(f.now, relay, mesh.Never)
	}
	f.runFor(mesh.MaxMeasurementAge)
	return f
}

// runFor runs the probers, but not the Steering, for duration.
func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		f.now = f.now.Add(probe.DeadlineGranularity)
		for ; len(f.inFlight) > 0 && f.inFlight[0].arrivalTime <= f.now; f.inFlight = f.inFlight[1:] {
			delivery := f.inFlight[0]
			f.shards[delivery.receiver-1].RecordContact(f.now)
			f.shards[delivery.receiver-1].HandleMessage(f.now, f.now, delivery.path, delivery.message)
		}
		for _, shard := range f.shards {
			if time.Duration(f.now)%testTickInterval == 0 {
				shard.StartTick(f.now)
				for isComplete := false; !isComplete; {
					isComplete = shard.ContinueTick(f.now)
				}
			}
			shard.Advance(f.now)
		}
	}
}

// reportLeg delivers the report of relay that its mpls tunnel to targetSite has latencyMs.
func (f *fixture) reportLeg(relay mesh.SiteID, latencyMs uint16) {
	leg := wire.Leg{RelayOut: mpls, Remote: mpls, LatencyMs: latencyMs}
	f.HandleLegReport(f.now, relay, wire.LegMessage{Type: wire.MessageLegReport, Site: targetSite, Legs: []wire.Leg{leg}})
}

// expectTestedRelays checks through which relays paths to targetSite have been tested.
func (f *fixture) expectTestedRelays(t *testing.T, expected ...mesh.SiteID) {
	t.Helper()
	var relays []mesh.SiteID
	for _, monitor := range f.prober.FindPeer(targetSite).Monitors() {
		if monitor.Path.IsRelayed() && monitor.LastTestTime() != 0 && !slices.Contains(relays, monitor.Path.Relay) {
			relays = append(relays, monitor.Path.Relay)
		}
	}
	if !slices.Equal(relays, expected) {
		t.Errorf("paths through the relays %v were tested, expected %v", relays, expected)
	}
}
