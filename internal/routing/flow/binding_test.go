package flow

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestGatewaysOnDifferentVersionsUseOnePathPerFlow(t *testing.T) {
	network, oldSite, newSite, _ := newTestNetwork(t, 1)
	next := configtest.Apply(t, network.config, configtest.NewOperation(t, config.ActionCreate, config.KindPolicy, "video", "priority=2"))
	newSite.SetConfig(network.now, next)
	oldSite.placementUplink, newSite.placementUplink = 0, 2

	videoRequest := newSite.newTupleRequest(oldSite, 2)
	videoRequest.Policy = next.Policies.ByName("video")
	for _, testCase := range []struct {
		owner, remote *testSite
		request       Request
	}{{oldSite, newSite, oldSite.newTupleRequest(newSite, 1)}, {newSite, oldSite, videoRequest}} {
		forward := testCase.owner.openFlow(testCase.request).Decision
		network.runFor(tickInterval)
		reverse := testCase.remote.FindByTuple(testCase.request.Tuple.Reverse()).Info().Decision
		expectEqual(t, "reverse path", reverse.Path, forward.Path.Reverse(testCase.owner.id))
		expectEqual(t, "reverse version", reverse.Version, testCase.owner.config.Version)
	}
}

func TestSimultaneousOpenIsOwnedByLowerSiteID(t *testing.T) {
	network, lower, higher, _ := newTestNetwork(t, 1)
	higher.placementUplink = 2
	winner := lower.openFlow(lower.newTupleRequest(higher, 1))
	request := higher.newTupleRequest(lower, 1)
	higher.openFlow(request)
	network.runFor(tickInterval)
	expectEqual(t, "flow of the tuple at the lower site", lower.FindByTuple(request.Tuple.Reverse()).id, winner.ID)
	expectEqual(t, "flow of the tuple at the higher site", higher.FindByTuple(request.Tuple).id, winner.ID)
	event := higher.getOnlyEvent(EventClosed)
	expectEqual(t, "close cause", event.Cause, CauseSuperseded)
	expectEqual(t, "successor", event.Successor, winner.ID)
	network.runFor(symmetryTimeout)
	network.checkSymmetry()
}

func TestSimultaneousOpenSurvivesEarlyCloseByLowerSite(t *testing.T) {
	network, lower, higher, _ := newTestNetwork(t, 1)
	network.dropMessages(func(message testMessage) bool { return message.source == lower && !message.isAck() })
	request := lower.newTupleRequest(higher, 1)
	closed, survivor := lower.openFlow(request), higher.openFlow(higher.newTupleRequest(lower, 1))
	network.runFor(time.Second)
	lower.closeID(closed.ID)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "flow of the tuple", lower.FindByTuple(request.Tuple).id, survivor.ID)
	network.checkSymmetry()
}

func TestBindingUsesFlowPathAndThenAnyLivePath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	var uplinks []byte
	network.dropMessages(func(message testMessage) bool {
		if !message.isAck() {
			uplinks = append(uplinks, '0'+byte(message.path.Local))
		}
		return !message.isAck() && message.path.Local == 0
	})
	owner.openFlow(owner.newRequest(remote))
	network.runFor(symmetryTimeout)
	expectEqual(t, "uplinks of the attempts", string(uplinks), "02")
	network.checkSymmetry()
}

func TestDelayedDuplicatesChangeNothing(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.getDelays = func(testMessage) []time.Duration { return []time.Duration{oneWayDelay, 40 * time.Second} }
	moved, closed := owner.openFlow(owner.newRequest(remote)).ID, owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(time.Second)
	owner.moveID(moved, newPath(remote.id, 1), mesh.ReasonSLABreach)
	owner.closeID(closed)
	network.runFor(time.Second)
	eventCount := len(remote.events)
	network.runFor(90 * time.Second)
	expectEqual(t, "event count", len(remote.events), eventCount)
	network.checkSymmetry()
}

func TestCloseThatOvertakesBindingLeavesTombstone(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.getDelays = func(testMessage) []time.Duration { return []time.Duration{40 * time.Second} }
	id := owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(tickInterval)
	network.heal()
	owner.closeID(id)
	network.runFor(time.Minute)
	expectEqual(t, "events at the remote site", len(remote.events), 0)

	owner.openFlow(owner.newRequest(remote))
	network.runFor(time.Second)
	expectEqual(t, "tombstones after the floor rose", len(remote.peerBySite[owner.id].tombstones.queue), 0)
}

func TestSlowPathIsAcknowledgedDespiteShortTimeouts(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.getDelays = func(testMessage) []time.Duration { return []time.Duration{time.Second} }
	id := owner.openFlow(owner.newRequest(remote)).ID
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(7 * time.Second) // The offer and the binding take a round trip each.
	expectEqual(t, "end of the dwell time", owner.Find(id).DwellEnd(), startTime.Add(4*time.Second+dwellTime))
	expectEqual(t, "messages in flight", len(network.messages), 0)
}

func TestRateChangeReachesPeer(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	opened := owner.openFlow(owner.newRequest(remote))
	network.runFor(0) // The binding is now in flight.
	expectNoError(t, owner.SetRate(network.now, opened.ID, units.Mbit))
	network.runFor(2 * time.Second)
	expectEqual(t, "remote uplink rate", remote.UplinkRate(opened.Decision.Path.Remote), units.Mbit)

	packetCount := network.packetCount
	expectNoError(t, owner.SetRate(network.now, opened.ID, units.Mbit+units.Kbit))
	network.runFor(2 * time.Second)
	expectEqual(t, "packet count after a small change", network.packetCount, packetCount)
}

func TestPartitionHealsWithoutLeakOrBacklog(t *testing.T) {
	for _, duration := range []time.Duration{45 * time.Second, 4 * time.Minute, 10 * time.Minute} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.openFlow(owner.newTupleRequest(remote, 1))
		moved, closed := owner.openFlow(owner.newRequest(remote)).ID, owner.openFlow(owner.newRequest(remote)).ID
		network.runFor(time.Second)
		network.partition()
		owner.closeID(closed)
		owner.openFlow(owner.newRequest(remote))
		for uplink := range mesh.UplinkIndex(uplinkCount) {
			owner.moveID(moved, newPath(remote.id, uplink), mesh.ReasonPathFailed)
			network.runFor(duration / uplinkCount)
		}

		network.heal()
		network.packetCount = 0
		network.runFor(symmetryTimeout)
		owner.checkBindings()
		if network.packetCount > 4 {
			t.Errorf("%d packets after the heal, expected at most one message and its acknowledgement on each of two paths", network.packetCount)
		}
		network.runFor(resyncGracePeriod + 2*time.Second)
		network.checkSymmetry()
	}
}

func TestIdleFlowKeepsItsBinding(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openFlow(owner.newRequest(remote))
	network.runFor(3 * bindingTimeout)
	expectEqual(t, "events at the remote site", len(remote.events), 1)
	network.checkSymmetry()
}

func TestBindingOfDeadOwnerExpires(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openFlow(owner.newRequest(remote))
	network.runFor(time.Second)
	owner.isPaused = true
	network.runFor(bindingTimeout + 3*maintenanceInterval)
	expectEqual(t, "cause", remote.getOnlyEvent(EventUnbound).Cause, CauseExpired)
	expectEqual(t, "peer count", len(remote.peers), 0)

	owner.isPaused = false
	network.runFor(symmetryTimeout)
	network.checkSymmetry()
}

// A Veltora branch opens 1.2 flows per second and is the destination of 0.53.
func TestBranchBindingTrafficIsUnder5Kbit(t *testing.T) {
	const (
		flowsPerSecond = 1.2 + 0.53
		flowCount      = 200
		packetOverhead = 20 + 8 + 32 // IPv4, UDP and the transport's header and authentication tag
	)
	network, owner, remote, _ := newTestNetwork(t, 1)
	for port := range uint16(flowCount) {
		id := owner.openFlow(owner.newTupleRequest(remote, port)).ID
		network.runFor(time.Second)
		owner.closeID(id)
		network.runFor(time.Second)
	}
	expectEqual(t, "packet count", network.packetCount, 4*flowCount)
	bytesPerFlow := float64(network.byteCount+network.packetCount*packetOverhead) / flowCount
	rate := units.Rate(8 * bytesPerFlow * flowsPerSecond)
	t.Logf("%.0f bytes per flow, %v", bytesPerFlow, rate)
	if rate > 5*units.Kbit {
		t.Errorf("binding traffic is %v, expected at most 5kbit", rate)
	}
}

// The router prefers a slow unmetered path to a fast metered one, and its round trip is a single sample.
func TestLongMeasuredRoundTripDoesNotDelayRetransmission(t *testing.T) {
	const lostMessageCount = 5
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.measuredRoundTrip = 3 * time.Second
	runWithLoss := func() {
		network.packetCount = 0
		network.dropMessages(func(testMessage) bool { return network.packetCount <= lostMessageCount })
		network.runFor(symmetryTimeout)
		network.checkSymmetry()
	}
	id := owner.openFlow(owner.newRequest(remote)).ID
	runWithLoss()
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	runWithLoss()
}

func TestBindingTakesItsOwnPathBesideFlowsOnDeadPaths(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	ids, livePath := make([]ID, 20), mesh.Path{Site: remote.id, Local: 1, Remote: 1}
	for index := range ids {
		ids[index] = owner.openFlow(owner.newRequest(remote)).ID
		network.runFor(time.Second)
		if index == 15 {
			owner.moveID(ids[index], livePath, mesh.ReasonSLABreach)
		}
	}
	network.dropMessages(func(message testMessage) bool { return message.source == owner && message.path != livePath })
	remote.restart(true)
	id := ids[15]
	network.runFor(symmetryTimeout)
	if !slices.ContainsFunc(remote.listFlows(), func(info Info) bool { return info.ID == id }) {
		t.Errorf("the remote site has no binding of flow %d after %v, although its path delivers", id, symmetryTimeout)
	}
}

func TestNextMessageRepeatsTheBindingsThatTheBudgetRefused(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openSettledFlow(remote)
	for index, hasBudget := range [...]bool{false, false, true} {
		owner.hasNoBudget = !hasBudget
		owner.openFlow(owner.newTupleRequest(remote, uint16(2+index)))
		network.runFor(tickInterval)
	}
	owner.hasNoBudget = true
	network.runFor(symmetryTimeout)
	network.checkSymmetry()
}
