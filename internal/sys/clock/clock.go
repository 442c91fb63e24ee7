// Package clock reads CLOCK_BOOTTIME, which unlike Go's monotonic clock advances
// during suspend, and converts the kernel's wall-clock packet timestamps to it.
package clock

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Read returns the current time. It is safe for concurrent use.
func Read() mesh.Time {
	// unix.ClockGettime is not a raw system call, so it would wake the runtime's monitor thread.
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return mesh.Time(reading.Nano())
}
