package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func (packet *testPacket) hasType(packetType wire.PacketType) bool {
	header, _ := wire.ParsePacketHeader(packet.payload)
	return header.Type == packetType
}

func TestEarlyMessagesArriveWithTheResponse(t *testing.T) {
	for _, responseDelay := range []time.Duration{0, 10 * time.Millisecond} {
		network := newConnectedTestNetwork(t, branchA, pathToBranchB)
		sender, receiver := network.getNode(branchA), network.getNode(branchB)
		sender.earlyMessages = [][]byte{network.newMessage(1), network.newMessage(MaxMessageSize)}
		network.filter = func(packet *testPacket) bool {
			if packet.hasType(wire.PacketResponse) {
				packet.arrivalTime = packet.arrivalTime.Add(responseDelay)
			}
			return true
		}
		receiver.startProcess()
		receiver.received = nil
		sender.requestEcho(pathToBranchB)
		network.runFor(roundTrip*3/2 + responseDelay)
		if len(receiver.received) != 2 || len(sender.restarts) != 0 {
			t.Errorf("response delay %v: %d messages and %d restarts, expected 2 messages before the restart is proven",
				responseDelay, len(receiver.received), len(sender.restarts))
		}
	}
}

func TestLostConfirmationIsRepeatedAfterEarlyMessages(t *testing.T) {
	network := newConnectedTestNetwork(t, branchA, pathToBranchB)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	sender.earlyMessages = [][]byte{network.newMessage(1)}
	receiver.startProcess()
	network.filter = func(packet *testPacket) bool {
		return !slices.Contains(receiver.links, packet.sender) || packet.hasType(wire.PacketInitiation)
	}
	sender.requestEcho(pathToBranchB)
	network.runFor(3 * roundTrip)
	network.filter = nil
	sender.requestEcho(pathToBranchB)
	network.runFor(roundTrip)
	if len(sender.restarts) != 1 {
		t.Errorf("%d restarts were reported one round trip after the next packet, expected 1", len(sender.restarts))
	}
}

func TestHandshakeIsRepeatedIfResponderLostSessionAfterEarlyMessages(t *testing.T) {
	network := newConnectedTestNetwork(t, branchA, pathToBranchB)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	sender.earlyMessages = [][]byte{network.newMessage(1)}
	receiver.startProcess()
	sender.requestEcho(pathToBranchB)
	network.runFor(roundTrip * 3 / 2)
	// A sender that resumes from a pause reads packets and an initiation of earlier processes.
	sender.peers.Get(branchB).unconfirmed, sender.peers.Get(branchB).current.activityTime = nil, network.now
	network.runPeriodically(time.Second, tickInterval, func() { sender.requestEcho(pathToBranchB) })
	if len(sender.restarts) != 1 {
		t.Errorf("%d restarts were reported within 1s, expected 1", len(sender.restarts))
	}
}

func TestLostConfirmationIsRepairedWhenKeyIDsCollide(t *testing.T) {
	network := newConnectedTestNetwork(t, branchA, pathToBranchB)
	sender, receiver := network.getNode(branchA), network.getNode(branchB)
	sender.earlyMessages = [][]byte{network.newMessage(1)}
	previousKeyID := receiver.peers.Get(branchA).current.keys.ReceiveKeyID
	receiver.startProcess()
	network.filter = func(packet *testPacket) bool {
		return !slices.Contains(receiver.links, packet.sender) || packet.hasType(wire.PacketInitiation)
	}
	sender.requestEcho(pathToBranchB)
	network.runFor(livenessWindow + time.Second)
	// One session in 256 draws the ID of its predecessor.
	receiver.peers.Get(branchA).current.keys.ReceiveKeyID = previousKeyID
	network.filter = nil
	network.measureEcho(branchA, pathToBranchB)
}

func TestReplayedInitiationCausesBoundedEarlyMessages(t *testing.T) {
	network := newConnectedTestNetwork(t, branchA, pathToBranchB)
	sender, receiver, packets := network.getNode(branchA), network.getNode(branchB), network.recordPackets()
	for range 2 {
		receiver.startProcess()
		network.measureEcho(branchA, pathToBranchB)
	}
	initiation := (*packets)[slices.IndexFunc(*packets, func(packet *testPacket) bool { return packet.hasType(wire.PacketInitiation) })]
	sender.earlyMessages, receiver.received, *packets = slices.Repeat([][]byte{network.newMessage(MaxMessageSize)}, 10), nil, nil

	const replaySeconds = 10
	network.runPeriodically(replaySeconds*time.Second, minReplyInterval, func() {
		sender.requestEcho(pathToBranchB)
		network.deliverPacket(initiation)
	})
	earlyCount := len(slices.DeleteFunc(*packets, func(packet *testPacket) bool { return len(packet.payload) < MaxMessageSize }))
	if maxCount := MaxEarlyMessageCount + replaySeconds*earlyMessagesPerSecond; earlyCount < MaxEarlyMessageCount || earlyCount > maxCount {
		t.Errorf("%d early messages were sent, expected %d to %d", earlyCount, MaxEarlyMessageCount, maxCount)
	}
	if len(receiver.received) != 0 || len(sender.restarts) != 2 {
		t.Errorf("%d early messages were readable and %d restarts were reported, expected 0 and 2", len(receiver.received), len(sender.restarts))
	}
}

func TestEarlyMessagesAvoidEndpointFromReplayedEnvelope(t *testing.T) {
	network := newTestNetwork(t)
	relay, office, packets := network.getNode(relayA), network.getNode(officeA), network.recordPackets()
	office.requestEcho(mesh.Path{Site: officeB})
	network.connectHomeRelays()
	recorded := *packets
	office.startProcess()
	network.connectHomeRelays()
	office.links[0].isDown = true
	network.runFor(mappingLifetime)

	forgedSource := netip.MustParseAddrPort("127.201.0.1:9")
	relay.earlyMessages, *packets = [][]byte{network.newMessage(MaxMessageSize)}, nil
	for _, packetType := range []wire.PacketType{wire.PacketEnvelope, wire.PacketInitiation} {
		replayed := recorded[slices.IndexFunc(recorded, func(packet *testPacket) bool {
			return packet.hasType(packetType) && packet.sender == office.links[0] && packet.destination == relay.links[1].endpoint
		})]
		replayed.source = forgedSource
		network.deliverPacket(replayed)
	}
	for _, packet := range *packets {
		if packet.destination == forgedSource && len(packet.payload) >= MaxMessageSize {
			t.Errorf("an early message was sent to the forged source %v", forgedSource)
		}
	}
}
