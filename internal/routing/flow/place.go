package flow

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// A group takes no more flows once it has one in rateCapDivisor of its path's capacity, so that no move shifts more at once.
	rateCapDivisor = 10
	// assumedCapacity stands for that of an uplink for which the inventory states none.
	assumedCapacity = 100 * units.Mbit
)

// selectPlacement asks the selector for the paths of the flows of class that have waited since requestTime.
// liveTime is when their former site last had a live path, or 0.
func (t *Table) selectPlacement(now mesh.Time, class pathgroup.Class, requestTime, liveTime mesh.Time) mesh.Decision {
	switch {
	case t.hasDestination(class.Destination):
	case t.isCatchingUp: // The current version may have that destination under another ID.
		return mesh.Decision{Reason: mesh.ReasonPending}
	default:
		return mesh.Decision{Reason: mesh.ReasonUnreachable}
	}
	flowPolicy := t.resolvePolicy(class.Policy)
	decision := t.placeAtFormerSite(now, class, flowPolicy, requestTime, liveTime)
	if class.MayHaveSecondPath && decision.Path.Site != 0 {
		return t.options.Selector.AddSecondPath(now, decision, flowPolicy)
	}
	return decision
}

// placeAtFormerSite selects any site of the destination if class has no former site that still serves it,
// or if that one has no path for the failover delay after requestTime and liveTime.
func (t *Table) placeAtFormerSite(now mesh.Time, class pathgroup.Class, flowPolicy *policy.Policy, requestTime, liveTime mesh.Time) mesh.Decision {
	if service := t.config.Service(class.Destination.Service); service != nil && slices.Contains(service.Sites, class.FormerSite) {
		former := mesh.Destination{Site: class.FormerSite}
		if t.config.Site(former.Site).ClusterID() != 0 { // Any of its gateways that serves the flow keeps the connection.
			former.Service = service.ID
		}
		decision := t.options.Selector.PlaceFlow(now, former, flowPolicy, requestTime)
		if decision.Path.Site != 0 {
			return decision
		}
		if requestTime = max(requestTime, liveTime, t.resumeTime).Add(service.FailoverDelay); now < requestTime {
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
	}
	return t.options.Selector.PlaceFlow(now, class.Destination, flowPolicy, requestTime)
}

// openGroup returns the group for placement, or nil and the refusal. A table without room for another group sheds the flow.
func (t *Table) openGroup(now mesh.Time, class pathgroup.Class, placement pathgroup.Placement) (*pathgroup.Group, mesh.Decision) {
	path := placement.Path
	if path.Site == 0 {
		return nil, placement.Decision
	}
	local, remote := t.config.Site(t.options.Site).Uplink(path.Local), t.config.Site(path.Site).Uplink(path.Remote)
	if local != nil && remote != nil {
		placement.RateCap = min(cmp.Or(local.Capacity, assumedCapacity), cmp.Or(remote.Capacity, assumedCapacity)) / rateCapDivisor
	}
	group, err := t.groups.OpenGroup(now, class, placement)
	if err != nil {
		return nil, mesh.Decision{Reason: mesh.ReasonShed}
	}
	return group, placement.Decision
}
