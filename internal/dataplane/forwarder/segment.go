package forwarder

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Each segment of the site has its own device. A packet's segment is that of the device that it is read from, travels in its
// flow header, and selects the routes by which both ends check its addresses, and the device that it is written to.

// Device is the part of a tundevice.Device that carries packets.
type Device interface {
	// Queues returns the same queues at each call. All packets of a flow are in one.
	Queues() []tundevice.Queue
	// Write is safe for concurrent use.
	Write(buffers [][]byte, offset int) (int, error)
	// WriteFrame writes one packet with its offload header. It is safe for concurrent use.
	WriteFrame(frame []byte) error
	Close() error
}

// openRetryInterval paces the attempts to open the device of a segment.
const openRetryInterval = time.Second

// lan is the local hosts of one segment, and the device that leads to them.
type lan struct {
	segment mesh.SegmentID
	device  Device
}

// segmentState holds the LANs of the site's segments other than the default one. A map is immutable once it is stored.
type segmentState struct {
	lans   atomic.Pointer[map[mesh.SegmentID]*lan] // follows the routes, after runSegments has opened the devices
	signal chan struct{}
}

func (s *segmentState) initialize() {
	s.lans.Store(&map[mesh.SegmentID]*lan{})
	s.signal = make(chan struct{}, 1)
}

// findLAN returns nil if the local site has no hosts in segment. It is safe for concurrent use.
func (f *Forwarder) findLAN(segment mesh.SegmentID) *lan {
	if segment == mesh.DefaultSegment {
		return &f.defaultLAN
	}
	return (*f.segments.lans.Load())[segment]
}

// runSegments keeps a device open for each segment that has routes. Opening and closing one takes too long for the core's goroutine.
func (f *Forwarder) runSegments(ctx context.Context) {
	defer f.closeLANsExcept(nil)
	for {
		routes := *f.segmentTables.Load()
		f.closeLANsExcept(routes)
		var retry <-chan time.Time
		openCount := len(*f.segments.lans.Load())
		for segment := range routes {
			if ctx.Err() == nil && f.findLAN(segment) == nil && !f.openLAN(segment) {
				retry = time.After(openRetryInterval)
			}
		}
		if len(*f.segments.lans.Load()) > openCount && f.options.OnDevicesOpened != nil {
			f.options.OnDevicesOpened()
		}
		select {
		case <-ctx.Done():
			return
		case <-f.segments.signal:
		case <-retry:
		}
	}
}

func (f *Forwarder) openLAN(segment mesh.SegmentID) (isOpen bool) {
	device, err := f.options.OpenSegmentDevice(segment)
	if err != nil {
		f.deviceWriter.errorLog.Do(func() { f.options.Logger.Warn("a segment has no device", "segment_id", segment, "error", err) })
		return false
	}
	opened, lans := &lan{segment: segment, device: device}, maps.Clone(*f.segments.lans.Load())
	lans[segment] = opened
	f.segments.lans.Store(&lans)
	for _, queue := range device.Queues() {
		f.startReader(func() { f.runEgress(opened, queue) })
	}
	return true
}

// closeLANsExcept closes the devices at once, because the kernel takes tens of milliseconds for each.
func (f *Forwarder) closeLANsExcept(kept map[mesh.SegmentID]*rib.Table) {
	var closers sync.WaitGroup
	lans := maps.Clone(*f.segments.lans.Load())
	for segment, closed := range lans {
		if kept[segment] == nil {
			delete(lans, segment)
			closers.Go(func() { _ = closed.device.Close() })
		}
	}
	f.segments.lans.Store(&lans)
	closers.Wait()
}
