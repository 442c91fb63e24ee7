package forwarder

import (
	"sync"

	"github.com/vishvananda/netlink"
)

// kernelDrops remembers how much of the kernel's drop counters the Forwarder's own include. The
// kernel counts an offloaded message as one packet, and starts from 0 with each new device or socket.
type kernelDrops struct {
	mutex       sync.Mutex // also guards port.countedDrops
	deviceIndex int
	deviceCount uint64
}

func (f *Forwarder) collectKernelDrops() {
	for uplink := range f.ports {
		f.collectSocketDrops(f.ports[uplink].Load())
	}
	f.collectDeviceDrops()
}

// collectSocketDrops does nothing if current is nil.
func (f *Forwarder) collectSocketDrops(current *port) {
	if current == nil {
		return
	}
	f.kernelDrops.mutex.Lock()
	defer f.kernelDrops.mutex.Unlock()
	for index, socket := range current.sockets {
		if count, err := socket.ReadDropCount(); err == nil {
			f.countDrops(DropSocketQueue, uint64(count-current.countedDrops[index]))
			current.countedDrops[index] = count
		}
	}
}

func (f *Forwarder) collectDeviceDrops() {
	if f.options.DeviceName == "" {
		return
	}
	drops := &f.kernelDrops
	drops.mutex.Lock()
	defer drops.mutex.Unlock()
	link, err := netlink.LinkByName(f.options.DeviceName)
	if err != nil || link.Attrs().Statistics == nil {
		return // The device is being created again.
	}
	attributes := link.Attrs()
	if attributes.Index != drops.deviceIndex {
		drops.deviceIndex, drops.deviceCount = attributes.Index, 0
	}
	f.countDrops(DropDeviceQueue, attributes.Statistics.TxDropped-drops.deviceCount)
	drops.deviceCount = attributes.Statistics.TxDropped
}
