package daemon

import "testing"

func TestGCPercentGivesTheLargerOfMinimumAndDefaultGoal(t *testing.T) {
	for _, liveHeapSize := range []uint64{0, 1 << 20, 3 << 20, minHeapGoal / 2, minHeapGoal, 1 << 32} {
		percent := uint64(computeGCPercent(liveHeapSize))
		goal := max(liveHeapSize*(100+percent)/100, runtimeMinHeapGoal*percent/100)
		if expected := max(minHeapGoal, 2*liveHeapSize); goal > expected || goal < expected*99/100 {
			t.Errorf("live heap %d: goal %d, expected %d", liveHeapSize, goal, expected)
		}
	}
}
