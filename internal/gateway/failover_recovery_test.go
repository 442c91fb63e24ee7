package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRegionEditsDoNotRestartFailureDetection(t *testing.T) {
	f, id := newTwoPathFixture(t, 4, 10*time.Millisecond)
	f.startDwellTime(id)
	f.RunFor(3 * time.Second)
	failUplinks(f.source, isp)
	deadline := f.Now.Add(mesh.MaxFailoverTime)
	for _, site := range []string{"site-6", "site-7"} {
		f.RunFor(800 * time.Millisecond)
		f.submitEdit("update site " + site + " region=region-4")
	}
	f.RunFor(deadline.Sub(f.Now))
	f.expectDecision(id, mpls, mesh.ReasonPathFailed)
}

func TestDefaultOrderWaitsForTunnelsOfSiteThatFirstAnswersAfterOutage(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, mpls, isp, lte)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(time.Second)
	failUplinks(f.target, mpls)
	f.waitUntil(2*time.Second, "an answer", f.source.Prober().FindPeer(toTarget.Site).IsReachable)
	f.RunFor(600 * time.Millisecond)
	failUplinks(f.target)
	f.RunFor(time.Second)
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}

func TestShortPausesDoNotCountTowardMoveToDefaultPath(t *testing.T) {
	const pauseDuration, pauseCount = 600 * time.Millisecond, 4
	f, id := newTwoPathFixture(t, 4, 10*time.Millisecond)
	f.startDwellTime(id)
	f.source.Impairments[mpls] = addDelay(50 * time.Millisecond)
	f.RunFor(mesh.MinDwellTime)
	failUplinks(f.target, mpls, isp, lte)
	expectedTime := f.Now.Add(mesh.MaxMeasurementAge + pauseCount*pauseDuration)
	for range pauseCount {
		f.RunFor(1500 * time.Millisecond)
		f.source.IsPaused = true
		f.RunFor(pauseDuration)
		f.source.IsPaused = false
	}
	f.RunFor(expectedTime.Sub(f.Now) - 200*time.Millisecond)
	f.expectDecision(id, isp, mesh.ReasonPathFailed)
	f.RunFor(3 * time.Second)
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}

// The relay returns in time to report a leg, but the first round trip through it ends after the failover delay.
func TestSiteChangeWaitsForFirstTestThroughRelayThatHasReturned(t *testing.T) {
	for _, returnTime := range []time.Duration{2500 * time.Millisecond, 2700 * time.Millisecond} {
		f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = site.Name == "site-3" }))
		id, relay := f.openSettledFlow(toService, "voice"), f.Nodes[2]
		site, delay := f.decisions[id].Path.Site, addDelay(60*time.Millisecond)
		relay.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
		f.RunFor(3 * time.Second)
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.Nodes[site-1]: true, relay: true}
		f.RunFor(returnTime)
		delete(f.source.IsCutOffFrom, relay)
		f.RunFor(4 * time.Second)
		if path := f.decisions[id].Path; path.Site != site {
			t.Errorf("relay returned after %v: path %+v, expected site %d", returnTime, path, site)
		}
	}
}

// Packets that the relay released at once would look like a queue, which is no failure.
func TestFailureDuringPauseOfRelayIsLeftInTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		leadTime time.Duration // from the failure to the end of the pause
		fail     func(f *fixture, path mesh.Path)
	}{
		"inbound":  {350 * time.Millisecond, func(f *fixture, path mesh.Path) { f.target.Impairments[path.Remote] = dropOneWay(true, 0) }},
		"outbound": {200 * time.Millisecond, func(f *fixture, path mesh.Path) { f.source.Impairments[path.Local] = dropOneWay(true, 0) }},
	} {
		for _, pauseDuration := range []time.Duration{500, 850, 1200, 1550, 1900, 2000} {
			pauseDuration *= time.Millisecond
			f := newFixture(t)
			id := f.openFlow(toTarget, "default")
			f.RunFor(2 * time.Second)
			f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
			f.expectFailover(id)
			f.RunFor(3 * time.Second)
			path := f.decisions[id].Path
			relay := f.Nodes[path.Relay-1]
			relay.IsPaused = true
			f.RunFor(pauseDuration - testCase.leadTime)
			testCase.fail(f, path)
			f.RunFor(testCase.leadTime)
			relay.IsPaused = false
			f.RunFor(mesh.MaxFailoverTime - pauseDuration)
			if f.decisions[id].Path == path {
				t.Errorf("%s, pause of %v: the flow is on %+v 3 s after it stopped delivering", name, pauseDuration, path)
			}
		}
	}
}
