package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// priorityBreakout precedes all other rules. Only the filter gives a packet the mark of an uplink, and it checks the result.
const priorityBreakout = prioritySegmentTunnelPort - 1

// Breakout describes the Internet breakout for which the kernel is prepared. It is immutable, and the zero value has none.
type Breakout struct {
	Config *config.Config
	kernelfilter.BreakoutSpec
	// SegmentByLink holds the segment of each LAN by the index of its interface.
	SegmentByLink map[int]mesh.SegmentID
	Plan          breakout.Plan
}

// selectBreakoutSegments finds the segments with a LAN in which a policy breaks out.
func (p *segmentPlanner) selectBreakoutSegments() {
	site := p.config.Site(p.site)
	rules := p.config.Policies.ListBreakoutPolicies(site.Origin())
	selected := Breakout{Config: p.config, SegmentByLink: p.segmentByLink}
	for _, id := range p.config.ListSiteSegments(p.site) {
		lanNames, name := p.host.lanNames, p.config.SegmentName(id)
		if segment := p.findSegment(id); segment != nil {
			lanNames = segment.LANs
		}
		breaksOut := func(entry *policy.Policy) bool { return entry.AppliesInSegment(name) }
		if len(lanNames) == 0 || !site.ListsSegment(id) || !slices.ContainsFunc(rules, breaksOut) {
			continue
		}
		p.filter.Breakout.Segments = append(p.filter.Breakout.Segments, id)
		for _, entry := range rules {
			if breaksOut(entry) && !slices.Contains(selected.Plan.Policies, entry) {
				selected.Plan.Policies = append(selected.Plan.Policies, entry)
			}
		}
		p.breakout = selected
	}
}

// addBreakout gives each uplink a table with its routes of the main table.
func (p *segmentPlanner) addBreakout(guard *Guard) {
	if p.breakout.Config == nil {
		return
	}
	p.filter.Breakout.Excluded, p.filter.Breakout.HasDenials = p.listPublicMeshPrefixes(guard), p.config.Policies.HasDenials()
	for index, entry := range p.config.Site(p.site).Uplinks {
		markID := kernelfilter.GetUplinkMarkID(mesh.UplinkIndex(index))
		table := newTableBuilder(getSegmentTable(markID))
		for _, prefix := range wholeAddressRanges {
			table.addRoute(rtnl.Route{Prefix: prefix, Metric: discardMetric, Type: rtnl.RouteUnreachable})
		}
		if link, exists := p.host.findUplinkLink(&entry); exists {
			p.filter.Breakout.Uplinks[index] = link.Name
			p.breakout.Plan.Uplinks[index] = breakout.Uplink{
				Interface: link.Name, HasRoute: p.addUplinkRoutes(table, link), Transport: entry.Transport, Metered: entry.Metered,
			}
		}
		p.routes = append(p.routes, table.listRoutes()...)
		rule := rtnl.Rule{
			Priority: priorityBreakout, Mark: kernelfilter.GetSegmentMark(markID), MarkMask: kernelfilter.SegmentMarkMask, Table: table.table,
		}
		for _, family := range []rtnl.Family{rtnl.IPv4, rtnl.IPv6} {
			p.rules = append(p.rules, selectFamilyRules([]rtnl.Rule{rule}, family)...)
		}
	}
	p.breakout.BreakoutSpec = p.filter.Breakout
	for _, target := range policy.ListBreakoutTargets(p.breakout.Plan.Policies) {
		for _, id := range p.filter.Breakout.Segments {
			destination, _ := p.config.SegmentRoutes(id).Lookup(target)
			p.breakout.Plan.HasHub = p.breakout.Plan.HasHub || isRemoteDestination(p.config, p.site, destination)
		}
	}
}

func (h *hostState) findUplinkLink(entry *config.Uplink) (uplink.Link, bool) {
	if entry.IsVacant() {
		return uplink.Link{}, false
	}
	link, exists := h.bindUplink(entry).SelectLink(h.links)
	return link, exists && h.isUplink(link.Index)
}

// addUplinkRoutes copies the default routes and the subnets of link, and reports in which families it reaches the Internet.
func (p *segmentPlanner) addUplinkRoutes(table tableBuilder, link uplink.Link) (hasRoute [breakout.FamilyCount]bool) {
	reading := p.host.selectLinks(p.host.allRoutes, false, func(other uplink.Link) bool { return other.Index == link.Index })
	for prefix, route := range reading.bestRoutes {
		if config.IsDefaultRoute(prefix) || !route.NextHops[0].Gateway.IsValid() && !isLinkScope(prefix) {
			table.addCopy(prefix, lanMetric, reading, route)
		}
		if config.IsDefaultRoute(prefix) && link.IsUp {
			hasRoute[breakout.GetFamily(prefix.Addr())] = true
		}
	}
	return hasRoute
}

// listPublicMeshPrefixes returns the public addresses that the mesh has or may announce, in any segment of the site, and those of the LANs.
func (p *segmentPlanner) listPublicMeshPrefixes(guard *Guard) (prefixes []netip.Prefix) {
	nonPublic := newPrefixSet(policy.NonPublicPrefixes)
	addPrefix := func(prefix netip.Prefix) {
		if !config.IsDefaultRoute(prefix) && !nonPublic.findCovering(prefix).IsValid() {
			prefixes = append(prefixes, prefix)
		}
	}
	for _, prefix := range slices.Concat(p.config.AddressSpace().AddressSpace, guard.Inventory.AddressSpace, guard.Inventory.listAllPrefixes()) {
		addPrefix(prefix)
	}
	for _, route := range slices.Concat(p.host.listLANRoutes(), p.host.segmentRoutes) {
		addPrefix(route.Prefix)
	}
	for _, segment := range p.segments {
		for prefix := range p.config.SegmentRoutes(segment.ID).AllSorted() {
			addPrefix(prefix)
		}
		for prefix := range segment.lans.bestRoutes {
			addPrefix(prefix)
		}
		for _, site := range p.announcingSites {
			for _, prefix := range site.GetPermittedPrefixes(segment.ID) {
				addPrefix(prefix)
			}
		}
	}
	return config.SubtractPrefixes(prefixes, nil)
}
