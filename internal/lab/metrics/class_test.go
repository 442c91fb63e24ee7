package metrics

import (
	"fmt"
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestPriorityDecidesTheClass(t *testing.T) {
	critical, interactive, other := ByPriority[float64]{5, 0, 5}, ByPriority[float64]{0, 5, 5}, ByPriority[float64]{0, 0, 5}
	for priority, expectedSeconds := range []ByPriority[float64]{critical, critical, interactive, interactive, other, other, other, other} {
		t.Run(fmt.Sprint("priority ", priority), func(t *testing.T) {
			b := fixture.NewBuilder(t, formatMPLSFault("for: 5s, action: fail"))
			b.Scenario.Policies[0].Priority = &priority
			openBoundFlow(b, westSite, "payment", fixture.MPLSPath)
			metrics, _ := computeMetrics(t, b)
			assertEqual(t, "avoidable time", mapClasses(metrics.FlowSeconds, func(s FlowSeconds) float64 { return s.Avoidable }), expectedSeconds)
			assertEqual(t, "recovery time",
				mapClasses(metrics.Events[0].RecoveryMs, func(r Recovery) float64 { return r.Max / 1000 }), expectedSeconds)
		})
	}
}
