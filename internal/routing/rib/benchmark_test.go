package rib_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const largeRouteCount = 100_000

// newSparsePrefix returns a /28 within firstOctet.0.0.0/8 that no other index adjoins.
func newSparsePrefix(firstOctet byte, index int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{firstOctet, byte(index >> 10), byte(index >> 2), byte(index << 6)}), 28)
}

func newLargeSet(routeCount int) rib.Set {
	routes := make([]netip.Prefix, routeCount)
	for index := range routes {
		routes[index] = newSparsePrefix(100, index)
	}
	return rib.NewSet(routes...)
}

// newLargeRIB has largeRouteCount static prefixes at 10,000 sites, and as many learned ones at site 1.
func newLargeRIB(b *testing.B) (*config.Config, *rib.RIB) {
	const siteCount = 10_000
	inventory := configtest.NewInventoryWithAddressSpace(siteCount)
	for index := range inventory.Sites {
		inventory.Sites[index].Prefixes = nil
	}
	for index := range largeRouteCount {
		site := &inventory.Sites[index%siteCount]
		site.Prefixes = append(site.Prefixes, newSparsePrefix(10, index))
	}
	inventory.Sites[0].PermittedPrefixes = []netip.Prefix{netip.MustParsePrefix("100.0.0.0/8")}
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		b.Fatal(err)
	}
	routes := rib.NewForSite(genesis, 0)
	routes.SetAnnouncement(rib.Origin{Site: 1}, newLargeSet(largeRouteCount))
	routes.Commit()
	return genesis, routes
}

func newPrefixEdit(b *testing.B, base *config.Config) *config.Edit {
	prefixes := strings.Trim(strings.ReplaceAll(fmt.Sprint(base.Site(77).Prefixes[1:]), " ", ","), "[]")
	return configtest.SignEdit(b, base, "edit", configtest.ParseOperations(b, "update site site-77 prefixes=10.255.0.0/24,"+prefixes)...)
}

// BenchmarkPrefixEdit measures a gateway's work for an edit that replaces one prefix. The table moves forth and back.
func BenchmarkPrefixEdit(b *testing.B) {
	base, routes := newLargeRIB(b)
	edit := newPrefixEdit(b, base)
	for b.Loop() {
		next, err := base.Apply(edit)
		if err != nil {
			b.Fatal(err)
		}
		routes.SetConfig(next)
		routes.SetConfig(base)
	}
}

// BenchmarkPrefixEditReview measures the additional work of the leader.
func BenchmarkPrefixEditReview(b *testing.B) {
	base, _ := newLargeRIB(b)
	next, _ := base.Apply(newPrefixEdit(b, base))
	for b.Loop() {
		hazard.Detect(base, next)
	}
}

func BenchmarkWithdrawal(b *testing.B) {
	_, routes := newLargeRIB(b)
	sets := [2]rib.Set{newLargeSet(largeRouteCount - 1), newLargeSet(largeRouteCount)}
	for index := 0; b.Loop(); index++ {
		routes.SetAnnouncement(rib.Origin{Site: 1}, sets[index%2])
		routes.Commit()
	}
}

func BenchmarkRebuild(b *testing.B) {
	base, routes := newLargeRIB(b)
	for b.Loop() {
		routes.Preview(base)
	}
}

func BenchmarkLookup(b *testing.B) {
	_, routes := newLargeRIB(b)
	for index := 0; b.Loop(); index++ {
		routes.Table(mesh.DefaultSegment).OwnsAddress(1, newSparsePrefix(100, index*7919%largeRouteCount).Addr())
	}
}
