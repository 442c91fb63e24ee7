package forwarder

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// recreateInterval paces the attempts to create a device again, for example while another interface has its name.
const recreateInterval = time.Second

// TUNDevice is a Device that creates its network interface again if that is deleted.
// The kernel removes the interface, with its routes, when the TUNDevice is closed or the process ends.
type TUNDevice struct {
	name    string
	mtu     int
	current atomic.Pointer[tunInterface]
	closed  chan struct{}

	mutex       sync.Mutex // serializes replacing and closing current
	recreateErr error      // of the last attempt
}

type tunInterface struct {
	Device
	index int
}

// OpenDevice creates a TUN device with segmentation offloads and brings it up.
func OpenDevice(name string, mtu int) (*TUNDevice, error) {
	created, err := createInterface(name, mtu)
	if err != nil {
		return nil, err
	}
	d := &TUNDevice{name: name, mtu: mtu, closed: make(chan struct{})}
	d.current.Store(created)
	return d, nil
}

// Read implements Device. It fails permanently only after Close. It must not be called concurrently.
func (d *TUNDevice) Read(buffers [][]byte, sizes []int, offset int) (int, error) {
	for {
		packetCount, err := d.current.Load().Read(buffers, sizes, offset)
		if !isDeviceFailure(err) {
			return packetCount, err
		}
		for d.recreateInterface() != nil {
			select {
			case <-d.closed:
				return 0, os.ErrClosed
			case <-time.After(recreateInterval):
			}
		}
	}
}

func (d *TUNDevice) recreateInterface() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	select {
	case <-d.closed:
		return os.ErrClosed
	default:
	}
	_ = d.current.Load().Close() // fails if Repair has closed it
	created, err := createInterface(d.name, d.mtu)
	if err == nil {
		d.current.Store(created)
	}
	d.recreateErr = err
	return err
}

// Write implements Device.
func (d *TUNDevice) Write(buffers [][]byte, offset int) (int, error) {
	return d.current.Load().Write(buffers, offset)
}

// HasQueuedPacket implements Device.
func (d *TUNDevice) HasQueuedPacket() bool { return d.current.Load().HasQueuedPacket() }

// Repair undoes another program's changes to the interface: its name, namespace, MTU and administrative state.
func (d *TUNDevice) Repair() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	current := d.current.Load()
	isPresent, err := configureInterface(d.name, current.index, d.mtu)
	if !isPresent && err == nil {
		_ = current.Close() // The next Read creates another.
		return cmp.Or(d.recreateErr, fmt.Errorf("TUN device %q was deleted or renamed, and is being created again", d.name))
	}
	return err
}

// Close implements Device. It must be called once.
func (d *TUNDevice) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	close(d.closed)
	return d.current.Load().Close()
}
