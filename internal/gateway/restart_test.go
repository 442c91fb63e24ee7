package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// newRestartFixture returns a fixture and a function that restarts its target with the same storage.
func newRestartFixture(t *testing.T) (f *fixture, restartTarget func()) {
	var targetOptions gateway.Options
	f = newFixture(t, func(options *gateway.Options) {
		if options.Site == toTarget.Site {
			targetOptions = *options
		}
	})
	return f, func() {
		targetOptions.Seed[0]++
		var err error
		if f.target.Gateway, err = gateway.New(f.Now, targetOptions); err != nil {
			t.Fatal(err)
		}
	}
}

func TestPeerRestartDoesNotMakeSlowPathRankFirst(t *testing.T) {
	f, restartTarget := newRestartFixture(t)
	f.source.Impairments[isp] = addDelay(200 * time.Millisecond)
	f.openSettledFlow(toTarget, "voice")
	restartTarget()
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
			f, restartTarget := newRestartFixture(t)
			f.Now = f.Now.Add(uptime)
			f.RunFor(5 * time.Second)
			id := f.requestFlow(toTarget, 64*units.Kbit)
			f.RunFor(5 * time.Second)
			f.target.IsPaused = true
			failUplinks(f.target, mpls, isp, lte)
			f.RunFor(2 * time.Second)
			f.target.IsPaused = false
			failUplinks(f.target, mpls)
			restartTarget()
			f.waitUntil(5*time.Second, "a move", func() bool { return f.decisions[id].Reason == mesh.ReasonPathFailed })
		})
	}
}
