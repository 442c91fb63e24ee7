package flow

import (
	"errors"
	"slices"
	"testing"
	"time"
	"unsafe"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestOpenReturnsVersionedDecision(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.SetProvisional(true)
	expectEqual(t, "decision", owner.openFlow(owner.newRequest(remote)).Decision, Decision{
		Decision: mesh.Decision{Path: newPath(remote.id, 0), Reason: mesh.ReasonWithinSLA, MeasurementAge: time.Second},
		Version:  1, Provisional: true, Time: network.now,
	})
	network.runFor(tickInterval)
	network.checkSymmetry()
}

func TestOpenRejectsInvalidRequests(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	for name, modifyRequest := range map[string]func(*Request){
		"local site":      func(request *Request) { request.Destination.Site = owner.id },
		"unknown site":    func(request *Request) { request.Destination.Site = 99 },
		"unknown service": func(request *Request) { request.Destination = mesh.Destination{Service: 99} },
		"no destination":  func(request *Request) { request.Destination = mesh.Destination{} },
		"negative rate":   func(request *Request) { request.Rate = -1 },
		"excessive rate":  func(request *Request) { request.Rate = MaxRate + 1 },
	} {
		request := owner.newRequest(remote)
		modifyRequest(&request)
		if _, err := owner.Open(network.now, request); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrInvalidRequest)
		}
	}
}

func TestPendingOpenIsResolvedByEvent(t *testing.T) {
	for _, reason := range []mesh.Reason{mesh.ReasonWithinSLA, mesh.ReasonUnreachable} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.placementReason = mesh.ReasonPending
		canceled, pending := owner.openFlow(owner.newRequest(remote)), owner.openFlow(owner.newRequest(remote))
		owner.closeID(canceled.ID)
		network.runFor(time.Second)
		expectEqual(t, "pending count", owner.PendingCount(), 1)

		owner.placementReason = reason
		network.runFor(tickInterval)
		event := owner.getOnlyEvent(EventDecided)
		expectEqual(t, "decided flow", event.ID, pending.ID)
		expectEqual(t, "reason", event.Decision.Reason, reason)
		expectEqual(t, "flow exists", owner.Find(pending.ID) != nil, reason == mesh.ReasonWithinSLA)
		network.checkSymmetry()
	}
}

func TestOpenOfKnownTupleReturnsExistingFlow(t *testing.T) {
	network, remote, owner, _ := newTestNetwork(t, 1)
	first := owner.openFlow(owner.newTupleRequest(remote, 1))
	network.runFor(tickInterval)
	owner.placementUplink, remote.placementUplink = 1, 2
	expectEqual(t, "ID of the second open", owner.openFlow(owner.newTupleRequest(remote, 1)).ID, first.ID)
	reply := remote.openFlow(remote.newTupleRequest(owner, 1))
	expectEqual(t, "path of the reverse direction", reply.Decision.Path, first.Decision.Path.Reverse(owner.id))
	expectEqual(t, "flows that the remote site owns", remote.OwnedCount(), 0)
}

func TestTableLimit(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.maxFlows, remote.maxFlows = 1000, 10
	for range owner.maxFlows {
		owner.openFlow(owner.newRequest(remote))
	}
	if _, err := owner.Open(network.now, owner.newRequest(remote)); !errors.Is(err, ErrTableFull) {
		t.Fatalf("error %v, expected %v", err, ErrTableFull)
	}
	network.runFor(symmetryTimeout)
	expectEqual(t, "owned count", owner.OwnedCount(), remote.maxFlows)
	expectEqual(t, "close cause", owner.listEvents(EventClosed)[0].Cause, CausePeerTableFull)
	network.checkSymmetry()
}

func TestFlowExpiresAfterLease(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	request := owner.newRequest(remote)
	request.Lease.Duration = 10 * time.Second
	id := owner.openFlow(request).ID
	network.runFor(9 * time.Second)
	expectNoError(t, owner.Renew(network.now, id, request.Lease))
	network.runFor(10 * time.Second)
	expectEqual(t, "owned count at the end of the renewed lease", owner.OwnedCount(), 1)
	network.runFor(3 * time.Second)
	expectEqual(t, "close cause", owner.getOnlyEvent(EventClosed).Cause, CauseExpired)
	network.checkSymmetry()
}

func TestFlowOfVanishedClientExpires(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	request := owner.newRequest(remote)
	request.Lease.Client = owner.AddClient()
	abandoned, claimed := owner.openFlow(request), owner.openFlow(request)
	expectNoError(t, owner.Renew(network.now, abandoned.ID, Lease{Duration: time.Second}))
	network.runFor(time.Minute)
	owner.RemoveClient(request.Lease.Client)
	network.runFor(OrphanTimeout)
	expectEqual(t, "owned count at the orphan timeout", owner.OwnedCount(), 2)
	expectNoError(t, owner.Renew(network.now, claimed.ID, Lease{Client: owner.AddClient()}))
	network.runFor(4 * time.Second)
	expectEqual(t, "expired flow", owner.getOnlyEvent(EventClosed).ID, abandoned.ID)
	network.checkSymmetry()
}

func TestDeletedPolicyAndServiceKeepTheirFlows(t *testing.T) {
	network, server, _, owner := newTestNetwork(t, 1)
	request := owner.newRequest(server)
	request.Destination = mesh.Destination{Service: testService}
	opened := owner.openFlow(request)
	owner.placementReason = mesh.ReasonPending
	owner.openFlow(request)
	next := configtest.Apply(t, network.config,
		configtest.NewOperation(t, config.ActionDelete, config.KindPolicy, "voice"),
		configtest.NewOperation(t, config.ActionDelete, config.KindService, "service-1"))
	owner.SetConfig(network.now, next)
	network.runFor(tickInterval)

	group := owner.Find(opened.ID).Group()
	expectEqual(t, "policy", group.Policy, next.Policies.Default())
	expectEqual(t, "destination", group.Destination, mesh.Destination{Site: server.id})
	expectEqual(t, "path", group.Path, opened.Decision.Path)
	expectEqual(t, "reason of the pending flow", owner.getOnlyEvent(EventDecided).Decision.Reason, mesh.ReasonUnreachable)
	owner.checkAggregates()
}

func TestRevokedSiteLosesItsFlows(t *testing.T) {
	network, site, _, revoked := newTestNetwork(t, 1)
	site.openFlow(site.newRequest(revoked))
	revoked.openFlow(revoked.newRequest(site))
	network.runFor(time.Second)
	site.SetConfig(network.now,
		configtest.Apply(t, network.config, configtest.NewOperation(t, config.ActionDelete, config.KindSite, "site-6")))
	network.dropMessages(func(message testMessage) bool {
		expectEqual(t, "source of a message", message.source.id, revoked.id)
		return false
	})
	revoked.openFlow(revoked.newRequest(site))
	network.runFor(time.Second)
	expectEqual(t, "cause for the owned flow", site.getOnlyEvent(EventClosed).Cause, CauseSiteRevoked)
	expectEqual(t, "cause for the inbound binding", site.getOnlyEvent(EventUnbound).Cause, CauseSiteRevoked)
	expectEqual(t, "flow count", len(site.listFlows()), 0)
}

func TestPeerCannotBindAnotherSitesAddress(t *testing.T) {
	network, spoofingSite, site, prefixOwner := newTestNetwork(t, 1)
	request := site.newTupleRequest(prefixOwner, 1)
	site.placementReason = mesh.ReasonPending
	id := site.openFlow(request).ID
	spoofingSite.openFlow(prefixOwner.newTupleRequest(site, 1))
	network.runFor(time.Second)
	expectEqual(t, "flow of the tuple", site.FindByTuple(request.Tuple).id, id)
}

func TestTupleIndexBoundsChainAndKeepsOwnedFlow(t *testing.T) {
	index, key, owned := newTupleIndex(), TupleKey{Protocol: 6}, &Flow{state: statePlaced}
	index.add(owned, key)
	bindings := make([]*Flow, 10*maxChainLength)
	for sequence := range bindings {
		bindings[sequence] = &Flow{state: stateInbound, sequence: uint64(sequence)}
		index.add(bindings[sequence], key)
	}
	expectEqual(t, "flow of the tuple", index.find(key), owned)
	index.remove(owned)
	for _, binding := range slices.Backward(bindings[len(bindings)-maxChainLength:]) {
		expectEqual(t, "flow of the tuple", index.find(key), binding)
		index.remove(binding)
	}
	expectEqual(t, "chain count", len(index.chains), 0)
}

func TestFlowFitsItsSizeClass(t *testing.T) {
	if size := unsafe.Sizeof(Flow{}); size > 128 {
		t.Errorf("a Flow takes %d bytes, expected at most 128", size)
	}
}
