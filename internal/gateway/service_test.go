package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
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
