package hazard

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// listOrigins returns the names and regions of all sites.
func listOrigins(version *config.Config) (origins []policy.Origin) {
	for site := range version.Sites() {
		origins = append(origins, site.Origin())
	}
	return origins
}

// detectBypassedDenials matters because a new policy comes last, where the policies for priority and SLA precede it.
func (d *detector) detectBypassedDenials() {
	if !d.next.Policies.HasDenials() || d.next.Policies.HasSameRules(d.previous.Policies) && d.next.SharesInventory(d.previous) {
		return
	}
	isKnown := map[policy.Bypass]bool{}
	for _, bypass := range d.previous.Policies.ListBypasses(listOrigins(d.previous)) {
		isKnown[bypass] = true
	}
	for _, bypass := range d.next.Policies.ListBypasses(listOrigins(d.next)) {
		if !isKnown[bypass] {
			d.report(config.HazardBypassedDenials, "policy %q would not deny the flows that policy %q matches first; move it before that policy",
				bypass.Denying, bypass.Allowing)
		}
	}
}

// listRoutes returns the prefixes of all sites and services or, if there are none, every address.
func listRoutes(version *config.Config) (routes []netip.Prefix) {
	for site := range version.Sites() {
		routes = append(routes, site.Prefixes...)
	}
	for service := range version.Services() {
		routes = append(routes, service.Prefixes...)
	}
	if len(routes) == 0 {
		return []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	}
	return routes
}

// detectTotalDenials reports the sites at which a policy newly denies every flow that no earlier one allows.
func (d *detector) detectTotalDenials() {
	if !d.next.Policies.HasDenials() {
		return
	}
	previousRoutes, routes := listRoutes(d.previous), listRoutes(d.next)
	for _, entry := range d.next.Policies.All() {
		if !entry.DeniesEverything(routes) {
			continue
		}
		earlier := d.previous.Policies.ByName(entry.Name)
		wasTotal := earlier != nil && earlier.DeniesEverything(previousRoutes)
		var names []string
		for site := range d.next.Sites() {
			former := d.previous.Site(site.ID)
			wasDenied := wasTotal && (former == nil || earlier.AppliesAt(former.Origin()))
			if entry.AppliesAt(site.Origin()) && !wasDenied {
				names = append(names, site.Name)
			}
		}
		if len(names) > 0 {
			d.report(config.HazardStrandedSites, "policy %q would deny every flow from %s that no earlier policy allows",
				entry.Name, formatNames(names))
		}
	}
}

// detectUnknownScopes reports the names that a scope gains and no site has, because a misspelled denial would deny nothing.
func (d *detector) detectUnknownScopes() {
	if d.next.Policies.HasSameRules(d.previous.Policies) || d.next.SiteCount() == 0 {
		return
	}
	hasRegion := map[string]bool{}
	for site := range d.next.Sites() {
		hasRegion[policy.FoldName(site.Region)] = true
	}
	for _, entry := range d.next.Policies.All() {
		var former policy.Spec
		if earlier := d.previous.Policies.ByName(entry.Name); earlier != nil {
			former = earlier.Spec()
		}
		for _, name := range entry.Spec().Sites {
			if d.next.SiteByName(name) == nil && !slices.Contains(former.Sites, name) {
				d.report(config.HazardUnknownScope, "policy %q lists site %q, which is not in the inventory", entry.Name, name)
			}
		}
		for _, name := range entry.Spec().Regions {
			if !hasRegion[policy.FoldName(name)] && !slices.Contains(former.Regions, name) {
				d.report(config.HazardUnknownScope, "policy %q lists region %q, which has no site", entry.Name, name)
			}
		}
	}
}
