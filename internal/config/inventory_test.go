package config_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

func TestNewGenesisErrorsNameTheField(t *testing.T) {
	for expected, modify := range map[string]func(*config.InventorySpec){
		`sites[5].name: "Site-1" is defined twice`:    func(i *config.InventorySpec) { i.Sites[5].Name = "Site-1" },
		"sites[5].public_key: sites":                  func(i *config.InventorySpec) { i.Sites[5].PublicKey = i.Sites[0].PublicKey },
		"sites[5].region: a name is required":         func(i *config.InventorySpec) { i.Sites[5].Region = "" },
		"sites[5].prefixes[0]: prefix 10.0.1.0/24":    func(i *config.InventorySpec) { i.Sites[5].Prefixes = i.Sites[0].Prefixes },
		"sites[5].uplinks[1].name: uplink name":       func(i *config.InventorySpec) { i.Sites[5].Uplinks[1].Carrier = "mpls" },
		"sites[5].uplinks[2].capacity":                func(i *config.InventorySpec) { i.Sites[5].Uplinks[2].Capacity = 0 },
		"carriers[0].transport":                       func(i *config.InventorySpec) { i.Carriers[0].Transport = 0 },
		`services[0].sites[1]: site "x" does not`:     func(i *config.InventorySpec) { i.Services[0].Sites[1] = "x" },
		"replicas: replica count is 4":                func(i *config.InventorySpec) { i.Replicas = i.Replicas[:4] },
		`replicas[4]: replicas "site-1" and "site-6"`: func(i *config.InventorySpec) { i.Replicas[4] = "site-6" },
		"operators: at least one":                     func(i *config.InventorySpec) { i.Operators = nil },
	} {
		inventory := configtest.NewInventory(6)
		modify(&inventory)
		if _, err := config.NewGenesis(inventory, nil); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestAddressBelongsToLongestPrefix(t *testing.T) {
	version := applyText(t, newTestConfig(t), "update site site-1 prefixes=10.0.0.0/8")
	for address, expectedOwners := range map[string][]mesh.SiteID{
		"10.9.9.9": {1}, "10.0.6.1": {6}, "::ffff:10.0.6.1": {6}, "fd00::1": {6, 7}, "192.0.2.1": nil,
	} {
		var owners []mesh.SiteID
		for site := range version.Sites() {
			if rib.NewStaticTable(version).OwnsAddress(site.ID, netip.MustParseAddr(address)) {
				owners = append(owners, site.ID)
			}
		}
		if !slices.Equal(owners, expectedOwners) {
			t.Errorf("%s: owners %v, expected %v", address, owners, expectedOwners)
		}
	}
}

func TestHomeRelaysSpanRegionsAndAreStable(t *testing.T) {
	base := applyText(t, configtest.New(t, 200), "update site site-3 relay=true; update site site-6 relay=true")
	extended := applyText(t, base, "update site site-4 relay=true")
	siteCounts := map[mesh.SiteID]int{}
	for site := range base.Sites() {
		relays := base.HomeRelays(site.ID)
		first, second := base.Site(relays[0]), base.Site(relays[1])
		if first.RegionID == second.RegionID || slices.Contains(relays, site.ID) ||
			(!site.Relay && site.RegionID <= 3 && first.RegionID != site.RegionID) {
			t.Errorf("site %d: home relays %v, expected a local relay if one exists, and one in another region", site.ID, relays)
		}
		if next := extended.HomeRelays(site.ID); !slices.Equal(next, relays) && !slices.Contains(next, 4) {
			t.Errorf("site %d: adding relay 4 changed the home relays from %v to %v", site.ID, relays, next)
		}
		siteCounts[first.ID]++
		siteCounts[second.ID]++
	}
	for _, relay := range base.Relays() {
		if siteCounts[relay] < 50 {
			t.Errorf("relay %d is home to %d sites, expected at least half the mean of 100", relay, siteCounts[relay])
		}
	}
	single := applyText(t, configtest.New(t, 5), "update site site-2 relay=false")
	if own, other := single.HomeRelays(1), single.HomeRelays(2); len(own) != 0 || !slices.Equal(other, []mesh.SiteID{1}) {
		t.Errorf("with one relay: home relays %v and %v, expected [] and [1]", own, other)
	}
}

func TestPermittedPathsFollowNetworksAndPolicy(t *testing.T) {
	base := applyText(t, newTestConfig(t), "update site site-6 !uplinks.mpls")
	for changes, expectedCount := range map[string]int{
		"allow_relay=false": 4, "transports=private": 0, "transports=broadband": 1 + 2*1, "transports=private,broadband": 1 + 2*2, "": 4 + 2*4*5,
	} {
		version := applyText(t, base, "set policy web "+changes)
		paths := slices.Collect(version.PermittedPaths(6, 7, version.Policies.ByName("web")))
		if len(paths) != expectedCount {
			t.Errorf("%q: %d paths, expected %d", changes, len(paths), expectedCount)
		}
		reduced := applyText(t, version, "set site site-1 relay=false; set site site-7 !uplinks.lte")
		for _, path := range paths {
			if !version.HasPath(6, path) || reduced.HasPath(6, path) != (path.Relay != 1 && path.Remote != 2) {
				t.Errorf("%q: path %+v must exist exactly while its relay and its uplinks do", changes, path)
			}
		}
	}
}

func TestDownloadCapacitySurvivesSnapshot(t *testing.T) {
	base := configtest.New(t, 5)
	operation := configtest.NewOperation(t, config.ActionUpdate, config.KindSite, "site-5", "uplinks.isp.download_capacity=50Mbit")
	next := configtest.Apply(t, base, operation)
	decoded, err := config.DecodeSnapshot(next.EncodeSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	if actual := decoded.Site(5).Uplinks[1].DownloadCapacity; actual.String() != "50Mbit" || decoded.Digest() != next.Digest() {
		t.Errorf("download capacity %v and digest %v, expected 50Mbit and %v", actual, decoded.Digest(), next.Digest())
	}
	older := *base
	older.FeatureLevel = 3
	if err := older.CheckFieldLevels(&config.Edit{Operations: []config.Operation{operation}}); err == nil {
		t.Error("feature level 3 accepts download_capacity, expected an error")
	}
}
