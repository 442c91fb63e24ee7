// Package tundevice opens the TUN devices between the forwarder and the local hosts, repairs them,
// and hands them over to the next program at a restart.
package tundevice

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// recreateInterval paces the attempts to create a device again, for example while another interface has its name.
const recreateInterval = time.Second

// Device is a TUN device that creates its network interface again if that is deleted.
// The kernel removes the interface, with its routes, when the Device is closed or the process ends. That of a segment outlasts a crash.
type Device struct {
	name             string
	mtu              int
	queueCount       int
	growth           deviceGrowth
	isLazy           bool // see createInterface
	current          atomic.Pointer[tunInterface]
	closed           chan struct{}
	readingStopped   chan struct{} // ends the readers of the queues that do not exist yet
	stopReading      func()
	isReadingStopped atomic.Bool // see Set.StopReading

	mutex       sync.Mutex // serializes replacing and closing current
	recreateErr error      // of the last attempt
}

// Queue is one source of a Device's packets. It is not safe for concurrent use.
type Queue interface {
	// ReadFrame reads a packet with its offload header (see ippacket.Header.ParseFrame). size is 0 if
	// none is queued, which is rare if mayBlock is true. An error is permanent.
	ReadFrame(buffer []byte, mayBlock bool) (size int, err error)
}

// tunQueue is the queue with one index in the current interface of a Device.
type tunQueue struct {
	device *Device
	index  int
}

// Open creates a TUN device with segmentation offloads and a queue for each core, and brings it up.
func Open(name string, mtu int, inherited *InheritedQueues) (*Device, error) {
	return openDevice(name, mtu, false, inherited)
}

func openDevice(name string, mtu int, isLazy bool, inherited *InheritedQueues) (*Device, error) {
	queueCount, descriptors := min(runtime.GOMAXPROCS(0), MaxQueueCount), inherited.take(name)
	initialCount := queueCount
	if isLazy && len(descriptors) <= 1 {
		initialCount = 1
	}
	created, err := createInterface(name, mtu, initialCount, isLazy, descriptors)
	if err != nil {
		return nil, err
	}
	d := &Device{name: name, mtu: mtu, isLazy: isLazy, queueCount: max(queueCount, len(created.queues)), closed: make(chan struct{})}
	d.growth.finished, d.readingStopped = make(chan struct{}), make(chan struct{})
	d.stopReading = sync.OnceFunc(func() { close(d.readingStopped) })
	d.growth.isPending.Store(len(created.queues) < queueCount)
	d.current.Store(created)
	return d, nil
}

// Queues returns the same queues at each call. All packets of a flow are in one.
func (d *Device) Queues() (queues []Queue) {
	for index := range d.queueCount {
		queues = append(queues, tunQueue{device: d, index: index})
	}
	return queues
}

// ReadFrame implements Queue. It fails permanently only after the device's Close, or Set.StopReading.
func (q tunQueue) ReadFrame(buffer []byte, mayBlock bool) (int, error) {
	for {
		current := q.device.current.Load()
		if q.index >= len(current.queues) {
			select {
			case <-q.device.growth.finished:
				continue
			case <-q.device.readingStopped:
				return 0, os.ErrClosed
			}
		}
		if size, err := current.queues[q.index].ReadFrame(buffer, mayBlock); err == nil {
			q.device.countCall()
			return size, nil
		} else if q.device.isReadingStopped.Load() {
			return 0, err
		}
		for q.device.replaceInterface(current) != nil {
			select {
			case <-q.device.closed:
				return 0, os.ErrClosed
			case <-time.After(recreateInterval):
			}
		}
	}
}

// replaceInterface does nothing if the reader of another queue has already replaced failed.
func (d *Device) replaceInterface(failed *tunInterface) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed() {
		return os.ErrClosed
	}
	if d.current.Load() != failed {
		return nil
	}
	_ = failed.Close() // fails if Repair has closed it
	created, err := createInterface(d.name, d.mtu, len(failed.queues), d.isLazy, nil)
	if err == nil {
		d.current.Store(created)
	}
	d.recreateErr = err
	return err
}

func (d *Device) isClosed() bool {
	select {
	case <-d.closed:
		return true
	default:
		return false
	}
}

// Write coalesces and writes packets, as tun.Device does. It is safe for concurrent use.
func (d *Device) Write(buffers [][]byte, offset int) (int, error) {
	d.countCall()
	return d.current.Load().Write(buffers, offset)
}

// WriteFrame writes one packet with its offload header. It is safe for concurrent use.
func (d *Device) WriteFrame(frame []byte) error {
	d.countCall()
	return d.current.Load().WriteFrame(frame)
}

// Repair undoes another program's changes to the interface: its name, namespace, MTU and administrative state.
func (d *Device) Repair() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed() {
		return nil
	}
	current := d.current.Load()
	isPresent, err := configureInterface(d.name, current.index, d.mtu)
	if !isPresent && err == nil {
		_ = current.setPersistence(false)
		_ = current.Close() // The next ReadFrame creates another.
		return cmp.Or(d.recreateErr, fmt.Errorf("TUN device %q was deleted or renamed, and is being created again", d.name))
	}
	return err
}

// Close deletes the interface. It must be called once.
func (d *Device) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.closed)
	d.stopReading()
	_ = d.current.Load().setPersistence(false) // It fails only if the interface has gone.
	return d.current.Load().Close()
}
