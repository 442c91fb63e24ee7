package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minHeapGoal is the heap size below which allocation starts no garbage collection. It
	// holds a branch's start and first contact with its peers, within the branch's 20 MB.
	minHeapGoal = 10 << 20

	// The runtime's goal is the live heap plus GOGC percent, and at least GOGC percent of runtimeMinHeapGoal.
	runtimeMinHeapGoal = 4 << 20
	defaultGCPercent   = 100
)

// maintainMinHeapGoal adjusts the collector now and after every collection, so that its goal is the larger of
// minHeapGoal and the default. The runtime has no such setting. The GOGC environment variable overrides it.
func maintainMinHeapGoal() {
	if os.Getenv("GOGC") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	debug.SetGCPercent(computeGCPercent(liveHeap[0].Value.Uint64()))
	// The object holds a pointer, so that it shares no allocation with a live one.
	runtime.AddCleanup(new(*byte), func(struct{}) { maintainMinHeapGoal() }, struct{}{})
}

func computeGCPercent(liveHeapSize uint64) int {
	percent := 100 * minHeapGoal / runtimeMinHeapGoal
	if liveHeapSize > 0 {
		percent = min(percent, int(100*minHeapGoal/liveHeapSize)-100)
	}
	return max(percent, defaultGCPercent)
}
