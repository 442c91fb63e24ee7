package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// expectNothingDown fails the test if node has declared an uplink down, or a path for which isExempt is false.
func expectNothingDown(tb testing.TB, node *gatewaytest.Node, isExempt func(path mesh.Path) bool) {
	tb.Helper()
	for _, event := range node.Events {
		isPathDown := event.Kind == gateway.EventPathDown || event.Kind == gateway.EventPathFailed
		if event.Kind == gateway.EventUplinkDown || isPathDown && !isExempt(event.Path) {
			tb.Errorf("%s reported %+v, expected every link that delivers to stay up", node.Site.Name, event)
			return
		}
	}
}

func TestFlowsToDeadSitesDoNotDisturbOtherPaths(t *testing.T) {
	f := newFixtureWithInventory(t, configtest.NewInventory(15))
	id, deadNodes := f.openFlow(toTarget, "voice"), f.Nodes[toTarget.Site:]
	for _, node := range deadNodes {
		f.openFlow(mesh.Destination{Site: node.Site.ID}, "voice")
	}
	for _, node := range deadNodes {
		failUplinks(node, mpls, isp, lte)
	}
	for range 20 {
		for _, node := range deadNodes {
			f.requestFlow(mesh.Destination{Site: node.Site.ID}, 0)
		}
		f.RunFor(3 * time.Second)
	}
	expectNothingDown(t, f.source, func(path mesh.Path) bool { return path.Site > toTarget.Site })
	for _, node := range deadNodes {
		f.requestFlow(mesh.Destination{Site: node.Site.ID}, 0)
	}
	failUplinks(f.source, mpls)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, time.Second)
	failUplinks(f.source, mpls, isp)
	f.waitForUplink(id, lte, mesh.ReasonPathFailed, 3*time.Second)
}

func TestDifferentTickIntervalsMarkNothingDown(t *testing.T) {
	for name, intervals := range map[string][2]time.Duration{
		"fast source": {5 * time.Millisecond, 250 * time.Millisecond},
		"slow source": {250 * time.Millisecond, 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, func(options *gateway.Options) { options.TickInterval = intervals[options.Site%2] })
			id := f.openSettledFlow(toTarget, "voice")
			f.RunFor(20 * time.Second)
			for _, node := range f.Nodes {
				expectNothingDown(t, node, func(mesh.Path) bool { return false })
			}
			failUplinks(f.source, mpls)
			f.waitForUplink(id, isp, mesh.ReasonPathFailed, time.Second)
		})
	}
}

func TestLongestTickIntervalStillSamplesMeteredPath(t *testing.T) {
	f := newFixture(t, func(options *gateway.Options) { options.TickInterval = 250 * time.Millisecond })
	id := f.openSettledFlow(toTarget, "voice")
	f.applyEdit("update policy voice transports=[cellular]")
	f.waitForUplink(id, lte, mesh.ReasonPolicyChange, 20*time.Second)
}

func TestIdleProbeIntervalSlowsOnlyTunnelsWithoutFlows(t *testing.T) {
	f := newFixture(t, func(options *gateway.Options) { options.IdleProbeInterval = probe.MaxIdleProbeInterval })
	id := f.openSettledFlow(toTarget, "wired")
	f.RunFor(mesh.MaxMeasurementAge)
	for _, path := range f.source.ListPaths(f.Now, 0) {
		used := f.decisions[id].Path
		sharesOneUplink := (path.Path.Local == used.Local) != (path.Path.Remote == used.Remote)
		isSlow := path.Path.Local == lte || path.Path.Site == toTarget.Site && sharesOneUplink
		if path.State != probe.StateAlive || (path.SampleCount <= 5) != isSlow {
			t.Errorf("path %+v, expected it alive and with at most 5 samples: %t", path, isSlow)
		}
	}
	failUplinks(f.source, mpls)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, 2*time.Second)
}
