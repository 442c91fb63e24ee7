package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestFlowAtAWithdrawnSiteLeavesItsPathWhileNoOtherSiteAnswers(t *testing.T) {
	t.Parallel()
	for reason, impair := range map[mesh.Reason]func(f *fixture){
		mesh.ReasonDrain:        func(f *fixture) { f.source.SetUplinkDrained(f.Now, mpls, true) },
		mesh.ReasonPolicyChange: func(f *fixture) { f.applyEdit("update policy voice transports=[broadband]") },
		mesh.ReasonSLABreach:    func(f *fixture) { f.source.Impairments[mpls] = addLoss(0.08) },
	} {
		t.Run(reason.String(), func(t *testing.T) {
			f, id := newServiceFixture(t)
			failUplinks(f.target, mpls, isp, lte)
			f.applyEdit("update service service-1 sites=[site-7]")
			f.RunFor(5 * time.Second)
			impair(f)
			f.waitForUplink(id, isp, reason, 10*time.Second)
			f.expectFlowSite(id, 1)
		})
	}
}

func TestFlowLeavesASiteWithoutAPermittedPath(t *testing.T) {
	t.Parallel()
	f, id := newServiceFixture(t)
	failUplinks(f.Nodes[0], isp, lte)
	f.RunFor(5 * time.Second)
	f.applyEdit("update policy voice transports=[broadband]")
	f.RunFor(3 * time.Second) // the failover delay
	f.expectFlowSite(id, 1)
	f.waitForUplink(id, isp, mesh.ReasonPolicyChange, 5*time.Second)
	f.expectFlowSite(id, 2)
}

// expectSuspension requires that both ends have the only flow, on uplink of source.
func (f *fixture) expectSuspension(uplink mesh.UplinkIndex, isSuspended bool) {
	f.tb.Helper()
	var flows []flow.Info
	for _, table := range []*flow.Table{f.source.Flows(), f.target.Flows()} {
		table.Scan(0, func(entry *flow.Flow) bool {
			flows = append(flows, entry.Info())
			return true
		})
	}
	if len(flows) != 2 || flows[0].Decision.Path.Local != uplink || flows[0].IsSuspended != isSuspended || flows[1].IsSuspended != isSuspended {
		f.tb.Fatalf("the ends have %+v, expected a flow on uplink %d with IsSuspended %t at both", flows, uplink, isSuspended)
	}
}

func TestFlowWithoutAnyPermittedPathIsSuspended(t *testing.T) {
	for uplink, repair := range map[mesh.UplinkIndex]func(f *fixture){
		isp:  func(f *fixture) { failUplinks(f.target) },
		mpls: func(f *fixture) { f.applyEdit("update policy voice transports=[private,broadband]") },
	} {
		t.Run(fmt.Sprint(uplink), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.openSettledFlow(toTarget, "voice")
			failUplinks(f.target, isp, lte)
			f.RunFor(5 * time.Second)
			f.applyEdit("update policy voice transports=[broadband]")
			f.RunFor(mesh.MinDwellTime / 2)
			f.applyEdit("update policy wired priority=3") // It must not restart the count.
			f.expectSuspension(mpls, false)
			f.RunFor(mesh.MinDwellTime/2 + 1500*time.Millisecond)
			f.expectSuspension(mpls, true)
			for _, node := range []*gatewaytest.Node{f.target, f.source} {
				node.Restart(t)
				f.RunFor(3 * time.Second)
				f.expectSuspension(mpls, true)
			}
			repair(f)
			f.waitUntil(mesh.MaxFailoverTime, "the resumption", func() bool { return !f.source.Flows().Find(id).Info().IsSuspended })
			f.RunFor(100 * time.Millisecond)
			f.expectSuspension(uplink, false)
		})
	}
}
