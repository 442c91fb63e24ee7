package transport

import (
	"bytes"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Every leg of the test network has the same delay, so a signal through a relay takes a whole round trip of a tunnel.
var firstContactCases = map[string]struct {
	source       mesh.SiteID
	path         mesh.Path
	expectedTime time.Duration
}{
	"public to public":  {branchA, mesh.Path{Site: branchB}, 2 * roundTrip},
	"NAT to public":     {officeA, mesh.Path{Site: branchB, Local: 1, Remote: 1}, 2 * roundTrip},
	"public to NAT":     {branchA, mesh.Path{Site: officeA, Local: 1, Remote: 1}, 5 * roundTrip / 2},
	"NAT to NAT":        {officeA, mesh.Path{Site: officeB, Local: 1, Remote: 1}, 3 * roundTrip},
	"relayed to NAT":    {privateOnly, mesh.Path{Site: officeA, Relay: relayA, RelayOut: 1, Remote: 1}, 2 * 2 * roundTrip},
	"relayed to public": {officeA, mesh.Path{Site: privateOnly, Relay: relayA, Local: 1, RelayIn: 2}, 2 * 2 * roundTrip},
}

func TestFirstContactNeedsOnlyThePathsUplinksAndOneRelay(t *testing.T) {
	for name, testCase := range firstContactCases {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			network.connectHomeRelays()
			network.getNode(relayB).Transport = nil
			for site, survivor := range map[mesh.SiteID]mesh.UplinkIndex{
				testCase.source: testCase.path.Local, testCase.path.Site: testCase.path.Remote,
			} {
				for _, link := range network.getNode(site).links {
					link.isDown = link.index != survivor
				}
			}
			if elapsed := network.measureEcho(testCase.source, testCase.path); elapsed > testCase.expectedTime {
				t.Errorf("first echo took %v, expected at most %v", elapsed, testCase.expectedTime)
			}
		})
	}
}

func TestLargestMessageArrivesOnTheReversePath(t *testing.T) {
	for name, testCase := range firstContactCases {
		t.Run(name, func(t *testing.T) {
			network := newConnectedTestNetwork(t, testCase.source, testCase.path)
			for _, urgency := range []mesh.Urgency{mesh.Routine, mesh.Urgent} {
				receiver, message, packets := network.getNode(testCase.path.Site), network.newMessage(MaxMessageSize), network.recordPackets()
				receiver.received = nil
				network.getNode(testCase.source).Send(network.now, testCase.path, urgency, message)
				network.runFor(roundTrip)
				expectedPath := testCase.path.Reverse(testCase.source)
				if len(receiver.received) != 1 || receiver.received[0].path != expectedPath || !bytes.Equal(receiver.received[0].message, message) {
					t.Fatalf("received %d messages, expected the sent one on %+v", len(receiver.received), expectedPath)
				}
				for _, packet := range *packets {
					if wire.IsUrgent(packet.payload) != (urgency == mesh.Urgent) {
						t.Errorf("packet of site %d does not have urgency %d", packet.sender.node.site, urgency)
					}
				}
			}
		})
	}
}

func TestRelaySetsUpBothLegsInParallel(t *testing.T) {
	network := newTestNetwork(t)
	path := mesh.Path{Site: privateOnly, Relay: relayA, RelayIn: 1}
	if elapsed := network.measureEcho(officeA, path); elapsed > 2*2*roundTrip {
		t.Errorf("first echo with no session on either leg took %v, expected at most %v", elapsed, 2*2*roundTrip)
	}
}

func TestRelayPunchesItsSecondLeg(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(officeA, mesh.Path{Site: relayB, Remote: 1})
	path := mesh.Path{Site: officeA, Relay: relayA, RelayOut: 1}
	if elapsed := network.measureEcho(privateOnly, path); elapsed > 3*2*roundTrip {
		t.Errorf("first echo through a relay that the NAT blocks took %v, expected at most %v", elapsed, 3*2*roundTrip)
	}
}

func TestRelayHoldsLargestMessageForItsSecondLeg(t *testing.T) {
	network := newTestNetwork(t)
	network.measureEcho(officeA, mesh.Path{Site: privateOnly, Relay: relayA, RelayIn: 1})
	message := network.newMessage(MaxMessageSize)
	network.getNode(privateOnly).Send(network.now, mesh.Path{Site: officeA, Relay: relayA, RelayOut: 1, Remote: 1}, mesh.Urgent, message)
	network.runFor(time.Second)
	if count := network.getNode(officeA).countCopies(message); count != 1 {
		t.Errorf("received %d copies, expected 1", count)
	}
}

func TestRelayCannotReadMessages(t *testing.T) {
	network := newTestNetwork(t)
	path := mesh.Path{Site: branchB, Relay: relayA}
	network.measureEcho(branchA, path)
	message, packets := network.newMessage(64), network.recordPackets()
	network.getNode(branchA).Send(network.now, path, mesh.Routine, message)
	// Receive decrypts in place, so payload then holds all that the relay can see.
	relay, payload := network.getNode(relayA), bytes.Clone((*packets)[0].payload)
	relay.Receive(network.now, mesh.Datagram{Remote: (*packets)[0].source, Payload: payload, ArrivalTime: network.now})
	if len(*packets) != 2 || bytes.Contains(payload, message[:8]) || len(relay.received) != 0 {
		t.Errorf("relay sent %d packets and saw %x, expected 1 packet and no part of %x", len(*packets)-1, payload, message)
	}
}

func TestRelayForwardsOnlyValidRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		forwarder, claimedSender mesh.SiteID
		secondLeg                mesh.Path
		expectedCount            uint64
	}{
		"valid":             {relayA, branchA, mesh.Path{Site: branchB}, 1},
		"not a relay":       {privateOnly, branchA, mesh.Path{Site: branchB}, 0},
		"another sender":    {relayA, officeA, mesh.Path{Site: branchB}, 0},
		"unknown target":    {relayA, branchA, mesh.Path{Site: 99}, 0},
		"target is sender":  {relayA, branchA, mesh.Path{Site: branchA}, 0},
		"target is relay":   {relayA, branchA, mesh.Path{Site: relayA}, 0},
		"different network": {relayA, branchA, mesh.Path{Site: branchB, Remote: 1}, 0},
	} {
		network := newTestNetwork(t)
		firstLeg := mesh.Path{Site: testCase.forwarder}
		network.measureEcho(branchA, firstLeg)
		packet := wire.AppendSessionHeader(nil, wire.SessionHeader{
			PacketHeader: wire.PacketHeader{Type: wire.PacketControl, Sender: testCase.claimedSender},
		})
		request := wire.AppendRelayedPacket(nil, wire.MessageRelayRequest, wire.RelayedPacket{OtherLeg: testCase.secondLeg, Packet: packet})
		network.getNode(branchA).Send(network.now, firstLeg, mesh.Urgent, request)
		network.runFor(roundTrip)
		if count := network.getNode(testCase.forwarder).Counters().RelayedPackets; count != testCase.expectedCount {
			t.Errorf("%s: relayed %d packets, expected %d", name, count, testCase.expectedCount)
		}
	}
}

func TestSendRefusesInvalidPaths(t *testing.T) {
	network := newTestNetwork(t)
	node := network.getNode(branchA)
	for name, path := range map[string]mesh.Path{
		"zero":                    {},
		"local site":              {Site: branchA},
		"unknown site":            {Site: 99},
		"unknown local uplink":    {Site: branchB, Local: 200},
		"unknown remote uplink":   {Site: privateOnly, Local: 1, Remote: 1},
		"different networks":      {Site: branchB, Remote: 1},
		"relay uplink, no relay":  {Site: branchB, RelayIn: 1},
		"not a relay":             {Site: branchB, Relay: privateOnly},
		"relay is target":         {Site: relayA, Relay: relayA},
		"second leg's networks":   {Site: branchB, Relay: relayA, RelayOut: 1},
		"unknown uplink of relay": {Site: branchB, Relay: relayA, RelayIn: 3},
	} {
		if node.Send(network.now, path, mesh.Urgent, []byte{oneWay}) || node.Counters().SentPackets != 0 || node.PeerCount() != 0 {
			t.Fatalf("%s: Send on %+v had an effect", name, path)
		}
	}
}

func TestBurstOnFastPathDoesNotExpireSlowPath(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	fastPath, slowPath := mesh.Path{Site: branchB}, mesh.Path{Site: branchB, Local: 1, Remote: 1}
	sender.links[1].delay = 450 * time.Millisecond
	network.measureEcho(branchA, fastPath)
	const burstSize = 10 * replayWindowSize
	sender.Send(network.now, slowPath, mesh.Routine, []byte{oneWay})
	for range burstSize {
		sender.sendMessage(network.now, fastPath, mesh.Routine, mesh.ClassAgreed, []byte{oneWay})
	}
	network.runFor(time.Second)
	if len(receiver.received) != burstSize+1 {
		t.Errorf("received %d messages, expected %d", len(receiver.received), burstSize+1)
	}
}
