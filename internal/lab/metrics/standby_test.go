package metrics

import (
	"math"
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowWithStandbyIsJudgedOnTimelyCopies(t *testing.T) {
	const (
		failure     = "{at: 10s, for: 5s, action: fail, uplinks: {name: east-1, carrier: mpls}}"
		deadStandby = "{at: 10s, for: 5s, action: fail, uplinks: {name: east-1, carrier: isp}}"
		slowStandby = "{at: 10s, for: 5s, action: degrade, delay: 100ms, uplinks: {name: east-1, carrier: isp}}"
	)
	for name, testCase := range map[string]struct {
		policy, secondEvent      string
		returnStart, resend      float64
		minOutOfSLA, maxOutOfSLA float64
	}{
		"copies alone":                {policy: "backup", returnStart: 10.25, minOutOfSLA: 0.25, maxOutOfSLA: 0.25},
		"the later direction counts":  {policy: "backup", returnStart: 11, minOutOfSLA: 1, maxOutOfSLA: 1},
		"resend of the whole silence": {policy: "backup", returnStart: 10.25, resend: 0.3},
		"resend of a part":            {policy: "backup", returnStart: 10.25, resend: 0.1, minOutOfSLA: 0.15, maxOutOfSLA: 0.15},
		"resend under a jitter limit": {policy: "payment", returnStart: 10.25, resend: 0.3, minOutOfSLA: 0.25, maxOutOfSLA: 0.25},
		"dead standby":                {policy: "backup", secondEvent: deadStandby, returnStart: 10.25, resend: 0.3, minOutOfSLA: 5, maxOutOfSLA: 5},
		// The round trip of about 260 ms leaves 140 of the limit of 400.
		"resend beyond the latency limit": {
			policy: "backup", secondEvent: slowStandby, returnStart: 10.25, resend: 0.3, minOutOfSLA: 0.08, maxOutOfSLA: 0.14,
		},
	} {
		b := fixture.NewBuilder(t, failure, testCase.secondEvent)
		b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, testCase.policy, 0, 50).Place(0, fixture.MPLSPath).
			CopyOnStandby(fixture.EastBranch, fixture.ISPPath, 10.25, 15, testCase.resend).
			CopyOnStandby(fixture.DCWest, fixture.ISPPath, testCase.returnStart, 15, testCase.resend)
		metrics, _ := computeMetrics(t, b)
		if seconds := metrics.FlowSeconds.All.OutOfSLA; seconds < testCase.minOutOfSLA || seconds > testCase.maxOutOfSLA {
			t.Errorf("%s: %v s out of SLA, expected %v to %v", name, seconds, testCase.minOutOfSLA, testCase.maxOutOfSLA)
		}
	}
}

func TestLateResendIsStillCharged(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.OpenFlow(0, 50).Place(0, fixture.MPLSPath).CopyOnStandby(fixture.EastBranch, fixture.LTEPath, 10, 10.75, 0.25)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "metered kilobytes of one second at 64 kbit/s", math.Round(metrics.Redundancy.MeteredCopyGB*1e6), 8)
	assertEqual(t, "overhead", metrics.Redundancy.OverheadPercent, 1)
}
