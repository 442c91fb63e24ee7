package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// An edit of the local region replaces the monitor of every path. The tick in the same wake-up must not take the new ones for idle.
func TestCriticalFlowsFailOverAfterAnEditRedefinesTheirPaths(t *testing.T) {
	t.Parallel()
	for seed := range byte(24) {
		f := newFixture(t, func(options *gateway.Options) { options.Seed[1] += seed })
		var ids []flow.ID
		for _, node := range f.Nodes {
			if node != f.source {
				ids = append(ids, f.openFlow(mesh.Destination{Site: node.Site.ID}, "voice"))
			}
		}
		f.RunFor(2 * time.Second)
		f.source.IsDiskStalled = true
		f.submitEdit("update site site-6 region=region-4")
		f.RunFor(time.Second)
		for version := f.source.Config().Version; f.source.Config().Version == version; f.RunFor(gatewaytest.StepDuration) {
			f.source.IsDiskStalled = f.Now.Add(gatewaytest.StepDuration)%mesh.Time(gateway.DefaultTickInterval) != 0
		}
		f.source.IsDiskStalled = false
		f.RunFor(5 * time.Second)
		failUplinks(f.source, mpls)
		f.RunFor(3 * time.Second)
		for _, id := range ids {
			if path := f.decisions[id].Path; path.Local == mpls {
				t.Fatalf("seed %d: the flow is on %+v 3 s after that uplink failed", seed, path)
			}
		}
	}
}
