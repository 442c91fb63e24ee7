package simulator

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// heapBytesPerSite is an upper estimate of a simulation's heap, garbage included.
	heapBytesPerSite = 2 << 20
	// minHugePageSiteCount exempts small simulations, of which tests run many in one process.
	minHugePageSiteCount = 100
)

// reserveHugePages asks Linux to back the address range into which the heap will grow with
// huge pages. Every packet touches cold session state, so address translation is a large part
// of a simulation's time, and the Go runtime leaves huge pages to a system setting that is
// usually off. The range uses no memory until the heap reaches it. See journal/simulator.md.
func reserveHugePages(siteCount int) {
	var system unix.Sysinfo_t
	if siteCount < minHugePageSiteCount || unix.Sysinfo(&system) != nil {
		return
	}
	reservation := make([]byte, min(uint64(siteCount)*heapBytesPerSite, system.Totalram/2))
	_ = unix.Madvise(reservation, unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	debug.FreeOSMemory()
}
