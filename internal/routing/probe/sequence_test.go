package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestInboundStateCountsLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		arrivals          []int
		expectedLostCount uint32
	}{
		"in order":          {[]int{1, 2, 3}, 0},
		"reordered":         {[]int{1, 4, 2, 3}, 0},
		"two gaps":          {[]int{1, 3, 5}, 2},
		"short run":         {[]int{1, 5}, 3},
		"long run":          {[]int{1, 20}, 4},
		"gap at wraparound": {[]int{65535, 65537}, 1},
		"outage":            {[]int{1, 3 + maxSequenceGap}, 0},
	} {
		state := newInboundState()
		for index, number := range testCase.arrivals {
			probe := wire.Probe{SequenceNumber: uint16(number), SendTime: wire.Timestamp(number)}
			state.recordProbe(mesh.Time(time.Hour)+mesh.Time(index), &probe, true)
		}
		if lostCount := state.settleGaps().Lost; lostCount != testCase.expectedLostCount {
			t.Errorf("%s: %d lost, expected %d", name, lostCount, testCase.expectedLostCount)
		}
	}
}

func TestOutboundStateIgnoresCounterReset(t *testing.T) {
	var state outboundState
	state.recordEcho(wire.Echo{ReceivedCount: 254, LostCount: 9})
	if counts := state.recordEcho(wire.Echo{ReceivedCount: 2, LostCount: 10}); counts != (LossCount{Sent: 5, Lost: 1}) {
		t.Errorf("counts %+v across the wraparound, expected 1 of 5 lost", counts)
	}
	if counts := state.recordEcho(wire.Echo{ReceivedCount: 1}); counts != (LossCount{}) {
		t.Errorf("counts %+v after a reset, expected none", counts)
	}
}
