package kernelroute

import (
	"maps"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// Each segment other than the default one has a TUN device and a routing table. That table takes every packet from the segment's
// interfaces, and leads only to them. So it needs no list of guarded prefixes, and holds while the gateway is stopped.
//
// The rest of this package concerns the default segment, and sees the host without the interfaces and routes of the others.

// segmentState is one segment on the host.
type segmentState struct {
	kernelfilter.Segment
	// lans holds the segment's LANs, and their routes in the main table and in the segment's import table.
	lans   *hostReading
	device uplink.Link // zero if it does not exist
}

// segmentPlan is what the kernel needs for the segments. The zero value is for a host that has only the default one.
type segmentPlan struct {
	kernelState
	filter kernelfilter.SegmentSpec
}

// segmentPlanner derives a segmentPlan. It has no configuration while the gateway is catching
// up, because an old version could allow a shared service that a newer one does not.
type segmentPlanner struct {
	segmentPlan
	config          *config.Config
	site            mesh.SiteID
	host            *hostState
	segments        []*segmentState        // in ID order
	segmentByLink   map[int]mesh.SegmentID // of each LAN, by the index of its interface
	breakout        Breakout
	announcingSites []*config.Site
}

// newSegmentPlanner accepts a nil input.config. importedRoutes holds the routes of Options.ImportTables by segment name.
func newSegmentPlanner(input installerInput, site mesh.SiteID, host *hostState, importedRoutes map[string][]rtnl.Route) *segmentPlanner {
	p := &segmentPlanner{config: input.config, site: site, host: host}
	if input.isCatchingUp {
		p.config = config.NewEmpty()
	}
	segmentByID := make(map[mesh.SegmentID]*segmentState)
	getSegment := func(id mesh.SegmentID, name string) *segmentState {
		if segmentByID[id] == nil {
			segmentByID[id] = &segmentState{Segment: kernelfilter.Segment{ID: id, Name: strings.ToLower(name)}}
		}
		return segmentByID[id]
	}
	for _, lan := range host.segmentLANs {
		if lan.ID == 0 {
			p.filter.ClosedInterfaces = append(p.filter.ClosedInterfaces, lan.Interface)
		} else {
			segment := getSegment(lan.ID, lan.Segment)
			segment.LANs = append(segment.LANs, lan.Interface)
		}
	}
	for _, id := range p.config.ListSiteSegments(site) {
		if id != mesh.DefaultSegment {
			getSegment(id, p.config.SegmentName(id))
		}
	}
	whole := host.wholeHost
	for _, id := range slices.Sorted(maps.Keys(segmentByID)) {
		segment := segmentByID[id]
		segment.device, _ = whole.findLink(mesh.GetSegmentDeviceName(id))
		segment.lans = whole.selectLinks(slices.Concat(host.segmentRoutes, importedRoutes[segment.Name]), false,
			func(link uplink.Link) bool { return slices.Contains(segment.LANs, link.Name) })
		p.segments = append(p.segments, segment)
	}
	for _, link := range whole.links {
		if isSegmentDevice(link) && !slices.ContainsFunc(p.segments, func(segment *segmentState) bool { return segment.device.Index == link.Index }) {
			p.filter.ClosedInterfaces = append(p.filter.ClosedInterfaces, link.Name)
		}
	}
	p.indexLANs()
	p.selectBreakoutSegments()
	return p
}

func (p *segmentPlanner) indexLANs() {
	p.segmentByLink = make(map[int]mesh.SegmentID)
	for _, name := range p.host.lanNames {
		if link, exists := p.host.findLink(name); exists {
			p.segmentByLink[link.Index] = mesh.DefaultSegment
		}
	}
	for _, segment := range p.segments {
		for _, link := range segment.lans.links {
			p.segmentByLink[link.Index] = segment.ID
		}
	}
}

func isLinkScope(prefix netip.Prefix) bool {
	return slices.ContainsFunc(kernelfilter.LinkScopePrefixes, func(outer netip.Prefix) bool {
		return outer.Bits() <= prefix.Bits() && outer.Contains(prefix.Addr())
	})
}

// hasSegments also reports true for breakout in the default segment, which uses the same marks.
func (p *segmentPlanner) hasSegments() bool {
	return len(p.segments)+len(p.filter.ClosedInterfaces)+len(p.filter.Breakout.Segments)+len(p.filter.Exports) > 0
}

// closeSegments makes all their interfaces pass no packet.
func (p *segmentPlanner) closeSegments() {
	for _, segment := range p.segments {
		p.filter.ClosedInterfaces = append(append(p.filter.ClosedInterfaces, segment.LANs...), mesh.GetSegmentDeviceName(segment.ID))
	}
	p.segments, p.config, p.breakout = nil, config.NewEmpty(), Breakout{}
	p.filter = kernelfilter.SegmentSpec{ClosedInterfaces: p.filter.ClosedInterfaces}
}

// buildPlan must be called once. guard is that of the default segment.
func (p *segmentPlanner) buildPlan(guard *Guard) segmentPlan {
	if !p.hasSegments() {
		return segmentPlan{}
	}
	p.announcingSites = slices.DeleteFunc(slices.Collect(p.config.InstalledSites()), func(site *config.Site) bool { return !site.MayAnnounce() })
	p.assignAddresses()
	p.addExports()
	for _, segment := range p.segments {
		p.addSegmentTable(segment)
		p.filter.Segments = append(p.filter.Segments, segment.Segment)
	}
	p.addMaskingTables(guard)
	p.addBreakout(guard)
	p.addRules(guard)
	for index := range p.routes {
		p.routes[index].Protocol = routeProtocol
	}
	return p.segmentPlan
}

func (p *segmentPlanner) assignAddresses() {
	ownerCounts := make(map[netip.Prefix]int)
	countAddresses := func(reading *hostReading) (addresses []netip.Prefix) {
		for _, link := range reading.links {
			for _, address := range link.Addresses {
				if !address.Addr().IsLinkLocalUnicast() {
					addresses = append(addresses, newHostPrefix(address.Addr()))
				}
			}
		}
		addresses = config.SortPrefixes(addresses)
		for _, address := range addresses {
			ownerCounts[address]++
		}
		return addresses
	}
	countAddresses(p.host.hostReading)
	for _, segment := range p.segments {
		segment.Addresses = countAddresses(segment.lans)
	}
	for _, segment := range p.segments {
		segment.ExclusiveAddresses = slices.DeleteFunc(slices.Clone(segment.Addresses), func(address netip.Prefix) bool { return ownerCounts[address] > 1 })
	}
}

// findSegment returns nil for the default segment.
func (p *segmentPlanner) findSegment(id mesh.SegmentID) *segmentState {
	if index := slices.IndexFunc(p.segments, func(segment *segmentState) bool { return segment.ID == id }); index >= 0 {
		return p.segments[index]
	}
	return nil
}

// listServedSharedServices returns the shared services of the site.
func (p *segmentPlanner) listServedSharedServices() []*config.Service {
	return slices.DeleteFunc(slices.Clone(p.config.SharedServices()), func(service *config.Service) bool {
		return !slices.Contains(service.Sites, p.site) || len(service.Prefixes) == 0
	})
}

func (p *segmentPlanner) addExports() {
	var exported []netip.Prefix
	for _, service := range p.listServedSharedServices() {
		index := slices.IndexFunc(p.filter.Exports, func(export kernelfilter.Export) bool { return export.Segment == service.Segment })
		if index < 0 {
			export := kernelfilter.Export{Segment: service.Segment, LANs: p.host.lanNames}
			if owner := p.findSegment(service.Segment); owner != nil {
				export.LANs = owner.LANs
			}
			index, p.filter.Exports = len(p.filter.Exports), append(p.filter.Exports, export)
		}
		p.filter.Exports[index].Prefixes = append(p.filter.Exports[index].Prefixes, service.Prefixes...)
		exported = append(exported, service.Prefixes...)
	}
	for _, rule := range p.config.Policies.ListSharedServiceRules(p.config.Site(p.site).Origin()) {
		isExported := func(prefix netip.Prefix) bool { return slices.ContainsFunc(exported, prefix.Overlaps) }
		if prefixes := rule.Spec().Match.DestinationPrefixes; len(exported) > 0 && (prefixes == nil || slices.ContainsFunc(prefixes, isExported)) {
			p.filter.SharedServiceRules = append(p.filter.SharedServiceRules, rule)
		}
	}
}
