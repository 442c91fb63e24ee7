package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestFlowAtAQuarterOfItsLineLeavesABreach(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		impair  func(f *fixture)
		timeout time.Duration
	}{
		"loss":  {func(f *fixture) { f.source.Impairments[mpls] = addLoss(0.15) }, 10 * time.Second},
		"delay": {func(f *fixture) { f.source.Impairments[mpls] = addDelay(80 * time.Millisecond) }, 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "backup", SLA: &policy.SLASpec{
				Latency: new(units.Duration(150 * time.Millisecond)), Loss: new(units.Percent(2)),
			}})
			f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
			id := f.openSettledFlow(toTarget, "backup")
			if err := f.source.Flows().SetRate(f.Now, id, f.source.Site.Uplinks[mpls].Capacity/4); err != nil {
				t.Fatal(err)
			}
			f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
			testCase.impair(f)
			f.waitForUplink(id, isp, mesh.ReasonSLABreach, testCase.timeout)
		})
	}
}
