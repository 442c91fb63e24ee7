package apiserver

import (
	"cmp"
	"context"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/selector"
)

// previewFlows returns the owned flows that next would move or leave without a path, largest group first.
func (s *configService) previewFlows(ctx context.Context, next *config.Config) ([]*pathmeshv1.FlowImpact, error) {
	var moves []gateway.PredictedMove
	names := encoder{localSite: s.localSite}
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		isOnRemovedPath := func(move gateway.PredictedMove) bool { return !s.isPathDefined(next, move.Path) }
		names.config = g.Config()
		moves = append(slices.DeleteFunc(g.PreviewConfig(now, next), isOnRemovedPath), s.previewRemovedPaths(now, g, next)...)
		return nil
	})
	impacts := make([]*pathmeshv1.FlowImpact, len(moves))
	for index, move := range moves {
		currentPath := names.encodePath(move.Path)
		impacts[index] = &pathmeshv1.FlowImpact{
			Policy: move.Policy, Destination: currentPath.GetSite(), FlowCount: uint32(move.FlowCount),
			CurrentPath: currentPath, NextPath: names.encodePath(move.Decision.Path),
		}
	}
	slices.SortStableFunc(impacts, func(a, b *pathmeshv1.FlowImpact) int {
		return cmp.Or(cmp.Compare(b.FlowCount, a.FlowCount), cmp.Compare(a.Policy, b.Policy), cmp.Compare(a.Destination, b.Destination))
	})
	return impacts, err
}

// previewRemovedPaths returns the flows whose path uses a site, an uplink or a relay that next removes,
// each with the cheapest measured path that remains.
func (s *configService) previewRemovedPaths(now mesh.Time, g *gateway.Gateway, next *config.Config) []gateway.PredictedMove {
	var moves []gateway.PredictedMove
	for group := range g.Flows().Groups() {
		if s.isPathDefined(next, group.Path) || !s.isPathDefined(g.Config(), group.Path) {
			continue
		}
		move := gateway.PredictedMove{Policy: group.Policy.Name, Path: group.Path, FlowCount: group.Len()}
		remaining := slices.DeleteFunc(g.ExplainFlow(now, group.Destination, group.Policy).Candidates, func(candidate selector.Candidate) bool {
			return !candidate.IsPermitted || !candidate.IsProven || !s.isPathDefined(next, candidate.Path)
		})
		if len(remaining) > 0 {
			move.Decision.Path = slices.MinFunc(remaining, func(a, b selector.Candidate) int { return cmp.Compare(a.Cost, b.Cost) }).Path
		}
		moves = append(moves, move)
	}
	return moves
}

func (s *configService) isPathDefined(version *config.Config, path mesh.Path) bool {
	if relay := version.Site(path.Relay); path.IsRelayed() && (relay.Uplink(path.RelayIn) == nil || relay.Uplink(path.RelayOut) == nil || !relay.Relay) {
		return false
	}
	return version.Site(s.localSite).Uplink(path.Local) != nil && version.Site(path.Site).Uplink(path.Remote) != nil
}
