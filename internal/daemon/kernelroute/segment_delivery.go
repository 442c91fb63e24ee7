package kernelroute

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// extendDelivery adds the segments to the description of the default one.
func (p *segmentPlanner) extendDelivery(delivery *Delivery) {
	delivery.isRoutableInSegment = make(map[segmentPrefix]bool)
	for _, segment := range p.segments {
		if len(segment.LANs) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(segment.lans.bestRoutes)), segment.lans.isWorking) {
			delivery.segmentErr = fmt.Errorf("no working route to a LAN of segment %q", segment.Name)
		}
		for _, route := range segment.lans.bestRoutes {
			family, name := rtnl.GetFamily(route.Prefix), segment.lans.linkByIndex[route.NextHops[0].LinkIndex].Name
			if !slices.Contains(delivery.ForwardingInterfaces[family], name) {
				delivery.ForwardingInterfaces[family] = append(delivery.ForwardingInterfaces[family], name)
			}
		}
	}
	for service := range p.config.Services() {
		if segment := p.findSegment(service.Segment); segment != nil && slices.Contains(service.Sites, p.site) {
			for _, prefix := range service.Prefixes {
				routes := segment.lans.clipRoutes(prefix)
				delivery.isRoutableInSegment[segmentPrefix{segment.ID, prefix}] = slices.ContainsFunc(routes, segment.lans.isWorking)
			}
		}
	}
	site := p.config.Site(p.site)
	for _, lan := range p.host.segmentLANs {
		if delivery.SettingErr == nil && site != nil && (lan.ID == 0 || !site.ListsSegment(lan.ID)) {
			delivery.SettingErr = fmt.Errorf("interface %s is in segment %q, which the inventory does not give this site, so it reaches no other site; "+
				"correct the setting lan, or run 'pathmesh site set %s segments.%s.prefixes=PREFIX'", lan.Interface, lan.Segment, site.Name, lan.Segment)
		}
	}
}

// CheckSegments returns an error if all LANs of a segment other than the default one are down. It returns nil if d is nil.
func (d *Delivery) CheckSegments() error {
	if d == nil {
		return nil
	}
	return d.segmentErr
}

type segmentPrefix struct {
	segment mesh.SegmentID
	prefix  netip.Prefix
}

// CheckSegmentPrefix is CheckPrefix for the prefix of a service in any segment.
func (d *Delivery) CheckSegmentPrefix(segment mesh.SegmentID, prefix netip.Prefix, faults ForwardingFaults) error {
	if d == nil || segment == mesh.DefaultSegment {
		return d.CheckPrefix(prefix, faults)
	}
	if isRoutable, isKnown := d.isRoutableInSegment[segmentPrefix{segment, prefix}]; isKnown && !isRoutable {
		return fmt.Errorf("no working route to %v", prefix)
	}
	if prefix.Addr().Is4() && faults.IPv4 || prefix.Addr().Is6() && faults.IPv6 {
		return fmt.Errorf("forwarding to %v is off", prefix)
	}
	return nil
}
