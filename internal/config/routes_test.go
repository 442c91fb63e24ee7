package config_test

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

func describeRoutes(version *config.Config) map[netip.Prefix]string {
	routes := map[netip.Prefix]string{}
	for prefix, destination := range version.Routes() {
		routes[prefix] = fmt.Sprint(version.DescribeDestination(destination), version.ListDestinationSites(destination))
	}
	return routes
}

func TestPrefixAtSeveralSitesNeedsPreference(t *testing.T) {
	const join = "update site site-6 prefixes=10.0.6.0/24,10.0.7.0/24"
	base := configtest.New(t, 8)
	for text, expectedError := range map[string]string{
		join:                          "give at least one of them a route_preference",
		join + " route_preference=10": "",
		join + "; update site site-7 route_preference_by_region.Region-2=5":      "",
		"update site site-6 route_preference=1 prefixes=172.16.0.0/24":           `both service "service-1" and site "site-6"`,
		"update site site-6 route_preference=1 prefixes=10.0.6.0/24,10.0.6.0/24": `both site "site-6" and site "site-6"`,
		"update site site-6 route_preference=65536":                              "16-bit integer",
		"update site site-6 route_preference_by_region.north=1":                  `region "north", which no site has`,
		"update site site-6 route_preference_by_region.region-1=high":            "16-bit integer",
		"update site site-6 permitted_prefixes=10.64.0.1/16":                     "host bits",
		"update site site-6 permitted_prefixes=10.64.0.0/16":                     "need an address_space",
		"update site site-6 permitted_prefixes=0.0.0.0/0":                        "is a default route",
	} {
		_, err := base.Apply(configtest.SignEdit(t, base, "edit", configtest.ParseOperations(t, text)...))
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s: error %v, expected %q", text, err, expectedError)
		}
	}
	// No rule may block the revocation of the site that has the preference.
	shared := configtest.ApplyText(t, base, join+" route_preference=10; update site site-8 prefixes=10.0.7.0/24", "delete site site-6")
	if actual, expected := describeRoutes(shared)[netip.MustParsePrefix("10.0.7.0/24")], `sites "site-7", "site-8"[7 8]`; actual != expected {
		t.Errorf("destination %s, expected %s", actual, expected)
	}
}

func TestSiteRoutingNeedsItsFeatureLevel(t *testing.T) {
	base := configtest.WithFeatureLevel(t, configtest.New(t, 7), config.LevelRoutes-1)
	for _, change := range []string{"route_preference=1", "route_preference_by_region.region-1=1", "permitted_prefixes=10.64.0.0/16"} {
		_, err := base.Apply(configtest.SignEdit(t, base, "edit", configtest.ParseOperations(t, "update site site-6 "+change)...))
		if err == nil || !strings.Contains(err.Error(), "needs feature level 5") {
			t.Errorf("%s: error %v, expected a refusal for the feature level", change, err)
		}
	}
}

func TestRegionOverridesRoutePreference(t *testing.T) {
	first := configtest.ApplyText(t, configtest.New(t, 7),
		"update site site-6 route_preference=20 route_preference_by_region.region-1=0 route_preference_by_region.region-2=30")
	second := configtest.ApplyText(t, first, "update site site-6 route_preference_by_region.REGION-2=40 !route_preference_by_region.Region-1")
	for version, expected := range map[*config.Config][3]config.RoutePreference{first: {0, 30, 20}, second: {20, 40, 20}} {
		site := version.Site(6)
		actual := [3]config.RoutePreference{site.GetRoutePreference("region-1"), site.GetRoutePreference("region-2"), site.GetRoutePreference("region-3")}
		if actual != expected {
			t.Errorf("version %d: preferences %v, expected %v", version.Version, actual, expected)
		}
	}
}

// A decoded snapshot builds its routes from nothing, so it is the reference for the incremental update.
func TestEditsUpdateRoutesLikeRebuild(t *testing.T) {
	base := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 9), "update site site-6 route_preference=1 permitted_prefixes=10.64.0.0/16",
		"update site site-7 route_preference_by_region.region-1=2")
	prefixes := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"10.9.0.0/16", "10.9.1.0/24", "10.9.2.0/24", "10.9.3.0/24"}), 1, 3, rapid.ID)
	rapid.Check(t, func(r *rapid.T) {
		current := base
		for range 8 {
			list := strings.Join(prefixes.Draw(r, "prefixes"), ",")
			text := rapid.SampledFrom([]string{
				"update site site-6 prefixes=" + list, "update site site-7 prefixes=" + list, "update site site-8 prefixes=" + list,
				"update site site-7 !prefixes; update site site-9 prefixes=" + list, "delete site site-8",
				"set service other sites=site-8,site-9 prefixes=" + list, "delete service other",
			}).Draw(r, "edit")
			next, err := current.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)})
			if err != nil {
				continue
			}
			decoded, err := config.DecodeSnapshot(next.EncodeSnapshot())
			if err != nil || decoded.Digest() != next.Digest() || !maps.Equal(describeRoutes(next), describeRoutes(decoded)) ||
				!next.ImplicitServices().HasSameServices(decoded.ImplicitServices()) {
				r.Fatalf("routes %v differ from those of the snapshot; error %v", describeRoutes(next), err)
			}
			checkRouteChanges(r, current, next)
			checkRouteChanges(r, base, decoded)
			current = next
		}
	})
}

func checkRouteChanges(r *rapid.T, previous, next *config.Config) {
	before, after := describeRoutes(previous), describeRoutes(next)
	var expected, actual []netip.Prefix
	for _, prefix := range config.SortPrefixes(slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))) {
		destination, _ := previous.StaticRoutes().Get(prefix)
		if nextDestination, _ := next.StaticRoutes().Get(prefix); before[prefix] != after[prefix] || destination != nextDestination {
			expected = append(expected, prefix)
		}
	}
	for _, change := range next.ListRouteChanges(previous) {
		actual = append(actual, change.Prefix)
	}
	if !slices.Equal(actual, expected) {
		r.Fatalf("changed prefixes %v, expected %v", actual, expected)
	}
}

func TestRevertRestoresSiteRouting(t *testing.T) {
	base := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 route_preference_by_region.region-1=0")
	next := configtest.ApplyText(t, base, "update site site-6 route_preference=2 permitted_prefixes=10.64.0.0/16 prefixes=10.0.6.0/24,10.0.7.0/24 "+
		"!route_preference_by_region.region-1 route_preference_by_region.region-2=3")
	revert := next.PlanRevert(next.ComposeInventoryUndos([]config.Undo{config.NewUndo(base, next)}))
	if reverted := configtest.Apply(t, next, revert.Operations...); !reverted.HasSameInventory(base) {
		t.Errorf("site %+v after the revert, expected %+v", reverted.Site(6), base.Site(6))
	}
}
