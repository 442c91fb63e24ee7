package runner

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

const ms = time.Millisecond

func TestOnlyTimeThatTheHostLostIsAPause(t *testing.T) {
	previous := hostSample{time: 1000 * ms, stealTimes: []time.Duration{0, 0}}
	for name, testCase := range map[string]struct {
		lag, stealTime, labTime, gatewayTime, expectedDelay time.Duration
		expectedKind                                        history.DisturbanceKind
	}{
		"at the limits":            {lag: minStall, stealTime: minStall},
		"a busy gateway":           {gatewayTime: 20 * ms},
		"another CPU was stolen":   {stealTime: 300 * ms, expectedKind: history.DisturbancePause, expectedDelay: 300 * ms},
		"the host was frozen":      {lag: 500 * ms, gatewayTime: 5 * ms, expectedKind: history.DisturbancePause, expectedDelay: 500 * ms},
		"gateways starved the lab": {lag: 500 * ms, gatewayTime: 480 * ms, expectedKind: history.DisturbanceSaturation, expectedDelay: 500 * ms},
		"the lab was busy":         {lag: 500 * ms, labTime: 480 * ms, expectedKind: history.DisturbanceClient, expectedDelay: 500 * ms},
	} {
		current := hostSample{
			dueTime: 1020 * ms, time: 1020*ms + testCase.lag, stealTimes: []time.Duration{0, testCase.stealTime},
			labTime: testCase.labTime, gatewayTime: testCase.gatewayTime,
		}
		stall, isFound := current.findStall(previous)
		if !isFound {
			stall = history.Disturbance{}
		}
		if stall.Kind != testCase.expectedKind || stall.Delay != testCase.expectedDelay || stall.End-stall.Start < stall.Delay {
			t.Errorf("%s: %+v, expected kind %q and an interval that holds %v", name, stall, testCase.expectedKind, testCase.expectedDelay)
		}
	}
}

func TestStallDoesNotWidenTheObservationDelay(t *testing.T) {
	recorder := disturbanceRecorder{lateNotifications: []notification{
		{site: 1, eventTime: 990 * ms, recordTime: 1860 * ms}, {site: 1, eventTime: 3000 * ms, recordTime: 3080 * ms},
		{site: 2, eventTime: 3000 * ms, recordTime: 3500 * ms},
	}}
	stalls := []history.Disturbance{{Start: 1000 * ms, End: 1820 * ms, Delay: 800 * ms}, {Site: 2, Start: 3000 * ms, End: 3500 * ms, Delay: 480 * ms}}
	if delay := recorder.drainObservationDelay(stalls, time.Hour); delay != 80*ms {
		t.Errorf("observation delay %v, expected 80ms", delay)
	}
}

func TestOverloadedHostExcusesNoOtherHostsSite(t *testing.T) {
	const hub, remote, local = 1, 2, 3
	c := &Cluster{sites: map[mesh.SiteID]*site{local: {}}}
	c.recordLatePackets([]history.Disturbance{{Site: local, Peer: hub}, {Site: hub, Peer: local}, {Site: hub, Peer: remote}},
		emulator.Statistics{PacketCount: 3, LateCount: 2})
	expected := []history.Disturbance{{Site: local}, {Site: hub, Peer: remote}}
	if records := c.disturbances.bySite.Drain(); !slices.Equal(records, expected) {
		t.Errorf("records %+v, expected %+v", records, expected)
	}
}

func TestOnlyOtherProcessesStarveAGateway(t *testing.T) {
	previous := schedulerSample{waitTimes: map[int]time.Duration{1: 0}}
	for name, testCase := range map[string]struct {
		threadID          int
		waitTime, cpuTime time.Duration
		isExpected        bool
	}{
		"starved":                   {threadID: 1, waitTime: 90 * ms, cpuTime: ms, isExpected: true},
		"sleeping":                  {threadID: 1},
		"waited for its own thread": {threadID: 1, waitTime: 90 * ms, cpuTime: 95 * ms},
		"restarted":                 {threadID: 2, waitTime: 90 * ms},
	} {
		current := schedulerSample{time: 100 * ms, cpuTime: testCase.cpuTime, waitTimes: map[int]time.Duration{testCase.threadID: testCase.waitTime}}
		if _, isFound := current.findStarvation(previous); isFound != testCase.isExpected {
			t.Errorf("%s: starvation is %t, expected %t", name, isFound, testCase.isExpected)
		}
	}
}

func TestParseStealTimes(t *testing.T) {
	const text = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 1 2 3 4 5 6 7 9 0 0\ncpu12 1 2 3 4 5 6 7 300 0 0\nintr 5 0 0"
	if times, expected := parseStealTimes([]byte(text), []int{0, 12}), []time.Duration{80 * ms, 3 * time.Second}; !slices.Equal(times, expected) {
		t.Errorf("steal times %v, expected %v", times, expected)
	}
}
