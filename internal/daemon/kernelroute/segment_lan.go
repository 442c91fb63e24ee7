package kernelroute

import (
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// SegmentLAN is a LAN of a segment other than the default one.
type SegmentLAN struct {
	Interface string `json:"interface"`
	Segment   string `json:"segment"`
	// ID is 0 while no configuration has had the segment. The LAN then passes no packet.
	ID mesh.SegmentID `json:"id"`
}

// resolveSegmentLANs accepts nil for active and for previous. Settings that declare no LANs, as after a mistake, keep those of previous.
func (o Options) resolveSegmentLANs(active *config.Config, previous *Guard) (lans []SegmentLAN) {
	var previousLANs []SegmentLAN
	if previous != nil {
		previousLANs = previous.SegmentLANs
	}
	if o.LANs == nil {
		return slices.Clone(previousLANs)
	}
	idByName := map[string]mesh.SegmentID{}
	if active == nil || previous != nil && previous.Inventory.MeshID == hex.EncodeToString(active.MeshID[:]) {
		for _, lan := range previousLANs {
			idByName[lan.Segment] = lan.ID
		}
	}
	for _, name := range slices.Sorted(maps.Keys(o.SegmentByLAN)) {
		lan := SegmentLAN{Interface: name, Segment: o.SegmentByLAN[name], ID: idByName[o.SegmentByLAN[name]]}
		if active != nil {
			// A restore from a backup can give an ID to another name, so the stored one counts only if active knows neither.
			if id, _ := active.SegmentByName(lan.Segment); id != 0 || active.SegmentName(lan.ID) != "" {
				lan.ID = id
			}
		}
		lans = append(lans, lan)
	}
	return lans
}

// setSegmentLANs takes the interfaces of the other segments out of h. One that has the address of an uplink's port counts as an uplink.
func (h *hostState) setSegmentLANs(lans []SegmentLAN) {
	for _, lan := range lans {
		if link, exists := h.findLink(lan.Interface); exists && h.isBound(link) {
			h.boundLANNames = append(h.boundLANNames, lan.Interface)
		} else {
			h.segmentLANs = append(h.segmentLANs, lan)
		}
	}
	h.wholeHost = h.hostReading
	if len(h.segmentLANs) > 0 || slices.ContainsFunc(h.links, isSegmentDevice) {
		h.hostReading = h.selectLinks(h.allRoutes, true, func(link uplink.Link) bool {
			return !isSegmentDevice(link) && !slices.ContainsFunc(h.segmentLANs, func(lan SegmentLAN) bool { return lan.Interface == link.Name })
		})
		hasSegmentLink := func(nextHop rtnl.NextHop) bool {
			return h.linkByIndex[nextHop.LinkIndex].Index != h.wholeHost.linkByIndex[nextHop.LinkIndex].Index
		}
		h.segmentRoutes = slices.DeleteFunc(slices.Clone(h.wholeHost.allRoutes), func(route rtnl.Route) bool {
			return isLinkScope(route.Prefix) || !slices.ContainsFunc(route.NextHops, hasSegmentLink)
		})
	}
}

func isSegmentDevice(link uplink.Link) bool {
	return strings.HasPrefix(link.Name, mesh.SegmentDevicePrefix)
}

func (r *hostReading) findLink(name string) (uplink.Link, bool) {
	return uplink.Binding{Interface: name}.SelectLink(r.links)
}

// selectLinks returns a reading of only the links that isSelected accepts, with routes limited to their next hops.
// isDefault retains the routes without a next hop, and those of links that are newer than r.
func (r *hostReading) selectLinks(routes []rtnl.Route, isDefault bool, isSelected func(uplink.Link) bool) *hostReading {
	var links []uplink.Link
	isOmitted := make(map[int]bool)
	for _, link := range r.links {
		if isOmitted[link.Index] = !isSelected(link); !isOmitted[link.Index] {
			links = append(links, link)
		}
	}
	hasOmittedLink := func(nextHop rtnl.NextHop) bool {
		omitted, isKnown := isOmitted[nextHop.LinkIndex]
		return omitted || !isKnown && !isDefault
	}
	var selected []rtnl.Route
	for _, route := range routes {
		if slices.ContainsFunc(route.NextHops, hasOmittedLink) {
			route.NextHops = slices.DeleteFunc(slices.Clone(route.NextHops), hasOmittedLink)
		}
		if len(route.NextHops) > 0 || route.Type != rtnl.RouteUnicast && isDefault {
			selected = append(selected, route)
		}
	}
	return newHostReading(links, selected, r.device.Name)
}
