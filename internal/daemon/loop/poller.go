package loop

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// maxEventCount is the number of descriptors that can wake the loop: two per uplink, the timer and the signal.
const maxEventCount = 2*mesh.MaxUplinks + 2

// poller waits for a deadline, a signal or a readable socket, and wakes exactly one
// thread to do so. It is an epoll instance nested in the Go runtime's poller, with a
// timerfd for the deadline. A Go timer or a blocking system call would also wake
// the runtime's monitor thread (journal/wake-up-cost.md).
type poller struct {
	epollFile *os.File
	epoll     int
	timer     int
	signal    int // eventfd
	deadline  mesh.Time
	events    [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	signal, signalErr := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	p := &poller{epoll: epoll, timer: timer, signal: signal}
	err := errors.Join(epollErr, timerErr, signalErr)
	if err == nil {
		err = errors.Join(unix.SetNonblock(epoll, true), p.addDescriptor(timer), p.addDescriptor(signal))
	}
	p.epollFile = os.NewFile(uintptr(epoll), "epoll")
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create epoll, timerfd and eventfd descriptors: %w", err)
	}
	return p, nil
}

// addDescriptor is edge-triggered, so the timer and the signal never have to be read.
func (p *poller) addDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// sendSignal causes a wake-up. It may be called from any goroutine, but not after close.
func (p *poller) sendSignal() {
	increment := uint64(1)
	// The write fails only if the 64-bit counter overflows.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.signal), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// run calls handleWakeup at once and after every wake-up, until it is done. handleWakeup must call consumeEvents.
func (p *poller) run(handleWakeup func() (isDone bool)) error {
	rawConn, err := p.epollFile.SyscallConn()
	if err != nil {
		return err
	}
	return rawConn.Read(func(uintptr) bool { return handleWakeup() })
}

// consumeEvents returns a time until which no socket has received a datagram since the previous call, or 0 if one has.
func (p *poller) consumeEvents() (quietTime mesh.Time) {
	quietTime = clock.Read()
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	for _, event := range p.events[:max(int(count), 0)] {
		if int(event.Fd) == p.timer {
			p.deadline = 0
		} else if int(event.Fd) != p.signal {
			quietTime = 0
		}
	}
	return quietTime
}

func (p *poller) setDeadline(deadline mesh.Time) error {
	deadline = max(deadline, 1) // 0 would disarm the timer.
	if deadline == p.deadline {
		return nil
	}
	p.deadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer),
		unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return fmt.Errorf("set timer to deadline %d: %w", deadline, errno)
	}
	return nil
}

func (p *poller) close() {
	_ = p.epollFile.Close()
	_ = unix.Close(p.timer)
	_ = unix.Close(p.signal)
}
