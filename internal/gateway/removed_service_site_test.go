package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowsLeaveASiteThatAnEditRemovesFromTheirService(t *testing.T) {
	f, established := newServiceFixture(t)
	f.applyEdit("update service service-1 sites=site-2")
	if site := f.decisions[f.openFlow(toService, "voice")].Path.Site; site != 2 {
		t.Errorf("a new flow is at site %d, expected 2", site)
	}
	f.waitUntil(2*time.Second, "the move to site 2", func() bool { return f.decisions[established].Path.Site == 2 })

	// An edit is no failure, so the next move waits for the dwell time.
	f.applyEdit("update service service-1 sites=site-1")
	f.waitUntil(mesh.MinDwellTime+3*time.Second, "the move to site 1", func() bool { return f.decisions[established].Path.Site == 1 })
}

// The failover delay preserves the connections of a site that may return. One that the service has lost would lose them even then.
func TestFlowsLeaveASilentSiteThatAnEditRemovesFromTheirService(t *testing.T) {
	// A negative outage starts after the edit, for a flow within its dwell time. After 15 s the flow has gone to the default path.
	for _, outageDuration := range []time.Duration{-2 * time.Second, 0, 5 * time.Second, 15 * time.Second, 50 * time.Second} {
		for _, policyName := range []string{"voice", "direct"} {
			t.Run(fmt.Sprint(policyName, "/", outageDuration), func(t *testing.T) {
				t.Parallel()
				f, _ := newServiceFixture(t)
				f.applyEdit("update service service-1 failover_delay=10m")
				id := f.openSettledFlow(toService, policyName)
				failUplinks(f.Nodes[0], mpls)
				f.waitUntil(mesh.MaxFailoverTime, "the failover", func() bool { return f.decisions[id].Path.Remote != mpls })
				if outageDuration >= 0 {
					failUplinks(f.Nodes[0], mpls, isp, lte)
					f.RunFor(outageDuration)
				}
				if site := f.decisions[id].Path.Site; site != 1 {
					t.Fatalf("the flow is at site %d before the edit, expected 1", site)
				}
				f.applyEdit("update service service-1 sites=site-2")
				if outageDuration < 0 {
					f.RunFor(-outageDuration)
					failUplinks(f.Nodes[0], mpls, isp, lte)
				}
				f.waitUntil(mesh.MaxFailoverTime, "the move to site 2", func() bool { return f.decisions[id].Path.Site == 2 })
			})
		}
	}
}

func TestFlowAtARemovedSiteFailsOverToItWhileNoOtherSiteAnswers(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 1500 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(outageDuration), func(t *testing.T) {
			t.Parallel()
			f, voiceID := newServiceFixture(t)
			f.source.Flows().Close(f.Now, voiceID)
			id := f.openSettledFlow(toService, "direct") // Site 1 is a relay, which a search for site 2 would test too.
			failUplinks(f.Nodes[1], mpls, isp, lte)
			f.applyEdit("update service service-1 sites=site-2")
			f.RunFor(mesh.MaxMeasurementAge)
			failUplinks(f.Nodes[0], mpls, isp, lte)
			f.RunFor(outageDuration)
			failUplinks(f.Nodes[0], mpls, isp)
			f.waitUntil(mesh.MaxFailoverTime, "the move to cellular", func() bool { return f.decisions[id].Path.Remote == lte })
		})
	}
}
