package apiserver

import (
	"cmp"
	"context"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/preview"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// impactKey identifies the flows of one row of a preview.
type impactKey struct {
	policyName string
	path       mesh.Path
}

// endedFlows counts the flows that an edit ends, whichever paths remain.
type endedFlows struct {
	denied   map[impactKey]int // by the policy that denies them; inbound flows included
	unrouted map[impactKey]int // owned flows that lose an address
	owned    map[impactKey]int // the owned flows of both kinds, by their current policy
	counts   preview.Counts    // of the owned flows
}

// previewFlows returns the owned flows that next would move or cut, and all that it would deny, largest group first.
// The counts are of the owned flows only.
func (s *configService) previewFlows(ctx context.Context, next *config.Config) ([]*pathmeshv1.FlowImpact, preview.Counts, error) {
	var moves []gateway.PredictedMove
	names := encoder{localSite: s.localSite}
	ended, err := s.countEndedFlows(ctx, next)
	if err == nil {
		err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
			names.config = g.Config()
			moves = append(s.previewPolicies(now, g, next), s.previewRemovedPaths(now, g, next)...)
			return nil
		})
	}
	if err != nil {
		return nil, preview.Counts{}, err
	}
	s.countEndedBreakout(names.config, next, ended)
	var impacts []*pathmeshv1.FlowImpact
	addImpact := func(key impactKey, flowCount int) *pathmeshv1.FlowImpact {
		path := names.encodePath(key.path)
		impact := &pathmeshv1.FlowImpact{Policy: key.policyName, Destination: path.GetSite(), FlowCount: uint32(flowCount), CurrentPath: path}
		impacts = append(impacts, impact)
		return impact
	}
	counts := ended.counts
	for _, move := range moves {
		key := impactKey{move.Policy, move.Path}
		endedCount := min(ended.owned[key], move.FlowCount)
		ended.owned[key] -= endedCount
		if endedCount == move.FlowCount {
			continue
		}
		impact := addImpact(key, move.FlowCount-endedCount)
		if impact.NextPath = names.encodePath(move.Decision.Path); impact.NextPath == nil {
			counts.Cut += impact.FlowCount
		} else {
			counts.Moved += impact.FlowCount
		}
	}
	for key, flowCount := range ended.unrouted {
		addImpact(key, flowCount)
	}
	for key, flowCount := range ended.denied {
		addImpact(key, flowCount).Denied = true
	}
	slices.SortStableFunc(impacts, func(a, b *pathmeshv1.FlowImpact) int {
		return cmp.Or(cmp.Compare(b.FlowCount, a.FlowCount), cmp.Compare(a.Policy, b.Policy), cmp.Compare(a.Destination, b.Destination))
	})
	return impacts, counts, nil
}

// countEndedFlows visits the flow table in bounded steps. After an error its result must not be used.
func (s *configService) countEndedFlows(ctx context.Context, next *config.Config) (*endedFlows, error) {
	ended, cursor := &endedFlows{denied: map[impactKey]int{}, unrouted: map[impactKey]int{}, owned: map[impactKey]int{}}, 0
	var getNextRoutes func(mesh.SegmentID) *rib.Table
	scanFlows := func(_ mesh.Time, g *gateway.Gateway) error {
		if getNextRoutes == nil {
			getNextRoutes = g.Routes().Preview(next)
		}
		cursor = g.Flows().Scan(cursor, func(live *flow.Flow) bool {
			info := live.Info()
			active, nextRoutes := g.Routes().Table(info.Segment), getNextRoutes(info.Segment)
			denial := g.Flows().FindDenial(nextRoutes, live)
			key := impactKey{active.ResolvePolicy(s.localSite, info.Policy).Name, info.Decision.Path}
			if denial != nil && key.path.Site != 0 {
				ended.denied[impactKey{denial.Name, key.path}]++
			}
			switch {
			case info.Inbound || key.path.Site == 0:
			case denial != nil:
				ended.owned[key]++
				ended.counts.Denied++
			case !info.Tuple.IsZero() && losesAddress(active, nextRoutes, info.Tuple.FiveTuple(), s.localSite, key.path.Site):
				ended.owned[key]++
				ended.unrouted[key]++
				ended.counts.Cut++
			}
			return true
		})
		return nil
	}
	for {
		if err := callLoop(ctx, s.loop, scanFlows); err != nil || cursor == 0 {
			return ended, err
		}
	}
}

// losesAddress reports whether next takes the source of a flow from its owner, or routes its destination elsewhere or nowhere.
func losesAddress(active, next *rib.Table, tuple policy.FiveTuple, owner, remoteSite mesh.SiteID) bool {
	source := tuple.Source.Addr()
	destination, isRouted := active.LookupDestination(tuple.Destination.Addr())
	nextDestination, _ := next.LookupDestination(tuple.Destination.Addr())
	isShared := (destination.Service|nextDestination.Service)&config.ImplicitServiceFlag != 0
	isStillShared := isShared && next.OwnsAddress(remoteSite, tuple.Destination.Addr())
	return isRouted && nextDestination != destination && !isStillShared || active.OwnsAddress(owner, source) && !next.OwnsAddress(owner, source)
}

// previewPolicies returns the flows that the policies of next move off a path that still exists.
func (s *configService) previewPolicies(now mesh.Time, g *gateway.Gateway, next *config.Config) []gateway.PredictedMove {
	moves := slices.DeleteFunc(g.PreviewConfig(now, next), func(move gateway.PredictedMove) bool {
		return !next.HasPath(s.localSite, move.Path)
	})
	for index, move := range moves {
		if move.Decision.Reason == mesh.ReasonUnreachable {
			moves[index].Decision.Path = s.findRemainingPath(now, g, next, move.Path.Site,
				cmp.Or(next.Policies.ByName(move.Policy), next.Policies.Default()))
		}
	}
	return moves
}

// previewRemovedPaths returns the flows whose path uses a site, an uplink, a relay or a service's site that next removes.
func (s *configService) previewRemovedPaths(now mesh.Time, g *gateway.Gateway, next *config.Config) []gateway.PredictedMove {
	var moves []gateway.PredictedMove
	for group := range g.Flows().Groups() {
		isKept := next.HasPath(s.localSite, group.Path)
		sites := []mesh.SiteID{group.Path.Site}
		if service := next.Service(group.Destination.Service); service != nil && slices.Contains(service.Sites, group.Path.Site) {
			sites = append(sites, service.Sites...)
		} else if service != nil {
			sites, isKept = service.Sites, false
		} else if cluster := g.Config().Site(group.Path.Site).ClusterID(); cluster != 0 { // Its members have changed, and so its service.
			sites = append(sites, next.ListGateways(cluster)...)
		}
		if isKept || group.FlowCount() == 0 || !g.Config().HasPath(s.localSite, group.Path) {
			continue
		}
		move := gateway.PredictedMove{Policy: group.Policy.Name, Path: group.Path, FlowCount: group.FlowCount()}
		for index := 0; index < len(sites) && move.Decision.Path.Site == 0; index++ {
			move.Decision.Path = s.findRemainingPath(now, g, next, sites[index], group.Policy)
		}
		moves = append(moves, move)
	}
	return moves
}

// findRemainingPath returns the cheapest live path to site that next and flowPolicy permit, or
// else one that is not monitored, such as an idle metered or relayed path, and has no uplink that is down, or else the zero path.
func (s *configService) findRemainingPath(
	now mesh.Time, g *gateway.Gateway, next *config.Config, site mesh.SiteID, flowPolicy *policy.Policy,
) mesh.Path {
	monitored := g.ExplainFlow(now, mesh.Destination{Site: site}, flowPolicy)
	slices.SortFunc(monitored, func(a, b steering.Candidate) int { return cmp.Compare(a.Cost, b.Cost) })
	for _, candidate := range monitored {
		if candidate.IsPermitted && candidate.State == probe.StateAlive && next.HasPath(s.localSite, candidate.Path) {
			return candidate.Path
		}
	}
	for path := range next.PermittedPaths(s.localSite, site, flowPolicy) {
		if !slices.ContainsFunc(monitored, func(candidate steering.Candidate) bool { return candidate.Path == path }) &&
			!g.HasDownUplink(now, path) {
			return path
		}
	}
	return mesh.Path{}
}
