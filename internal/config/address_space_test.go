package config_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

func newAddressSpaceUpdate(t *testing.T, changes ...string) config.Operation {
	return configtest.NewOperation(t, config.ActionUpdate, config.KindAddressSpace, "", changes...)
}

func TestPrefixOutsideTheAddressSpaceIsRefused(t *testing.T) {
	declared := configtest.Apply(t, configtest.New(t, 6), newAddressSpaceUpdate(t, "address_space=10.0.0.0/9,10.128.0.0/9,172.16.0.0/16"))
	var scattered []string
	for index := range 600 {
		scattered = append(scattered, fmt.Sprintf("fd00:%x::1/128", index))
	}
	fragmentation := newAddressSpaceUpdate(t, "address_space=10.0.0.0/8,172.16.0.0/16,fd00::/8", "unguarded_prefixes="+strings.Join(scattered, ","))
	for name, testCase := range map[string]struct {
		base          *config.Config
		operations    []config.Operation
		expectedError string
	}{
		"within":           {declared, configtest.ParseOperations(t, "update site site-6 prefixes=10.9.0.0/24"), ""},
		"across two parts": {declared, configtest.ParseOperations(t, "update site site-1 prefixes=10.0.0.0/8"), ""},
		"default route":    {declared, configtest.ParseOperations(t, "update site site-1 prefixes=0.0.0.0/0,::/0"), ""},
		"site":             {declared, configtest.ParseOperations(t, "update site site-6 prefixes=fd00::/64"), `fd00::/64 of site "site-6" is outside`},
		"service":          {declared, configtest.ParseOperations(t, "update service service-1 prefixes=172.16.0.0/12"), "172.16.0.0/12 of service"},
		"reduction":        {declared, []config.Operation{newAddressSpaceUpdate(t, "address_space=172.16.0.0/16")}, "10.0.1.0/24 of site"},
		"space of /0":      {declared, []config.Operation{newAddressSpaceUpdate(t, "address_space=0.0.0.0/0")}, "is a default route"},
		"many parts":       {declared, []config.Operation{fragmentation}, "more than 32768 prefixes"},
		"level 4": {
			configtest.WithFeatureLevel(t, configtest.New(t, 6), 4), []config.Operation{newAddressSpaceUpdate(t)}, "needs feature level 5",
		},
	} {
		_, err := testCase.base.ApplyUnverified(&config.Edit{Operations: testCase.operations})
		if (err == nil) != (testCase.expectedError == "") || !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
	}
}

func TestAddressSpaceSurvivesASnapshotAndCanBeReverted(t *testing.T) {
	genesis := configtest.New(t, 6)
	declared := configtest.Apply(t, genesis, newAddressSpaceUpdate(t, "address_space=172.16.0.0/12,10.0.0.0/8", "unguarded_prefixes=10.192.0.0/10"))
	decoded, err := config.DecodeSnapshot(declared.EncodeSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	const expected = "[10.0.0.0/9 10.128.0.0/10 172.16.0.0/12]"
	if guarded := fmt.Sprint(decoded.GuardedAddressSpace()); guarded != expected || decoded.Digest() != declared.Digest() {
		t.Errorf("guarded %s with digest %v, expected %s with digest %v", guarded, decoded.Digest(), expected, declared.Digest())
	}
	reverted := configtest.Apply(t, declared, declared.PlanRevert(config.NewUndo(genesis, declared).Operations).Operations...)
	if !reverted.HasSameInventory(genesis) {
		t.Errorf("address space %v after the revert, expected none", reverted.AddressSpace())
	}
	if findings := hazard.Detect(declared, reverted); len(findings) != 3 || findings[0].Hazard != config.HazardRemovedPrefixes {
		t.Errorf("hazards %v, expected removed-prefixes for each guarded prefix", findings)
	}
}

func TestProposedAddressSpaceAvoidsEndpointsAndTheInternet(t *testing.T) {
	current := configtest.ApplyText(t, configtest.New(t, 6),
		"update site site-6 uplinks.mpls.endpoint=172.24.0.6:7470 prefixes=192.0.2.0/25,192.0.2.128/25,fd00:6::/64,0.0.0.0/0")
	const expected = "[10.0.0.0/8 172.16.0.0/13 192.0.2.0/24 fd00::/8]"
	if proposal := fmt.Sprint(current.ProposeAddressSpace()); proposal != expected {
		t.Errorf("proposal %s, expected %s", proposal, expected)
	}
}

func TestSubtractPrefixesEqualsTheDifferenceOfAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawPrefixes := func() (prefixes []netip.Prefix) {
		for range random.IntN(6) {
			prefixes = append(prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(random.Uint32())}), 24+random.IntN(9)).Masked())
		}
		return prefixes
	}
	for range 500 {
		prefixes, excluded := drawPrefixes(), drawPrefixes()
		remainder := config.SubtractPrefixes(prefixes, excluded)
		for octet := range 256 {
			address := netip.AddrFrom4([4]byte{10, 0, 0, byte(octet)})
			countMatches := func(list []netip.Prefix) int {
				return len(slices.DeleteFunc(slices.Clone(list), func(prefix netip.Prefix) bool { return !prefix.Contains(address) }))
			}
			if expected := max(0, min(1, countMatches(prefixes))-countMatches(excluded)); countMatches(remainder) != expected {
				t.Fatalf("%v without %v is %v, expected %d matches for %v", prefixes, excluded, remainder, expected, address)
			}
		}
	}
}
