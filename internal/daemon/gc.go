package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"pathmesh.example/pathmesh/internal/sys/hugepage"
)

const (
	// minHeapGoal is the heap size below which allocation starts no garbage collection. It
	// holds a branch's start and first contact with its peers, within the branch's 20 MB.
	minHeapGoal = 10 << 20

	// The runtime's goal is the live heap plus GOGC percent, and at least GOGC percent of runtimeMinHeapGoal.
	runtimeMinHeapGoal = 4 << 20
	defaultGCPercent   = 100
)

// maintainHeapGoal runs now and after every collection. It makes the collector's goal the larger of minHeapGoal and the
// default, unless the GOGC environment variable is set. It limits hugePages to the goal, which the heap reaches in every cycle,
// so that the memory of a past burst stays released (journal/resource-growth.md).
func maintainHeapGoal(hugePages *hugepage.HeapRange) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(computeGCPercent(readRuntimeMetric("/gc/heap/live:bytes")))
	}
	hugePages.SetLimit(readRuntimeMetric("/gc/heap/goal:bytes"))
	// The object holds a pointer, so that it shares no allocation with a live one.
	runtime.AddCleanup(new(*byte), maintainHeapGoal, hugePages)
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func computeGCPercent(liveHeapSize uint64) int {
	percent := 100 * minHeapGoal / runtimeMinHeapGoal
	if liveHeapSize > 0 {
		percent = min(percent, int(100*minHeapGoal/liveHeapSize)-100)
	}
	return max(percent, defaultGCPercent)
}
