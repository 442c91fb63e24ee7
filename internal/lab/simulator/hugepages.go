package simulator

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minHugePageMappingSize excludes mappings other than the heap's arenas.
const minHugePageMappingSize = 64 << 20

// collapseHeapPages asks Linux to back the heap with huge pages. Every packet touches
// cold session state, so address translation is a large part of a simulation's time, and
// the Go runtime leaves huge pages to a system setting that is usually off. Errors
// are ignored, because the advice affects only speed.
func collapseHeapPages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, mapping := range mappings {
		if size := mapping.EndAddr - mapping.StartAddr; mapping.Inode == 0 && mapping.Perms.Write && size >= minHugePageMappingSize {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, size, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, size, unix.MADV_COLLAPSE)
		}
	}
}
