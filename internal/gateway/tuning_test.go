package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

func TestTuningChangesDisturbNoFlowAndKeepFailover(t *testing.T) {
	for name, modify := range map[string]func(*gateway.Options){"inline": func(*gateway.Options) {}, "threads": gatewaytest.WithShardThreads} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, modify)
			id := f.openSettledFlow(toTarget, "default")
			for _, tuning := range []gateway.Tuning{
				{TickInterval: 250 * time.Millisecond, DisableGrants: true, DisableRateControl: true},
				{TickInterval: 5 * time.Millisecond, IdleProbeInterval: 2500 * time.Millisecond, DisableRedundancy: true},
				{TickInterval: 250 * time.Millisecond, MeteredCopyBytesPerDay: -1},
				{},
			} {
				for _, node := range f.Nodes {
					node.SetTuning(f.Now, tuning)
				}
				f.RunFor(3*time.Second + 70*time.Millisecond) // The next change falls between two ticks.
			}
			f.expectMoveCount(0)
			for _, node := range f.Nodes {
				isDisturbance := func(event gateway.Event) bool {
					return event.Kind == gateway.EventStall || event.Kind == gateway.EventPathDown
				}
				if index := slices.IndexFunc(node.Events, isDisturbance); index >= 0 {
					t.Errorf("%s has the event %+v, expected no stall and no path that is down", node.Site.Name, node.Events[index])
				}
			}
			failUplinks(f.source, mpls)
			f.waitForUplink(id, isp, mesh.ReasonPathFailed, 3*time.Second)
		})
	}
}

func TestIdleProbeIntervalAppliesToARunningGateway(t *testing.T) {
	t.Parallel()
	f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[lte].Metered = false }))
	f.openSettledFlow(toTarget, "default")
	for _, interval := range []time.Duration{probe.MaxIdleProbeInterval, probe.MinIdleProbeInterval} {
		for _, node := range f.Nodes {
			node.SetTuning(f.Now, gateway.Tuning{IdleProbeInterval: interval})
		}
		f.RunFor(2 * mesh.MaxMeasurementAge)
		hasFewSamples := func(path steering.PathStatus) bool { return path.SampleCount <= 6 }
		if paths := f.source.ListPaths(f.Now, toTarget.Site); slices.ContainsFunc(paths, hasFewSamples) != (interval == probe.MaxIdleProbeInterval) {
			t.Errorf("paths %+v at an interval of %v, expected one with few samples only at the longest", paths, interval)
		}
	}
}
