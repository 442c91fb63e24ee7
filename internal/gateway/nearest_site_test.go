package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newNearAndFarSiteFixture returns a mesh whose service is at site 1, a far home relay, and at site 3, which source has never contacted.
func newNearAndFarSiteFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.Nodes[0].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(30 * time.Millisecond), addDelay(30 * time.Millisecond)}
	f.applyEdit("update service service-1 sites=[site-1,site-3]")
	f.RunFor(15 * time.Second)
	return f
}

func TestFirstFlowToAServiceWaitsForTheNearerSite(t *testing.T) {
	t.Parallel()
	f := newNearAndFarSiteFixture(t)
	f.expectFlowSite(f.openFlow(toService, "voice"), 3)
}

func TestOnlyTheFirstFlowToAServiceWaitsForASiteThatNeverAnswers(t *testing.T) {
	t.Parallel()
	f := newNearAndFarSiteFixture(t)
	failUplinks(f.Nodes[2], mpls, isp, lte)
	for _, maxWaitTime := range []time.Duration{time.Second, 0, 0, 0} {
		requestTime := f.Now
		if f.expectFlowSite(f.openFlow(toService, "voice"), 1); f.Now.Sub(requestTime) > maxWaitTime {
			t.Fatalf("the open took %v, expected at most %v", f.Now.Sub(requestTime), maxWaitTime)
		}
		f.RunFor(6 * time.Second)
	}
}
