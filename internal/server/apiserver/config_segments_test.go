package apiserver

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
)

func TestSiteOfThePreviousReleaseGetsNoSegment(t *testing.T) {
	current := configtest.ApplyText(t, configtest.New(t, 8), "create segment guest")
	survey := siteSurvey{current, map[mesh.SiteID]query.SiteState{
		6: {MaxFeatureLevel: config.PreviousFeatureLevel}, 7: {MaxFeatureLevel: config.MaxFeatureLevel},
	}}
	for text, isRefused := range map[string]bool{
		"update site site-6 segments.guest={}":                                       true,
		"create service dns sites=site-6 shared_with=guest prefixes=10.9.0.0/24":     true,
		"update site site-7 segments.guest={}; update site site-8 segments.guest={}": false,
		"update site site-6 region=region-2":                                         false,
	} {
		err := survey.checkSegmentLevels(configtest.ApplyText(t, current, text).ListSitesWithNewSegments(current))
		if (err != nil) != isRefused || isRefused && !strings.HasSuffix(err.Error(), "upgrade these first: site-6") {
			t.Errorf("%s: error %v, expected a refusal to be %v", text, err, isRefused)
		}
	}
}
