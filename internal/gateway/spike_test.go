package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// One lost probe must not use up the tolerance for a spike that follows it.
func TestLostProbeAndShortSpikeMarkNothingDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	spikeByDirection := map[bool]time.Duration{false: 30 * time.Millisecond, true: 40 * time.Millisecond}
	for _, tickInterval := range []time.Duration{gateway.DefaultTickInterval, 200 * time.Millisecond} {
		for _, isLossOutbound := range []bool{false, true} {
			t.Run(fmt.Sprintf("tick %v, outbound loss %t", tickInterval, isLossOutbound), func(t *testing.T) {
				t.Parallel()
				for offset := time.Duration(0); offset < time.Second; offset += 3 * gatewaytest.StepDuration {
					f := newFixture(t, func(options *gateway.Options) { options.TickInterval = tickInterval })
					f.openSettledFlow(toTarget, "voice")
					f.RunFor(offset)
					hasLost := false
					f.source.Impairments[mpls] = func(isOutbound bool) (delay time.Duration, isDropped bool) {
						if hasLost {
							return spikeByDirection[isOutbound], false
						}
						hasLost = isOutbound == isLossOutbound
						return 0, hasLost
					}
					f.source.Events = nil
					f.RunFor(2 * time.Second)
					for _, event := range f.source.Events {
						if event.Kind == gateway.EventUplinkDown || event.Kind == gateway.EventPathDown {
							t.Errorf("offset %v: event %+v, expected no change of state", offset, event)
						}
					}
				}
			})
		}
	}
}

// A busy peer sends its probes late, and works off the backlog of one uplink before that of the next.
func TestStaggeredAnswersOfBusyPeerMoveNoFlow(t *testing.T) {
	isFailover := func(move flow.Event) bool { return move.Decision.Reason == mesh.ReasonPathFailed }
	for pause := 300 * time.Millisecond; pause < 450*time.Millisecond; pause += gatewaytest.StepDuration {
		f := newFixture(t)
		f.openSettledFlow(toTarget, "voice")
		f.target.IsPaused = true
		f.RunFor(pause)
		f.target.IsPaused, f.target.Impairments[mpls] = false, addDelay(60*time.Millisecond)
		f.RunFor(time.Second)
		if slices.ContainsFunc(f.moves, isFailover) {
			t.Errorf("pause %v: moves %+v, expected no failover", pause, f.moves)
		}
	}
}
