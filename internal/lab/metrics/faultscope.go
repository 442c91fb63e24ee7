package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// faultScope is one activation of an event, with the links and sites that it acts on.
type faultScope struct {
	groundtruth.Activation
	links map[underlay.LinkID]bool
	sites map[mesh.SiteID]bool
}

func (a *analysis) buildFaultScopes() []faultScope {
	scopes := make([]faultScope, len(a.Activations))
	scopesByEvent := map[int]faultScope{} // flaps share their sets
	for index, activation := range a.Activations {
		scope, isBuilt := scopesByEvent[activation.Event.Index]
		if !isBuilt {
			scope = faultScope{links: map[underlay.LinkID]bool{}, sites: map[mesh.SiteID]bool{}}
			for _, link := range a.HealthyNetwork.ListFaultLinks(activation.Event) {
				scope.links[link] = true
			}
			for _, site := range activation.Event.Sites {
				scope.sites[site] = true
			}
			scopesByEvent[activation.Event.Index] = scope
		}
		scope.Activation = activation
		scopes[index] = scope
	}
	return scopes
}

// affectsRoute reports whether fault, which is active at instant, acts on a tunnel of route.
func (a *analysis) affectsRoute(fault *faultScope, route groundtruth.Route, instant time.Duration) bool {
	tunnels, _ := route.AppendTunnels(nil)
	return slices.ContainsFunc(tunnels, func(tunnel underlay.Tunnel) bool {
		crossesLink := slices.ContainsFunc(a.AppendTunnelLinks(nil, tunnel), func(link underlay.LinkID) bool { return fault.links[link] })
		switch fault.Event.Action {
		case scenario.ActionPartition:
			return fault.sites[tunnel.From.Site] != fault.sites[tunnel.To.Site]
		case scenario.ActionKill, scenario.ActionPause:
			return fault.sites[tunnel.From.Site] || fault.sites[tunnel.To.Site]
		case scenario.ActionRebind:
			isBlocked, _ := a.GetNATState(tunnel, instant)
			return crossesLink && isBlocked
		default:
			return crossesLink
		}
	})
}

// listAffectedRegions returns the indexes of the regions that contain event's targets, in ascending order.
func (a *analysis) listAffectedRegions(event scenario.Event) []int {
	var regions []int
	for _, site := range event.Sites {
		regions = append(regions, a.Topology.Site(site).Region)
	}
	for _, uplink := range event.Uplinks {
		regions = append(regions, a.Topology.Site(uplink.Site).Region)
	}
	if event.Trunk != nil {
		regions = append(regions, event.Trunk.Region)
	}
	if event.Core != nil {
		regions = append(regions, event.Core.Regions[:]...)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
