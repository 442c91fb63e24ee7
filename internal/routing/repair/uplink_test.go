package repair

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestLossOfThinPathMakesOthersSuspectOnlyIfTheUplinkIsLossy(t *testing.T) {
	for name, testCase := range map[string]struct {
		thinLostCount, otherPacketsPerTick int
		expectedRepair                     bool
	}{
		"one lost packet":                {1, 1, false},
		"three among thousands":          {3, 50, false},
		"three among a hundred or so":    {3, 1, true},
		"many among thousands of others": {20, 50, true},
	} {
		f := newFixture(t, wired)
		thinPath := f.receiver.path
		thinPath.Site = 1
		f.packetsPerTick = testCase.otherPacketsPerTick
		f.runFor(10 * time.Second)
		for range testCase.thinLostCount {
			sample := mesh.DataSample{StartTime: f.now.Add(-tickInterval), EndTime: f.now, ReceivedCount: 1, LostCount: 1}
			f.receiver.HandleDataSample(f.now, thinPath, &sample)
			f.runFor(tickInterval)
		}
		if f.runFor(time.Second); f.sender.isRepairing() != testCase.expectedRepair {
			t.Errorf("%s: repair %t on the path without loss, expected %t", name, f.sender.isRepairing(), testCase.expectedRepair)
		}
	}
}
