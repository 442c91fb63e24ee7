package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// newProbe returns the probe with index in a stream of one per millisecond. The sequence number wraps at index 65,536.
func newProbe(index int) *wire.Probe {
	return &wire.Probe{SequenceNumber: uint16(index), SendTime: wire.NewTimestamp(startTime.Add(time.Duration(index) * time.Millisecond))}
}

func TestSequenceGapsCountAsLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		indexes           []int // in order of arrival
		expectedLostCount int
	}{
		"in order":             {[]int{1, 2, 3, 4}, 0},
		"first probes missing": {[]int{5, 6}, 0},
		"one gap":              {[]int{1, 2, 4, 5}, 1},
		"separate gaps":        {[]int{1, 3, 6, 8}, 4},
		"reordered":            {[]int{1, 4, 3, 2, 5}, 0},
		"reordered and lost":   {[]int{1, 5, 2, 6, 4}, 1},
		"gap across the wrap":  {[]int{65534, 65537}, 2},
		"late across the wrap": {[]int{65534, 65536, 65535}, 0},
		"very late probe":      {[]int{500, 502, 1, 503}, 1},
		"gap of a new monitor": {[]int{1, 2, 1000, 1002}, 1},
	} {
		state := newInboundState()
		for _, index := range testCase.indexes {
			state.recordProbe(startTime, newProbe(index), true)
		}
		state.startSettling(startTime)
		if lostCount := state.settleGaps(); lostCount != testCase.expectedLostCount || state.missing != 0 {
			t.Errorf("%s: %d lost, missing %b, expected %d and none", name, lostCount, state.missing, testCase.expectedLostCount)
		}
	}
}

func TestOneOutageCountsFewLossesHoweverManyRequestsItDrops(t *testing.T) {
	countLosses := func(gap int) int {
		state := newInboundState()
		state.recordProbe(startTime, newProbe(1), true)
		state.recordProbe(startTime, newProbe(2+gap), true)
		state.startSettling(startTime)
		return state.settleGaps()
	}
	if shortCount, longCount := countLosses(10), countLosses(promisedRequestCount); shortCount < 2 || longCount != shortCount {
		t.Errorf("gaps of 10 and 20 probes count %d and %d losses, expected equal counts above 1", shortCount, longCount)
	}
}

func TestEachGapGetsItsOwnReorderTime(t *testing.T) {
	state := newInboundState()
	for _, index := range []int{1, 3, 5} {
		state.recordProbe(startTime, newProbe(index), true)
		state.startSettling(startTime.Add(time.Duration(index) * time.Millisecond))
	}
	if state.settleTime != startTime.Add(3*time.Millisecond) || state.settleGaps() != 1 {
		t.Fatal("expected only probe 2 to settle, at its own time")
	}
	state.startSettling(startTime.Add(time.Second))
	state.recordProbe(startTime, newProbe(4), true)
	if lostCount := state.settleGaps(); lostCount != 0 || state.settleTime != mesh.Never {
		t.Errorf("%d lost after probe 4 arrived, settleTime %d, expected none", lostCount, state.settleTime)
	}
}

func TestGapIsNoLossAfterADiscontinuity(t *testing.T) {
	for name, testCase := range map[string]struct {
		probe      *wire.Probe
		silence    time.Duration
		countsGaps bool
	}{
		"countsGaps is false":       {newProbe(105), time.Second, false},
		"silence of a whole window": {newProbe(105), estimator.WindowDuration, true},
		"sequence number restarts":  {&wire.Probe{SequenceNumber: 1, SendTime: newProbe(2000).SendTime}, time.Second, true},
		"timestamp wraps":           {newProbe(200_000), 200 * time.Second, true},
	} {
		state := newInboundState()
		state.recordProbe(startTime, newProbe(100), true)
		isNewest := state.recordProbe(startTime.Add(testCase.silence), testCase.probe, testCase.countsGaps)
		if !isNewest || state.missing != 0 {
			t.Errorf("%s: isNewest %t and missing %b, expected true and none", name, isNewest, state.missing)
		}
	}
}

func TestEchoIsOfTheNewestProbeWithinTheWindow(t *testing.T) {
	state := newInboundState()
	if state.buildEcho(startTime).IsValid {
		t.Error("valid echo before the first probe")
	}
	state.recordProbe(startTime, newProbe(2), true)
	state.recordProbe(startTime.Add(time.Millisecond), newProbe(1), true)
	if echo := state.buildEcho(startTime.Add(time.Second)); !echo.IsValid || echo.SendTime != newProbe(2).SendTime ||
		echo.HoldTime != time.Second {
		t.Errorf("echo %+v, expected that of probe 2, held for 1s", echo)
	}
	if state.buildEcho(startTime.Add(mesh.MaxMeasurementAge)).IsValid {
		t.Error("valid echo of an expired probe")
	}
}

func TestSubtractCounts(t *testing.T) {
	newEcho := func(packetCount uint32, lostCount uint16) wire.Echo {
		return wire.Echo{IsValid: true, PacketCount: packetCount, LostCount: lostCount}
	}
	for name, testCase := range map[string]struct {
		previous, next                         wire.Echo
		expectedPacketCount, expectedLostCount int
		expectedOK                             bool
	}{
		"increase":           {newEcho(100, 1), newEcho(150, 3), 50, 2, true},
		"both counters wrap": {newEcho(wire.PacketCountModulus-10, 65535), newEcho(10, 1), 20, 2, true},
		"retraction":         {newEcho(100, 5), newEcho(110, 3), 10, -2, true},
		"first echo":         {next: newEcho(100, 50)},
		"counters restart":   {previous: newEcho(5000, 20), next: newEcho(3, 0)},
		"impossible loss":    {previous: newEcho(100, 0), next: newEcho(101, 50)},
	} {
		state := outboundState{echo: testCase.previous}
		packetCount, lostCount, ok := state.subtractCounts(testCase.next)
		if ok != testCase.expectedOK || ok && (packetCount != testCase.expectedPacketCount || lostCount != testCase.expectedLostCount) {
			t.Errorf("%s: %d packets, %d lost, ok %t, expected %+v", name, packetCount, lostCount, ok, testCase)
		}
	}
}
