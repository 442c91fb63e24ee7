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
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// previewFlows returns the owned flows that next would move or leave without a path, and all that it would deny, largest group first.
func (s *configService) previewFlows(ctx context.Context, next *config.Config) ([]*pathmeshv1.FlowImpact, error) {
	var moves []gateway.PredictedMove
	names := encoder{localSite: s.localSite}
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		names.config = g.Config()
		moves = append(s.previewPolicies(now, g, next), s.previewRemovedPaths(now, g, next)...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	impacts := make([]*pathmeshv1.FlowImpact, len(moves))
	for index, move := range moves {
		currentPath := names.encodePath(move.Path)
		impacts[index] = &pathmeshv1.FlowImpact{
			Policy: move.Policy, Destination: currentPath.GetSite(), FlowCount: uint32(move.FlowCount),
			CurrentPath: currentPath, NextPath: names.encodePath(move.Decision.Path),
		}
	}
	denied, err := s.previewDenials(ctx, next)
	impacts = append(impacts, denied...)
	slices.SortStableFunc(impacts, func(a, b *pathmeshv1.FlowImpact) int {
		return cmp.Or(cmp.Compare(b.FlowCount, a.FlowCount), cmp.Compare(a.Policy, b.Policy), cmp.Compare(a.Destination, b.Destination))
	})
	return impacts, err
}

// previewDenials counts the flows, inbound ones included, that next denies. It visits the table in bounded steps.
func (s *configService) previewDenials(ctx context.Context, next *config.Config) (impacts []*pathmeshv1.FlowImpact, err error) {
	type groupKey struct {
		denial policy.ID
		path   mesh.Path
	}
	groups, cursor := map[groupKey]*pathmeshv1.FlowImpact{}, 0
	scanFlows := func(_ mesh.Time, g *gateway.Gateway) error {
		cursor = g.Flows().Scan(cursor, func(live *flow.Flow) bool {
			denial, path := g.Flows().FindDenial(next, live), live.Info().Decision.Path
			if denial == nil || path.Site == 0 {
				return true
			}
			key := groupKey{denial.ID, path}
			if groups[key] == nil {
				current := encoder{g.Config(), s.localSite}.encodePath(path)
				groups[key] = &pathmeshv1.FlowImpact{Policy: denial.Name, Destination: current.GetSite(), CurrentPath: current, Denied: true}
				impacts = append(impacts, groups[key])
			}
			groups[key].FlowCount++
			return true
		})
		return nil
	}
	for hasMore := next.Policies.HasDenials(); hasMore; hasMore = cursor != 0 {
		if err := callLoop(ctx, s.loop, scanFlows); err != nil {
			return nil, err
		}
	}
	return impacts, nil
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

// previewRemovedPaths returns the flows whose path uses a site, an uplink or a relay that next removes.
func (s *configService) previewRemovedPaths(now mesh.Time, g *gateway.Gateway, next *config.Config) []gateway.PredictedMove {
	var moves []gateway.PredictedMove
	for group := range g.Flows().Groups() {
		if next.HasPath(s.localSite, group.Path) || !g.Config().HasPath(s.localSite, group.Path) {
			continue
		}
		sites := []mesh.SiteID{group.Path.Site}
		if service := next.Service(group.Destination.Service); service != nil {
			sites = append(sites, service.Sites...)
		}
		move := gateway.PredictedMove{Policy: group.Policy.Name, Path: group.Path, FlowCount: group.Len()}
		for index := 0; index < len(sites) && move.Decision.Path.Site == 0; index++ {
			move.Decision.Path = s.findRemainingPath(now, g, next, sites[index], group.Policy)
		}
		moves = append(moves, move)
	}
	return moves
}

// findRemainingPath returns the cheapest live path to site that next and flowPolicy permit, or
// else one that is not monitored, such as an idle metered or relayed path, or else the zero path.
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
		if !slices.ContainsFunc(monitored, func(candidate steering.Candidate) bool { return candidate.Path == path }) {
			return path
		}
	}
	return mesh.Path{}
}
