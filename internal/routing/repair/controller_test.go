package repair

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	tickInterval                    = 50 * time.Millisecond
	wired, metered mesh.UplinkIndex = 0, 2
)

// testSite is one end of a path. It is the probe.Sender, the grant.Peers and the mesh.LossRepairer of its Controller.
type testSite struct {
	*Controller
	fixture *fixture
	path    mesh.Path
	peer    *testSite
	probes  *probe.Shard
	inbox   [][]byte // what arrives on path at the next tick
	plan    *mesh.RepairPlan
}

// fixture has a path whose receiver gets 1,000 packets a second, of which it misses lostPerTick in each tick.
type fixture struct {
	now              mesh.Time
	config           *config.Config
	sender, receiver *testSite

	lostPerTick                      int
	cause                            ratecontrol.LossCause
	rate                             units.Rate
	featureLevel                     config.FeatureLevel
	hasRoom, losesGrants, hasGranted bool
}

func newFixture(t *testing.T, senderUplink mesh.UplinkIndex) *fixture {
	f := &fixture{now: mesh.Time(time.Hour), config: configtest.New(t, 7), rate: 100 * units.Kbit, featureLevel: 5, hasRoom: true}
	path := mesh.Path{Site: 6, Local: senderUplink, Remote: min(senderUplink, 1)}
	f.sender, f.receiver = f.newSite(7, path), f.newSite(6, path.Reverse(7))
	f.sender.peer, f.receiver.peer = f.receiver, f.sender
	f.sender.probes.ActivatePeer(f.now, path.Site, mesh.Never)
	f.sender.probes.SetFlowRate(f.now, f.sender.probes.MonitorPath(path), probe.RateFast)
	f.runFor(2 * time.Second)
	return f
}

func (f *fixture) newSite(id mesh.SiteID, path mesh.Path) *testSite {
	s := &testSite{fixture: f, path: path}
	s.probes = probe.NewShard(f.now, probe.Options{
		Site: id, Config: f.config, TickInterval: tickInterval, Random: rand.New(rand.NewPCG(1, uint64(id))),
		Sender: s, Estimator: estimator.New(true), MissCount: 1,
		OnStateChange: func(mesh.Time, *probe.Monitor) {}, OnTestPassed: func() {},
		OnUplinkChange: func(mesh.Time, mesh.UplinkIndex, bool) {}, OnPeerVersion: func(mesh.Time, mesh.SiteID, uint64) {},
	})
	s.probes.SetCopyStates(f.now, mesh.CopyStates{}, 0)
	s.Controller = New(Options{
		Config: f.config, Probes: s.probes, Peers: s,
		DescribeLoss: func(mesh.Time, mesh.Path) ratecontrol.LossCause { return f.cause },
		ReserveRate:  func(mesh.Time, mesh.UplinkIndex, units.Rate) bool { return f.hasRoom },
		MeasureRates: func(mesh.Path) Rates { return Rates{policy.DefaultPriority: f.rate} },
	})
	s.SetDataPlane(s)
	return s
}

func (*testSite) HasBudget(mesh.Time, mesh.Path, mesh.MessageClass) bool { return true }
func (*testSite) IsBusy(mesh.Path) bool                                  { return false }
func (*testSite) HasBacklog(mesh.SiteID) bool                            { return false }
func (s *testSite) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel   { return s.fixture.featureLevel }
func (s *testSite) SetRepairPlan(_ mesh.Path, plan *mesh.RepairPlan)     { s.plan = plan }

func (s *testSite) SendProbe(_ mesh.Time, path mesh.Path, _ mesh.Urgency, _ mesh.MessageClass, message []byte) bool {
	if path == s.path {
		s.peer.inbox = append(s.peer.inbox, slices.Clone(message))
	}
	return true
}

func (s *testSite) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	s.fixture.hasGranted = true
	return s.fixture.losesGrants || s.SendProbe(now, path, urgency, 0, message)
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / tickInterval {
		sample := mesh.DataSample{StartTime: f.now, EndTime: f.now.Add(tickInterval), ReceivedCount: 50 - f.lostPerTick, LostCount: f.lostPerTick}
		f.now = sample.EndTime
		f.receiver.HandleDataSample(f.now, f.receiver.path, &sample)
		f.sender.advance(f.now)
		f.receiver.advance(f.now)
	}
}

func (s *testSite) advance(now mesh.Time) {
	for ; len(s.inbox) > 0; s.inbox = s.inbox[1:] {
		if message := s.inbox[0]; wire.MessageType(message[0]) == wire.MessageRepairGrant {
			s.HandleGrant(now, now, s.path, message)
		} else {
			s.probes.HandleMessage(now, now, s.path, message)
		}
	}
	s.probes.StartTick(now)
	for isComplete := false; !isComplete; {
		isComplete = s.probes.ContinueTick(now)
	}
	s.probes.Advance(now)
	s.Tick(now)
}

func (s *testSite) isRepairing() bool {
	return !s.plan.GetMethod(uint32(policy.DefaultID), false).IsZero()
}

func TestLossStartsRepairOnlyWithAGrant(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare         func(f *fixture)
		expectedRepair  bool
		expectedMessage bool
	}{
		"a thin class":                  {func(*fixture) {}, true, true},
		"no loss":                       {func(f *fixture) { f.lostPerTick = 0 }, false, false},
		"a peer of release 0.3":         {func(f *fixture) { f.featureLevel = 4 }, false, false},
		"no room at the receiver":       {func(f *fixture) { f.hasRoom = false }, false, false},
		"a transfer's light loss":       {func(f *fixture) { f.rate = 10 * units.Mbit }, true, true},
		"heavy loss before the verdict": {func(f *fixture) { f.rate, f.lostPerTick = 10*units.Mbit, 4 }, false, true},
		"heavy loss after the verdict":  {func(f *fixture) { f.rate, f.lostPerTick, f.cause.RandomLoss = 10*units.Mbit, 4, 0.1 }, true, true},
	} {
		f := newFixture(t, wired)
		f.lostPerTick = 1
		testCase.prepare(f)
		if f.runFor(time.Second); f.sender.isRepairing() != testCase.expectedRepair || f.hasGranted != testCase.expectedMessage {
			t.Errorf("%s: repair %t and a grant %t, expected %t and %t",
				name, f.sender.isRepairing(), f.hasGranted, testCase.expectedRepair, testCase.expectedMessage)
		}
	}
}

func TestRepairEnds(t *testing.T) {
	for name, testCase := range map[string]struct {
		uplink  mesh.UplinkIndex
		event   func(f *fixture)
		timeout time.Duration
	}{
		"a policer": {wired, func(f *fixture) { f.cause.IsPoliced = true }, 2 * tickInterval},
		"a policer, whose first withdrawals are lost": {wired, func(f *fixture) {
			f.cause.IsPoliced, f.losesGrants = true, true
			f.runFor(400 * time.Millisecond)
			f.losesGrants = false
		}, withdrawalInterval},
		"a buffer overflows": {wired, func(f *fixture) { f.cause.HasQueue, f.lostPerTick = true, 10 }, 4 * tickInterval},
		"no renewal arrives": {wired, func(f *fixture) { f.losesGrants = true }, grantLifetime + reviewInterval},
		"the loss ends":      {wired, func(f *fixture) { f.lostPerTick = 0 }, holdDuration + 3*grantLifetime},
		"the peer restarts":  {wired, func(f *fixture) { f.sender.HandlePeerRestart(f.sender.path.Site) }, 0},
		"the daily budget is spent": {metered, func(f *fixture) {
			f.sender.probes.SetCopyStates(f.now, mesh.CopyStates{metered: mesh.CopiesRefused}, 0)
		}, lossyRenewalInterval + tickInterval},
		"the policy forbids it": {wired, func(f *fixture) {
			f.sender.SetConfig(f.now, configtest.ApplyText(t, f.config, "update policy default repair=none"))
		}, 0},
	} {
		f := newFixture(t, testCase.uplink)
		f.lostPerTick = 1
		if f.runFor(2 * time.Second); !f.sender.isRepairing() || !f.receiver.isRepairing() {
			t.Fatalf("%s: the ends have the plans %v and %v, expected repair in both directions", name, f.sender.plan, f.receiver.plan)
		}
		testCase.event(f)
		if f.runFor(testCase.timeout); f.sender.isRepairing() {
			t.Errorf("%s: repair continues after %v", name, testCase.timeout)
		}
	}
}
