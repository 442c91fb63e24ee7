package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDataCountersBecomeLossAndFailure(t *testing.T) {
	// Each step lasts a second. Its Sent is the peer's count.
	for name, testCase := range map[string]struct {
		steps           []mesh.DataCounters
		expectedLost    uint32
		expectedFailure bool
	}{
		"no loss":              {[]mesh.DataCounters{{Sent: 5, Received: 5, Expected: 5}, {Sent: 90, Received: 90, Expected: 90}}, 0, false},
		"partial loss":         {[]mesh.DataCounters{{Sent: 5, Received: 5, Expected: 5}, {Sent: 90, Received: 50, Expected: 90}}, 40, false},
		"loss before sampling": {[]mesh.DataCounters{{Sent: 90, Received: 5, Expected: 5}, {Sent: 91, Received: 6, Expected: 91}}, 0, false},
		"one burst":            {[]mesh.DataCounters{{Sent: 5, Received: 5, Expected: 5}, {Sent: 14, Received: 5, Expected: 5}}, 9, false},
		"whole train":          {[]mesh.DataCounters{{Sent: 5, Received: 5, Expected: 5}, {Sent: 8, Received: 5, Expected: 5}, {Sent: 18, Received: 5, Expected: 5}, {Sent: 25, Received: 5, Expected: 5}}, 20, true},
		"one packet short":     {[]mesh.DataCounters{{Sent: 5, Received: 5, Expected: 5}, {Sent: 8, Received: 5, Expected: 5}, {Sent: 18, Received: 5, Expected: 5}, {Sent: 24, Received: 5, Expected: 5}}, 19, false},
		"reset":                {[]mesh.DataCounters{{Sent: 3 << 30, Received: 5, Expected: 3 << 30}, {Sent: 1, Received: 6, Expected: 1}}, 0, false},
	} {
		var lostCount uint32
		now, data := mesh.Time(time.Hour), dataState{previous: testCase.steps[0]}
		for _, step := range testCase.steps {
			data.peer.Sent = step.Sent
			for range time.Second / dataReadInterval {
				now = now.Add(dataReadInterval)
				lostCount += data.recordReading(now, step).Lost
			}
		}
		if isFailure := data.inboundRun.isFailure; lostCount != testCase.expectedLost || isFailure != testCase.expectedFailure {
			t.Errorf("%s: %d lost and failure %t, expected %d and %t", name, lostCount, isFailure, testCase.expectedLost, testCase.expectedFailure)
		}
	}
}
