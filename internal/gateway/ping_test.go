package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
)

func runPing(network *gatewaytest.Mesh, source *gatewaytest.Node, target *config.Site) []gateway.PingResult {
	ping := source.NewPing(network.Now, target)
	for range 3 * time.Second / gateway.PingInterval {
		ping.SendRequests(network.Now)
		network.RunFor(gateway.PingInterval)
	}
	return ping.ListResults(network.Now)
}

func TestPingShowsWhichPathsAnswer(t *testing.T) {
	t.Parallel()
	const sourceSite, targetSite, failedUplink = 7, 8, 1
	genesis := configtest.New(t, 8)
	network := gatewaytest.NewMesh(t, genesis)
	source, target := network.Nodes[sourceSite-1], network.Nodes[targetSite-1]
	network.RunFor(5 * time.Second)
	for _, hasFailure := range []bool{false, true} {
		target.IsUplinkFailed[failedUplink] = hasFailure
		var relayedCount, meteredCount int
		for _, result := range runPing(network, source, target.Site) {
			path := result.Path
			if expected := !hasFailure || path.Remote != failedUplink; result.HasAnswered != expected {
				t.Errorf("%+v: answered is %v, expected %v", path, result.HasAnswered, expected)
			} else if expected && (result.SampleCount < 20 || result.Metrics.LossPercent > 0) {
				t.Errorf("%+v: %d samples and %v%% loss, expected at least 20 and none", path, result.SampleCount, result.Metrics.LossPercent)
			}
			if path.IsRelayed() {
				relayedCount++
			} else if source.Site.Uplinks[path.Local].Metered {
				meteredCount++
			}
		}
		if expected := len(genesis.HomeRelays(targetSite)) * len(target.Site.Uplinks); relayedCount != expected || meteredCount == 0 {
			t.Errorf("%d relayed paths and %d from a metered uplink, expected %d and some", relayedCount, meteredCount, expected)
		}
	}
	network.RunFor(3 * time.Minute)
	if paths := source.ListPaths(network.Now, targetSite); len(paths) > 0 {
		t.Errorf("%d paths are still monitored after the ping, expected none", len(paths))
	}
}
