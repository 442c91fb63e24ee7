package probe

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDataCountersBecomeLossSamples(t *testing.T) {
	type reading struct{ peerSent, expected, received uint32 }
	for name, testCase := range map[string]struct {
		readings          []reading
		expectedLostCount uint32
	}{
		"in flight":               {[]reading{{1, 1, 1}, {10, 10, 8}, {20, 20, 20}, {20, 20, 20}}, 0},
		"partial loss":            {[]reading{{1, 1, 1}, {10, 10, 8}, {20, 20, 18}, {20, 20, 18}}, 2},
		"total loss":              {[]reading{{10, 10, 10}, {30, 10, 10}, {30, 10, 10}, {30, 10, 10}}, 20},
		"loss before sampling":    {[]reading{{0, 0, 0}, {0, 501, 1}, {502, 502, 2}, {503, 503, 3}}, 0},
		"loss without peer count": {[]reading{{0, 501, 1}, {0, 510, 7}, {0, 510, 7}}, 3},
		"counter reset":           {[]reading{{0, 500, 500}, {0, 3, 3}, {0, 9, 9}}, 0},
	} {
		var state dataState
		var total LossCount
		for _, r := range testCase.readings {
			state.peer.Sent = r.peerSent
			total = total.Plus(state.recordReading(1, mesh.DataCounters{Expected: r.expected, Received: r.received}))
		}
		if total.Lost != testCase.expectedLostCount {
			t.Errorf("%s: %d lost, expected %d", name, total.Lost, testCase.expectedLostCount)
		}
	}
}
