//go:build !race

package simulator

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// In overloadScenario, every branch has five tunnels and several critical flows to the hub a.
const overloadScenario = `
warmup: 8s
duration: 20s
regions:
  - {name: r1, location: [0, 0], branch_count: 200}
  - {name: r2, location: [5, 0]}
  - {name: r3, location: [10, 0]}
  - {name: r4, location: [0, 5]}
  - {name: r5, location: [0, 10]}
carriers:
  - {name: mpls, network: private, transport: private, trunk_capacity: 10Gbit}
  - {name: isp-a, network: internet, transport: broadband, trunk_capacity: 10Gbit}
  - {name: isp-b, network: internet, transport: broadband, trunk_capacity: 10Gbit}
profiles:
  - name: site
    uplinks:
      - {carrier: mpls, capacity: 1Gbit, delay: 1ms}
      - {carrier: isp-a, capacity: 1Gbit, delay: 3ms, jitter: 1ms}
      - {carrier: isp-b, capacity: 1Gbit, delay: 4ms, jitter: 1ms}
sites:
  - {name: a, region: r1, profile: site, relay: true}
  - {name: b, region: r2, profile: site, relay: true}
  - {name: c, region: r3, profile: site}
  - {name: d, region: r4, profile: site}
  - {name: e, region: r5, profile: site}
replicas: [a, b, c, d, e]
policies: [{name: voice, priority: 1, match: {dscp: [ef]}, sla: {latency: 150ms, loss: 1%}}]
traffic: [{policy: voice, to: {site: a}, flows_per_second: 0.5, flow_duration: 60s, flow_rate: 96kbit}]
`

func TestHubOfferedTwiceItsCapacityShedsLoadAndRecovers(t *testing.T) {
	s, err := scenario.Parse("overload.yaml", []byte(overloadScenario), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	sim, err := newSimulation(s, Options{Window: DefaultWindow, WorkerCount: 2, DataPlane: history.DataPlaneModel, CPUSpeed: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sim.pool.stopWorkers)
	advanceTo(t, sim, 0)
	hub := sim.getNode(1)
	measureReceiveRate := func(duration time.Duration) (bytesPerSecond float64) {
		initialCount := countReceivedBytes(hub)
		advanceTo(t, sim, sim.now+duration)
		return float64(countReceivedBytes(hub)-initialCount) / duration.Seconds()
	}

	initialPacketCount := hub.sentPacketCount
	normalRate := measureReceiveRate(time.Second)
	// A saturated hub has no wake-ups, so only packets count. It receives as many as it sends.
	packetLoad := (time.Duration(hub.sentPacketCount-initialPacketCount) * (sendCost + receiveCost)).Seconds()
	hub.process.cpu.speed = packetLoad / 2
	overloadRate := measureReceiveRate(10 * time.Second)
	hub.process.cpu.speed = 1
	advanceTo(t, sim, sim.now+2*time.Second)
	finalRate := measureReceiveRate(time.Second)
	advanceTo(t, sim, sim.now+3*time.Second)

	t.Logf("the hub received %.0f, %.0f and %.0f bytes/s before, during and after the overload", normalRate, overloadRate, finalRate)
	if overloadRate > 0.8*normalRate {
		t.Error("expected at most 80% of the normal rate during the overload")
	}
	if finalRate < 0.9*normalRate || finalRate > 1.1*normalRate {
		t.Error("expected the normal rate, within 10%, from 2 s after the overload")
	}
	if moveCount := countMoves(sim); moveCount > 0 {
		t.Errorf("%d moves, expected 0", moveCount)
	}
}

func countReceivedBytes(n *node) (byteCount int64) {
	for index := range n.interfaces {
		byteCount += n.interfaces[index].ReceivedBytes
	}
	return byteCount
}

// countMoves ends the recording of sim.
func countMoves(sim *simulation) (moveCount int) {
	for _, n := range sim.nodes {
		for _, event := range n.recorder.Finish().FlowEvents {
			if event.Kind == history.FlowMoved {
				moveCount++
			}
		}
	}
	return moveCount
}
