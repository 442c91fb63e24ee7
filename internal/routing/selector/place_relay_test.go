package selector_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestNewFlowIsExpectedToTakeARelayOverTheSameLossyUplink(t *testing.T) {
	withSlowTest := func(s *selector.PathState) { s.IsTesting, s.Timeout = true, 700*time.Millisecond }
	withEarlierTest := func(s *selector.PathState) { s.LastTestTime = subtractAge(time.Second) }
	for name, candidates := range map[string]paths{
		"two samples show less loss": {newPath(mpls, 48, withLoss(0.5, 3.2)), newPath(relayed, 105, withLoss(0, 1.3), withSampleCount(2))},
		"slow tunnel is under test": {
			newPath(mpls, 100, withLiveness(selector.LivenessSuspect), withSlowTest), newPath(relayed, 140, withEarlierTest),
		},
	} {
		t.Run(name, func(t *testing.T) {
			plan := newPlanner().Place(now, selector.Request{Policy: bulk, Paths: candidates, WaitTime: 200 * time.Millisecond})
			var violation error
			if len(plan.Targets) > 0 && plan.Targets[0].Path == relayed {
				violation = fmt.Errorf("the flow takes %+v, expected the tunnel or a wait", relayed)
			}
			knownbug.ExpectFailure(t, 512, violation)
		})
	}
}
