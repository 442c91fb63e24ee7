package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// An edit of the local region changes the attributes of every path. The tick in the same wake-up must not take them for idle.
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

// A shard with its own thread can tick before the core does. It deletes a metered path that it does not know to have flows.
func TestCriticalFlowFailsOverAfterEditReplacesItsMonitor(t *testing.T) {
	t.Parallel()
	genesis := configtest.New(t, 7, policy.Spec{
		Name: "cellular-first", Priority: new(1), Cost: "10 - metered_count", DefaultPath: []policy.Transport{policy.TransportCellular},
	})
	for seed := range byte(8) {
		f := startFixture(t, genesis, gatewaytest.WithShardThreads, func(options *gateway.Options) { options.Seed[1] += seed })
		f.RunFor(5 * time.Second)
		// With four uplinks, a new one takes the index of a removed one.
		f.applyEdit("update site site-7 uplinks.spare.carrier=isp uplinks.spare.capacity=100Mbit uplinks.spare.endpoint=127.9.0.7:7470")
		id := f.openFlow(toTarget, "cellular-first")
		f.RunFor(time.Second + time.Duration(seed)*gatewaytest.StepDuration)
		path := f.decisions[id].Path
		previous := f.source.Prober().MonitorPath(path)
		f.applyEdit("update site site-7 region=region-4 !uplinks.lte uplinks.radio.carrier=lte uplinks.radio.capacity=100Mbit " +
			"uplinks.radio.metered=true uplinks.radio.endpoint=" + f.target.Site.Uplinks[lte].Endpoint.String())
		if monitor := f.source.Prober().MonitorPath(path); !previous.IsRemoved() || monitor == nil || !monitor.CarriesFlows() {
			t.Fatalf("seed %d: path %+v has no new monitor that carries flows", seed, path)
		}
		f.RunFor(2 * time.Second)
		failUplinks(f.target, lte)
		f.expectFailover(id)
	}
}
