package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// newCellularSourceFixture returns a flow of a source that has only its cellular uplink, in a mesh with too many relays for a search to ask all.
func newCellularSourceFixture(t *testing.T) (*fixture, flow.ID) {
	t.Helper()
	const siteCount, firstRelayIndex, relayCount = 150, 7, 13
	inventory := configtest.NewInventory(siteCount)
	for index := range relayCount {
		inventory.Sites[firstRelayIndex+index].Relay = true
	}
	f := newFixtureWithInventory(t, inventory)
	f.source.Impairments[lte] = addDelay(190 * time.Millisecond)
	failUplinks(f.source, mpls, isp)
	id := f.openFlow(toTarget, "default")
	f.RunFor(2 * time.Second)
	return f, id
}

// cutOffTargetExceptFrom leaves target connected only to relay.
func (f *fixture) cutOffTargetExceptFrom(relay mesh.SiteID) {
	f.target.IsCutOffFrom = make(map[*gatewaytest.Node]bool)
	for _, node := range f.Nodes {
		f.target.IsCutOffFrom[node] = node.Site.ID != relay
	}
}

// The source has no cellular tunnel to that relay yet.
func TestFailoverFromCellularFindsAHomeRelayOfTheTargetInTime(t *testing.T) {
	t.Parallel()
	f, id := newCellularSourceFixture(t)
	relay := f.source.Config().HomeRelays(toTarget.Site)[0]
	f.cutOffTargetExceptFrom(relay)
	const timeout = mesh.MaxFailoverTime - 500*time.Millisecond // The failure may show one probe interval later.
	f.waitUntil(timeout, "the move to that relay", func() bool { return f.decisions[id].Path.Relay == relay })
}

// checkFailoverThroughOtherRelay returns an error if a flow is late on the relay at index among those that are home relays of neither end.
func checkFailoverThroughOtherRelay(t *testing.T, index int) (violation error) {
	f, id := newCellularSourceFixture(t)
	active := f.source.Config()
	homeRelays := slices.Concat(active.HomeRelays(6), active.HomeRelays(toTarget.Site))
	relay := slices.DeleteFunc(slices.Clone(active.Relays()), func(site mesh.SiteID) bool { return slices.Contains(homeRelays, site) })[index]
	f.cutOffTargetExceptFrom(relay)
	f.RunFor(mesh.MaxFailoverTime)
	if path := f.decisions[id].Path; path.Relay != relay {
		violation = fmt.Errorf("the flow is on %+v after 3 s, expected relay %d", path, relay)
	}
	f.waitUntil(time.Minute, "the move to that relay", func() bool { return f.decisions[id].Path.Relay == relay })
	return violation
}

// Only one relay still reaches the target. The search samples the relays, so it finds some of them in time by chance.
func TestFailoverFromCellularIsExpectedToFindAnotherRelayLate(t *testing.T) {
	t.Parallel()
	var violation error
	for _, index := range []int{5, 10, 0, 3, 8} {
		if violation = checkFailoverThroughOtherRelay(t, index); violation != nil {
			break
		}
	}
	knownbug.ExpectFailure(t, 469, violation)
}
