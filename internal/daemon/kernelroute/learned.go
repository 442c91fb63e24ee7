package kernelroute

import (
	"context"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// The route for the address space takes the packets for most learned prefixes to the device. One that lies within a local
// prefix, such as the site's own summary, needs a route of its own in learnedTable. The local prefixes within it get throw
// routes there, which preserves the longest match. The table is no part of the guard: without it, those packets stay on the LAN.
var learnedClass = rtnl.RouteClass{Table: learnedTable, Metric: deviceMetric, Protocol: routeProtocol}

// learnedPlan determines the routes of learnedTable. The zero value has none.
type learnedPlan struct {
	pass   *passResult
	routes *rib.Table
	// local holds Guard.Local.
	local prefixSet
	// bypassing holds, in ascending order, the prefixes that take precedence over a learned one of the same length or shorter.
	bypassing []netip.Prefix
}

func newLearnedPlan(pass *passResult, routes *rib.Table) learnedPlan {
	var local []netip.Prefix
	for _, entry := range pass.guard.Local {
		local = append(local, entry.Prefix)
	}
	bypassing := slices.Concat(local, pass.guard.SpaceResolvers)
	for _, route := range pass.host.listLANRoutes() {
		bypassing = append(bypassing, route.Prefix)
	}
	return learnedPlan{pass: pass, routes: routes, local: newPrefixSet(local), bypassing: config.SortPrefixes(bypassing)}
}

func (p learnedPlan) isBypassing(prefix netip.Prefix) bool {
	_, isFound := slices.BinarySearchFunc(p.bypassing, prefix, netip.Prefix.Compare)
	return isFound
}

// needsDeviceRoute reports whether prefix is a learned route of other sites only, within a shorter local prefix.
func (p learnedPlan) needsDeviceRoute(prefix netip.Prefix) bool {
	if !p.local.findCovering(prefix).IsValid() || p.isBypassing(prefix) {
		return false
	}
	destination, exists := p.routes.GetRoute(prefix)
	staticDestination, _ := p.routes.GetStaticRoute(prefix)
	return exists && destination != staticDestination && !p.routes.HasDestinationSite(destination, p.pass.announcement.site)
}

// SelectTarget implements rtnl.Plan.
func (p learnedPlan) SelectTarget(prefix netip.Prefix) rtnl.Target {
	if p.needsDeviceRoute(prefix) {
		return p.pass.announcement.targets[rtnl.GetFamily(prefix)]
	}
	if p.isBypassing(prefix) {
		for enclosing := range p.routes.IterateContaining(prefix) {
			if p.needsDeviceRoute(enclosing) {
				return rtnl.Target{Type: rtnl.RouteThrow}
			}
		}
	}
	return rtnl.Target{}
}

// IteratePrefixes implements rtnl.Plan.
func (p learnedPlan) IteratePrefixes(yield func(netip.Prefix) bool) {
	var outermost netip.Prefix
	for _, prefix := range p.bypassing {
		if outermost.Contains(prefix.Addr()) {
			if !yield(prefix) {
				return
			}
		} else if p.local.hasMember(prefix) {
			outermost = prefix
			for within := range p.routes.IterateWithin(prefix) {
				if !yield(within) {
					return
				}
			}
		}
	}
}

// listPossibleChanges returns prefixes among which are all whose target differs in previous, which must have the same pass.
func (p learnedPlan) listPossibleChanges(previous learnedPlan) (prefixes []netip.Prefix) {
	for prefix := range p.routes.IterateChanges(previous.routes) {
		if p.needsDeviceRoute(prefix) == previous.needsDeviceRoute(prefix) {
			continue
		}
		index, _ := slices.BinarySearchFunc(p.bypassing, prefix, netip.Prefix.Compare)
		for ; index < len(p.bypassing) && prefix.Contains(p.bypassing[index].Addr()); index++ {
			prefixes = append(prefixes, p.bypassing[index])
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

// SetRoutes selects the route table, for its learned routes. It does not block and is safe for concurrent use.
func (i *Installer) SetRoutes(routes *rib.Table) {
	if i.routes.Swap(routes) != routes {
		wakeup.Send(i.routeChanges)
	}
}

// followRoutes updates learnedTable. It reads that table only after a pass or an edit of the inventory.
func (i *Installer) followRoutes(ctx context.Context) error {
	pass, routes := i.result.Load(), i.routes.Load()
	if pass == nil || routes == nil {
		return nil
	}
	installed, isKnown := i.learned.GetInstalledPlan()
	// The changes of another inventory take a comparison of all routes, and this table has only those within the local prefixes.
	if !isKnown || installed.pass != pass || !routes.SharesInventory(installed.routes.Config) {
		return i.learned.ReplaceRoutes(ctx, newLearnedPlan(pass, routes))
	}
	next := installed
	next.routes = routes
	return i.learned.UpdateRoutes(next, slices.Values(next.listPossibleChanges(installed)))
}
