package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const addDenial = "create policy blocked action=deny match.dst_ports=[23]"

func TestOwnerLearnsOfADenialThatItSkipped(t *testing.T) {
	for _, outageDuration := range []time.Duration{time.Second, resyncTimeout + time.Minute} {
		network, remote, _, owner := newTestNetwork(t, 1)
		owner.openFlow(owner.newTupleRequest(remote, 23))
		owner.openFlow(owner.newTupleRequest(remote, 24))
		network.runFor(time.Second)
		network.partition()
		remote.SetConfig(network.now, configtest.ApplyText(t, network.config, addDenial))
		network.runFor(outageDuration)
		reverted := configtest.ApplyText(t, remote.config.Config, "delete policy blocked")
		remote.SetConfig(network.now, reverted)
		owner.SetConfig(network.now, reverted)
		network.heal()
		network.runFor(3 * time.Second)
		expectEqual(t, "close cause", owner.getOnlyEvent(EventClosed).Cause, CauseDenied)
		expectEqual(t, "number of remembered denials", len(remote.peerBySite[owner.id].deniedByID), 0)
		network.checkSymmetry()
	}
}

func TestBindingIsJudgedWhenItsTupleArrives(t *testing.T) {
	network, remote, _, owner := newTestNetwork(t, 1)
	id := owner.openFlow(owner.newTupleRequest(remote, 23)).ID
	network.runFor(time.Second)
	remote.restart(false)
	remote.SetConfig(network.now, configtest.ApplyText(t, network.config, addDenial))
	expectNoError(t, owner.SetRate(network.now, id, 2*testRate)) // This record omits the tuple.
	network.runFor(3 * time.Second)
	expectEqual(t, "close cause", owner.getOnlyEvent(EventClosed).Cause, CauseDenied)
	network.checkSymmetry()
}

func TestRestartDuringSimultaneousOpenLeavesOneOwner(t *testing.T) {
	network, lower, _, higher := newTestNetwork(t, 1)
	network.dropMessages(func(message testMessage) bool { return message.source == lower })
	id := lower.openFlow(lower.newTupleRequest(higher, 80)).ID
	higher.openFlow(higher.newTupleRequest(lower, 80))
	network.runFor(200 * time.Millisecond)
	higher.restart(false)
	path := lower.Find(id).path
	for message := range lower.EncodeBindings(network.now, path) { // The handshake carries them ahead of the restore records.
		higher.HandleMessage(network.now, path.Reverse(lower.id), message)
	}
	network.heal()
	network.runFor(time.Second)
	expectEqual(t, "successor", higher.getOnlyEvent(EventClosed).Successor, id)
	expectEqual(t, "owned flow counts", [2]int{lower.OwnedCount(), higher.OwnedCount()}, [2]int{1, 0})
	network.checkSymmetry()
}

func TestPendingFlowIsClassifiedByTheVersionThatPlacesIt(t *testing.T) {
	network, first, second, owner := newTestNetwork(t, 1)
	owner.SetCatchingUp(true)
	owner.placementReason = mesh.ReasonPending
	request := owner.newTupleRequest(first, 9443)
	request.Classify = func(active *rib.Table) (mesh.Destination, *policy.Policy) {
		return mesh.Destination{Site: second.id}, active.Classify(owner.id, request.Tuple, 0)
	}
	owner.openFlow(request)
	network.runFor(time.Second)
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, "create policy cardholder match.dst_ports=[9443]"))
	owner.SetCatchingUp(false)
	owner.placementReason = mesh.ReasonWithinSLA
	network.runFor(time.Second)
	event := owner.getOnlyEvent(EventDecided)
	expectEqual(t, "policy", event.Policy, owner.config.Policies.ByName("cardholder").ID)
	expectEqual(t, "site", event.Decision.Path.Site, second.id)
	expectEqual(t, "number of classifiers", len(owner.classifiers), 0)
}

func TestReopenedFlowKeepsItsRestoredPolicy(t *testing.T) {
	network, remote, _, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(remote, 80)
	original := owner.openFlow(request)
	network.runFor(time.Second)
	owner.restart(true)
	request.Policy = owner.config.Policies.Default()
	owner.openFlow(request)
	network.runFor(time.Second)
	expectEqual(t, "policy", owner.FindByTuple(request.Tuple).Info().Policy, original.Policy)
}

func TestSecondPathSupportFollowsTheDataPlane(t *testing.T) {
	network, remote, _, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(remote, 80)
	request.SupportsSecondPath, request.Lease.Client = true, owner.AddClient()
	id := owner.openFlow(request).ID
	owner.openFlow(owner.newTupleRequest(remote, 80))
	expectEqual(t, "eligibility after a unary open", owner.Find(id).Group().MayHaveSecondPath(), true)

	expectNoError(t, owner.SetRate(network.now, id, mesh.MaxCopiedRate*3/4))
	network.runFor(time.Second)
	owner.restart(true)
	network.runFor(time.Second)
	owner.SetSecondPathSupport(network.now, id, true)
	expectEqual(t, "eligibility after a restart", owner.Find(id).Group().MayHaveSecondPath(), true)
}

func TestFlowIsNotRestoredAtARemovedSiteThatItHadLeft(t *testing.T) {
	checkRestorationAfterServiceEdit(t, "update service service-1 sites=[site-2]")
	checkRestorationAfterServiceEdit(t, "delete service service-1")
}

func checkRestorationAfterServiceEdit(t *testing.T, edit string) {
	network, previous, current, owner := newTestNetwork(t, 1)
	owner.restartAfterServiceFailover(previous, current)
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, edit))
	current.isPaused = true
	network.runFor(300 * time.Millisecond)
	current.isPaused = false
	network.runFor(symmetryTimeout)
	expectEqual(t, "site", owner.getOnlyEvent(EventRestored).Decision.Path.Site, current.id)
	network.runFor(config.DefaultFailoverDelay)
	expectEqual(t, "binding counts", [2]int{previous.InboundCount(), current.InboundCount()}, [2]int{0, 1})
}

func TestFlowOnAnAddedUplinkOutlastsALostDisk(t *testing.T) {
	network, remote, _, owner := newTestNetwork(t, 1)
	next := configtest.ApplyText(t, network.config,
		"update site site-6 uplinks.spare.carrier=isp uplinks.spare.capacity=10Mbit uplinks.spare.endpoint=127.4.0.6:7470")
	owner.SetConfig(network.now, next)
	owner.placementUplink = uplinkCount
	opened := owner.openFlow(owner.newRequest(remote))
	network.runFor(time.Second)
	owner.restartWithEmptyDisk()
	owner.SetCatchingUp(true)
	network.runFor(5 * time.Second)
	owner.SetConfig(network.now, next)
	owner.SetCatchingUp(false)
	network.runFor(time.Second)
	expectEqual(t, "path", owner.getOnlyEvent(EventRestored).Decision.Path, opened.Decision.Path)
	network.checkSymmetry()
}
