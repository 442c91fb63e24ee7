package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestEndedDelayStepDoesNotLengthenFailover(t *testing.T) {
	f := newDwellFixture(t)
	f.source.Impairments[isp] = delayOneWay(true, time.Second)
	f.RunFor(2 * time.Second)
	f.source.Impairments[isp] = delayOneWay(true, 2*time.Second)
	f.RunFor(4 * time.Second)
	f.source.Impairments[isp] = nil
	f.RunFor(300 * time.Millisecond)
	f.expectMoveCount(1)
	failUplinks(f.source, isp)
	f.waitForUplink(f.moves[0].ID, mpls, mesh.ReasonPathFailed, maxQueuedSilence+250*time.Millisecond)
}

// expectFailover expects the flow to leave its present path within the promised 3 s.
func (f *fixture) expectFailover(id flow.ID) {
	f.tb.Helper()
	failedPath := f.decisions[id].Path
	f.waitUntil(3*time.Second, "a failover", func() bool { return f.decisions[id].Path != failedPath })
}

func TestRelayReportsMeteredLegIfPolicyForbidsTheOthers(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, isp)
	public := wire.LegMessage{ForbiddenTransports: uint8(policy.NewTransportSet(policy.TransportPrivate))}
	var report wire.LegMessage
	for range 4 { // A query starts the tests whose results the next one reports.
		f.RunFor(500 * time.Millisecond)
		report, _ = f.Nodes[0].Probes().ReportLegs(f.Now, f.target.Site, public)
	}
	if len(report.Legs) == 0 || slices.ContainsFunc(report.Legs, func(leg wire.Leg) bool { return leg.Remote != lte }) {
		t.Errorf("legs %+v, expected only legs to the cellular uplink", report.Legs)
	}
}

func TestSiteThatIsPausedDuringAMoveFollowsOnlyItsOwner(t *testing.T) {
	f := newFixture(t)
	owned := f.source.Flows().Find(f.openSettledFlow(toTarget, "voice"))
	f.source.Impairments[mpls] = addDelay(40 * time.Millisecond) // Two steps break the SLA without a timeout.
	f.RunFor(time.Second)
	f.source.Impairments[mpls] = addDelay(90 * time.Millisecond)
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.getChosenPath(owned).Local == isp })
	f.target.IsPaused = true
	f.RunFor(mesh.MaxRoundTripAge)
	f.source.Impairments[mpls] = nil
	f.RunFor(2 * time.Second)
	var paths []mesh.Path
	f.target.OnFlowEvent = func(event flow.Event) { paths = append(paths, event.Decision.Path.Reverse(f.target.Site.ID)) }
	f.target.IsPaused = false
	f.RunFor(time.Second)
	if len(paths) != len(f.moves) || len(paths) > 1 || len(paths) == 1 && paths[0] != owned.Group().Path {
		t.Errorf("the target took the paths %+v, expected only that of the owner's move, if any: %+v", paths, f.moves)
	}
}

func TestFlowWithinDwellTimeLeavesSlowPathThatFails(t *testing.T) {
	f := newDwellFixture(t)
	for delay := 500 * time.Millisecond; delay <= 3*time.Second; delay += 500 * time.Millisecond {
		f.source.Impairments[isp] = delayOneWay(true, delay)
		f.RunFor(delay + time.Second)
	}
	f.expectMoveCount(1)
	failUplinks(f.source, isp)
	f.RunFor(3 * time.Second) // The packets in flight still arrive.
	f.waitForUplink(f.moves[0].ID, mpls, mesh.ReasonPathFailed, 3*time.Second)
}

func TestRestoredFlowLeavesPathThatIsDeadOutbound(t *testing.T) {
	f := newDwellFixture(t)
	f.source.Impairments[mpls] = addDelay(50 * time.Millisecond)
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) { return 0, isOutbound }
	f.source.Restart(t)
	id := f.moves[0].ID
	f.waitUntil(3*time.Second, "the restoration", func() bool { return f.source.Flows().Find(id) != nil })
	f.expectFailover(id)
}

func TestFailureStaysConfirmedWhileFlowsWait(t *testing.T) {
	f := newDwellFixture(t)
	failUplinks(f.source, mpls, isp, lte)
	f.RunFor(mesh.MaxFailoverTime)
	monitor := f.source.Prober().MonitorPath(f.moves[0].Decision.Path)
	for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += gatewaytest.StepDuration {
		if monitor.State() != probe.StateFailed {
			t.Fatalf("state %v after %v, expected failed", monitor.State(), elapsed)
		}
		f.RunFor(gatewaytest.StepDuration)
	}
}

func TestFailoverBetweenSlowPathsIsInTime(t *testing.T) {
	f := newFixture(t)
	delay := addDelay(270 * time.Millisecond)
	f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
	f.RunFor(mesh.MaxMeasurementAge)
	id := f.openSettledFlow(toTarget, "wired")
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.expectFailover(id)
}

func TestUnacknowledgedSiteChangeIsRevertedWhenTheSiteReturns(t *testing.T) {
	f, id := newServiceFixture(t)
	owned := f.source.Flows().Find(id)
	failUplinks(f.Nodes[0], mpls, isp, lte)
	f.waitUntil(5*time.Second, "a move to site 2", func() bool { return f.getChosenPath(owned).Site == 2 })
	f.Nodes[1].IsPaused = true
	failUplinks(f.Nodes[0], mpls)
	f.waitUntil(1500*time.Millisecond, "the reversal", func() bool { return f.getChosenPath(owned).Site == 1 })
}
