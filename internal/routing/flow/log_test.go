package flow

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func (s testStorage) AppendFile(name string, offset int, data []byte) error {
	if s.site.isDiskFull && len(data) > 0 {
		return syscall.ENOSPC
	}
	return s.Memory.AppendFile(name, offset, data)
}

func (s testStorage) ReplaceFile(name string, data []byte) error {
	if s.site.isDiskFull {
		return syscall.ENOSPC
	}
	return s.Memory.ReplaceFile(name, data)
}

// newLoggingNetwork returns a network in which owner has a log. The service is at site and at one other.
func newLoggingNetwork(t *testing.T) (network *testNetwork, site, owner *testSite) {
	network, site, _, owner = newTestNetwork(t, 1)
	owner.hasLog = true
	owner.createTable(network.now.Add(-time.Minute))
	network.runFor(time.Second)
	return network, site, owner
}

// jobQueue is an executor that never stalls.
type jobQueue []func(now mesh.Time)

func (q *jobQueue) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	*q = append(*q, func(now mesh.Time) { onDone(now, job()) })
}

func (q *jobQueue) runAll(now mesh.Time) {
	for ; len(*q) > 0; *q = (*q)[1:] {
		(*q)[0](now)
	}
}

func TestRuntimeCopyOutlastsACrashWhileTheDiskFails(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		network, site, owner := newLoggingNetwork(t)
		owner.runtimeStorage = store.NewMemory()
		owner.createTable(network.now.Add(-time.Minute))
		closedID := owner.openSettledFlow(site)
		network.partition()
		owner.isDiskFull, owner.isDiskStalled = isFull, !isFull
		owner.placeFlow(owner.newRequest(site)) // Later waits do not include the disk.
		owner.closeID(closedID)
		owner.awaitAnswer()
		placedID := owner.placeFlow(owner.newServiceRequest(2)).ID
		owner.restart(true)
		expectEqual(t, "the tuple is known", owner.summary.previous.hasTuple(NewTupleKey(owner.newServiceRequest(2).Tuple)), true)
		network.heal()
		network.runFor(RestoreWindow)
		expectEqual(t, "the placed flow is restored", owner.Find(placedID) != nil, true)
		expectEqual(t, "the closed flow is restored", owner.Find(closedID) != nil, false)
		network.checkSymmetry()
	}
}

// stepUntil completes one disk job per wake-up of s, and none once isDone returns true. A restart then loses the others.
func (s *testSite) stepUntil(isDone func() bool) {
	for deadline := s.network.now.Add(logTimeout + time.Millisecond); ; s.network.now = s.network.now.Add(time.Millisecond) {
		if s.Advance(s.network.now); isDone() {
			return
		}
		if s.network.now >= deadline {
			s.network.tb.Fatalf("the wait exceeds logTimeout (%v)", logTimeout)
		}
		s.runtimeJobs.runAll(s.network.now)
		if len(s.jobs) > 0 && !s.isDiskStalled {
			s.jobs[0](s.network.now)
			s.jobs = s.jobs[1:]
		}
	}
}

// placeFlow returns at the instant of the flow's placement.
func (s *testSite) placeFlow(request Request) Info {
	id := s.openFlow(request).ID
	s.stepUntil(func() bool { return s.PendingCount() == 0 })
	return s.Find(id).Info()
}

// awaitAnswer returns at the instant at which the Flow API would answer a close.
func (s *testSite) awaitAnswer() {
	isAnswered := false
	s.AwaitLog(s.network.now, func() { isAnswered = true })
	s.stepUntil(func() bool { return isAnswered })
}

func (s *testSite) newServiceRequest(port uint16) Request {
	request := s.newTupleRequest(s, port)
	request.Destination, request.Tuple.Destination = mesh.Destination{Service: testService}, netip.MustParseAddrPort("192.0.2.1:443")
	return request
}

// runForEachRestart runs test for each sequence of restarts that keeps the disk.
func runForEachRestart(t *testing.T, test func(t *testing.T, restartOwner func(*testSite))) {
	for name, restartOwner := range map[string]func(*testSite){
		"crash": func(owner *testSite) { owner.restart(true) }, "power cut": (*testSite).reboot,
		"four power cuts": func(owner *testSite) {
			for jobCount := range 3 {
				owner.reboot()
				owner.Advance(owner.network.now)
				owner.jobs = owner.jobs[:min(jobCount, len(owner.jobs))]
				owner.runJobs()
			}
			owner.reboot()
		},
	} {
		t.Run(name, func(t *testing.T) { test(t, restartOwner) })
	}
}

func TestAnsweredCloseOutlastsARestart(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		expectNoError(t, checkAnsweredClose(t, false, restartOwner))
	})
}

func TestCloseOnAStalledDiskOutlastsAReboot(t *testing.T) {
	knownbug.ExpectFailure(t, 302, checkAnsweredClose(t, true, (*testSite).reboot))
}

func checkAnsweredClose(t *testing.T, isDiskStalled bool, restartOwner func(*testSite)) error {
	network, site, owner := newLoggingNetwork(t)
	keptID, closedID := owner.placeFlow(owner.newRequest(site)).ID, owner.openSettledFlow(site)
	network.partition()
	owner.isDiskStalled = isDiskStalled
	owner.closeID(closedID)
	owner.awaitAnswer()
	restartOwner(owner)
	owner.isDiskStalled = false
	network.heal()
	network.runFor(2 * time.Second)
	network.checkSymmetry()
	if owner.Find(keptID) == nil || owner.Find(closedID) != nil {
		return fmt.Errorf("the flows are %+v, expected only %d", owner.listFlows(), keptID)
	}
	return nil
}

func TestEveryPlacedFlowOutlastsARestart(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		network, site, owner := newLoggingNetwork(t)
		network.partition()
		for port := range uint16(maxUnboundFlows + 100) {
			owner.openFlow(owner.newTupleRequest(site, 2+port))
		}
		owner.placeFlow(owner.newServiceRequest(1))
		expectedFlows := owner.listFlows()
		restartOwner(owner)
		network.heal()
		network.runFor(RestoreWindow)
		network.checkSymmetry()
		expectEqual(t, "flow count", owner.OwnedCount(), len(expectedFlows))
		for _, expected := range expectedFlows {
			restored := owner.Find(expected.ID).Info()
			expected.Decision.Time = restored.Decision.Time
			expectEqual(t, "restored flow", restored, expected)
		}
	})
}

func TestFlowPlacedOnAStalledDiskOutlastsAReboot(t *testing.T) {
	network, site, owner := newLoggingNetwork(t)
	network.partition()
	owner.isDiskStalled = true
	id := owner.placeFlow(owner.newRequest(site)).ID
	owner.reboot()
	owner.isDiskStalled = false
	network.heal()
	network.runFor(RestoreWindow)
	var violation error
	if owner.Find(id) == nil {
		violation = fmt.Errorf("flow %d was not restored", id)
	}
	knownbug.ExpectFailure(t, 303, violation)
}

func TestRestartWaitsForTheSiteOfTheNewestTuple(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		for _, age := range []time.Duration{0, 5 * time.Second, 15 * time.Second} {
			network, site, owner := newLoggingNetwork(t)
			owner.placeFlow(owner.newServiceRequest(1))
			network.runFor(tickInterval)
			owner.placeFlow(owner.newServiceRequest(2))
			if age > 0 {
				network.runFor(age)
			}
			site.isPaused = true
			restartOwner(owner)
			id := owner.openFlow(owner.newServiceRequest(2)).ID
			network.runFor(restoreTimeout + logTimeout)
			expectEqual(t, fmt.Sprint("state of a tuple of age ", age), owner.Find(id).state, statePending)
		}
	})
}

func TestReplacedFlowDoesNotReturnAfterASecondRestart(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		network, site, owner := newLoggingNetwork(t)
		owner.openSettledFlow(site)
		site.isPaused = true
		owner.restart(true)
		replacementID := owner.openSettledFlow(site)
		network.runFor(5 * time.Second)
		owner.closeID(replacementID)
		owner.awaitAnswer()
		restartOwner(owner)
		site.isPaused = false
		network.runFor(5 * time.Second)
		expectEqual(t, "flow count", owner.OwnedCount(), 0)

		laterID := owner.openSettledFlow(site)
		restartOwner(owner)
		network.runFor(time.Second)
		expectEqual(t, "restored later flow with that tuple", owner.getOnlyEvent(EventRestored).ID, laterID)
		network.checkSymmetry()
	})
}

func checkForeignTupleWithoutProof(t *testing.T, restartOwner func(*testSite)) error {
	network, site, owner := newLoggingNetwork(t)
	request := owner.newTupleRequest(network.getSite(2), 1)
	request.Destination.Site = site.id
	expected := owner.placeFlow(request)
	for range 2 {
		network.runFor(time.Second)
		clear(site.peerBySite[owner.id].tupleProofs) // A change of the owner's key voids them.
		restartOwner(owner)
	}
	network.runFor(time.Second)
	if tuple := owner.Find(expected.ID).Info().Tuple; tuple != expected.Tuple {
		return fmt.Errorf("the restored tuple is %v, expected %v", tuple.FiveTuple(), request.Tuple)
	}
	return nil
}

func TestTupleWithAnotherDestinationReturnsWithoutItsProof(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		expectNoError(t, checkForeignTupleWithoutProof(t, restartOwner))
	})
	knownbug.ExpectFailure(t, 85, checkForeignTupleWithoutProof(t, (*testSite).restartWithEmptyDisk))
}

func TestFailingDiskDelaysOnlyTheFirstPlacement(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		_, site, owner := newLoggingNetwork(t)
		owner.isDiskFull, owner.isDiskStalled = isFull, !isFull
		owner.placeFlow(owner.newRequest(site))
		expectEqual(t, "reason of the next open", owner.openFlow(owner.newRequest(site)).Decision.Reason, mesh.ReasonWithinSLA)
	}
}

// A decision may start the tests that make the next one wait, so a flow that was logged for each would never be placed.
func TestLoggedFlowTakesItsNextDecisionAtOnce(t *testing.T) {
	network, site, owner := newLoggingNetwork(t)
	id := owner.openFlow(owner.newRequest(site)).ID
	owner.placementReason = mesh.ReasonPending
	network.runFor(time.Second)
	owner.placementReason, owner.placementUplink = mesh.ReasonWithinSLA, 1
	owner.RetryPending(network.now)
	expectEqual(t, "path", owner.Find(id).path, newPath(site.id, 1))
}

func TestLogThatMissedADeletionRestoresNoFlow(t *testing.T) {
	network, site, owner := newLoggingNetwork(t)
	id := owner.placeFlow(owner.newRequest(site)).ID
	owner.isDiskFull = true
	network.runFor(time.Second)
	owner.closeID(id)
	network.runFor(time.Second)
	owner.reboot()
	network.runFor(RestoreWindow)
	expectEqual(t, "flow count", owner.OwnedCount(), 0)

	owner.isDiskFull = false
	network.runFor(maintenanceInterval)
	network.partition()
	id = owner.placeFlow(owner.newRequest(site)).ID
	owner.reboot()
	network.heal()
	network.runFor(RestoreWindow)
	expectEqual(t, "restored flow once the disk has space", owner.getOnlyEvent(EventRestored).ID, id)
}

// checkObsoleteLog puts back the log of a flow's placement after both ends have closed that flow, as a read-only disk or a copy would.
func checkObsoleteLog(t *testing.T, restartOwner func(*testSite)) error {
	network, site, owner := newLoggingNetwork(t)
	id := owner.placeFlow(owner.newRequest(site)).ID
	obsolete, _ := owner.storage.ReadFile(LogFileName)
	owner.isDiskFull = true
	network.runFor(time.Second)
	owner.closeID(id)
	network.runFor(2 * maintenanceInterval)
	expectNoError(t, owner.storage.ReplaceFile(LogFileName, obsolete))
	owner.isDiskFull = false
	restartOwner(owner)
	network.runFor(RestoreWindow)
	if owner.Find(id) != nil {
		return fmt.Errorf("flow %d was restored after its close", id)
	}
	return nil
}

func TestObsoleteLogRestoresNoFlow(t *testing.T) {
	expectNoError(t, checkObsoleteLog(t, func(owner *testSite) { owner.restart(true) }))
	knownbug.ExpectFailure(t, 490, checkObsoleteLog(t, (*testSite).reboot))
}

func TestLogKeepsNoEntryOfAFlowThatHasEnded(t *testing.T) {
	network, site, owner := newLoggingNetwork(t)
	for round := range 24 {
		if round%8 == 3 {
			owner.reboot()
		}
		for port := range uint16(1000) {
			request := owner.newServiceRequest(port)
			if port%2 == 0 {
				request = owner.newTupleRequest(network.getSite(2), port)
				request.Destination.Site = site.id
			}
			request.Lease.Duration = time.Second
			if info := owner.openFlow(request); port%10 < 2 {
				owner.closeID(info.ID)
			}
		}
		network.runFor(time.Duration(round%4) * time.Second)
	}
	network.runFor(maxRestoreDelay + maintenanceInterval)
	entries, err := owner.log.writers[0].file.readEntries()
	expectNoError(t, err)
	maps.DeleteFunc(entries, func(key logKey, _ []byte) bool { return key.kind == logBoot })
	expectEqual(t, "entry count", len(entries), 0)
}

func TestCompactionKeepsTheEntriesOfTheLog(t *testing.T) {
	_, _, owner := newLoggingNetwork(t)
	file, value := owner.log.writers[0].file, make([]byte, minLogCompactionSize/8)
	for id := range ID(100) {
		expectNoError(t, file.writeChanges(appendLogChange(appendLogChange(nil, logClose, id+1, value), logClose|logDeletionFlag, id, nil), false))
	}
	entries, _ := file.readEntries()
	data, _ := owner.storage.ReadFile(LogFileName)
	if keys := entries.listKeys(); len(keys) != 2 || keys[1] != (logKey{logClose, 100}) || len(data) > 2*minLogCompactionSize {
		t.Errorf("the log has the keys %v in %d bytes, expected the boot and the last close in at most %d", keys, len(data), 2*minLogCompactionSize)
	}
}

func FuzzLoadLogEntries(f *testing.F) {
	f.Add(appendLogChange(appendLogChange(nil, logUnbound, 9, testSummary.unboundRecords[0].appendBytes(nil)), logServiceTuple, 9, []byte{1, 2, 3, 4}))
	f.Fuzz(func(t *testing.T, changes []byte) {
		expected, actual := make(logEntries), make(logEntries)
		table := Table{restart: newRestartState(), deletedServiceNames: make(map[mesh.ServiceID]string)}
		table.loadLog(0, nil)
		expected.applyChanges(changes)
		actual.applyChanges(expected.encode())
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("decoded %v, expected %v", actual, expected)
		}
		for key, value := range actual {
			table.loadLogEntry(key, value)
		}
	})
}

func TestFlowFollowsARecreatedServiceWithoutTheFirstLog(t *testing.T) {
	for name, isRecreatedFirst := range map[string]bool{"lost disk after the creation": true, "failed write before it": false} {
		network, _, owner := newLoggingNetwork(t)
		applyEdit := func(edit string) {
			network.config = configtest.ApplyText(t, network.config, edit)
			owner.SetConfig(network.now, network.config)
			network.runFor(3 * time.Second)
		}
		const creation = "create service service-1 sites=site-1 prefixes=172.16.0.0/24"
		id := owner.placeFlow(owner.newServiceRequest(1)).ID
		owner.isDiskFull = !isRecreatedFirst
		applyEdit("delete service service-1")
		if owner.isDiskFull = false; isRecreatedFirst {
			applyEdit(creation)
			owner.restartWithEmptyDisk()
		} else {
			network.runFor(maintenanceInterval)
			owner.restart(true)
			applyEdit(creation)
		}
		network.runFor(RestoreWindow)
		expectEqual(t, "service after a "+name, owner.Find(id).Info().Service, network.config.ServiceByName("service-1").ID)
	}
}

// checkServiceAfterLostDisk deletes a service at one gateway, and creates it again after the owner has lost its disk.
func checkServiceAfterLostDisk(t *testing.T, selectGateway func(site, owner *testSite) *testSite) error {
	network, site, owner := newLoggingNetwork(t)
	request := owner.newServiceRequest(1)
	overridingID := owner.placeFlow(request).ID
	request.Tuple.Destination = netip.MustParseAddrPort("172.16.0.2:443")
	id := owner.placeFlow(request).ID
	request.Tuple = policy.FiveTuple{}
	withoutTupleID := owner.placeFlow(request).ID
	network.config = configtest.ApplyText(t, network.config, "delete service service-1")
	if gateway := selectGateway(site, owner); gateway != nil {
		gateway.SetConfig(network.now, network.config)
	}
	network.runFor(time.Second)
	owner.restartWithEmptyDisk()
	network.runFor(RestoreWindow)
	next := configtest.ApplyText(t, network.config, "create service other sites=site-1 prefixes=172.17.0.0/24")
	owner.SetConfig(network.now, configtest.ApplyText(t, next, "create service Service-1 sites=site-1 prefixes=172.16.0.0/24"))
	network.runFor(RestoreWindow)
	expected := owner.config.ServiceByName("service-1").ID
	expectEqual(t, "service of the flow to its address", owner.Find(id).Info().Service, expected)
	for _, id := range []ID{overridingID, withoutTupleID} {
		if service := owner.Find(id).Info().Service; service != expected {
			return fmt.Errorf("flow %d, without the service's address, has the service %d, expected %d", id, service, expected)
		}
	}
	network.checkSymmetry()
	return nil
}

func TestFlowFollowsAServiceThatWasDeletedWhenItsDiskWasLost(t *testing.T) {
	selectOwner, selectSite := func(_, owner *testSite) *testSite { return owner }, func(site, _ *testSite) *testSite { return site }
	if err := errors.Join(checkServiceAfterLostDisk(t, selectOwner), checkServiceAfterLostDisk(t, selectSite)); err != nil {
		t.Error(err)
	}
	// A nil gateway stands for a deletion that neither end has seen.
	knownbug.ExpectFailure(t, 410, checkServiceAfterLostDisk(t, func(_, _ *testSite) *testSite { return nil }))
}

func TestClosedTupleIsNotRecordedUnlessAnEarlierFlowMayReturn(t *testing.T) {
	for name, restartOwner := range map[string]func(owner *testSite){
		"a reboot, with a silent site that had no flow": func(owner *testSite) {
			owner.network.getSite(2).isPaused = true
			owner.reboot()
		},
		"a lost disk, with every site answering": (*testSite).restartWithEmptyDisk,
	} {
		network, _, owner := newLoggingNetwork(t)
		restartOwner(owner)
		id := owner.openFlow(owner.newServiceRequest(1)).ID
		network.runFor(5 * time.Second)
		owner.closeID(id)
		expectEqual(t, "closed tuple count after "+name, len(owner.Table.restart.closedTuples), 0)
	}
}

func TestReplacementOutlastsASecondRestartOfAnIsolatedOwner(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		for _, isFirstFlowBound := range []bool{true, false} {
			network, site, owner := newLoggingNetwork(t)
			request := owner.newTupleRequest(site, 1)
			if owner.placeFlow(request); isFirstFlowBound {
				network.runFor(time.Second)
			}
			network.partition()
			var id ID
			for range 2 {
				owner.restart(true)
				id = owner.openFlow(request).ID
				network.runFor(5 * time.Second)
				expectEqual(t, "state of the replacement", owner.Find(id).state, statePlaced)
			}
			restartOwner(owner)
			network.heal()
			network.runFor(RestoreWindow)
			expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).ID, id)
			expectEqual(t, "the replacement is within a dwell time", owner.Find(id).DwellEnd() > network.now, true)
			network.checkSymmetry()
		}
	})
}

func TestReplacementAtAnotherSiteOutlastsASecondRestart(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		for _, isReplacementFirst := range []bool{false, true} {
			network, site, owner := newLoggingNetwork(t)
			request, otherSite := owner.newServiceRequest(1), network.getSite(2)
			owner.placeFlow(request)
			network.runFor(time.Second)
			site.isPaused = true
			owner.restart(true)
			request.FormerSite = otherSite.id
			id := owner.openFlow(request).ID
			network.runFor(5 * time.Second)
			expectEqual(t, "bindings at the other site", otherSite.InboundCount(), 1)
			restartOwner(owner)
			site.isPaused, otherSite.isPaused = isReplacementFirst, !isReplacementFirst
			network.runFor(time.Second)
			site.isPaused, otherSite.isPaused = false, false
			network.runFor(RestoreWindow)
			expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).ID, id)
			expectEqual(t, "the replacement is within a dwell time", owner.Find(id).DwellEnd() > network.now, true)
			network.checkSymmetry()
		}
	})
}

func TestOpenThatWasLoggedButNotPlacedReplacesNoFlow(t *testing.T) {
	runForEachRestart(t, func(t *testing.T, restartOwner func(*testSite)) {
		network, site, owner := newLoggingNetwork(t)
		id := owner.openSettledFlow(site)
		request := Request{Destination: mesh.Destination{Site: site.id}, Policy: owner.config.Policies.Default()}
		request.Tuple = owner.Find(id).Info().Tuple.FiveTuple()
		network.partition()
		owner.restart(true)
		pending := owner.Find(owner.openFlow(request).ID)
		network.runFor(restoreTimeout - tickInterval)
		network.now = network.now.Add(tickInterval)
		owner.RetryPending(network.now)
		owner.placementReason = mesh.ReasonPending
		network.runFor(time.Second)
		expectEqual(t, "the open is logged and pending", pending.hasFlag(flagLogHasRecord) && pending.state == statePending, true)
		network.heal()
		for deadline := network.now.Add(time.Second); owner.Find(id) == nil && network.now < deadline; {
			network.runFor(tickInterval)
		}
		expectEqual(t, "ID that the open returned", owner.getOnlyEvent(EventDecided).ID, id)
		owner.placementReason = mesh.ReasonWithinSLA
		restartOwner(owner)
		network.runFor(RestoreWindow)
		expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).ID, id)
	})
}
