package simulator

import (
	"os"
	"runtime/debug"

	"pathmesh.example/pathmesh/internal/sys/hugepage"
)

const (
	// heapBytesPerSite is an upper estimate of a simulation's heap, garbage included.
	heapBytesPerSite = 2 << 20
	// minHugePageSiteCount exempts small simulations, of which tests run many in one process.
	minHugePageSiteCount = 100

	// From minLargeHeapSiteCount sites the live heap exceeds a gigabyte, and changes so slowly that frequent collections cost little.
	minLargeHeapSiteCount = 600
	largeHeapGCPercent    = 25
)

// tuneHeap backs the heap of a large simulation with huge pages, and limits its garbage
// unless the GOGC environment variable is set. Both apply to the whole process. See journal/simulator.md.
func tuneHeap(siteCount int) {
	if siteCount >= minHugePageSiteCount {
		new(hugepage.HeapRange).Extend(uint64(siteCount) * heapBytesPerSite)
	}
	if siteCount >= minLargeHeapSiteCount && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(largeHeapGCPercent)
	}
}
