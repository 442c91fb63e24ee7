package standby_test

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/standby"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	hubSite, branchSite, ownerSite mesh.SiteID      = 1, 6, 7
	mpls, isp, lte                 mesh.UplinkIndex = 0, 1, 2
	session, backup                                 = 3, 7 // priorities

	tickInterval = 50 * time.Millisecond
	oneWayDelay  = 10 * time.Millisecond
	// detectionTimeout covers the probes that show a failure without any data stream.
	detectionTimeout = 1500 * time.Millisecond
)

var policyNames = map[int]string{session: "session", backup: "backup"}

type delivery struct {
	arrivalTime mesh.Time
	receiver    *site
	path        mesh.Path // as the receiver sees it
	message     []byte
}

// site is one end of the flows. It is the probe.Sender, the grant.Peers and the mesh.StandbyCopier of its controller.
type site struct {
	*standby.Controller
	fixture  *fixture
	id       mesh.SiteID
	peer     *site
	probes   *probe.Shard
	ramp     *grant.Ramp
	standbys []mesh.Standby // of the mpls path
	notices  []delivery     // all that it has sent
}

// fixture has the flows of owner to chooser, on their mpls path.
type fixture struct {
	tb             testing.TB
	now            mesh.Time
	config         *config.Config
	owner, chooser *site
	rates          standby.Rates
	featureLevel   config.FeatureLevel
	inFlight       []delivery    // in order of arrival
	ispDelay       time.Duration // added in each direction on the owner's isp uplink

	// isTunnelFailed is indexed by the uplinks of owner and of chooser.
	isTunnelFailed [mesh.MaxUplinks][mesh.MaxUplinks]bool
	dropsNotices   bool
}

func newFixture(tb testing.TB, chooserSite mesh.SiteID, rates standby.Rates) *fixture {
	f := &fixture{tb: tb, now: mesh.Time(time.Hour), rates: rates, featureLevel: 5}
	f.config = configtest.New(tb, int(ownerSite),
		policy.Spec{Name: "session", Priority: new(session)}, policy.Spec{Name: "backup", Priority: new(backup)})
	f.owner, f.chooser = f.newSite(ownerSite), f.newSite(chooserSite)
	f.owner.peer, f.chooser.peer = f.chooser, f.owner
	f.owner.probes.ActivatePeer(f.now, chooserSite, mesh.Never)
	f.owner.probes.SetFlowRate(f.now, f.owner.probes.MonitorPath(f.owner.getPath()), probe.RateFast)
	f.runFor(5 * time.Second)
	return f
}

func (f *fixture) newSite(id mesh.SiteID) *site {
	s := &site{fixture: f, id: id, ramp: grant.NewRamp(1)}
	s.probes = probe.NewShard(f.now, probe.Options{
		Site: id, Config: f.config, TickInterval: tickInterval, Random: rand.New(rand.NewPCG(1, uint64(id))),
		Sender: s, Estimator: estimator.New(true), MissCount: 1,
		OnStateChange: func(mesh.Time, *probe.Monitor) {}, OnTestPassed: func() {},
		OnUplinkChange: func(mesh.Time, mesh.UplinkIndex, bool) {}, OnPeerVersion: func(mesh.Time, mesh.SiteID, uint64) {},
	})
	s.probes.SetCopyStates(f.now, mesh.CopyStates{}, 0)
	s.Controller = standby.New(standby.Options{
		Site: id, Config: f.config, Probes: s.probes, Peers: s, Ramp: s.ramp, IssuesGrants: func() bool { return id == hubSite },
		MeasureRates: func(path mesh.Path) (rates standby.Rates) {
			if path == s.getPath() {
				rates = f.rates
			}
			return rates
		},
	})
	s.SetDataPlane(s)
	return s
}

func (s *site) getPath() mesh.Path { return mesh.Path{Site: s.peer.id, Local: mpls, Remote: mpls} }

func (*site) HasBudget(mesh.Time, mesh.Path, mesh.MessageClass) bool { return true }
func (*site) IsBusy(mesh.Path) bool                                  { return false }
func (*site) HasBacklog(mesh.SiteID) bool                            { return false }
func (s *site) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel   { return s.fixture.featureLevel }
func (s *site) SetStandbys(_ mesh.Path, standbys []mesh.Standby)     { s.standbys = standbys }

func (s *site) SendProbe(now mesh.Time, path mesh.Path, _ mesh.Urgency, _ mesh.MessageClass, message []byte) bool {
	f, ownerPath := s.fixture, path
	if s != f.owner {
		ownerPath = path.Reverse(s.id)
	}
	if path.Site == s.peer.id && !f.isTunnelFailed[ownerPath.Local][ownerPath.Remote] {
		arrivalTime := now.Add(oneWayDelay)
		if ownerPath.Local == isp {
			arrivalTime = arrivalTime.Add(f.ispDelay)
		}
		index := sort.Search(len(f.inFlight), func(index int) bool { return f.inFlight[index].arrivalTime > arrivalTime })
		f.inFlight = slices.Insert(f.inFlight, index, delivery{arrivalTime, s.peer, path.Reverse(s.id), slices.Clone(message)})
	}
	return true
}

func (s *site) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	s.notices = append(s.notices, delivery{now.Add(oneWayDelay), s.peer, path.Reverse(s.id), slices.Clone(message)})
	return s.fixture.dropsNotices || s.SendProbe(now, path, urgency, mesh.ClassStandby, message)
}

// runFor calls the probes and the controllers in the order of a shard.
func (f *fixture) runFor(duration time.Duration) {
	for endTime := f.now.Add(duration); f.now < endTime; {
		f.now = f.now.Add(probe.DeadlineGranularity)
		for ; len(f.inFlight) > 0 && f.inFlight[0].arrivalTime <= f.now; f.inFlight = f.inFlight[1:] {
			if next := f.inFlight[0]; wire.MessageType(next.message[0]) == wire.MessageStandbyNotice {
				next.receiver.HandleNotice(f.now, f.now, next.path, next.message)
			} else {
				next.receiver.probes.HandleMessage(f.now, f.now, next.path, next.message)
				next.receiver.HandleProbe(next.path)
			}
		}
		f.owner.advance(f.now)
		f.chooser.advance(f.now)
	}
}

func (s *site) advance(now mesh.Time) {
	if time.Duration(now)%tickInterval == 0 {
		var loads [mesh.MaxUplinks]grant.Load
		for uplink, rate := range s.GetCopyRates() {
			loads[uplink].Rate = rate
		}
		s.ramp.SetLoads(now, &loads)
		s.probes.StartTick(now)
		for isComplete := false; !isComplete; {
			isComplete = s.probes.ContinueTick(now)
		}
		s.Tick(now)
	}
	s.probes.Advance(now)
	if s.Advance(now) {
		s.probes.Advance(now)
	}
}

// findStandbys returns the tunnels on which owner and chooser copy the flows of priority, as owner sees them.
func (f *fixture) findStandbys(priority int) (tunnels [2]mesh.Path) {
	policyID := uint32(f.config.Policies.ByName(policyNames[priority]).ID)
	tunnels[0] = mesh.FindStandby(f.owner.standbys, policyID).Path
	if tunnel := mesh.FindStandby(f.chooser.standbys, policyID).Path; tunnel.Site != 0 {
		tunnels[1] = tunnel.Reverse(f.chooser.id)
	}
	return tunnels
}

// newTunnel returns the tunnel from an uplink of owner to the isp uplink of chooser.
func (f *fixture) newTunnel(local mesh.UplinkIndex) mesh.Path {
	return mesh.Path{Site: f.chooser.id, Local: local, Remote: isp}
}

// waitForStandby waits until both ends copy priority to expected, or neither copies it if that is the zero Path.
func (f *fixture) waitForStandby(timeout time.Duration, priority int, expected mesh.Path) {
	f.tb.Helper()
	for endTime := f.now.Add(timeout); f.findStandbys(priority) != [2]mesh.Path{expected, expected}; f.runFor(probe.DeadlineGranularity) {
		if f.now >= endTime {
			f.tb.Fatalf("priority %d has the standbys %+v after %v, expected %+v at both ends", priority, f.findStandbys(priority), timeout, expected)
		}
	}
}

// expectStandbyFor fails unless both ends keep expected for duration.
func (f *fixture) expectStandbyFor(duration time.Duration, priority int, expected mesh.Path) {
	f.tb.Helper()
	for endTime := f.now.Add(duration); f.now < endTime; f.runFor(probe.DeadlineGranularity) {
		f.waitForStandby(0, priority, expected)
	}
}
