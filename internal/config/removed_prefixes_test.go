package config_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRemovedPrefixesStayListedUntilReleased(t *testing.T) {
	const typo, defaultRoute = "update site site-6 prefixes=10.9.6.0/24", "update site site-1 prefixes=10.0.1.0/24,0.0.0.0/0"
	const noDefaultRoute, summary = "update site site-1 prefixes=10.0.1.0/24", "update site site-1 prefixes=10.0.0.0/16"
	for name, testCase := range map[string]struct {
		edits    []string
		expected string
	}{
		"replaced":                {[]string{typo}, "[10.0.6.0/24]"},
		"restored":                {[]string{typo, "update site site-6 prefixes=10.0.6.0/24"}, "[10.9.6.0/24]"},
		"narrowed":                {[]string{"update site site-6 prefixes=10.0.6.0/25"}, "[10.0.6.0/24]"},
		"widened":                 {[]string{"update site site-6 prefixes=10.0.6.0/23"}, "[]"},
		"split":                   {[]string{"update site site-6 prefixes=10.0.6.0/25,10.0.6.0/26,10.0.6.128/26,10.0.6.192/26"}, "[]"},
		"moved":                   {[]string{"update site site-6 !prefixes; update service service-1 prefixes=172.16.0.0/24,10.0.6.0/24"}, "[]"},
		"deleted entries":         {[]string{"delete site site-6; delete service service-1"}, "[10.0.6.0/24 172.16.0.0/24]"},
		"within a summary":        {[]string{summary, typo}, "[10.0.6.0/24]"},
		"within a later summary":  {[]string{typo, summary}, "[10.0.6.0/24]"},
		"released in a summary":   {[]string{summary, typo, "release prefix 10.0.6.0/24"}, "[]"},
		"released by its summary": {[]string{summary, typo, "release prefix 10.0.0.0/16"}, "[]"},
		"within a default route":  {[]string{defaultRoute, typo}, "[10.0.6.0/24]"},
		"default route":           {[]string{defaultRoute, noDefaultRoute}, "[0.0.0.0/0]"},
		"default route halved":    {[]string{defaultRoute, noDefaultRoute + ",0.0.0.0/1,128.0.0.0/1"}, "[]"},
		"released":                {[]string{typo, "release prefix 10.0.6.0/24"}, "[]"},
		"released with others":    {[]string{"delete site site-6; delete service service-1", "release prefix 10.0.0.0/8"}, "[172.16.0.0/24]"},
		"released in advance":     {[]string{"release prefix 10.0.0.0/8", typo}, "[10.0.6.0/24]"},
		"released default route":  {[]string{defaultRoute, typo, noDefaultRoute, "release prefix 0.0.0.0/0"}, "[10.0.6.0/24]"},
	} {
		next := configtest.ApplyText(t, configtest.New(t, 6), testCase.edits...)
		decoded, err := config.DecodeSnapshot(next.EncodeSnapshot())
		if err != nil || decoded.Digest() != next.Digest() {
			t.Fatalf("%s: the snapshot does not decode to the same version: %v", name, err)
		}
		if actual := fmt.Sprint(decoded.RemovedPrefixes()); actual != testCase.expected {
			t.Errorf("%s: removed prefixes are %s, expected %s", name, actual, testCase.expected)
		}
	}
}

func TestInvalidReleaseIsRefused(t *testing.T) {
	base := configtest.ApplyText(t, configtest.New(t, 6), "delete site site-6")
	for operation, expected := range map[string]string{
		"release prefix 10.0.6.0/25": "part of the removed prefix 10.0.6.0/24",
		"release prefix 10.0.5.0/24": `in use, by 10.0.5.0/24 of site "site-5"`,
		"release prefix 10.0.6.1/24": "host bits",
		"release prefix site-6":      `"site-6": invalid prefix`,
		"delete prefix 10.0.6.0/24":  "expected release",
	} {
		_, err := base.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, operation)})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", operation, err, expected)
		}
	}
}

// A replica of the previous release must compute the same version.
func TestThirdFeatureLevelListsNoRemovedPrefix(t *testing.T) {
	next := configtest.ApplyText(t, configtest.WithFeatureLevel(t, configtest.New(t, 6), 3), "delete site site-6")
	_, err := next.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, "release prefix 10.0.6.0/24")})
	if len(next.RemovedPrefixes()) > 0 || err == nil || !strings.Contains(err.Error(), "needs feature level 4") {
		t.Errorf("removed prefixes %v and release error %v, expected none and a refusal", next.RemovedPrefixes(), err)
	}
}

// The model has one flag for each address of 10.9.0.0/29, which an edit sets by routing the address and only a release clears.
func TestGuardedAddressesMatchModelWhicheverVersionsAreSkipped(t *testing.T) {
	genesis := configtest.New(t, 6)
	prefixGenerator := rapid.Custom(func(r *rapid.T) netip.Prefix {
		address := netip.AddrFrom4([4]byte{10, 9, 0, rapid.ByteMax(7).Draw(r, "octet")})
		return netip.PrefixFrom(address, rapid.IntRange(29, 32).Draw(r, "length")).Masked()
	})
	rapid.Check(t, func(r *rapid.T) {
		current, isGuarded, gatewayPrefixes := genesis, map[netip.Addr]bool{}, []netip.Prefix{}
		for range 12 {
			prefixes := config.SortPrefixes(rapid.SliceOfN(prefixGenerator, 1, 3).Draw(r, "prefixes"))
			isRelease := rapid.Bool().Draw(r, "isRelease")
			text := "update site site-6 prefixes=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(prefixes), "[]"), " ", ",")
			if isRelease {
				prefixes, text = prefixes[:1], fmt.Sprint("release prefix ", prefixes[0])
			}
			next, err := current.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)})
			if err != nil {
				continue
			}
			current = next
			isApplied := rapid.Bool().Draw(r, "isApplied")
			if isApplied {
				gatewayPrefixes = slices.Concat(current.MergeRemovedPrefixes(gatewayPrefixes, true), current.Site(6).Prefixes)
			}
			for octet := range byte(8) {
				address := netip.AddrFrom4([4]byte{10, 9, 0, octet})
				hasAddress := func(prefix netip.Prefix) bool { return prefix.Contains(address) }
				_, isRouted := current.StaticRoutes().Lookup(address)
				isGuarded[address] = isRouted || isGuarded[address] && (!isRelease || !hasAddress(prefixes[0]))
				if actual := slices.ContainsFunc(gatewayPrefixes, hasAddress); isApplied && actual != isGuarded[address] {
					r.Fatalf("after %q, %v is guarded: %v, expected %v", text, address, actual, isGuarded[address])
				}
			}
		}
	})
}

func TestRaiseListsOnlyTheAbsorbedPrefixesOfOtherOwners(t *testing.T) {
	base := configtest.ApplyText(t, configtest.WithFeatureLevel(t, configtest.New(t, 6), 3),
		"update site site-1 prefixes=10.0.0.0/16", "delete site site-6")
	guard := base.PlanPrefixGuard(map[netip.Prefix][]mesh.Destination{
		netip.MustParsePrefix("10.0.1.0/24"): {{Site: 1}}, netip.MustParsePrefix("10.0.5.0/24"): {{}}, netip.MustParsePrefix("10.0.6.0/24"): {{}},
	})
	next := configtest.Apply(t, base, slices.Insert(guard, 0, config.NewLevelRaise(4))...)
	if actual, expected := fmt.Sprint(next.RemovedPrefixes()), "[10.0.6.0/24]"; actual != expected {
		t.Errorf("removed prefixes are %s, expected %s", actual, expected)
	}
}
