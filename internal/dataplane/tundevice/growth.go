package tundevice

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// The kernel waits for RCU whenever it detaches a queue, and several times when it deletes an interface. A process that has crashed closes
// its files one by one, so with 128 segments it took 10 s to end. Therefore the interface of a segment outlasts the process, and has
// only one queue, which is also its output, until it is busy.

// A device is busy once it has had busyCallCount reads and writes within busyInterval, which with offloaded frames take half a core.
const busyCallCount, busyInterval = 512, 200 * time.Millisecond

// deviceGrowth is safe for concurrent use.
type deviceGrowth struct {
	isPending atomic.Bool
	callCount atomic.Int64
	startTime atomic.Int64  // mesh.Time of the current count
	finished  chan struct{} // is closed once the device has all of its queues
}

// countCall gives a busy device all of its queues. Flows then change their queues, which may reorder a few packets once.
func (d *Device) countCall() {
	growth := &d.growth
	if !growth.isPending.Load() || growth.callCount.Add(1)%busyCallCount != 0 {
		return
	}
	now := clock.Read()
	if now.Sub(mesh.Time(growth.startTime.Swap(int64(now)))) < busyInterval && growth.isPending.CompareAndSwap(true, false) {
		go d.addQueues()
	}
}

func (d *Device) addQueues() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed() || d.isReadingStopped.Load() {
		return
	}
	// A writer may still hold the shared output, so that stays open.
	current := d.current.Load()
	grown := &tunInterface{index: current.index, queues: slices.Clone(current.queues), sharedOutput: current.sharedOutput}
	if grown.openFiles(d.name, d.queueCount) != nil {
		_ = (&tunInterface{queues: grown.queues[len(current.queues):], outputs: grown.outputs}).Close()
		d.growth.isPending.Store(true)
		return
	}
	d.current.Store(grown)
	close(d.growth.finished)
}

// shareQueue makes the only queue of i its output too. With more, the kernel would move each flow to the queue that wrote its replies.
func (i *tunInterface) shareQueue() (err error) {
	controlErr := i.queues[0].rawConn.Control(func(descriptor uintptr) {
		var duplicate int
		if duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			i.sharedOutput = &tunOutput{descriptor: duplicate}
		}
	})
	return errors.Join(controlErr, err)
}

// setPersistence decides whether the interface outlasts its last file.
func (i *tunInterface) setPersistence(isPersistent bool) (err error) {
	value := 0
	if isPersistent {
		value = 1
	}
	controlErr := i.queues[0].rawConn.Control(func(descriptor uintptr) { err = unix.IoctlSetInt(int(descriptor), unix.TUNSETPERSIST, value) })
	return errors.Join(controlErr, err)
}
