package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestDryRunPredictsTheEffectOfAnEdit(t *testing.T) {
	for name, testCase := range map[string]struct {
		changes        string
		rate           units.Rate
		expectedReason mesh.Reason // ReasonPending if the flow stays
	}{
		"no effect":           {"sla.latency=1s", units.Mbit, mesh.ReasonPending},
		"forbidden transport": {"transports=[broadband]", units.Mbit, mesh.ReasonPolicyChange},
		"stricter SLA":        {"sla.latency=75ms", units.Mbit, mesh.ReasonSLABreach},
		"greedy flow":         {"sla.latency=75ms", 50 * units.Mbit, mesh.ReasonPending},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			id := f.openFlow(toTarget, "wired")
			if err := f.source.Flows().SetRate(f.Now, id, testCase.rate); err != nil {
				t.Fatal(err)
			}
			f.source.Impairments[mpls] = addDelay(30 * time.Millisecond)
			f.RunFor(mesh.MaxMeasurementAge)
			operation := "update policy wired " + testCase.changes
			next, err := f.source.Config().ApplyUnverified(&config.Edit{ID: "preview", Operations: configtest.ParseOperations(t, operation)})
			if err != nil {
				t.Fatal(err)
			}
			var predicted, actual mesh.Decision
			for _, move := range f.source.PreviewConfig(f.Now, next) {
				predicted = move.Decision
			}
			f.applyEdit(operation)
			f.RunFor(5 * time.Second)
			for _, move := range f.moves {
				actual = move.Decision.Decision
			}
			if predicted.Reason != actual.Reason || predicted.Path != actual.Path || actual.Reason != testCase.expectedReason {
				t.Errorf("predicted %+v and decided %+v, expected both with reason %v", predicted, actual, testCase.expectedReason)
			}
		})
	}
}

func TestDryRunPredictsNoMoveOverAFailedUplink(t *testing.T) {
	for name, testCase := range map[string]struct {
		transport      string
		impair         func(f *fixture)
		expectedReason mesh.Reason
	}{
		"measured, local":    {"broadband", func(f *fixture) { failUplinks(f.source, isp, lte) }, mesh.ReasonUnreachable},
		"measured, remote":   {"broadband", func(f *fixture) { failUplinks(f.target, isp, lte) }, mesh.ReasonUnreachable},
		"unmeasured, local":  {"cellular", func(f *fixture) { failUplinks(f.source, lte) }, mesh.ReasonUnreachable},
		"unmeasured, remote": {"cellular", func(f *fixture) { failUplinks(f.target, lte) }, mesh.ReasonUnreachable},
		"unmeasured, alive":  {"cellular", func(*fixture) {}, mesh.ReasonPolicyChange},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.openFlow(toTarget, "wired")
			testCase.impair(f)
			f.RunFor(mesh.MinDwellTime)
			operation := "update policy wired transports=[" + testCase.transport + "]"
			next, err := f.source.Config().ApplyUnverified(&config.Edit{ID: "preview", Operations: configtest.ParseOperations(t, operation)})
			if err != nil {
				t.Fatal(err)
			}
			moves := f.source.PreviewConfig(f.Now, next)
			f.applyEdit(operation)
			f.RunFor(mesh.MinDwellTime + 2*time.Second)
			isSuspended := f.source.Flows().Find(id).Info().IsSuspended
			if len(moves) != 1 || moves[0].Decision.Reason != testCase.expectedReason || isSuspended != (testCase.expectedReason == mesh.ReasonUnreachable) {
				t.Errorf("predicted %+v, and IsSuspended is %t; expected the reason %v", moves, isSuspended, testCase.expectedReason)
			}
		})
	}
}
