// Package hugepage backs the Go heap with transparent huge pages, which the runtime
// leaves to a system setting that is usually off. Every packet touches cold state, so
// address translation is a large part of its cost (journal/wake-up-cost.md).
package hugepage

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ReserveHeap requests huge pages for the next size bytes of heap growth, up to half of the
// host's memory. It runs a garbage collection. The range then uses no memory until the heap reaches it.
func ReserveHeap(size uint64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	reservation := make([]byte, min(size, system.Totalram/2))
	_ = unix.Madvise(reservation, unix.MADV_HUGEPAGE) // a kernel without huge pages is only slower
	debug.FreeOSMemory()
}
