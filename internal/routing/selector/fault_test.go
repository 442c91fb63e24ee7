package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func withScope(scope estimator.Scope) option {
	return func(s *selector.PathState) { s.Estimate.LossScope = scope }
}

func withNextRegion(region config.RegionID) option {
	return func(s *selector.PathState) { s.Trunks[1].Region = region }
}

func TestLossOnDisjointTunnelsLeadsToRelayInThirdRegion(t *testing.T) {
	uncompared, detour := withComparison(estimator.ComparisonUnknown), mesh.Path{Site: 2, Relay: 4}
	group := newGroup(voice, time.Second, paths{
		newPath(mpls, 30, withHeavyLoss), newPath(isp, 30, withHeavyLoss, withComparison(estimator.ComparisonAffected)),
		newPath(isp2, 30, uncompared), newPath(relayed, 40, uncompared), newPath(detour, 90, uncompared, withNextRegion(3)),
	})
	expectOutcome(t, "uncompared", newPlanner().Review(now, group), outcome{search: selector.SearchDetour, boosts: []mesh.Path{detour, isp2}})
	group.BreachTime = subtractAge(time.Minute)
	expectOutcome(t, "after the timeout", newPlanner().Review(now, group), outcome{reason: mesh.ReasonSLABreach, target: detour})
}

func TestOnlyMeteredReplacementOfBlamedUplinkNeedsNoComparison(t *testing.T) {
	for name, testCase := range map[string]struct {
		scope    estimator.Scope
		path     mesh.Path
		expected bool
	}{
		"cellular at the blamed end": {estimator.ScopeLocalUplink, lte, true},
		"cellular at the other end":  {estimator.ScopeRemoteUplink, lte, false},
		"no blame":                   {estimator.ScopeUnknown, lte, false},
		"another wired line":         {estimator.ScopeLocalUplink, mpls, false},
	} {
		fault := newGroup(voice, time.Second, paths{newPath(isp, 30, withHeavyLoss, withScope(testCase.scope))}).LocateFault()
		if isAvoided := fault.IsAvoidedBy(new(newPath(testCase.path, 50))); isAvoided != testCase.expected {
			t.Errorf("%s: IsAvoidedBy is %t, expected %t", name, isAvoided, testCase.expected)
		}
	}
}
