package steering

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// measuredSite is a relay, so the fixture has measured it.
const measuredSite mesh.SiteID = 1

func newEnabledFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, 10*time.Millisecond)
	f.SetEnabled(f.now, true)
	return f
}

// placeFlow asks for a path in every tick until it gets a decision, and returns that with its wait.
func (f *fixture) placeFlow(t *testing.T, site mesh.SiteID) (mesh.Decision, time.Duration) {
	t.Helper()
	for requestTime := f.now; f.now.Sub(requestTime) <= maxPlacementTime; f.runFor(testTickInterval) {
		if decision := f.PlaceFlow(f.now, mesh.Destination{Site: site}, f.bulk, requestTime); decision.Reason != mesh.ReasonPending {
			return decision, f.now.Sub(requestTime)
		}
	}
	t.Fatalf("no decision for site %d within %v", site, maxPlacementTime)
	return mesh.Decision{}, 0
}

func TestFlowToAMeasuredSiteDoesNotWait(t *testing.T) {
	decision, waitTime := newEnabledFixture(t).placeFlow(t, measuredSite)
	if decision.Reason != mesh.ReasonWithinSLA || decision.Path.Site != measuredSite || waitTime != 0 {
		t.Errorf("decision %+v after %v, expected a path within the SLA at once", decision, waitTime)
	}
	if decision.MeasurementAge <= 0 || decision.MeasurementAge > mesh.MaxMeasurementAge {
		t.Errorf("measurement age %v, expected up to %v", decision.MeasurementAge, mesh.MaxMeasurementAge)
	}
}

func TestFlowToASilentSiteIsRefusedAtThePlacementTimeout(t *testing.T) {
	decision, waitTime := newEnabledFixture(t).placeFlow(t, targetSite)
	if decision.Reason != mesh.ReasonUnreachable || waitTime != placementTimeout {
		t.Errorf("decision %+v after %v, expected unreachable after %v", decision, waitTime, placementTimeout)
	}
}

// The first answer after an outage may arrive just before placementTimeout, and P3 then needs another round trip.
func TestFlowIsNotRefusedOnceItsSiteHasAnswered(t *testing.T) {
	for outage := 3 * time.Second; outage < placementTimeout; outage += 2 * testTickInterval {
		f := newFixture(t, 140*time.Millisecond)
		f.SetEnabled(f.now, true)
		f.isCutOff = true
		f.runFor(3 * time.Second)
		requestTime, decision := f.now, mesh.Decision{Reason: mesh.ReasonPending}
		for decision.Reason == mesh.ReasonPending {
			f.isCutOff = f.now.Sub(requestTime) < outage
			f.runFor(testTickInterval)
			decision = f.PlaceFlow(f.now, mesh.Destination{Site: measuredSite}, f.bulk, requestTime)
		}
		if decision.Path.Site != measuredSite && f.prober.FindPeer(measuredSite).IsReachable() {
			t.Errorf("reason %v with an outage until %v after the request, expected a path to the site that has answered", decision.Reason, outage)
		}
	}
}

func TestOnlyAGatewayThatHearsNobodyForAWindowTakesAnUncheckedDefault(t *testing.T) {
	for silence, expected := range map[time.Duration]mesh.Reason{
		3 * time.Second: mesh.ReasonUnreachable, mesh.MaxMeasurementAge + time.Second: mesh.ReasonDefaultPath,
	} {
		f := newEnabledFixture(t)
		f.delay = time.Hour
		f.runFor(silence)
		if decision, _ := f.placeFlow(t, measuredSite); decision.Reason != expected {
			t.Errorf("decision %+v after a silence of %v, expected the reason %v", decision, silence, expected)
		}
	}
}

func TestDisabledSteeringDecidesNothingAndPermitsNoMove(t *testing.T) {
	f, path := newEnabledFixture(t), mesh.Path{Site: measuredSite}
	if evidence := f.GetEvidence(f.now, path); evidence.IsMissing || f.now.Sub(evidence.RoundTripTime) >= mesh.MaxRoundTripAge {
		t.Errorf("evidence %+v at %v, expected a recent round trip", evidence, f.now)
	}
	f.SetEnabled(f.now, false)
	if decision := f.PlaceFlow(f.now, mesh.Destination{Site: measuredSite}, f.bulk, f.now); decision.Reason != mesh.ReasonPending {
		t.Errorf("decision %+v, expected none", decision)
	}
	if evidence := f.GetEvidence(f.now, path); evidence != (pathgroup.Evidence{}) {
		t.Errorf("evidence %+v, expected none", evidence)
	}
}

func TestPathInUseHasFailedOnlyAtItsDeadline(t *testing.T) {
	f, path := newEnabledFixture(t), mesh.Path{Site: measuredSite}
	f.acquirePathInUse(f.now, path)
	f.runFor(2 * time.Second)
	f.delay = time.Hour
	f.runFor(2 * time.Second)
	if evidence := f.GetEvidence(f.now, path); !evidence.IsMissing || evidence.HasFailed {
		t.Errorf("evidence %+v after 2 s, expected missing packets and no verdict", evidence)
	}
	f.runFor(mesh.FailureTimeout - 2*time.Second)
	if evidence := f.GetEvidence(f.now, path); !evidence.HasFailed {
		t.Errorf("evidence %+v after %v, expected a verdict", evidence, mesh.FailureTimeout)
	}
}

func TestPathOverARemovedUplinkCountsAsFailed(t *testing.T) {
	f, path := newEnabledFixture(t), mesh.Path{Site: measuredSite}
	next := configtest.ApplyText(t, f.config, "update site site-1 !uplinks.mpls")
	f.shards[localSite-1].SetConfig(f.now, next)
	f.SetConfig(f.now, next)
	if evidence := f.GetEvidence(f.now, path); !evidence.HasFailed || evidence.RoundTripTime != 0 {
		t.Errorf("evidence %+v, expected a failure without a round trip", evidence)
	}
}

// A reopened tuple waits for its site's failover delay from when that has no path.
func TestSiteWhoseTestsLackTheBudgetHasNoPathOnceItsRoundTripsExpire(t *testing.T) {
	f := newEnabledFixture(t)
	f.isCutOff, f.isOverBudget = true, true
	for _, expected := range []bool{true, false} {
		f.runFor(mesh.MaxRoundTripAge / 2)
		for _, monitor := range f.prober.FindPeer(measuredSite).Monitors() {
			f.prober.Test(f.now, monitor)
		}
		f.runFor(testTickInterval)
		if f.lastTickTime = f.now; f.HasPermittedPath(measuredSite, f.bulk) != expected {
			t.Errorf("HasPermittedPath is %t, expected %t", !expected, expected)
		}
	}
}
