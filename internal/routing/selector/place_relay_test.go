package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestNewFlowTakesARelayOnlyIfItAvoidsTheTunnelsFault(t *testing.T) {
	withSlowTest := func(s *selector.PathState) { s.IsTesting, s.Timeout = true, 700*time.Millisecond }
	withEarlierTest := func(s *selector.PathState) { s.LastTestTime = subtractAge(time.Second) }
	withScope := func(scope estimator.Scope) option {
		return func(s *selector.PathState) { s.Estimate.LossScope = scope }
	}
	for name, testCase := range map[string]struct {
		candidates      paths
		isRelayExpected bool
	}{
		"two samples show less loss": {
			candidates: paths{newPath(mpls, 48, withLoss(0.5, 3.2)), newPath(relayed, 105, withLoss(0, 1.3), withSampleCount(2))},
		},
		"slow tunnel is under test": {
			candidates: paths{newPath(mpls, 100, withLiveness(selector.LivenessSuspect), withSlowTest), newPath(relayed, 140, withEarlierTest)},
		},
		"loss on the shared uplink": {
			candidates: paths{newPath(mpls, 48, withLoss(8, 10), withScope(estimator.ScopeLocalUplink)), newPath(relayed, 105, withEarlierTest)},
		},
		"enough samples without loss": {paths{newPath(mpls, 48, withLoss(8, 10)), newPath(relayed, 105, withEarlierTest)}, true},
		"loss in transit": {
			paths{newPath(mpls, 48, withLoss(8, 10), withScope(estimator.ScopeTransit)), newPath(relayed, 105, withEarlierTest, withSampleCount(2))}, true,
		},
	} {
		plan := newPlanner().Place(now, selector.Request{Policy: bulk, Paths: testCase.candidates, WaitTime: 200 * time.Millisecond})
		if takesRelay := len(plan.Targets) > 0 && plan.Targets[0].Path == relayed; takesRelay != testCase.isRelayExpected {
			t.Errorf("%s: takes the relay %t, expected %t", name, takesRelay, testCase.isRelayExpected)
		}
	}
}
