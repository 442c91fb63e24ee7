package simulator

import "pathmesh.example/pathmesh/internal/sys/hugepage"

const (
	// heapBytesPerSite is an upper estimate of a simulation's heap, garbage included.
	heapBytesPerSite = 2 << 20
	// minHugePageSiteCount exempts small simulations, of which tests run many in one process.
	minHugePageSiteCount = 100
)

// reserveHugePages backs the heap of a large simulation with huge pages. See journal/simulator.md.
func reserveHugePages(siteCount int) {
	if siteCount >= minHugePageSiteCount {
		new(hugepage.HeapRange).Extend(uint64(siteCount) * heapBytesPerSite)
	}
}
