package hazard_test

import (
	"fmt"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

func TestReviewOfSharedAndPermittedPrefixes(t *testing.T) {
	const preferFirst, shareFirst = "update site site-1 route_preference=10", "prefixes=10.0.1.0/24,10.0.6.0/24"
	const permit = "update site site-6 permitted_prefixes="
	for name, testCase := range map[string]struct{ setup, edit, expected string }{
		"branch joins by a typo":         {preferFirst, "update site site-6 " + shareFirst, `address-takeover .* "site-6" states no route_preference`},
		"branch joins with a preference": {preferFirst, "update site site-6 route_preference=1 " + shareFirst, ""},
		"hub joins":                      {preferFirst, "update site site-2 prefixes=10.0.1.0/24,10.0.2.0/24", ""},
		"one of two sites leaves":        {preferFirst + "; update site site-6 " + shareFirst, "update site site-6 prefixes=10.0.6.0/24", ""},
		"both sites leave": {
			preferFirst + "; update site site-6 " + shareFirst, "update site site-6 prefixes=10.0.6.0/24; update site site-1 !prefixes",
			`removed-prefixes 10.0.1.0/24 of sites "site-1", "site-6"`},
		"range of its own":               {preferFirst, permit + "10.0.6.0/24,10.64.0.0/12", ""},
		"range of another announcer":     {"update site site-7 permitted_prefixes=10.64.0.0/12", permit + "10.64.0.0/12", ""},
		"range around another site":      {preferFirst, permit + "10.0.6.0/23", `address-takeover .* from 10.0.7.0/24 of site "site-7"`},
		"range within a service":         {preferFirst, permit + "172.16.0.0/25", `address-takeover .* of service "service-1"`},
		"range within a hub's summary":   {"update site site-1 prefixes=10.0.0.0/8", permit + "10.64.0.0/12", ""},
		"range that was already allowed": {permit + "10.0.0.0/16", permit + "10.0.7.0/24", ""},
	} {
		previous := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 8), testCase.setup)
		findings := hazard.Detect(previous, configtest.ApplyText(t, previous, testCase.edit))
		if len(findings) != min(len(testCase.expected), 1) || !regexp.MustCompile(testCase.expected).MatchString(fmt.Sprint(findings)) {
			t.Errorf("%s: findings %v, expected %q", name, findings, testCase.expected)
		}
	}
}
