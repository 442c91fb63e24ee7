package simulator

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// testScenario has five replicas, named a to e, and the branch r1-1.
const testScenario = `
duration: 4s
regions:
  - {name: r1, location: [0, 0], branch_count: 1}
  - {name: r2, location: [5, 0]}
  - {name: r3, location: [10, 0]}
  - {name: r4, location: [0, 5]}
  - {name: r5, location: [0, 10]}
carriers: [{name: isp, network: internet, transport: broadband, trunk_capacity: 100Mbit}]
profiles:
  - {name: hub, weight: 0, uplinks: [{carrier: isp, capacity: 1Gbit, delay: 1ms, jitter: 1ms}]}
  - {name: branch, uplinks: [{carrier: isp, capacity: 100Mbit, delay: 2ms, loss: 1%, nat: true}]}
sites:
  - {name: a, region: r1, profile: hub, relay: true, cores: 1}
  - {name: b, region: r2, profile: hub, relay: true}
  - {name: c, region: r3, profile: hub}
  - {name: d, region: r4, profile: hub}
  - {name: e, region: r5, profile: hub}
replicas: [a, b, c, d, e]
`

const branchSite mesh.SiteID = 6

func parseTestScenario(t *testing.T, extraKeys string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("test.yaml", []byte(testScenario+extraKeys), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// startSimulation returns a simulation of testScenario at run time 0.
func startSimulation(t *testing.T, extraKeys string) *simulation {
	t.Helper()
	sim, err := newSimulation(parseTestScenario(t, extraKeys), Options{
		Window: time.Millisecond, WorkerCount: 1, DataPlane: history.DataPlaneModel, CPUSpeed: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sim.pool.stopWorkers)
	advanceTo(t, sim, 0)
	return sim
}

func advanceTo(t *testing.T, sim *simulation, runTime time.Duration) {
	t.Helper()
	if err := sim.runUntil(t.Context(), runTime); err != nil {
		t.Fatal(err)
	}
}

// injectPacket makes a packet that the gateway will discard arrive now at the first site.
func injectPacket(sim *simulation, urgency mesh.Urgency, payload []byte) {
	sim.arrivals[0].pushPacket(&packet{
		readableTime: sim.now, arrivalTime: sim.now, urgency: urgency, payload: payload,
		from: scenario.UplinkID{Site: 2}, source: sim.plan.GetInventoryEndpoint(scenario.UplinkID{Site: 2}),
		destination: sim.plan.GetInventoryEndpoint(scenario.UplinkID{Site: 1}),
	})
	sim.requestVisit(1, sim.now)
}

func TestOnlyAnUrgentPacketWakesAGateway(t *testing.T) {
	sim := startSimulation(t, "events: [{action: fail, uplinks: {name: a}}]")
	process := sim.getNode(1).process
	reader := process.threads[0]
	for urgency, isWakeUpExpected := range map[mesh.Urgency]bool{mesh.Routine: false, mesh.Urgent: true} {
		advanceTo(t, sim, sim.now+100*time.Millisecond)
		for process.getWakeTime(scenario.Forever) <= sim.now+time.Millisecond {
			advanceTo(t, sim, sim.now+time.Millisecond)
		}
		arrivalTime := sim.now
		injectPacket(sim, urgency, []byte{0})
		advanceTo(t, sim, arrivalTime+time.Millisecond)
		sim.synchronizeNode(1)
		if hasWoken := reader.readTime >= arrivalTime; hasWoken != isWakeUpExpected || hasWoken == (len(reader.bufferedPackets) > 0) {
			t.Errorf("urgency %d: woken %t with %d buffered packets, expected woken %t",
				urgency, hasWoken, len(reader.bufferedPackets), isWakeUpExpected)
		}
		advanceTo(t, sim, sim.now+gateway.DefaultTickInterval)
		if len(reader.bufferedPackets) > 0 {
			t.Errorf("urgency %d: the packet is unread after a tick", urgency)
		}
	}
}

func TestPausedGatewayKeepsABoundedSocketBuffer(t *testing.T) {
	sim := startSimulation(t, "events: [{for: 1s, action: pause, sites: {name: a}}]")
	process := sim.getNode(1).process
	reader := process.threads[0]
	advanceTo(t, sim, 500*time.Millisecond)
	const payloadSize = 1 << 20
	expectedCount := len(reader.bufferedPackets) + socketBufferSize/payloadSize
	for range 2 * socketBufferSize / payloadSize {
		process.bufferPacket(&packet{payload: make([]byte, payloadSize)})
	}
	if len(reader.bufferedPackets) != expectedCount || reader.readTime >= 0 {
		t.Errorf("%d buffered packets and a wake-up at %v, expected %d and none during the pause",
			len(reader.bufferedPackets), reader.readTime, expectedCount)
	}
	advanceTo(t, sim, time.Second-1)
	backlogCount := len(reader.bufferedPackets) // The other sockets have kept receiving.
	advanceTo(t, sim, time.Second+wakeUpCost)
	if len(reader.bufferedPackets) >= backlogCount || reader.readTime != time.Second {
		t.Errorf("%d buffered packets and a wake-up at %v, expected the backlog to be read at 1s", len(reader.bufferedPackets), reader.readTime)
	}
}

func TestPacketFloodDelaysTheLoopByItsCPUTime(t *testing.T) {
	sim := startSimulation(t, "")
	process := sim.getNode(1).process
	const packetCount = 15_000
	for range packetCount {
		injectPacket(sim, mesh.Urgent, []byte{0})
	}
	var callTime time.Duration
	process.queueCall(func(mesh.Time, *gateway.Gateway) { callTime = process.node.now })
	initialCPUTime := process.cpuTime
	advanceTo(t, sim, 100*time.Millisecond)
	const minTime, maxTime = packetCount * receiveCost, packetCount * receiveCost * 11 / 10
	if cpuTime := process.cpuTime - initialCPUTime; min(callTime, cpuTime) < minTime || max(callTime, cpuTime) > maxTime {
		t.Errorf("a request waited %v and the CPU time grew by %v, expected %v to %v", callTime, cpuTime, minTime, maxTime)
	}
}

func TestBothEndsOfAFlowCountItsPackets(t *testing.T) {
	sim := startSimulation(t,
		"traffic: [{policy: default, from: {name: b}, to: {site: c}, flows_per_second: 5, flow_duration: 2s, flow_rate: 64kbit}]")
	advanceTo(t, sim, 2*time.Second)
	for local, remote := range map[mesh.SiteID]mesh.SiteID{2: 3, 3: 2} {
		if counters := sim.getNode(local).dataPlane.ReadCounters(sim.getNode(local).now, mesh.Path{Site: remote}); counters.Sent < 100 ||
			counters.Received < 100 {
			t.Errorf("site %d has the counters %+v, expected at least 100 packets in each direction", local, counters)
		}
	}
	if _, err := Run(t.Context(), sim.scenario, Options{DataPlane: history.DataPlanePackets}); err == nil {
		t.Error("a simulation accepted real packets, expected an error")
	}
}

func TestRestartRestoresTheRequestedDisk(t *testing.T) {
	const fileName = "test"
	for fields, expected := range map[string]struct{ contents, marker string }{
		"disk: intact": {"new", "marker"},
		"reboot: true": {"new", ""},
		"disk: old":    {"old", ""},
		"disk: empty":  {"", ""},
	} {
		sim := startSimulation(t, "events: [{at: 10ms, for: 10ms, action: kill, sites: {name: r1-1}, "+fields+"}]")
		node := sim.getNode(branchSite)
		firstProcess, firstClockOffset := node.process, node.clockOffset
		firstError := errors.Join(node.disk.ReplaceFile(fileName, []byte("old")), node.disk.WriteMarker(fileName, []byte("marker")))
		advanceTo(t, sim, 5*time.Millisecond)
		secondError := node.disk.ReplaceFile(fileName, []byte("new"))
		advanceTo(t, sim, 30*time.Millisecond)
		contents, fileError := node.disk.ReadFile(fileName)
		marker, markerError := node.disk.ReadMarker(fileName)
		if err := errors.Join(firstError, secondError, fileError, markerError); err != nil {
			t.Fatal(err)
		}
		if string(contents) != expected.contents || string(marker) != expected.marker {
			t.Errorf("%s: contents %q and marker %q, expected %q", fields, contents, marker, expected)
		}
		if !node.isRunning() || node.process == firstProcess || (node.clockOffset == firstClockOffset) != (expected.marker != "") {
			t.Errorf("%s: expected a new process, and a new clock only after a reboot", fields)
		}
	}
}

func TestExecutorRunsJobsInOrderWithSyncLatency(t *testing.T) {
	sim := startSimulation(t, "")
	node := sim.getNode(branchSite)
	executor := &node.process.executor
	var times []mesh.Time
	node.process.queueCall(func(now mesh.Time, _ *gateway.Gateway) {
		times = append(times, now)
		for range 2 {
			executor.Submit(func() error { return executor.storage.AppendFile("test", 0, nil) },
				func(now mesh.Time, _ error) { times = append(times, now) })
		}
	})
	advanceTo(t, sim, 100*time.Millisecond)
	if len(times) != 3 {
		t.Fatalf("times %v, expected one of the submission and two of completions", times)
	}
	for index := range 2 {
		if duration := times[index+1].Sub(times[index]); duration < minSyncLatency || duration > maxSyncLatency+jobOverhead+wakeUpCost {
			t.Errorf("job %d took %v, expected one fsync of %v to %v", index, duration, minSyncLatency, maxSyncLatency)
		}
	}
}

func TestFlowLoadOverloadsATrunkUntilItsSourceIsKilled(t *testing.T) {
	sim := startSimulation(t, `
traffic: [{policy: default, from: {name: b}, to: {site: c}, flows_per_second: 0.1, flow_duration: 300s, flow_rate: 10Mbit}]
events: [{at: 1s, action: kill, sites: {name: b}}]`)
	trunk, _ := sim.network.TrunkLinks(sim.scenario.Topology.TrunkIndex(1, 0))
	for _, isOverloadExpected := range []bool{true, false} {
		advanceTo(t, sim, sim.now+time.Second)
		var latest history.LinkSample
		for _, sample := range sim.history.Links {
			if sample.Link == trunk {
				latest = sample
			}
		}
		if latest.Overloaded != isOverloadExpected {
			t.Errorf("trunk state %+v at %v, expected overloaded %t", latest, sim.now, isOverloadExpected)
		}
	}
}

func TestPanicInAGatewayBecomesAnError(t *testing.T) {
	sim := startSimulation(t, "")
	sim.getNode(branchSite).process.queueCall(func(mesh.Time, *gateway.Gateway) { panic("broken invariant") })
	const expectedError = "site r1-1: panic: broken invariant"
	if err := sim.runUntil(t.Context(), time.Second); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Errorf("error %v, expected %q", err, expectedError)
	}
}

func TestRunEndsWhenItsContextIsCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, err := Run(ctx, parseTestScenario(t, ""), Options{WorkerCount: 2, OnProgress: func(time.Duration) { cancel() }})
	cancel()
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected %v", err, context.Canceled)
	}
}

func TestHistoryDependsOnTheSeedAndNotOnTheWorkerCount(t *testing.T) {
	const keys = `
traffic: [{policy: default, to: {any: true}, flows_per_second: 5, flow_duration: 2s, flow_rate: 8Mbit, elastic: true}]
events:
  - {action: edit, via: r1-1, policy: {name: default, priority: 1}, repeat: 6, every: 500ms}
  - {action: degrade, uplinks: {name: b}, loss: 10%, loss_burst: 50ms, duplicate: 50%}
  - {at: 500ms, for: 500ms, action: kill, sites: {role: leader}, disk: old}
  - {at: 1s, for: 1s, action: pause, sites: {name: e}}
  - {at: 2s, action: rebind, uplinks: {}}
  - {at: 2s, for: 1s, action: partition, side: {region: r3}}
`
	simulate := func(seed string, workerCount int) *history.History {
		record, err := Run(t.Context(), parseTestScenario(t, keys+"seed: "+seed), Options{WorkerCount: workerCount})
		if err != nil {
			t.Fatal(err)
		}
		record.Scenario = nil // holds compiled cost functions, which are not comparable
		return record
	}
	expected := simulate("1", 1)
	if !reflect.DeepEqual(simulate("1", 3), expected) {
		t.Error("the histories of 1 and 3 workers differ")
	}
	if reflect.DeepEqual(simulate("2", 1), expected) {
		t.Error("the histories of seeds 1 and 2 are equal")
	}
}
