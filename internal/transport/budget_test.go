package transport

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

var branchToHub = mesh.Path{Site: relayA}

// countAccepted offers 1,000 probes of class per second on path for duration, and returns how many were sent.
func (n *testNetwork) countAccepted(path mesh.Path, class mesh.MessageClass, duration time.Duration) (count int) {
	n.runPeriodically(duration, 10*time.Millisecond, func() {
		for range 10 {
			if n.getNode(branchA).SendProbe(n.now, path, mesh.Urgent, class, []byte{echoRequest}) {
				count++
			}
		}
	})
	return count
}

// recordBacklog gives node an overloaded capacityInterval.
func (node *testNode) recordBacklog() {
	for range minOverloadCount {
		node.recordDatagram(node.network.now, node.network.now.Add(-2*maxBacklog), mesh.Urgent)
	}
}

func (node *testNode) sendScheduledProbe(path mesh.Path) {
	node.SendProbe(node.network.now, path, mesh.Routine, mesh.ClassAgreed, []byte{echoReply})
}

func TestSilentHubIsOfferedOnlyAFixedRateOfEachClass(t *testing.T) {
	const duration = 10 * time.Second
	n := newConnectedTestNetwork(t, branchA, branchToHub)
	n.countAccepted(branchToHub, mesh.ClassSample, time.Second) // A hub starts at a lower rate.
	if count := n.countAccepted(branchToHub, mesh.ClassSample, time.Second); count != 1000 {
		t.Errorf("an idle hub was sent %d of 1000 messages, expected all", count)
	}
	n.filter = func(*testPacket) bool { return false }
	n.runFor(2 * maxSilence)
	for class := range mesh.ClassAgreed {
		rule := budgetRules[class]
		minCount := int(rule.silentRate * duration.Seconds())
		if count := n.countAccepted(branchToHub, class, duration); count < minCount || count > minCount+int(rule.burst+rule.silentRate) {
			t.Errorf("class %d: %d messages in %v, expected %d and one burst", class, count, duration, minCount)
		}
	}
}

func TestRelayedMessageIsChargedToItsRelay(t *testing.T) {
	relayed := mesh.Path{Site: branchB, Relay: relayA}
	n := newConnectedTestNetwork(t, branchA, relayed)
	n.filter = func(*testPacket) bool { return false }
	n.runFor(2 * maxSilence)
	for n.getNode(branchA).SendProbe(n.now, relayed, mesh.Urgent, mesh.ClassSearch, []byte{echoRequest}) {
		continue
	}
	if n.getNode(branchA).HasBudget(n.now, branchToHub, mesh.ClassSearch) {
		t.Error("the relay has budget left, expected the relayed messages to have spent it")
	}
}

func TestBacklogLowersTheRateOfPeersUntilItEnds(t *testing.T) {
	n := newConnectedTestNetwork(t, branchA, branchToHub)
	hub, branch := n.getNode(relayA), n.getNode(branchA)
	sendScheduledProbe := func() { hub.sendScheduledProbe(mesh.Path{Site: branchA}) }
	n.runPeriodically(time.Second, capacityInterval, func() {
		hub.recordBacklog()
		sendScheduledProbe()
	})
	if count := n.countAccepted(branchToHub, mesh.ClassSample, 100*time.Millisecond); count > 1 {
		t.Errorf("a hub with a backlog was sent %d samples, expected at most 1", count)
	}
	if !branch.HasBudget(n.now, branchToHub, mesh.ClassTest) || !branch.HasBudget(n.now, branchToHub, mesh.ClassBinding) {
		t.Error("tests or bindings have no budget, expected the samples not to starve them")
	}
	n.runPeriodically(5*time.Second, capacityInterval, func() {
		hub.recordDatagram(n.now, n.now, mesh.Urgent)
		sendScheduledProbe()
	})
	if count := n.countAccepted(branchToHub, mesh.ClassSample, time.Second); count < 160 {
		t.Errorf("%d samples in the sixth second after the backlog, expected at least the 160 of the fastest probes", count)
	}
}

func TestLastingBacklogLimitsTheMessagesThatItCauses(t *testing.T) {
	const duration = 10 * time.Second
	for class, expectedRate := range map[mesh.MessageClass]int{mesh.ClassSetup: 3, mesh.ClassTest: 3, mesh.ClassBinding: 6} {
		n := newConnectedTestNetwork(t, branchA, branchToHub)
		hub, branch, count := n.getNode(relayA), n.getNode(branchA), 0
		offerMessages := func() {
			hub.recordBacklog()
			hub.sendScheduledProbe(mesh.Path{Site: branchA})
			for branch.SendProbe(n.now, branchToHub, mesh.Routine, class, []byte{echoReply}) {
				count++
			}
		}
		n.runPeriodically(2*time.Second, capacityInterval, offerMessages)
		count = 0
		n.runPeriodically(duration, capacityInterval, offerMessages)
		if expected := expectedRate * int(duration.Seconds()); count < expected-1 || count > expected+1 {
			t.Errorf("class %d: %d messages in %v, expected %d", class, count, duration, expected)
		}
	}
}

// A refused acknowledgement would make its receiver repeat the update, which adds to the backlog.
func TestHubWithBacklogAcknowledgesEveryUpdateAndStatesItsRate(t *testing.T) {
	n := newConnectedTestNetwork(t, branchA, branchToHub)
	hub, branch, refusedCount := n.getNode(relayA), n.getNode(branchA), 0
	n.runPeriodically(5*time.Second, capacityInterval, func() {
		hub.recordBacklog()
		if !hub.Send(n.now, mesh.Path{Site: branchA}, mesh.Routine, []byte{byte(wire.MessageGroupAck), 0}) {
			refusedCount++
		}
	})
	if refusedCount != 0 || !branch.HasBacklog(relayA) {
		t.Errorf("%d acknowledgements were refused, and the branch sees a backlog: %t; expected 0 and true", refusedCount, branch.HasBacklog(relayA))
	}
}

func TestOverloadedHubDiscardsExpiredDatagrams(t *testing.T) {
	for name, testCase := range map[string]struct {
		path                    mesh.Path
		isOverloaded            bool
		pauseDuration, waitTime time.Duration
		expectedCount           int
	}{
		"paused hub":             {branchToHub, true, time.Second, minSilence + 1, 0},
		"at the limit":           {branchToHub, true, time.Second, minSilence, 1},
		"hub that kept reading":  {branchToHub, true, 0, maxQueueTime, 1},
		"longer backlog":         {branchToHub, true, 0, maxQueueTime + 1, 0},
		"hub with few datagrams": {branchToHub, false, time.Second, time.Second, 1},
		"paused branch":          {mesh.Path{Site: officeA, Local: 1}, true, time.Second, time.Second, 1},
	} {
		n := newConnectedTestNetwork(t, branchA, testCase.path)
		receiver := n.getNode(testCase.path.Site)
		if testCase.isOverloaded {
			n.runPeriodically(3*capacityInterval, capacityInterval, receiver.recordBacklog)
		}
		receiver.received, n.now = nil, n.now.Add(testCase.pauseDuration)
		n.filter = func(packet *testPacket) bool {
			receiver.Receive(n.now, mesh.Datagram{Remote: packet.source, Payload: packet.payload, ArrivalTime: n.now.Add(-testCase.waitTime)})
			return false
		}
		n.getNode(branchA).sendScheduledProbe(testCase.path)
		if len(receiver.received) != testCase.expectedCount {
			t.Errorf("%s: %d messages were handled, expected %d", name, len(receiver.received), testCase.expectedCount)
		}
	}
}

func TestOverloadedRelaysOpenOneTunnelBetweenTwoSites(t *testing.T) {
	n := newTestNetwork(t)
	n.connectHomeRelays()
	relays := [...]*testNode{n.getNode(relayA), n.getNode(relayB)}
	n.runPeriodically(time.Second, capacityInterval, func() {
		for _, relay := range relays {
			relay.recordBacklog()
			for _, path := range [...]mesh.Path{{Site: officeA}, {Site: officeA, Remote: 1}, {Site: officeB}, {Site: officeB, Remote: 1}} {
				path.Local = 1
				relay.sendScheduledProbe(path)
			}
		}
	})
	countSignals := func() uint64 { return relays[0].counters.RelayedPackets + relays[1].counters.RelayedPackets }
	source, initialCount := n.getNode(officeA), countSignals()
	for _, relay := range relays { // The bucket of optional messages starts with one token.
		source.chargeMessage(n.now, source.peers.Get(relay.site), mesh.ClassSample)
	}
	for path := range allTunnelsBetween(source.local, n.config.Site(officeB)) {
		source.requestEcho(path)
	}
	n.runFor(roundTrip / 2)
	if count := countSignals() - initialCount; count != 1 {
		t.Errorf("the relays forwarded %d signals for 4 tunnels, expected 1", count)
	}
	if elapsed := n.measureEcho(officeA, mesh.Path{Site: officeB}); elapsed > 3*roundTrip {
		t.Errorf("the first tunnel delivered after %v, expected at most %v", elapsed, 3*roundTrip)
	}
}

func TestSetupsThroughSilentRelayDoNotStarveItsOwnHandshake(t *testing.T) {
	n := newSizedTestNetwork(t, 40, 1)
	branch := n.getNode(branchA)
	sendRequests := func() {
		for site := officeA; int(site) <= len(n.nodes); site++ {
			branch.Send(n.now, mesh.Path{Site: site, Local: 1}, mesh.Urgent, []byte{oneWay})
		}
		branch.Send(n.now, branchToHub, mesh.Urgent, []byte{oneWay})
	}
	branch.hasFlows, n.filter = true, func(*testPacket) bool { return false }
	n.runPeriodically(10*time.Second, tickInterval, sendRequests)
	for site := officeA; int(site) <= len(n.nodes); site++ {
		n.getNode(site).Transport = nil
	}
	n.filter = nil
	n.runPeriodically(time.Second, tickInterval, sendRequests)
	if branch.GetWireVersion(relayA) == 0 {
		t.Error("no session with the relay 1s after it became reachable, expected one")
	}
}

func TestIdleShardAdvertisesTheRateOfAnOverloadedShard(t *testing.T) {
	n := newConnectedTestNetwork(t, branchA, branchToHub)
	overloaded, idle := n.getNode(relayA), n.getNode(branchA)
	overloaded.group.Sharding.Count, idle.group = 2, overloaded.group
	runIntervals := func(count int, hasBacklog bool) {
		for range count {
			n.now = n.now.Add(capacityInterval)
			if hasBacklog {
				overloaded.recordBacklog()
			}
			idle.recordDatagram(n.now, n.now, mesh.Urgent)
		}
	}
	runIntervals(3, true)
	lowestRate := idle.capacity.rate
	if lowestRate != overloaded.capacity.rate {
		t.Errorf("rate = %v, expected the %v of the overloaded shard", lowestRate, overloaded.capacity.rate)
	}
	runIntervals(10, false)
	if idle.capacity.rate <= lowestRate {
		t.Errorf("rate = %v after the overload, expected more than %v", idle.capacity.rate, lowestRate)
	}
}
