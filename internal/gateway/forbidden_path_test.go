package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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

func TestFlowWithoutAnyPermittedPathIsExpectedToStayOnAForbiddenOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.target, isp, lte)
	f.RunFor(5 * time.Second)
	f.applyEdit("update policy voice transports=[broadband]")
	f.RunFor(time.Minute)
	var violation error
	if path := f.decisions[id].Path; f.source.Flows().Find(id) != nil && path.Local == mpls {
		violation = fmt.Errorf("the flow is on %+v a minute after the edit, expected no private line", path)
	}
	knownbug.ExpectFailure(t, 337, violation)
}
