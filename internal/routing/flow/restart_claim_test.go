package flow

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

func TestFlowThatWasNotFoundIsNotRestored(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	closedID, keptID := owner.openFlow(owner.newRequest(remote)).ID, owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(time.Second)
	network.partition()
	owner.restart(true)
	network.runFor(10 * time.Second)
	expectEqual(t, "ErrNotFound", errors.Is(owner.Close(network.now, closedID), ErrNotFound), true)
	network.heal()
	network.runFor(15 * time.Second)
	expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).ID, keptID)
	network.checkSymmetry()
}

func TestFullTableIsRestoredWhole(t *testing.T) {
	const flowCount = 64
	network, owner, first, second := newTestNetwork(t, 1)
	for range flowCount / 2 {
		owner.openFlow(owner.newRequest(first))
		owner.openFlow(owner.newRequest(second))
	}
	network.runFor(time.Second)
	owner.restart(true)
	owner.maxFlows = flowCount
	network.runFor(symmetryTimeout)
	expectEqual(t, "restored flow count", owner.OwnedCount(), flowCount)
}

func TestTupleWithAnotherDestinationKeepsItsFlowAfterARestart(t *testing.T) {
	for _, destination := range []mesh.Destination{{Site: 1}, {Service: testService}} {
		for _, opensBeforeRestore := range []bool{false, true} {
			network, _, addressOwner, owner := newTestNetwork(t, 1)
			request := owner.newTupleRequest(addressOwner, 1)
			request.Destination = destination
			request.Classify = func(*rib.Table) (mesh.Destination, *policy.Policy) { return destination, request.Policy }
			previous := owner.openFlow(request)
			network.runFor(time.Second)
			owner.restart(true)
			owner.placementUplink = 1
			if opensBeforeRestore {
				owner.openFlow(request)
			}
			network.runFor(10 * time.Second)
			expectEqual(t, "a flow has the tuple", owner.FindByTuple(request.Tuple) != nil, true)
			reopened := owner.openFlow(request)
			expectEqual(t, "flow count", owner.OwnedCount(), 1)
			expectEqual(t, "ID", reopened.ID, previous.ID)
			expectEqual(t, "path", reopened.Decision.Path, previous.Decision.Path)
			expectEqual(t, "tuple", reopened.Tuple, previous.Tuple)
			network.runFor(symmetryTimeout)
			network.checkSymmetry()
		}
	}
}

// openOverridingFlow binds a flow at remote, whose tuple has an address of addressOwner.
func (s *testSite) openOverridingFlow(remote, addressOwner *testSite) Info {
	request := s.newTupleRequest(addressOwner, 1)
	request.Destination.Site = remote.id
	info := s.openFlow(request)
	s.network.runFor(time.Second)
	return info
}

func TestRestoredFlowWithAnotherDestinationShowsItsTuple(t *testing.T) {
	network, remote, addressOwner, owner := newTestNetwork(t, 1)
	expected := owner.openOverridingFlow(remote, addressOwner).Tuple
	for _, restartOwner := range []func(){
		func() { owner.restart(true) },
		owner.restartWithEmptyDisk,
		func() {
			remote.restart(true)
			network.runFor(symmetryTimeout)
			owner.restart(true)
		},
	} {
		restartOwner()
		network.runFor(symmetryTimeout)
		expectEqual(t, "restored tuple", owner.getOnlyEvent(EventRestored).Tuple, expected)
	}
}

func TestRestoredTupleCapturesNoFlowToItsAddressOwner(t *testing.T) {
	for name, invalidateProof := range map[string]func(owner *testSite, holder *peer, id ID){
		"no proof":      func(_ *testSite, holder *peer, id ID) { delete(holder.tupleProofs, id) },
		"changed proof": func(_ *testSite, holder *peer, id ID) { holder.tupleProofs[id] ^= 2 },
		"another key":   func(owner *testSite, _ *peer, _ ID) { owner.key[0]++ },
		"another site": func(owner *testSite, holder *peer, id ID) {
			holder.tupleProofs[id] = owner.computeTupleProof(3, id, owner.Find(id).tuple.key)
		},
		"another tuple": func(owner *testSite, holder *peer, id ID) {
			holder.tupleProofs[id] = owner.computeTupleProof(1, id, TupleKey{Protocol: 6})
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, remote, addressOwner, owner := newTestNetwork(t, 1)
			boundID := owner.openOverridingFlow(remote, addressOwner).ID
			invalidateProof(owner, remote.peerBySite[owner.id], boundID)
			for range 2 { // The restoration must not have issued a proof.
				owner.restart(true)
				network.runFor(symmetryTimeout)
				expectEqual(t, "restored tuple", owner.getOnlyEvent(EventRestored).Tuple, TupleKey{})
			}
			id := owner.openFlow(owner.newTupleRequest(addressOwner, 1)).ID
			network.runFor(symmetryTimeout)
			expectEqual(t, "site", owner.Find(id).Info().Decision.Path.Site, addressOwner.id)
		})
	}
}

func TestReopenedTupleOfABindingWithoutAProofGetsOne(t *testing.T) {
	network, remote, addressOwner, owner := newTestNetwork(t, 1)
	expected := owner.openOverridingFlow(remote, addressOwner).Tuple
	clear(remote.peerBySite[owner.id].tupleProofs)
	owner.restart(true)
	network.runFor(symmetryTimeout)
	owner.openOverridingFlow(remote, addressOwner)
	owner.restart(true)
	network.runFor(symmetryTimeout)
	expectEqual(t, "restored tuple", owner.getOnlyEvent(EventRestored).Tuple, expected)
}

func TestOverridingFlowReplacesTheOneThatItsPacketsOpened(t *testing.T) {
	network, remote, addressOwner, owner := newTestNetwork(t, 1)
	expected := owner.openOverridingFlow(remote, addressOwner)
	remote.isPaused = true
	owner.restart(true)
	request := owner.newTupleRequest(addressOwner, 1)
	request.Lease = Lease{Duration: time.Minute, IsIdleTimeout: true}
	owner.openFlow(request)
	network.runFor(2 * time.Second)
	remote.isPaused = false
	network.runFor(symmetryTimeout)
	expectEqual(t, "flow of the tuple", owner.FindByTuple(request.Tuple).id, expected.ID)
	expectEqual(t, "flow count", owner.OwnedCount(), 1)
	network.checkSymmetry()
}

func TestTupleOfAClosedFlowOpensANewFlowAfterARestart(t *testing.T) {
	for name, closeFlow := range map[string]func(owner *testSite, id ID){
		"the close waits":      (*testSite).PrepareClose,
		"the close has failed": func(owner *testSite, id ID) { _ = owner.Close(owner.network.now, id) },
	} {
		t.Run(name, func(t *testing.T) {
			network, remote, _, owner := newTestNetwork(t, 1)
			closedID := owner.openSettledFlow(remote)
			owner.restart(true)
			closeFlow(owner, closedID)
			request := owner.newTupleRequest(remote, 1)
			request.Policy, owner.placementUplink = owner.config.Policies.ByName("backup"), 1
			owner.openFlow(request)
			network.runFor(symmetryTimeout)
			opened := owner.getOnlyEvent(EventDecided)
			expectEqual(t, "policy", opened.Policy, request.Policy.ID)
			expectEqual(t, "path", opened.Decision.Path, newPath(remote.id, 1))
		})
	}
}

func TestRateReportDoesNotPreventALateRestoration(t *testing.T) {
	for _, losesDisk := range []bool{false, true} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		id := owner.openSettledFlow(remote)
		network.partition()
		if losesDisk {
			owner.restartWithEmptyDisk()
		}
		for range 2 {
			owner.restart(true)
			owner.openFlow(owner.newRequest(network.getSite(6))) // The summary is written again.
			network.runFor(time.Minute)
			expectEqual(t, "ErrNotRestored of SetRate", errors.Is(owner.SetRate(network.now, id, testRate), ErrNotRestored), true)
			expectEqual(t, "ErrNotRestored of Renew", errors.Is(owner.Renew(network.now, id, Lease{}), ErrNotRestored), true)
		}
		network.heal()
		network.runFor(symmetryTimeout)
		expectNoError(t, owner.SetRate(network.now, id, testRate))
	}
}

func TestRateReportFindsNoFlowOnceNoSiteCanReturnIt(t *testing.T) {
	for delay, isReachable := range map[time.Duration]bool{RestoreWindow: true, maxBindingLifetime: false} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		id := owner.openSettledFlow(remote)
		remote.restart(false)
		owner.restart(false)
		remote.isPaused = !isReachable
		owner.RequestRestore(network.now, id)
		network.runFor(delay)
		expectEqual(t, "ErrNotFound", errors.Is(owner.SetRate(network.now, id, testRate), ErrNotFound), true)
	}
}

func TestLeaseOutlastsAStreamThatHeldItsFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	held, timed := Lease{Client: owner.AddClient()}, Lease{Duration: 2 * time.Minute}
	for index, leases := range [][]Lease{{held, timed}, {timed, held}} {
		request := owner.newTupleRequest(remote, uint16(1+index))
		for _, request.Lease = range leases {
			owner.openFlow(request)
		}
	}
	owner.RemoveClient(held.Client)
	network.runFor(timed.Duration)
	expectEqual(t, "flow count within the lease", owner.OwnedCount(), 2)
	network.runFor(3 * time.Second)
	expectEqual(t, "flow count after the lease", owner.OwnedCount(), 0)
}
