package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/units"
)

// copyingPlane receives a packet every 20 ms on each path whose uplinks work, and records its standbys.
type copyingPlane struct {
	mesh      *gatewaytest.Mesh
	node      *gatewaytest.Node
	counters  map[mesh.Path]mesh.DataCounters
	hasEnded  bool // no packet is sent or received
	standbys  map[mesh.Path][]mesh.Standby
	callCount int
}

func (*copyingPlane) SendPadding(mesh.Path, int) {}

func (p *copyingPlane) ReadCounters(path mesh.Path) mesh.DataCounters {
	const interval = mesh.Time(20 * time.Millisecond)
	counters := p.counters[path]
	if !p.hasEnded && !p.node.IsUplinkFailed[path.Local] && !p.mesh.Nodes[path.Site-1].IsUplinkFailed[path.Remote] {
		count := uint32(p.mesh.Now / interval)
		counters = mesh.DataCounters{Sent: count, Received: count, Expected: count, ArrivalTime: p.mesh.Now - p.mesh.Now%interval}
	}
	p.counters[path] = counters
	return counters
}

func (p *copyingPlane) SetStandbys(path mesh.Path, standbys []mesh.Standby) {
	p.standbys[path] = standbys
	p.callCount++
}

// standbyFixture is a fixture whose nodes all have a copyingPlane. The isp paths of source are 20 ms slower than its mpls paths.
type standbyFixture struct {
	*fixture
	planes []*copyingPlane // in site order
}

func newStandbyFixture(t *testing.T, modifiers ...func(*gateway.Options)) *standbyFixture {
	f := &standbyFixture{fixture: startFixture(t, configtest.New(t, 7,
		policy.Spec{Name: "session", Priority: new(3)},
		policy.Spec{Name: "private-session", Priority: new(3), Transports: []policy.Transport{policy.TransportPrivate}},
		policy.Spec{Name: "direct-session", Priority: new(3), AllowRelay: new(false)},
		policy.Spec{Name: "backup", Priority: new(policy.LowestPriority)},
	), modifiers...)}
	for _, node := range f.Nodes {
		plane := &copyingPlane{
			mesh: f.Mesh, node: node,
			counters: map[mesh.Path]mesh.DataCounters{}, standbys: map[mesh.Path][]mesh.Standby{},
		}
		f.planes = append(f.planes, plane)
		node.SetAcceptsCopies(true)
		node.SetDataPlane(plane)
	}
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	f.RunFor(5 * time.Second)
	return f
}

// openStreams opens a flow of each policy to each of sites, on mpls, and lets the streams become regular.
func (f *standbyFixture) openStreams(sites []mesh.SiteID, rate units.Rate, policyNames ...string) {
	f.tb.Helper()
	for _, site := range sites {
		for _, name := range policyNames {
			id := f.openFlow(mesh.Destination{Site: site}, name)
			if err := f.source.Flows().SetRate(f.Now, id, rate); err != nil || f.decisions[id].Path != (mesh.Path{Site: site}) {
				f.tb.Fatalf("path %+v and error %v, expected mpls", f.decisions[id].Path, err)
			}
		}
	}
	f.RunFor(4 * time.Second)
}

func (f *standbyFixture) endStreams() {
	for _, plane := range f.planes {
		plane.hasEnded = true
	}
}

// findStandbys returns the standby of a policy's flows on the mpls path from source to site at both ends, as source sees it.
func (f *standbyFixture) findStandbys(site mesh.SiteID, policyName string) (standbys [2]mesh.Standby) {
	path, source, id := mesh.Path{Site: site}, f.source.Site.ID, uint32(f.source.Config().Policies.ByName(policyName).ID)
	standbys[0] = mesh.FindStandby(f.planes[source-1].standbys[path], id)
	if standbys[1] = mesh.FindStandby(f.planes[site-1].standbys[path.Reverse(source)], id); standbys[1].Path.Site != 0 {
		standbys[1].Path = standbys[1].Path.Reverse(site)
	}
	return standbys
}

func (f *standbyFixture) waitForStandby(timeout time.Duration, policyName string, expected mesh.Path) {
	f.tb.Helper()
	f.waitUntil(timeout, "the standby at both ends", func() bool {
		standbys := f.findStandbys(expected.Site, policyName)
		return standbys[0].Path == expected && standbys[1].Path == expected
	})
}

func (f *standbyFixture) expectNoStandby(site mesh.SiteID, policyName string) {
	f.tb.Helper()
	if standbys := f.findStandbys(site, policyName); standbys[0].Path.Site != 0 || standbys[1].Path.Site != 0 {
		f.tb.Fatalf("policy %s has the standbys %+v, expected none", policyName, standbys)
	}
}

// The source is site 6. Sites 1 to 5 are hubs, which choose the standbys, and site 7 leaves that to the source.
var streamSites = []mesh.SiteID{2, 3, 4, 5, 7}

func TestSilentUplinkGetsStandbysBeforeAnyTestCouldTimeOut(t *testing.T) {
	for name, modifyOptions := range map[string]func(*gateway.Options){"inline": func(*gateway.Options) {}, "sharded": gatewaytest.WithShardThreads} {
		t.Run(name, func(t *testing.T) {
			f := newStandbyFixture(t, modifyOptions)
			f.openStreams(streamSites, 100*units.Kbit, "session", "private-session")
			failureTime := f.Now
			failUplinks(f.source, mpls)
			for _, site := range streamSites {
				f.waitForStandby(failureTime.Add(150*time.Millisecond).Sub(f.Now), "session", mesh.Path{Site: site, Local: isp, Remote: isp})
				f.expectNoStandby(site, "private-session")
				for _, standby := range f.findStandbys(site, "session") {
					if standby.ResendTime == 0 || standby.ResendTime > failureTime {
						t.Errorf("the resend starts %v after the failure, expected before it", standby.ResendTime.Sub(failureTime))
					}
				}
			}
			f.expectMoveCount(0)
			f.RunFor(mesh.MaxFailoverTime)
			f.expectMoveCount(len(streamSites))
		})
	}
}

func TestWrongSuspicionEndsAfterARoundTripAndMovesNoFlow(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams(streamSites, 100*units.Kbit, "session")
	plane := f.planes[f.source.Site.ID-1]
	if plane.callCount != 0 {
		t.Fatalf("%d changes of standbys on healthy paths, expected none", plane.callCount)
	}
	f.endStreams()
	f.RunFor(400 * time.Millisecond)
	if plane.callCount == 0 {
		t.Fatal("the end of five streams at once caused no suspicion")
	}
	for _, site := range streamSites {
		f.expectNoStandby(site, "session")
	}
	f.RunFor(5 * time.Second)
	f.expectMoveCount(0)
}

func TestStreamThatEndsAloneGetsNoStandby(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams([]mesh.SiteID{7}, 100*units.Kbit, "session")
	plane := f.planes[f.source.Site.ID-1]
	f.endStreams()
	f.RunFor(5 * time.Second)
	if plane.callCount != 0 {
		t.Errorf("%d changes of standbys, expected none", plane.callCount)
	}
}

func TestStandbyCoversAFlowWithinItsDwellTime(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams([]mesh.SiteID{7}, 100*units.Kbit, "backup")
	failUplinks(f.source, mpls)
	f.RunFor(mesh.MaxFailoverTime)
	failUplinks(f.source)
	f.RunFor(10 * time.Second)
	failUplinks(f.source, isp)
	path := mesh.Path{Site: 7, Local: isp, Remote: isp}
	f.waitUntil(300*time.Millisecond, "a standby on mpls at both ends", func() bool {
		return len(f.planes[5].standbys[path]) == 1 && len(f.planes[6].standbys[path.Reverse(6)]) == 1
	})
	f.RunFor(time.Second)
	if standbys := f.planes[5].standbys[path]; len(standbys) != 1 || standbys[0].Path != (mesh.Path{Site: 7}) {
		t.Errorf("standbys %+v, expected mpls until the verdict", standbys)
	}
	f.expectMoveCount(1)
	f.RunFor(2 * time.Second)
	f.expectMoveCount(2)
}

// The flows have moved, so they must wait for a verdict.
func TestRelayedStandbyCoversASecondFailureIfThePolicyAllowsIt(t *testing.T) {
	f, path := newStandbyFixture(t), mesh.Path{Site: 7, Local: isp, Remote: isp}
	f.openStreams([]mesh.SiteID{7}, 100*units.Kbit, "session", "direct-session")
	failUplinks(f.source, mpls)
	f.RunFor(10 * time.Second)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.endStreams()
	findStandby := func(node *gatewaytest.Node, path mesh.Path, policyName string) mesh.Path {
		return mesh.FindStandby(f.planes[node.Site.ID-1].standbys[path], uint32(node.Config().Policies.ByName(policyName).ID)).Path
	}
	f.waitUntil(time.Second, "a relayed standby at both ends", func() bool {
		standby := findStandby(f.source, path, "session")
		return standby.IsRelayed() && findStandby(f.target, path.Reverse(6), "session") == standby.Reverse(6)
	})
	if standby := findStandby(f.source, path, "direct-session"); standby.Site != 0 {
		t.Errorf("standby %+v for a policy without relays, expected none", standby)
	}
	f.expectMoveCount(2)
}

// Only a metered uplink is left, on which these flows get no standby.
func TestSecondFailureUnderADenseStreamNeedsNoFullDeadline(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams([]mesh.SiteID{7}, 5*units.Mbit, "backup")
	failUplinks(f.source, mpls)
	f.RunFor(15 * time.Second)
	f.expectMoveCount(1)
	failUplinks(f.source, mpls, isp)
	f.RunFor(1100 * time.Millisecond)
	f.expectMoveCount(1)
	f.waitUntil(400*time.Millisecond, "the second move", func() bool { return len(f.moves) == 2 })
}

func TestMeteredStandbyIsOnlyForInteractiveFlowsWithinTheBudget(t *testing.T) {
	for _, bytesPerDay := range []int64{0, -1} {
		f := newStandbyFixture(t, func(options *gateway.Options) { options.MeteredCopyBytesPerDay = bytesPerDay })
		f.openStreams(streamSites, 100*units.Kbit, "session", "backup")
		failUplinks(f.source, mpls, isp)
		hasMeteredStandby := false
		for range mesh.MaxFailoverTime / gatewaytest.StepDuration {
			f.RunFor(gatewaytest.StepDuration)
			for _, site := range streamSites {
				hasMeteredStandby = hasMeteredStandby || f.findStandbys(site, "session")[0].Path.Local == lte
				if standby := f.findStandbys(site, "backup")[0]; standby.Path.Local == lte || standby.Path.Remote == lte {
					t.Fatalf("the lowest priority has the metered standby %+v", standby.Path)
				}
			}
		}
		if hasMeteredStandby != (bytesPerDay == 0) {
			t.Errorf("with MeteredCopyBytesPerDay %d, a metered standby is %t", bytesPerDay, hasMeteredStandby)
		}
	}
}

func TestHubAdmitsCopiesInOrderOfPriorityAsItsRampAllows(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams([]mesh.SiteID{grantingHub}, 20*units.Mbit, "session", "backup")
	failUplinks(f.Nodes[grantingHub-1], mpls)
	expected := mesh.Path{Site: grantingHub, Local: isp, Remote: isp}
	f.waitForStandby(300*time.Millisecond, "session", expected)
	f.expectNoStandby(grantingHub, "backup")
	f.waitForStandby(time.Second, "backup", expected)
}

func TestPeerWithoutStandbysGetsNoCopies(t *testing.T) {
	for _, site := range []mesh.SiteID{grantingHub, 7} {
		f := newStandbyFixture(t, func(options *gateway.Options) { options.DisableStandby = options.Site == site })
		f.openStreams(streamSites, 100*units.Kbit, "session")
		failUplinks(f.source, mpls)
		f.RunFor(150 * time.Millisecond)
		f.expectNoStandby(site, "session")
		if f.planes[site-1].callCount != 0 {
			t.Errorf("site %d changed its standbys, expected it to have none", site)
		}
	}
}

func TestStandbyOfASilentChooserExpires(t *testing.T) {
	f := newStandbyFixture(t)
	f.openStreams([]mesh.SiteID{2}, 100*units.Kbit, "session")
	failUplinks(f.source, mpls)
	f.waitForStandby(time.Second, "session", mesh.Path{Site: 2, Local: isp, Remote: isp})
	failUplinks(f.source, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge)
	for path, standbys := range f.planes[f.source.Site.ID-1].standbys {
		if len(standbys) > 0 {
			t.Errorf("path %+v has the standbys %+v, expected none after %v of silence", path, standbys, mesh.MaxMeasurementAge)
		}
	}
}

func TestGatewayThatIsCatchingUpHasNoStandbys(t *testing.T) {
	var storages []*replaceableStorage
	f := newStandbyFixture(t, func(options *gateway.Options) {
		storages = append(storages, &replaceableStorage{store.NewMemory()})
		options.Storage = storages[len(storages)-1]
	})
	f.openStreams([]mesh.SiteID{7}, 100*units.Kbit, "session")
	for _, hub := range f.Nodes[:5] {
		failUplinks(hub, mpls, isp, lte)
	}
	remote := f.Nodes[6]
	storages[6].Memory = store.NewMemory()
	remote.Restart(t)
	remote.SetAcceptsCopies(true)
	remote.SetDataPlane(f.planes[6])
	f.RunFor(5 * time.Second)
	if state := remote.ConfigPlane().State(); state != replication.StateCatchingUp {
		t.Fatalf("state %v, expected %v", state, replication.StateCatchingUp)
	}
	failUplinks(f.source, mpls)
	f.RunFor(mesh.MaxFailoverTime)
	if count := f.planes[6].callCount; count != 0 {
		t.Errorf("%d changes of standbys under an unconfirmed version, expected none", count)
	}
}
