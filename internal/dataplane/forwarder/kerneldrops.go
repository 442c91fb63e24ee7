package forwarder

import (
	"sync"

	"github.com/vishvananda/netlink"
)

// kernelDrops remembers how much of the kernel's drop counters the Forwarder's own include. The
// kernel counts an offloaded message as one packet, and starts from 0 with each new device or socket.
type kernelDrops struct {
	counters   *counters
	deviceName string // may be empty

	mutex       sync.Mutex // also guards port.countedDrops
	deviceIndex int
	deviceCount uint64
}

// collectSocketDrops does nothing if current is nil.
func (d *kernelDrops) collectSocketDrops(current *port) {
	if current == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, socket := range current.sockets {
		if count, err := socket.ReadDropCount(); err == nil {
			d.counters.countDrops(DropSocketQueue, uint64(count-current.countedDrops[index]))
			current.countedDrops[index] = count
		}
	}
}

func (d *kernelDrops) collectDeviceDrops() {
	if d.deviceName == "" {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	link, err := netlink.LinkByName(d.deviceName)
	if err != nil || link.Attrs().Statistics == nil {
		return // The device is being created again.
	}
	attributes := link.Attrs()
	if attributes.Index != d.deviceIndex {
		d.deviceIndex, d.deviceCount = attributes.Index, 0
	}
	d.counters.countDrops(DropDeviceQueue, attributes.Statistics.TxDropped-d.deviceCount)
	d.deviceCount = attributes.Statistics.TxDropped
}
