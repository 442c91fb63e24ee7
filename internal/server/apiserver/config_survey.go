package apiserver

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
)

// siteSurvey holds what the relays and replicas know about the sites of a version.
type siteSurvey struct {
	current *config.Config
	states  map[mesh.SiteID]query.SiteState
}

func (s *configService) surveySites(ctx context.Context) (siteSurvey, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(siteSurvey, error)) {
		g.Queries().CollectStates(now, func(states map[mesh.SiteID]query.SiteState) {
			complete(siteSurvey{g.Config(), states}, nil)
		})
	})
}

// groupSites yields each value of getKey with the names of its sites, highest first.
func (s siteSurvey) groupSites(getKey func(query.SiteState) uint64) iter.Seq2[uint64, []string] {
	names := map[uint64][]string{}
	for site := range s.current.InstalledSites() {
		key := getKey(s.states[site.ID])
		names[key] = append(names[key], site.Name)
	}
	return func(yield func(uint64, []string) bool) {
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(names))) {
			if !yield(key, names[key]) {
				return
			}
		}
	}
}

func (s siteSurvey) encodeVersions() (spreads []*pathmeshv1.VersionSpread) {
	for version, sites := range s.groupSites(func(state query.SiteState) uint64 { return state.Version }) {
		spreads = append(spreads, &pathmeshv1.VersionSpread{Version: version, Sites: sites})
	}
	return spreads
}

func (s siteSurvey) encodeFeatureLevels() (spreads []*pathmeshv1.FeatureLevelSpread) {
	for level, sites := range s.groupSites(func(state query.SiteState) uint64 { return uint64(state.MaxFeatureLevel) }) {
		spreads = append(spreads, &pathmeshv1.FeatureLevelSpread{MaxFeatureLevel: uint32(level), Sites: sites})
	}
	return spreads
}

// checkReplicaLevels anticipates the leader's refusal of a raise to level.
func (s siteSurvey) checkReplicaLevels(level config.FeatureLevel) error {
	lagging := slices.DeleteFunc(slices.Clone(s.current.Replicas()), func(site mesh.SiteID) bool { return s.states[site].MaxFeatureLevel >= level })
	if len(lagging) > 0 {
		return fmt.Errorf("feature level %d needs all five replicas; these run an older release or do not answer: %s",
			level, strings.Join(s.current.ListSiteNames(lagging), ", "))
	}
	return nil
}

// findLaggingSites returns the sites that are not known to support the feature level of next, if that is higher than in current.
func (s *configService) findLaggingSites(
	ctx context.Context, current, next *config.Config, isDryRun bool,
) ([]*pathmeshv1.FeatureLevelSpread, error) {
	if next.FeatureLevel == current.FeatureLevel {
		return nil, nil
	}
	survey, err := s.surveySites(ctx)
	if err != nil {
		return nil, err
	}
	if err := survey.checkReplicaLevels(next.FeatureLevel); err != nil && isDryRun {
		return nil, err
	}
	return slices.DeleteFunc(survey.encodeFeatureLevels(), func(spread *pathmeshv1.FeatureLevelSpread) bool {
		return spread.MaxFeatureLevel >= uint32(next.FeatureLevel)
	}), nil
}
