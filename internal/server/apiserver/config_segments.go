package apiserver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkSegmentSupport refuses an edit that gives a segment to a site that is known to run a release without segments.
// Such a site applies no version of their feature level, and would keep all of its LANs in the default segment.
func (s *configService) checkSegmentSupport(ctx context.Context, current, next *config.Config) error {
	sites := next.ListSitesWithNewSegments(current)
	if len(sites) == 0 {
		return nil
	}
	survey, err := s.surveySites(ctx)
	if err != nil {
		return err
	}
	return survey.checkSegmentLevels(sites)
}

// checkSegmentLevels accepts a site whose level is unknown, because a segment must not wait for a site that is down. It modifies sites.
func (s siteSurvey) checkSegmentLevels(sites []mesh.SiteID) error {
	sites = slices.DeleteFunc(sites, func(site mesh.SiteID) bool {
		level := s.states[site].MaxFeatureLevel
		return level == 0 || level >= config.LevelSegments
	})
	if len(sites) > 0 {
		return fmt.Errorf("a segment needs feature level %d at each of its sites; upgrade these first: %.1024s",
			config.LevelSegments, strings.Join(s.current.ListSiteNames(sites), ", "))
	}
	return nil
}
