package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/flow"
)

// Virtual time does not count the CPU time of the events, so the test demands that they begin early enough for it.
func TestLargeTableLeavesTimeForItsMoves(t *testing.T) {
	const flowCount = 100_000
	for priority, timeout := range map[int]time.Duration{4: 1600 * time.Millisecond, 1: 2200 * time.Millisecond} {
		f, id := newTwoPathFixture(t, priority, 10*time.Millisecond)
		if priority == 1 {
			f.startDwellTime(id)
			f.RunFor(3 * time.Second)
		}
		owned := f.source.Flows().Find(id)
		failedUplink := owned.Group().Path.Local
		f.source.OnFlowEvent = func(flow.Event) {}
		for range flowCount {
			if _, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toService, Policy: owned.Group().Policy}); err != nil {
				t.Fatal(err)
			}
		}
		f.RunFor(time.Second)
		failUplinks(f.source, failedUplink)
		f.waitUntil(timeout, "a move", func() bool { return owned.Group().Path.Local != failedUplink })
	}
}
