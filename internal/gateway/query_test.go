package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/query"
)

func collectFleet(tb testing.TB, network *gatewaytest.Mesh, origin *gatewaytest.Node) (result *query.Fleet) {
	tb.Helper()
	origin.Queries().CollectFleet(network.Now, func(collected *query.Fleet) { result = collected })
	network.RunFor(2 * time.Second)
	if result == nil {
		tb.Fatal("no result after 2s")
	}
	return result
}

// countRoutingState returns the peers, paths and events of all gateways.
func countRoutingState(network *gatewaytest.Mesh) (counts [3]int) {
	for _, node := range network.Nodes {
		status := node.GetStatus(network.Now)
		counts = [3]int{counts[0] + status.PeerCount, counts[1] + status.PathCount, counts[2] + len(node.Events)}
	}
	return counts
}

func TestFleetQueryChangesNoRoutingState(t *testing.T) {
	startMesh := func() *gatewaytest.Mesh {
		network := gatewaytest.NewMesh(t, configtest.New(t, 12))
		network.RunFor(5 * time.Second)
		network.Nodes[8].IsUplinkFailed[isp] = true
		network.RunFor(10 * time.Second)
		return network
	}
	queried, control := startMesh(), startMesh()
	summary := collectFleet(t, queried, queried.Nodes[11]).Summary
	control.RunFor(queried.Now.Sub(control.Now))
	if counts, expected := countRoutingState(queried), countRoutingState(control); counts != expected {
		t.Errorf("peers, paths and events: %v after the query, expected %v as without it", counts, expected)
	}
	if sites := summary.UnhealthySites; len(sites) != 1 || sites[0].Site != 9 || !sites[0].Uplinks[0].IsDown {
		t.Errorf("unhealthy sites %+v, expected site 9 with an uplink that is down", sites)
	}
}

// BenchmarkFleetQueryAtHub reports the real time of the longest wake-up of a relay that hears 3,000 sites and polls half of them.
func BenchmarkFleetQueryAtHub(b *testing.B) {
	network := gatewaytest.NewMesh(b, configtest.New(b, 3000))
	network.RunFor(8 * time.Second)
	var longest, total time.Duration
	network.Nodes[0].OnWakeup = func(elapsedTime time.Duration) { longest, total = max(longest, elapsedTime), total+elapsedTime }
	for b.Loop() {
		longest, total = 0, 0
		network.RunFor(2 * time.Second)
		idleLongest, idleTotal := longest, total
		longest, total = 0, 0
		collectFleet(b, network, network.Nodes[2999])
		b.ReportMetric(idleLongest.Seconds()*1000, "idle-longest-ms")
		b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		b.ReportMetric((total-idleTotal).Seconds()*1000, "extra-ms")
	}
}
