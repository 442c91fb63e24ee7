package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// The source has only its cellular uplink, and no tunnel to the one relay that still reaches the target.
func TestFailoverFromCellularIsExpectedToFindAnotherRelayLate(t *testing.T) {
	t.Parallel()
	const siteCount, firstRelayIndex, relayCount = 150, 7, 13 // too many for a search to ask every relay
	inventory := configtest.NewInventory(siteCount)
	for index := range relayCount {
		inventory.Sites[firstRelayIndex+index].Relay = true
	}
	f := newFixtureWithInventory(t, inventory)
	f.source.Impairments[lte] = addDelay(190 * time.Millisecond)
	failUplinks(f.source, mpls, isp)
	id := f.openFlow(toTarget, "default")
	f.RunFor(2 * time.Second)
	active := f.source.Config()
	relays, homeRelays := active.Relays(), slices.Concat(active.HomeRelays(6), active.HomeRelays(toTarget.Site))
	relay := relays[slices.IndexFunc(relays, func(site mesh.SiteID) bool { return !slices.Contains(homeRelays, site) })]
	f.target.IsCutOffFrom = make(map[*gatewaytest.Node]bool)
	for index, node := range f.Nodes {
		f.target.IsCutOffFrom[node] = mesh.SiteID(index+1) != relay
	}
	f.RunFor(mesh.MaxFailoverTime)
	var violation error
	if path := f.decisions[id].Path; path.Relay != relay {
		violation = fmt.Errorf("the flow is on %+v after 3 s, expected relay %d", path, relay)
	}
	f.waitUntil(time.Minute, "the move to that relay", func() bool { return f.decisions[id].Path.Relay == relay })
	knownbug.ExpectFailure(t, 469, violation)
}
