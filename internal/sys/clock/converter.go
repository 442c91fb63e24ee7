package clock

import (
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

// calibrationSampleCount readings make it unlikely that preemption distorts all of them.
const calibrationSampleCount = 8

// Converter converts CLOCK_REALTIME timestamps to CLOCK_BOOTTIME. NTP slews both
// clocks alike, so their offset changes only when the wall clock is stepped, which
// the kernel reports through a timer. It is not safe for concurrent use.
type Converter struct {
	stepTimer  int       // timerfd that a step of the wall clock cancels
	wallOffset int64     // CLOCK_BOOTTIME minus CLOCK_REALTIME, never overestimated
	stepTime   mesh.Time // when the last step was detected
}

// NewConverter returns a calibrated Converter, which the caller must close.
func NewConverter() (*Converter, error) {
	stepTimer, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	never := unix.ItimerSpec{Value: unix.NsecToTimespec(math.MaxInt64)}
	if err := unix.TimerfdSettime(stepTimer, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, &never, nil); err != nil {
		_ = unix.Close(stepTimer)
		return nil, os.NewSyscallError("timerfd_settime", err)
	}
	return &Converter{stepTimer: stepTimer, wallOffset: measureWallOffset()}, nil
}

// Close releases the Converter's file descriptor.
func (c *Converter) Close() error { return os.NewSyscallError("close", unix.Close(c.stepTimer)) }

// Synchronize detects wall-clock steps and returns the current time. It must be
// called between reading timestamps from the kernel and converting them.
func (c *Converter) Synchronize() mesh.Time {
	var expirationCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(c.stepTimer),
		uintptr(unsafe.Pointer(&expirationCount)), unsafe.Sizeof(expirationCount))
	if errno == unix.ECANCELED {
		c.wallOffset = measureWallOffset()
		c.stepTime = Read()
	}
	return Read()
}

// ConvertTimestamp returns the arrival time of a packet with the given timestamp in
// Unix nanoseconds, from a socket that was last known to be empty at emptyTime. The
// result is never later than the true arrival: if the wall clock may have been stepped
// while the packet was queued, the timestamp is ambiguous and the result is emptyTime.
func (c *Converter) ConvertTimestamp(timestamp int64, emptyTime, now mesh.Time) mesh.Time {
	if emptyTime <= c.stepTime {
		return emptyTime
	}
	return min(mesh.Time(timestamp+c.wallOffset), now)
}

// measureWallOffset reads CLOCK_BOOTTIME first, so each sample is a lower bound.
func measureWallOffset() int64 {
	offset := int64(math.MinInt64)
	for range calibrationSampleCount {
		bootTime := Read()
		offset = max(offset, int64(bootTime)-time.Now().UnixNano())
	}
	return offset
}
