package hazard

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
)

// minSummarizedCount is the number of other sites' prefixes from which a hub's prefix counts as a summary route, not as its LAN.
const minSummarizedCount = 2

// addressDetector finds the hazards in the routes of one segment.
type addressDetector struct {
	*detector
	segment                    mesh.SegmentID
	previousRoutes, nextRoutes routetrie.Trie
}

func (d *detector) detectAddressHazards() {
	for _, segment := range d.next.ListChangedSegments(d.previous) {
		addresses := addressDetector{d, segment, d.previous.SegmentRoutes(segment), d.next.SegmentRoutes(segment)}
		addresses.detectAddressTakeovers()
		addresses.detectRemovedPrefixes()
	}
}

func (d *addressDetector) report(hazard config.Hazard, format string, arguments ...any) {
	if d.segment != mesh.DefaultSegment {
		format, arguments = "in segment %q, "+format, slices.Concat([]any{d.next.SegmentName(d.segment)}, arguments)
	}
	d.detector.report(hazard, format, arguments...)
}

// detectAddressTakeovers reports each new route that lies within the prefix of another destination, whose hosts it would cut off.
// A prefix that moves whole is no takeover, because the edit must also remove it from its owner.
func (d *addressDetector) detectAddressTakeovers() {
	for _, site := range d.changedSites {
		if !site.IsFurtherGateway() { // It has the addresses of its site.
			d.checkNewRoutes(site.GetPrefixes(d.segment), mesh.Destination{Site: site.ID})
			d.checkPermittedPrefixes(site)
		}
	}
	for service := range d.next.Services() {
		if service != d.previous.Service(service.ID) {
			d.checkNewRoutes(service.GetPrefixes(d.segment), mesh.Destination{Service: service.ID})
		}
	}
}

func (d *addressDetector) checkNewRoutes(prefixes []netip.Prefix, destination mesh.Destination) {
	for _, prefix := range prefixes {
		d.checkSharedRoute(prefix, destination.Site)
		if hasRoute(d.previousRoutes, prefix) || prefix.Bits() == 0 {
			continue
		}
		enclosing, owner, isEnclosed := d.nextRoutes.LookupPrefixLPM(netip.PrefixFrom(prefix.Addr(), prefix.Bits()-1).Masked())
		if isEnclosed && !d.next.KeepsDestination(destination, owner) && !d.isSummaryRoute(enclosing, owner) {
			d.report(config.HazardAddressTakeover, "%v of %s would take addresses from %v of %s",
				prefix, d.next.DescribeDestination(destination), enclosing, d.next.DescribeDestination(owner))
		}
	}
}

// checkSharedRoute reports a site that joins the sites of prefix without a sign that this is intended, as by a typing error.
func (d *addressDetector) checkSharedRoute(prefix netip.Prefix, id mesh.SiteID) {
	destination, _ := d.nextRoutes.Get(prefix)
	if id == 0 || destination.Service == 0 || d.next.Site(id).StatesRoutePreference() || d.next.IsHub(id) ||
		d.next.IsOneSite(d.next.ListDestinationSites(destination)) {
		return
	}
	if former, _ := d.previousRoutes.Get(prefix); !slices.Contains(d.previous.ListDestinationSites(former), id) {
		d.report(config.HazardAddressTakeover, "%v would be at %s, of which %q states no route_preference",
			prefix, d.next.DescribeDestination(destination), d.next.Site(id).Name)
	}
}

// checkPermittedPrefixes reports each new range within which site could announce a part of another destination's prefix.
func (d *addressDetector) checkPermittedPrefixes(site *config.Site) {
	for _, permitted := range site.GetPermittedPrefixes(d.segment) {
		if d.previous.Site(site.ID).PermitsSegmentRoute(d.segment, permitted) {
			continue
		}
		isForeign := func(owner mesh.Destination) bool {
			return !slices.Contains(d.next.ListDestinationSites(owner), site.ID)
		}
		prefix, owner, isTaken := d.nextRoutes.LookupPrefixLPM(permitted)
		isTaken = isTaken && isForeign(owner) && (prefix == permitted || !d.isSummaryRoute(prefix, owner))
		for within, withinOwner := range d.nextRoutes.Subnets(permitted) {
			if isForeign(withinOwner) {
				prefix, owner, isTaken = within, withinOwner, true
				break
			}
		}
		if isTaken {
			d.report(config.HazardAddressTakeover, "the permitted prefix %v would let site %q take addresses from %v of %s",
				permitted, site.Name, prefix, d.next.DescribeDestination(owner))
		}
	}
}

func hasRoute(routes routetrie.Trie, prefix netip.Prefix) bool {
	_, exists := routes.Get(prefix)
	return exists
}

// isSummaryRoute reports whether prefix exists to catch the addresses that nobody else has: it is a default route,
// or a hub's prefix around those of other sites. One that existed before the edit must have been so then.
func (d *addressDetector) isSummaryRoute(prefix netip.Prefix, owner mesh.Destination) bool {
	if prefix.Bits() == 0 {
		return true
	}
	routes := d.nextRoutes
	if hasRoute(d.previousRoutes, prefix) {
		routes = d.previousRoutes
	}
	if owner.Service == 0 && !d.next.IsHub(owner.Site) {
		return false
	}
	sites := map[mesh.SiteID]bool{}
	for _, destination := range routes.Subnets(prefix) {
		if destination.Site != 0 && destination != owner {
			sites[destination.Site] = true
		}
		if len(sites) >= minSummarizedCount {
			return true
		}
	}
	return false
}

// detectRemovedPrefixes reports each prefix that disappears, unless its addresses keep their destination or get routes of their own.
func (d *addressDetector) detectRemovedPrefixes() {
	for _, change := range d.next.ListSegmentRouteChanges(d.previous, d.segment) {
		if change.Next != (mesh.Destination{}) {
			continue
		}
		prefix, owner := change.Prefix, change.Previous
		enclosing, nextOwner, _ := d.nextRoutes.LookupPrefixLPM(prefix)
		switch ownerName := d.previous.DescribeDestination(owner); {
		case config.IsSubdivided(d.nextRoutes, prefix):
		case !config.CoversPrefix(enclosing, prefix):
			d.report(config.HazardRemovedPrefixes, "%v of %s would be removed, and its packets discarded", prefix, ownerName)
		case !d.previous.KeepsDestination(owner, nextOwner):
			d.report(config.HazardRemovedPrefixes, "%v of %s would be removed, and its packets sent to %v of %s",
				prefix, ownerName, enclosing, d.next.DescribeDestination(nextOwner))
		}
	}
}

// detectCoveredEndpoints reports each prefix that newly contains the endpoint of a tunnel.
func (d *detector) detectCoveredEndpoints() {
	prefixes, sitesByPrefix := findCoveredEndpoints(d.next)
	if len(prefixes) == 0 {
		return
	}
	_, previouslyCovered := findCoveredEndpoints(d.previous)
	for _, prefix := range prefixes {
		if previouslyCovered[prefix] == nil {
			_, owner, _ := d.next.LookupRoute(prefix)
			d.report(config.HazardCoveredEndpoints, "%v of %s would contain tunnel endpoints of %s",
				prefix, d.next.DescribeDestination(owner), d.formatSites(slices.Compact(sitesByPrefix[prefix])))
		}
	}
}

func findCoveredEndpoints(version *config.Config) (prefixes []netip.Prefix, sitesByPrefix map[netip.Prefix][]mesh.SiteID) {
	sitesByPrefix = map[netip.Prefix][]mesh.SiteID{}
	for site, uplink := range iterateEndpoints(version.Sites()) {
		address := uplink.Endpoint.Addr()
		prefix, _, isCovered := version.LookupRoute(netip.PrefixFrom(address, address.BitLen()))
		if !isCovered {
			continue
		}
		if sitesByPrefix[prefix] == nil {
			prefixes = append(prefixes, prefix)
		}
		sitesByPrefix[prefix] = append(sitesByPrefix[prefix], site.ID)
	}
	return prefixes, sitesByPrefix
}
