package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// newServiceFixture returns a fixture with one flow to the service at site 1, which is nearer than site 2.
func newServiceFixture(t *testing.T) (*fixture, flow.ID) {
	f := newFixture(t)
	f.Nodes[1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(20 * time.Millisecond), addDelay(20 * time.Millisecond)}
	f.RunFor(mesh.MaxMeasurementAge)
	return f, f.openSettledFlow(toService, "voice")
}

func TestServiceStateSelectsSite(t *testing.T) {
	for name, testCase := range map[string]struct {
		states                                   [2]mesh.ServiceState
		expectedNewSite, expectedEstablishedSite mesh.SiteID
	}{
		"available":               {[2]mesh.ServiceState{}, 1, 1},
		"draining":                {[2]mesh.ServiceState{mesh.ServiceDraining}, 2, 1},
		"unhealthy":               {[2]mesh.ServiceState{mesh.ServiceUnhealthy}, 2, 2},
		"unroutable":              {[2]mesh.ServiceState{mesh.ServiceUnroutable}, 2, 2},
		"all unhealthy":           {[2]mesh.ServiceState{mesh.ServiceUnhealthy, mesh.ServiceUnhealthy}, 1, 1},
		"unroutable or unhealthy": {[2]mesh.ServiceState{mesh.ServiceUnroutable, mesh.ServiceUnhealthy}, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, established := newServiceFixture(t)
			for index, state := range testCase.states {
				f.Nodes[index].SetServiceState(f.Now, toService.Service, state)
			}
			f.RunFor(1500 * time.Millisecond)
			if site := f.decisions[established].Path.Site; site != testCase.expectedEstablishedSite {
				t.Errorf("the established flow is at site %d, expected %d", site, testCase.expectedEstablishedSite)
			}
			if site := f.decisions[f.openFlow(toService, "voice")].Path.Site; site != testCase.expectedNewSite {
				t.Errorf("a new flow is at site %d, expected %d", site, testCase.expectedNewSite)
			}
		})
	}
}

func TestPauseShorterThanFailoverDelayKeepsServiceSite(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, time.Second, 2800 * time.Millisecond} {
		f, established := newServiceFixture(t)
		f.Nodes[0].IsPaused = true
		f.RunFor(duration)
		f.Nodes[0].IsPaused = false
		f.RunFor(5 * time.Second)
		if site := f.decisions[established].Path.Site; site != 1 {
			t.Errorf("after a pause of %v the flow is at site %d, expected 1", duration, site)
		}
	}
}

// The requests of the last 500 ms before the pause wait in the site's buffer, so it has been silent to them for longer than it was unreachable.
func TestRiseInDelayBeforeAPauseDoesNotShortenTheFailoverDelay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		f, established := newServiceFixture(t)
		slow := delayOneWay(false, delay)
		f.Nodes[0].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{slow, slow, slow}
		f.RunFor(delay)
		f.Nodes[0].IsPaused = true
		f.RunFor(2700 * time.Millisecond)
		if site := f.decisions[established].Path.Site; site != 1 {
			t.Errorf("delay %v: the flow is at site %d after 2.7 s of its site's pause, expected 1", delay, site)
		}
	}
}

func TestShortFailoverDelayAppliesToASiteThatOnlySends(t *testing.T) {
	t.Parallel()
	f, established := newServiceFixture(t)
	f.applyEdit("update service service-1 failover_delay=1s")
	dropInbound := dropOneWay(false, 0)
	f.Nodes[0].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{dropInbound, dropInbound, dropInbound}
	f.waitUntil(2200*time.Millisecond, "the change of site", func() bool { return f.decisions[established].Path.Site == 2 })
}

// checkFailoverDelayAfterRelayedPath returns an error if a flow leaves its site too early. failTunnels
// leaves only a relayed path to that site, which fails a little later, perhaps before the search has found it.
func checkFailoverDelayAfterRelayedPath(t *testing.T, relayCount int, failTunnels func(f *fixture, site *gatewaytest.Node)) error {
	inventory := configtest.NewInventory(7)
	for index := range relayCount {
		inventory.Sites[index].Relay = true
	}
	for lag := 200 * time.Millisecond; lag <= 800*time.Millisecond; lag += 50 * time.Millisecond {
		f := newFixtureWithInventory(t, inventory)
		f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
		id := f.openSettledFlow(toService, "default")
		site := f.Nodes[f.decisions[id].Path.Site-1]
		failTunnels(f, site)
		f.RunFor(lag)
		failUplinks(site, mpls, isp, lte)
		failureTime := f.Now
		f.waitUntil(2*config.DefaultFailoverDelay, "the change of site", func() bool { return f.decisions[id].Path.Site != site.Site.ID })
		if duration := f.Now.Sub(failureTime); duration < config.DefaultFailoverDelay {
			return fmt.Errorf("the flow left its site %v after a relayed path of %v had failed, expected %v", duration, lag, config.DefaultFailoverDelay)
		}
	}
	return nil
}

func TestFailureOfTheLocalUplinkDoesNotStartTheFailoverDelay(t *testing.T) {
	t.Parallel()
	err := checkFailoverDelayAfterRelayedPath(t, 2, func(f *fixture, site *gatewaytest.Node) {
		failUplinks(f.source, mpls, isp)
		failUplinks(site, isp, lte)
	})
	if err != nil {
		t.Error(err)
	}
}

// The only relay that still reaches the site is a home relay of neither end.
func TestRelayedPathThatBrieflyOutlastsTheTunnelsIsExpectedToGoUnnoticed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1020, checkFailoverDelayAfterRelayedPath(t, config.ReplicaCount, func(f *fixture, site *gatewaytest.Node) {
		active := f.source.Config()
		homeRelays := slices.Concat(active.HomeRelays(f.source.Site.ID), active.HomeRelays(site.Site.ID), []mesh.SiteID{site.Site.ID})
		relay := active.Relays()[slices.IndexFunc(active.Relays(), func(id mesh.SiteID) bool { return !slices.Contains(homeRelays, id) })]
		site.IsCutOffFrom = make(map[*gatewaytest.Node]bool)
		for _, node := range f.Nodes {
			site.IsCutOffFrom[node] = node.Site.ID != relay && node != f.source
		}
		delay := addDelay(100 * time.Millisecond)
		f.Nodes[relay-1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
		f.RunFor(mesh.MaxMeasurementAge)
		site.IsCutOffFrom[f.source] = true
	}))
}
