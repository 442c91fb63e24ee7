package gateway_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

// clusterMembers are the gateways of the target's site in newClusterInventory.
var clusterMembers = []mesh.SiteID{7, 8, 9}

// newClusterInventory returns siteCount sites, of which 8 and 9 are further gateways of site 7.
func newClusterInventory(siteCount int) config.InventorySpec {
	inventory := configtest.NewInventory(siteCount)
	for _, id := range clusterMembers[1:] {
		site := &inventory.Sites[id-1]
		site.GatewayOf, site.Region, site.Prefixes = "site-7", "", nil
	}
	return inventory
}

func newClusterFixture(t *testing.T) *fixture {
	sla := &policy.SLASpec{Latency: new(units.Duration(150 * time.Millisecond))}
	return newFixtureWithInventory(t, newClusterInventory(9), policy.Spec{Name: "interactive", Priority: new(3), SLA: sla})
}

func (f *fixture) getClusterDestination() mesh.Destination {
	return f.source.Config().GetSiteDestination(7)
}

// getMember returns the gateway that the source's flow with id leads to.
func (f *fixture) getMember(id flow.ID) *gatewaytest.Node {
	return f.Nodes[f.decisions[id].Path.Site-1]
}

// waitForOtherMember waits until the flow with id has left its member for another, and checks the reason.
func (f *fixture) waitForOtherMember(id flow.ID, reason mesh.Reason, timeout time.Duration) {
	f.tb.Helper()
	former := f.getMember(id)
	f.waitUntil(timeout, "another member", func() bool { return f.getMember(id) != former })
	if decision := f.decisions[id]; decision.Reason != reason || !slices.Contains(clusterMembers, decision.Path.Site) {
		f.tb.Fatalf("decision %+v, expected another member and the reason %v", decision, reason)
	}
}

func TestLosingAMemberMovesOnlyItsShare(t *testing.T) {
	t.Parallel()
	const branchCount = 24
	f := newFixtureWithInventory(t, newClusterInventory(9+branchCount))
	openFlows := func() map[*gatewaytest.Node]flow.ID {
		ids := map[*gatewaytest.Node]flow.ID{}
		for _, branch := range f.Nodes[9:] {
			info, err := branch.Flows().Open(f.Now, flow.Request{Destination: f.getClusterDestination(), Policy: branch.Config().Policies.Default()})
			if err != nil {
				t.Fatal(err)
			}
			ids[branch] = info.ID
		}
		f.RunFor(3 * time.Second)
		return ids
	}
	listMembers := func(ids map[*gatewaytest.Node]flow.ID) (members []mesh.SiteID) {
		for _, branch := range f.Nodes[9:] {
			members = append(members, branch.Flows().Find(ids[branch]).Group().Path.Site)
		}
		return members
	}
	openFlows() // A first contact takes the default path.
	ids := openFlows()
	before, counts := listMembers(ids), map[mesh.SiteID]int{}
	for _, member := range before {
		counts[member]++
	}
	if len(counts) != len(clusterMembers) || slices.Min(slices.Collect(maps.Values(counts))) < branchCount/6 {
		t.Fatalf("the members have %v flows, expected at least half of an equal share at each", counts)
	}

	f.target.IsPaused = true
	f.RunFor(mesh.MaxFailoverTime)
	after := listMembers(ids)
	for index := range before {
		if after[index] == 7 || before[index] != 7 && after[index] != before[index] {
			t.Errorf("branch %d went from member %d to %d, expected only the flows of member 7 to move", index, before[index], after[index])
		}
	}

	f.target.IsPaused = false
	f.RunFor(mesh.MaxMeasurementAge + 2*time.Second)
	if placed := listMembers(openFlows()); !slices.Equal(placed, before) {
		t.Errorf("after the member's return, new flows take %v, expected %v", placed, before)
	}
	f.RunFor(mesh.MinDwellTime)
	if current := listMembers(ids); !slices.Equal(current, after) {
		t.Errorf("after the member's return, established flows are at %v, expected %v", current, after)
	}
}

func TestFlowLeavesADeadMemberWithoutTheFailoverDelay(t *testing.T) {
	for _, policyName := range []string{"voice", "default"} {
		t.Run(policyName, func(t *testing.T) {
			t.Parallel()
			f := newClusterFixture(t)
			f.applyEdit("update service service-1 sites=site-7,site-2 failover_delay=1m; update site site-7 route_preference=1")
			id := f.openSettledFlow(toService, policyName)
			f.getMember(id).IsPaused = true
			f.waitForOtherMember(id, mesh.ReasonPathFailed, time.Second)
			f.RunFor(4 * time.Second)
			f.getMember(id).IsPaused = true
			f.waitForOtherMember(id, mesh.ReasonPathFailed, mesh.MaxFailoverTime)

			f.getMember(id).IsPaused = true
			f.RunFor(50 * time.Second)
			if site := f.decisions[id].Path.Site; site == 2 {
				t.Fatal("the flow left its site before the failover delay")
			}
			f.waitUntil(15*time.Second, "the other site", func() bool { return f.decisions[id].Path.Site == 2 })
		})
	}
}

func TestFlowUsesAnotherMembersUplinks(t *testing.T) {
	slowDown := addDelay(100 * time.Millisecond)
	for reason, impairMember := range map[mesh.Reason]func(*fixture, *gatewaytest.Node){
		mesh.ReasonPathFailed: func(_ *fixture, member *gatewaytest.Node) { failUplinks(member, mpls, isp) },
		mesh.ReasonSLABreach: func(_ *fixture, member *gatewaytest.Node) {
			member.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{slowDown, slowDown, slowDown}
		},
		mesh.ReasonDrain: func(f *fixture, member *gatewaytest.Node) {
			for uplink := range lte + 1 {
				member.SetUplinkDrained(f.Now, uplink, true)
			}
		},
	} {
		t.Run(reason.String(), func(t *testing.T) {
			t.Parallel()
			f := newClusterFixture(t)
			id := f.openSettledFlow(f.getClusterDestination(), "interactive")
			member := f.getMember(id)
			impairMember(f, member)
			f.waitForOtherMember(id, reason, 5*time.Second)
			if placed := f.getMember(f.openFlow(f.getClusterDestination(), "interactive")); placed == member {
				t.Errorf("a new flow takes member %d", placed.Site.ID)
			}
		})
	}
}

func TestFlowPrefersAnotherUplinkOfItsMember(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	id := f.openSettledFlow(f.getClusterDestination(), "voice")
	first := f.decisions[id].Path
	failUplinks(f.getMember(id), first.Remote)
	f.RunFor(mesh.MaxFailoverTime)
	if path := f.decisions[id].Path; path.Site != first.Site || path.Remote == first.Remote {
		t.Errorf("the flow went from %+v to %+v, expected the member's other uplink", first, path)
	}
}

func TestFlowToASiteGainsItsNewGateways(t *testing.T) {
	t.Parallel()
	f := newFixtureWithInventory(t, configtest.NewInventory(9))
	id := f.openSettledFlow(toTarget, "default")
	for _, member := range clusterMembers[1:] {
		f.applyEdit(fmt.Sprintf("update site site-%d !region !prefixes gateway_of=site-7", member))
		f.RunFor(2 * time.Second)
	}
	f.expectMoveCount(0)
	f.target.IsPaused = true
	f.waitForOtherMember(id, mesh.ReasonPathFailed, time.Second)
}

func TestOneLargeSiteSpreadsOverMembers(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	f.openSettledFlow(f.getClusterDestination(), "default")
	counts := map[mesh.SiteID]int{}
	for range 12 {
		request := flow.Request{Destination: f.getClusterDestination(), Policy: f.source.Config().Policies.Default(), Rate: 5 * units.Mbit}
		info, err := f.source.Flows().Open(f.Now, request)
		if err != nil {
			t.Fatal(err)
		}
		f.RunFor(200 * time.Millisecond)
		counts[f.decisions[info.ID].Path.Site]++
	}
	if expected := map[mesh.SiteID]int{7: 4, 8: 4, 9: 4}; !maps.Equal(counts, expected) {
		t.Errorf("the members have %v flows, expected %v", counts, expected)
	}
}

// newClusterStandbyFixture has a stream from the source to the cluster, and returns the standby of its present path.
func newClusterStandbyFixture(t *testing.T) (f *fixture, id flow.ID, findStandby func() mesh.Standby) {
	f = newClusterFixture(t)
	var planes []*copyingPlane
	for _, node := range f.Nodes {
		planes = append(planes, &copyingPlane{
			mesh: f.Mesh, node: node, counters: map[mesh.Path]mesh.DataCounters{}, standbys: map[mesh.Path][]mesh.Standby{},
		})
		node.SetAcceptsCopies(true)
		node.SetDataPlane(planes[len(planes)-1])
	}
	id = f.openFlow(f.getClusterDestination(), "default")
	if err := f.source.Flows().SetRate(f.Now, id, 5*units.Mbit); err != nil {
		t.Fatal(err)
	}
	f.RunFor(4 * time.Second)
	return f, id, func() mesh.Standby {
		return mesh.FindStandby(planes[f.source.Site.ID-1].standbys[f.decisions[id].Path], uint32(policy.DefaultID))
	}
}

func TestStandbyEndsAtAnotherMemberWithinTheDwellTime(t *testing.T) {
	t.Parallel()
	f, id, findStandby := newClusterStandbyFixture(t)
	failUplinks(f.getMember(id), mpls, isp, lte)
	f.waitForOtherMember(id, mesh.ReasonPathFailed, time.Second)
	f.RunFor(4 * time.Second)

	member, failureTime := f.getMember(id), f.Now
	failUplinks(member, mpls, isp, lte)
	f.waitUntil(250*time.Millisecond, "a standby", func() bool { return findStandby().Path.Site != 0 })
	standby := findStandby()
	if standby.Path.Site == member.Site.ID || !slices.Contains(clusterMembers, standby.Path.Site) || standby.ResendTime > failureTime {
		t.Fatalf("standby is %+v, expected another member and a resend from %v", standby, failureTime)
	}
	f.waitUntil(mesh.MaxFailoverTime, "the move", func() bool {
		if f.source.Flows().Find(id).Group().Path.Site == member.Site.ID && findStandby().Path != standby.Path {
			t.Fatalf("standby is %+v before the move, expected %+v", findStandby(), standby)
		}
		return f.getMember(id) != member
	})
}

// Two members would both deliver a packet and its copy.
func TestMemberThatAnswersKeepsItsStandby(t *testing.T) {
	t.Parallel()
	f, id, findStandby := newClusterStandbyFixture(t)
	failUplinks(f.getMember(id), mpls, isp, lte) // Outside its dwell time, the flow may move before it has a standby.
	f.waitForOtherMember(id, mesh.ReasonPathFailed, time.Second)
	f.RunFor(4 * time.Second)
	path, hasStandby := f.decisions[id].Path, false
	failUplinks(f.getMember(id), path.Remote)
	f.expectThroughout(mesh.MaxFailoverTime, "the absence of copies to another member", func() bool {
		hasStandby = hasStandby || findStandby().Path.Site == path.Site
		return findStandby().Path.Site == 0 || findStandby().Path.Site == path.Site
	})
	if !hasStandby {
		t.Error("the flow had no standby, expected the member's other uplink")
	}
}

// Short outages of the whole member and of one of its uplinks alternate. The standby at the other member works throughout.
func TestStandbyAtAnotherMemberIsNotReplacedWithinTheDwellTime(t *testing.T) {
	t.Parallel()
	f, id, findStandby := newClusterStandbyFixture(t)
	failUplinks(f.getMember(id), mpls, isp, lte)
	f.waitForOtherMember(id, mesh.ReasonPathFailed, time.Second)
	f.RunFor(4 * time.Second)

	member, path := f.getMember(id), f.decisions[id].Path
	provokeStandby := func(uplinks ...mesh.UplinkIndex) (standby mesh.Path) {
		failUplinks(member, uplinks...)
		for endTime := f.Now.Add(900 * time.Millisecond); standby.Site == 0 && f.Now < endTime; standby = findStandby().Path {
			f.RunFor(10 * time.Millisecond)
		}
		failUplinks(member)
		f.RunFor(4 * time.Second)
		return standby
	}
	for range 2 {
		atOtherMember, next := provokeStandby(mpls, isp, lte), provokeStandby(path.Remote)
		if atOtherMember.Site == 0 || atOtherMember.Site == path.Site || next.Site != 0 && next != atOtherMember {
			t.Errorf("standbys %+v and then %+v, expected one at another member that nothing replaces", atOtherMember, next)
		}
	}
	if current := f.decisions[id].Path; current != path {
		t.Fatalf("the flow is on %+v, expected %+v", current, path)
	}
}

// checkReopeningBesideSilentMember returns an error if a flow leaves the cluster when the source reboots.
// Only the flow's member knows that it holds it, and is silent. The service's other site is nearer.
func (f *fixture) checkReopeningBesideSilentMember() error {
	f.applyEdit("update service service-1 sites=site-7")
	tuple := newSourceTuple("172.16.0.2:80")
	id := f.openLeasedTuple(f.source, tuple, "default", idleLease)
	f.RunFor(3 * time.Second)
	f.applyEdit("update service service-1 sites=site-7,site-2")
	for _, member := range clusterMembers {
		f.Nodes[member-1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(20 * time.Millisecond), addDelay(20 * time.Millisecond)}
	}
	failUplinks(f.getMember(id), mpls, isp, lte)
	f.source.Reboot(f.tb)
	id = f.openLeasedTuple(f.source, tuple, "default", idleLease)
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.decisions[id].Path.Site != 0 })
	if site := f.decisions[id].Path.Site; !slices.Contains(clusterMembers, site) {
		return fmt.Errorf("the flow is at gateway %d, expected one of %v", site, clusterMembers)
	}
	return nil
}

func TestReopenedFlowStaysAtTheClusterOfItsSilentMember(t *testing.T) {
	t.Parallel()
	if err := newClusterFixture(t).checkReopeningBesideSilentMember(); err != nil {
		t.Error(err)
	}
}

// Each of the service's two sites has a silent member, and either could hold the flow.
func TestReopenedFlowIsExpectedToChooseTheWrongOfTwoClustersWithSilentMembers(t *testing.T) {
	t.Parallel()
	inventory := newClusterInventory(10)
	inventory.Sites[9].GatewayOf, inventory.Sites[9].Region, inventory.Sites[9].Prefixes = "site-2", "", nil
	f := newFixtureWithInventory(t, inventory)
	failUplinks(f.Nodes[9], mpls, isp, lte)
	knownbug.ExpectFailure(t, 950, f.checkReopeningBesideSilentMember())
}

func TestPairOfThePreviousReleaseBecomesAClusterWithoutAMove(t *testing.T) {
	t.Parallel()
	inventory := configtest.NewInventory(8)
	inventory.Sites[6].Prefixes, inventory.Sites[7].Prefixes, inventory.Sites[7].Region = nil, nil, inventory.Sites[6].Region
	inventory.Services[0].Sites, inventory.Services[0].FailoverDelay = []string{"site-7", "site-8"}, new(units.Duration(100*time.Millisecond))
	scope := policy.Spec{Name: "pair", Sites: inventory.Services[0].Sites}
	genesis, err := config.NewGenesisAtLevel(config.PreviousFeatureLevel, inventory, []policy.Spec{scope})
	if err != nil {
		t.Fatal(err)
	}
	f := startFixture(t, genesis)
	f.RunFor(5 * time.Second)
	id := f.openSettledFlow(toService, "default")
	master := f.getMember(id)
	master.IsPaused = true
	f.waitForOtherMember(id, mesh.ReasonPathFailed, mesh.MaxFailoverTime)
	master.IsPaused = false

	f.submitOperations(config.NewLevelRaise(config.LevelClusters))
	f.RunFor(time.Second)
	f.applyEdit("update site site-8 gateway_of=site-7")
	f.applyEdit("update service service-1 sites=site-7 !failover_delay")
	f.RunFor(mesh.MinDwellTime + time.Second)
	f.expectMoveCount(1)
	f.getMember(id).IsPaused = true
	f.waitForOtherMember(id, mesh.ReasonPathFailed, 300*time.Millisecond)
}

// The flow waits for a silent site of its service meanwhile, so its member's last round trip expires only near the end of that wait.
func TestReopenedFlowWhoseMemberDiesAfterAnsweringIsDecidedInTime(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t)
	f.applyEdit("update service service-1 sites=site-7")
	tuple := newSourceTuple("172.16.0.2:80")
	id := f.openLeasedTuple(f.source, tuple, "default", idleLease)
	f.RunFor(3 * time.Second)
	f.applyEdit("update service service-1 sites=site-7,site-2")
	member := f.getMember(id)
	failUplinks(f.Nodes[1], mpls, isp, lte)
	f.source.Reboot(t)
	id = f.openLeasedTuple(f.source, tuple, "default", idleLease)
	f.RunFor(300 * time.Millisecond)
	failUplinks(member, mpls, isp, lte)
	const siteTimeout = config.DefaultFailoverDelay + time.Second // The silent site may have been reachable until its first answer was due.
	f.waitUntil(siteTimeout-100*time.Millisecond, "a decision", func() bool { return f.decisions[id].Path.Site != 0 })
	if decided := f.getMember(id); decided == member || !slices.Contains(clusterMembers, decided.Site.ID) {
		t.Errorf("the flow is at gateway %d, expected another member than %d", decided.Site.ID, member.Site.ID)
	}
}
