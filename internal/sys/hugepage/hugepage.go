// Package hugepage backs the Go heap with transparent huge pages, which the runtime
// leaves to a system setting that is usually off. Every packet touches cold state, so
// address translation is a large part of its cost (journal/wake-up-cost.md).
package hugepage

import (
	"cmp"
	"runtime/debug"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// HeapRange is a part of the heap's address space that uses huge pages. The runtime fills it from
// its start. It is safe for concurrent use, and the zero value is empty.
type HeapRange struct {
	mutex      sync.Mutex
	start, end uintptr
}

// Extend adds the next size bytes of heap growth, up to half of the host's memory, and undoes SetLimit.
// It runs a garbage collection. The range then uses no memory until the heap reaches it.
func (r *HeapRange) Extend(size uint64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// Advice needs a mapping, and the runtime keeps this one after the collection.
	// Unlike make, a Builder does not clear addresses that the heap has used before, which would make all of them resident.
	var reservation strings.Builder
	reservation.Grow(int(min(size, system.Totalram/2)))
	reservation.WriteByte(0) // An empty string has no address.
	address := uintptr(unsafe.Pointer(unsafe.StringData(reservation.String())))
	r.mutex.Lock()
	r.start, r.end = min(cmp.Or(r.start, address), address), max(r.end, address+uintptr(reservation.Cap()))
	adviseRange(r.start, r.end, unix.MADV_HUGEPAGE)
	r.mutex.Unlock()
	debug.FreeOSMemory()
}

// SetLimit confines new huge pages to the first size bytes of r. Where they are allowed, the kernel
// makes a whole huge page resident again around one live object, after the runtime has released the rest.
func (r *HeapRange) SetLimit(size uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit := r.start + uintptr(min(size, uint64(r.end-r.start)))
	limit = min((limit+hugePageSize-1)/hugePageSize*hugePageSize, r.end)
	adviseRange(r.start, limit, unix.MADV_HUGEPAGE)
	adviseRange(limit, r.end, unix.MADV_NOHUGEPAGE)
}

// adviseRange ignores errors: a kernel without huge pages is only slower.
func adviseRange(start, end, advice uintptr) {
	start -= start % uintptr(unix.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
}
