package forwarder

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// Each segment of the site has its own device. A packet's segment is that of the device that it is read from, travels in its
// flow header, and selects the routes by which both ends check its addresses, and the device that it is written to.

// lan is the local hosts of one segment, and the device that leads to them.
type lan struct {
	segment mesh.SegmentID
	device  Device
}

// segmentState holds the site's segments other than the default one. A map is immutable once it is stored.
type segmentState struct {
	routes atomic.Pointer[map[mesh.SegmentID]*rib.Table]
	lans   atomic.Pointer[map[mesh.SegmentID]*lan] // follows routes, after runSegments has opened the devices
	signal chan struct{}
}

func (s *segmentState) initialize() {
	s.routes.Store(&map[mesh.SegmentID]*rib.Table{})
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

// getRoutes returns the routes and policies of segment under the active version, or nil if it has none. It is safe for concurrent use.
func (f *Forwarder) getRoutes(segment mesh.SegmentID) *rib.Table {
	if segment == mesh.DefaultSegment {
		return f.routes.Load()
	}
	return (*f.segments.routes.Load())[segment]
}

// updateRoutes takes over the core's routes, and reports whether they have changed.
// active is the table of the default segment, which is replaced whenever that of any segment is.
func (f *Forwarder) updateRoutes(active *rib.Table) (isChanged bool) {
	if f.routes.Swap(active) == active {
		return false
	}
	routes := make(map[mesh.SegmentID]*rib.Table)
	for _, segment := range active.ListSiteSegments(f.options.Site) {
		if segment != mesh.DefaultSegment && f.options.GetSegmentRoutes != nil {
			routes[segment] = f.options.GetSegmentRoutes(segment)
		}
	}
	f.segments.routes.Store(&routes)
	wakeup.Send(f.segments.signal)
	return true
}

// hasGainedPrefix reports whether the site with id has a prefix in active that it lacks in the same segment of previous.
func hasGainedPrefix(previous, active *config.Config, id mesh.SiteID) bool {
	before, after := previous.Site(id), active.Site(id)
	return before != nil && before != after && slices.ContainsFunc(active.ListSiteSegments(id), func(segment mesh.SegmentID) bool {
		isNew := func(prefix netip.Prefix) bool { return !slices.Contains(before.GetPrefixes(segment), prefix) }
		return slices.ContainsFunc(after.GetPrefixes(segment), isNew)
	})
}

// runSegments keeps a device open for each segment that has routes. Opening and closing one takes too long for the core's goroutine.
func (f *Forwarder) runSegments(ctx context.Context) {
	defer f.closeLANsExcept(nil)
	for {
		routes := *f.segments.routes.Load()
		f.closeLANsExcept(routes)
		var retry <-chan time.Time
		openCount := len(*f.segments.lans.Load())
		for segment := range routes {
			if ctx.Err() == nil && f.findLAN(segment) == nil && !f.openLAN(segment) {
				retry = time.After(recreateInterval)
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
		f.deviceOutput.errorLog.Do(func() { f.options.Logger.Warn("a segment has no device", "segment_id", segment, "error", err) })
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
