package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// placeBesideSlowDefaultPath returns the uplink of the first flow to a site whose mpls uplink adds delay in each direction.
func placeBesideSlowDefaultPath(t *testing.T, delay time.Duration) mesh.UplinkIndex {
	t.Helper()
	f := newFixture(t)
	f.target.Impairments[mpls] = addDelay(delay)
	f.RunFor(20 * time.Second)
	return f.decisions[f.openFlow(toTarget, "default")].Path.Local
}

func TestFirstFlowWaitsASecondForItsDefaultPath(t *testing.T) {
	t.Parallel()
	if err := checkUplink(placeBesideSlowDefaultPath(t, 450*time.Millisecond), mpls); err != nil {
		t.Error(err)
	}
}

func TestFirstFlowWaitsForAVerySlowDefaultPath(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond, 1220 * time.Millisecond} {
		if err := checkUplink(placeBesideSlowDefaultPath(t, delay), mpls); err != nil {
			t.Errorf("delay %v: %v", delay, err)
		}
	}
}

func TestFirstFlowWaitsForADefaultPathThatBecameSlowDuringAnOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	failUplinks(f.target)
	f.target.Impairments[mpls] = addDelay(time.Second)
	f.expectDecision(f.openFlow(toTarget, "default"), mpls, mesh.ReasonDefaultPath)
}

func TestFirstFlowTakesARelayOnceNoTunnelCanAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	requestTime := f.Now
	id := f.openFlow(toTarget, "default")
	if waitTime := f.Now.Sub(requestTime); !f.decisions[id].Path.IsRelayed() || waitTime > mesh.MaxRoundTripAge+500*time.Millisecond {
		t.Errorf("decision %+v after %v, expected a relayed path within 3 s", f.decisions[id], waitTime)
	}
}

// placeWhileDefaultPathChanges opens a flow that waits 2.5 s for the dead mpls uplink, and calls impair after 1.5 s.
func placeWhileDefaultPathChanges(t *testing.T, impair func(*fixture)) (*fixture, flow.ID) {
	t.Helper()
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	failUplinks(f.target, mpls)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(1500 * time.Millisecond)
	impair(f)
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	return f, id
}

func TestFirstFlowTakesADefaultPathThatHasAnsweredAndBecomesSlow(t *testing.T) {
	t.Parallel()
	f, id := placeWhileDefaultPathChanges(t, func(f *fixture) { f.source.Impairments[isp] = addDelay(time.Second) })
	f.expectDecision(id, isp, mesh.ReasonDefaultPath)
}

func TestFirstFlowLeavesADefaultPathThatHasAnsweredAndFails(t *testing.T) {
	t.Parallel()
	f, id := placeWhileDefaultPathChanges(t, func(f *fixture) { failUplinks(f.source, isp) })
	f.waitUntil(time.Second, "a path that delivers", func() bool { return f.decisions[id].Path.Local == lte })
}

// A relay answers at once. The tunnels begin to deliver 1 s later, so P3's check shows only the fast one alive.
func TestFirstFlowTakesTheFirstDefaultPathThatAnswersDuringTheCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.target.Impairments[mpls] = addDelay(1220 * time.Millisecond)
	f.RunFor(20 * time.Second)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	id := f.requestFlow(toTarget, 0)
	f.RunFor(time.Second)
	f.source.IsCutOffFrom = nil
	f.waitUntil(2500*time.Millisecond, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	f.expectDecision(id, isp, mesh.ReasonDefaultPath)
}

// The site returns 2 s after the request, and the preferred tunnel then needs 2 s for a round trip.
func TestFlowThatWaitsForItsSiteAlsoWaitsForASlowDefaultPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls, isp, lte)
	f.target.Impairments[mpls] = addDelay(time.Second)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(2 * time.Second)
	failUplinks(f.target)
	f.waitUntil(4*time.Second, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}

// The site first answers on a tunnel that the policy forbids. Two permitted ones recover together, and the later entry answers first.
func TestFlowTakesADefaultPathThatRecoversWithAnotherLateInItsWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyEdit("update policy voice transports=[broadband,cellular]")
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.source, mpls, isp, lte)
	f.source.Impairments[isp] = addDelay(100 * time.Millisecond)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	failUplinks(f.source, isp, lte)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(3100 * time.Millisecond)
	failUplinks(f.source)
	f.waitUntil(2*time.Second, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	f.expectDecision(id, isp, mesh.ReasonDefaultPath)
}

// Two uplinks recover together just before P3's check ends, and the preferred one answers after it.
func TestFirstFlowTakesADefaultPathThatAnswersAtTheEndOfTheCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls, isp, lte)
	f.target.Impairments[mpls] = addDelay(150 * time.Millisecond)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	failUplinks(f.target, mpls, isp)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(2500 * time.Millisecond)
	failUplinks(f.target)
	f.waitUntil(time.Second, "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
	if remote := f.decisions[id].Path.Remote; remote != isp {
		t.Errorf("the flow is on uplink %d, expected %d, the first that has answered", remote, isp)
	}
}

// The flow waits for its dead default path. Meanwhile the tunnels that have answered go down briefly, and answer again.
func TestShortOutageOfAlternativeDoesNotRestartTheWaitForTheDefaultPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.Impairments[mpls] = dropOneWay(true, 0)
	f.target.Impairments[isp] = addDelay(5 * time.Millisecond)
	requestTime := f.Now
	id := f.requestFlow(toTarget, 0)
	f.RunFor(1200 * time.Millisecond)
	failUplinks(f.target, mpls, isp, lte)
	for _, monitor := range f.source.Prober().FindPeer(toTarget.Site).Monitors() {
		f.source.Prober().Test(f.Now, monitor)
	}
	f.RunFor(700 * time.Millisecond)
	failUplinks(f.target)
	f.waitUntil(mesh.MaxFailoverTime-f.Now.Sub(requestTime), "a decision", func() bool { return f.decisions[id].Reason != mesh.ReasonPending })
}

// The search gets its first answer late, and no tunnel ever answers. The flow cannot tell that from a site that has just returned.
func TestFlowWhoseRelayIsFoundLateWaitsForOneCheckOfItsTunnels(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	requestTime := f.Now
	dropEarlyPackets := func(bool) (time.Duration, bool) { return 0, f.Now.Sub(requestTime) < 2500*time.Millisecond }
	f.target.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{dropEarlyPackets, dropEarlyPackets, dropEarlyPackets}
	id := f.requestFlow(toTarget, 0)
	f.waitUntil(4*time.Second, "a round trip", func() bool { return f.source.Prober().FindPeer(toTarget.Site).IsReachable() })
	f.waitUntil(mesh.MaxRoundTripAge+50*time.Millisecond, "a relayed path", func() bool { return f.decisions[id].Path.IsRelayed() })
}

// The private line answers at once. The packets that would open the preferred tunnel's NAT are lost until the signals would have backed off.
func TestFirstFlowKeepsOpeningTheNATOfItsDefaultPath(t *testing.T) {
	t.Parallel()
	inventory := configtest.NewInventory(7)
	inventory.Sites[6].Uplinks[isp].NAT, inventory.Sites[6].Uplinks[isp].Endpoint = true, netip.AddrPort{}
	for lossDuration := 1200 * time.Millisecond; lossDuration < 2*time.Second; lossDuration += 200 * time.Millisecond {
		f := newFixtureWithInventory(t, inventory, policy.Spec{Name: "broadband-first", DefaultPath: []policy.Transport{policy.TransportBroadband}})
		endTime := f.Now.Add(lossDuration)
		f.DropsDatagram = func(from, to config.RegionID, fromUplink mesh.UplinkIndex) bool {
			return from == f.target.Site.RegionID && to == f.source.Site.RegionID && fromUplink != mpls && f.Now < endTime
		}
		if path := f.decisions[f.openFlow(toTarget, "broadband-first")].Path; path.Remote != isp {
			t.Errorf("path %+v after %v of loss, expected remote uplink %d", path, lossDuration, isp)
		}
	}
}
