package flow

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// checkTupleKeepsSilentSite lets restartOwner restart the owner of a UDP flow to a service, whose site then pauses for just under failoverDelay.
func checkTupleKeepsSilentSite(t *testing.T, failoverDelay time.Duration, restartOwner func(owner *testSite)) error {
	network, other, current, owner := newTestNetwork(t, 1)
	network.config = configtest.ApplyText(t, network.config, fmt.Sprint("update service service-1 failover_delay=", failoverDelay))
	request := owner.restartAfterServiceFailover(other, current)
	network.runFor(5 * time.Second)
	current.isPaused = true
	restartOwner(owner)
	owner.openFlow(request)
	network.runFor(failoverDelay - 500*time.Millisecond)
	current.isPaused = false
	network.runFor(time.Second)
	if site := owner.FindByTuple(request.Tuple).path.Site; site != current.id {
		return fmt.Errorf("the flow is at site %d, expected %d", site, current.id)
	}
	return nil
}

// reboot is a restart that loses the markers.
func (s *testSite) reboot() {
	for _, name := range []string{journalMarkerName, summaryMarkerName, LogFileName + store.SequenceMarkerSuffix} {
		expectNoError(s.network.tb, s.storage.WriteMarker(name, nil))
	}
	s.restart(true)
}

// stopAndReboot is a planned reboot.
func (s *testSite) stopAndReboot() {
	s.FlushSummary(s.network.now)
	s.runJobs()
	s.reboot()
}

func TestRestartKeepsUDPTupleAtItsSilentSite(t *testing.T) {
	for _, failoverDelay := range []time.Duration{4 * time.Second, time.Minute} {
		expectNoError(t, checkTupleKeepsSilentSite(t, failoverDelay, func(owner *testSite) { owner.restart(true) }))
		expectNoError(t, checkTupleKeepsSilentSite(t, failoverDelay, (*testSite).reboot))
	}
}

func TestLostDiskKeepsUDPTupleAtItsSilentSite(t *testing.T) {
	knownbug.ExpectFailure(t, 78, checkTupleKeepsSilentSite(t, 4*time.Second, (*testSite).restartWithEmptyDisk))
}

// isAwaitedAfterRestart opens a tuple just after another, and lets restartOwner restart their owner. It reports
// whether the next open of that tuple waits for over restoreTimeout while the service's site is silent.
func isAwaitedAfterRestart(t *testing.T, restartOwner func(owner *testSite, id ID)) bool {
	network, site, _, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(site, 1)
	request.Destination.Site, request.Destination.Service = 0, testService
	owner.openFlow(request)
	network.runFor(0)
	request.Tuple.Source = netip.AddrPortFrom(request.Tuple.Source.Addr(), 2)
	id := owner.openFlow(request).ID
	network.runFor(tickInterval)
	site.isPaused = true
	restartOwner(owner, id)
	id = owner.openFlow(request).ID
	network.runFor(restoreTimeout + tickInterval)
	return owner.Find(id).state == statePending
}

func TestSummaryFollowsTheOpenTuples(t *testing.T) {
	expectEqual(t, "wait after a crash", isAwaitedAfterRestart(t, func(owner *testSite, _ ID) {
		owner.network.runFor(minSummaryInterval)
		owner.restart(true)
	}), true)
	expectEqual(t, "wait after two crashes", isAwaitedAfterRestart(t, func(owner *testSite, _ ID) {
		owner.network.runFor(minSummaryInterval)
		owner.restart(true)
		owner.openFlow(owner.newRequest(owner.network.getSite(2))) // The summary is written again.
		owner.network.runFor(2 * maintenanceInterval)
		owner.restart(true)
	}), true)
	expectEqual(t, "wait after a reboot", isAwaitedAfterRestart(t, func(owner *testSite, _ ID) {
		owner.network.runFor(summarySyncFactor * minSummaryInterval)
		owner.reboot()
	}), true)
	expectEqual(t, "wait after a planned reboot", isAwaitedAfterRestart(t, func(owner *testSite, _ ID) { owner.stopAndReboot() }), true)
	expectEqual(t, "wait for a closed flow", isAwaitedAfterRestart(t, func(owner *testSite, id ID) {
		owner.closeID(id)
		owner.network.runFor(maintenanceInterval + time.Second)
		owner.restart(true)
	}), false)
}

func TestReopenedTupleWaitsForItsSiteOnceThatHasAPath(t *testing.T) {
	for _, outageDuration := range []time.Duration{3 * time.Second, time.Minute} {
		network, _, site, owner := newTestNetwork(t, 1)
		id := owner.openSettledFlow(site)
		site.isPaused = true
		owner.restart(true)
		request := owner.newTupleRequest(network.getSite(1), 2)
		request.Destination.Site, request.Destination.Service = 0, testService
		owner.openFlow(request) // It waits for site in vain.
		network.runFor(outageDuration)
		owner.openFlow(owner.newTupleRequest(site, 1))
		network.runFor(restoreTimeout / 2)
		site.isPaused = false
		network.runFor(symmetryTimeout)
		expectEqual(t, "ID", owner.FindByTuple(owner.newTupleRequest(site, 1).Tuple).id, id)
	}
}

func TestReopenedTupleWaitsWhileItsSiteReturnsFlows(t *testing.T) {
	const flowCount = 40_000 // over two windows of restore records
	network, site, _, owner := newTestNetwork(t, 1)
	ids := make([]ID, flowCount)
	for port := range ids {
		ids[port] = owner.openFlow(owner.newTupleRequest(site, uint16(port))).ID
	}
	network.runFor(time.Second)
	network.getDelays = func(testMessage) []time.Duration { return []time.Duration{400 * time.Millisecond} }
	owner.restart(true)
	owner.openFlow(owner.newTupleRequest(site, flowCount-1))
	network.runFor(10 * time.Second)
	expectEqual(t, "ID", owner.FindByTuple(owner.newTupleRequest(site, flowCount-1).Tuple).id, ids[flowCount-1])
}
