package flow

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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
			request.Classify = func(*config.Config) (mesh.Destination, *policy.Policy) { return destination, request.Policy }
			previous := owner.openFlow(request)
			network.runFor(time.Second)
			owner.restart(true)
			owner.placementUplink = 1
			if opensBeforeRestore {
				previous.ID = owner.openFlow(request).ID
			}
			network.runFor(10 * time.Second)
			expectEqual(t, "a flow has the tuple", owner.FindByTuple(request.Tuple) != nil, opensBeforeRestore)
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

func TestRestoredFlowWithAnotherDestinationShowsItsTuple(t *testing.T) {
	network, remote, addressOwner, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(addressOwner, 1)
	request.Destination.Site = remote.id
	expected := owner.openFlow(request).Tuple
	network.runFor(time.Second)
	owner.restart(true)
	network.runFor(symmetryTimeout)
	var violation error
	if owner.getOnlyEvent(EventRestored).Tuple != expected {
		violation = errors.New("the restored flow shows no tuple until a client opens it again")
	}
	knownbug.ExpectFailure(t, 85, violation)
}

func TestRestoredTupleCapturesNoFlowToItsAddressOwner(t *testing.T) {
	network, remote, addressOwner, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(addressOwner, 1)
	request.Destination.Site = remote.id
	owner.openFlow(request)
	network.runFor(time.Second)
	owner.restart(true)
	network.runFor(symmetryTimeout)
	id := owner.openFlow(owner.newTupleRequest(addressOwner, 1)).ID
	network.runFor(symmetryTimeout)
	expectEqual(t, "site", owner.Find(id).Info().Decision.Path.Site, addressOwner.id)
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
