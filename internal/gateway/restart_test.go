package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestPeerRestartDoesNotMakeSlowPathRankFirst(t *testing.T) {
	f := newFixture(t)
	f.source.Impairments[isp] = addDelay(200 * time.Millisecond)
	f.openSettledFlow(toTarget, "voice")
	f.target.Restart(t)
	for range 200 {
		f.RunFor(gatewaytest.StepDuration)
		if decision := f.decisions[f.openFlow(toTarget, "voice")]; decision.Path.Local == isp && decision.Reason == mesh.ReasonWithinSLA {
			t.Fatalf("decision %+v, expected a round-trip time of 420 ms to be out of the SLA of 150 ms", decision)
		}
	}
}

func TestLowRateFlowLeavesFailedPathAfterDaysOfUptime(t *testing.T) {
	for _, uptime := range []time.Duration{0, 50 * time.Hour} {
		t.Run(uptime.String(), func(t *testing.T) {
			f := newFixture(t)
			f.Now = f.Now.Add(uptime)
			f.RunFor(5 * time.Second)
			id := f.requestFlow(toTarget, 64*units.Kbit)
			f.RunFor(5 * time.Second)
			f.target.IsPaused = true
			failUplinks(f.target, mpls, isp, lte)
			f.RunFor(2 * time.Second)
			f.target.IsPaused = false
			failUplinks(f.target, mpls)
			f.target.Restart(t)
			f.waitUntil(5*time.Second, "a move", func() bool { return f.decisions[id].Reason == mesh.ReasonPathFailed })
		})
	}
}
