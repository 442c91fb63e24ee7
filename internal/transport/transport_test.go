package transport

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestReplayWindowMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		highest, accepted := 0, map[int]bool{}
		steps := rapid.OneOf(rapid.IntRange(-70, 70), rapid.IntRange(-replayWindowSize-2, -replayWindowSize+2), rapid.IntRange(-3000, 3000))
		for _, step := range rapid.SliceOfN(steps, 100, 500).Draw(t, "steps") {
			counter := max(highest+step, 0)
			expected := !accepted[counter] && highest-counter <= replayWindowSize
			if window.acceptCounter(uint64(counter)) != expected {
				t.Fatalf("acceptCounter(%d) with highest counter %d returned %t", counter, highest, !expected)
			}
			highest, accepted[counter] = max(highest, counter), true
		}
	})
}

// FuzzReceive passes input to a relay as a datagram, as a message of an authenticated peer and as the body of its setup packets.
func FuzzReceive(f *testing.F) {
	network := newTestNetwork(f)
	packets := network.recordPackets()
	network.measureEcho(branchA, mesh.Path{Site: branchB, Relay: relayA})
	for _, packet := range *packets {
		f.Add(packet.payload)
		f.Add(packet.payload[5 : len(packet.payload)-wire.TagSize])
		f.Add(wire.AppendSignalDelivery(nil, wire.SignalDelivery{Source: packet.source, Packet: packet.payload}))
		for messageType := range wire.MessageFragmentAck + 1 {
			f.Add(wire.AppendRelayedPacket(nil, messageType, wire.RelayedPacket{OtherLeg: pathToBranchB, Packet: packet.payload}))
		}
	}
	network.filter = nil
	sender, relay, path := network.getNode(branchA), network.getNode(relayA), mesh.Path{Site: relayA}
	f.Fuzz(func(t *testing.T, input []byte) {
		network.tb, sender.received, relay.received = t, nil, nil
		payloads := [][]byte{input}
		for packetType := range wire.PacketControl {
			payloads = append(payloads, sender.sealSetupPacket(nil, sender.peers.Get(relayA), path, packetType, mesh.Urgent, input))
		}
		for _, payload := range append(payloads, sender.sealMessage(nil, sender.peers.Get(relayA).current, path, mesh.Urgent, input)) {
			network.deliverPacket(&testPacket{source: sender.links[0].endpoint, destination: relay.links[0].endpoint, payload: payload})
		}
		network.measureEcho(branchA, path)
	})
}

// synchronousLink passes datagrams between the Transports of a network within the sending call, and discards messages.
type synchronousLink struct {
	*testNode
	buffer       [wire.MaxPacketSize]byte
	messageCount int
}

func (l *synchronousLink) SendDatagram(datagram mesh.Datagram) {
	target, now := l.network.uplinks[datagram.Remote], l.network.now
	payload := append(l.buffer[:0], datagram.Payload...)
	target.node.Receive(now, mesh.Datagram{
		Uplink: target.index, Remote: l.links[datagram.Uplink].endpoint, Payload: payload, ArrivalTime: now,
	})
}

func (l *synchronousLink) HandleMessage(_, _ mesh.Time, _ mesh.Path, _ []byte) { l.messageCount++ }

// newMessageSender returns a function that passes one message of size from branchA along path.
func newMessageSender(tb testing.TB, path mesh.Path, class mesh.MessageClass, size int) func() {
	network := newTestNetwork(tb)
	network.measureEcho(branchA, path)
	links := map[mesh.SiteID]*synchronousLink{}
	for _, node := range network.nodes {
		links[node.site] = &synchronousLink{testNode: node}
		node.sender, node.handler = links[node.site], links[node.site]
	}
	sender, receiver, message := links[branchA], links[path.Site], network.newMessage(size)
	return func() {
		receiver.messageCount = 0
		sender.SendProbe(network.now, path, mesh.Routine, class, message)
		if receiver.messageCount != 1 {
			tb.Fatalf("received %d messages, expected 1", receiver.messageCount)
		}
	}
}

var benchmarkPaths = []mesh.Path{pathToBranchB, {Site: branchB, Relay: relayA}}

func TestSendAndReceiveDoNotAllocate(t *testing.T) {
	for _, path := range benchmarkPaths {
		if count := testing.AllocsPerRun(100, newMessageSender(t, path, classifyMessage(wire.MessageType(oneWay)), 40)); count != 0 {
			t.Errorf("a message on %+v took %v allocations, expected 0", path, count)
		}
	}
}

func BenchmarkSendAndReceive(b *testing.B) {
	for _, path := range benchmarkPaths {
		for _, size := range []int{24, MaxMessageSize} {
			b.Run(fmt.Sprintf("relayed=%t/size=%d", path.IsRelayed(), size), func(b *testing.B) {
				sendMessage := newMessageSender(b, path, mesh.ClassAgreed, size) // The clock stands still, so any other class runs out of budget.
				for b.Loop() {
					sendMessage()
				}
			})
		}
	}
}

// BenchmarkHandshake measures both ends of a key rotation.
func BenchmarkHandshake(b *testing.B) {
	network := newTestNetwork(b)
	for b.Loop() {
		network.getNode(branchA).RequestRekey(branchB)
		network.getNode(branchA).requestEcho(pathToBranchB)
		network.runFor(3 * roundTrip)
	}
}

// BenchmarkHubRestart reports the virtual time until 3,000 NATed peers, which all send at once, have
// an echo reply from a restarted hub, and the hub's heap per peer.
func BenchmarkHubRestart(b *testing.B) {
	const officeCount = 3000
	network := newSizedTestNetwork(b, int(privateOnly)+officeCount, 1)
	hub, offices := network.getNode(relayA), network.nodes[privateOnly:]
	connectOffices := func() time.Duration {
		startTime := network.now
		for _, office := range offices {
			office.requestEcho(mesh.Path{Site: relayA, Remote: 1})
		}
		for slices.ContainsFunc(offices, func(office *testNode) bool { return len(office.unanswered) > 0 }) {
			network.runFor(tickInterval)
			if network.now.Sub(startTime) > time.Minute {
				b.Fatal("peers are not connected after 1 minute")
			}
		}
		defer network.runFor(2 * setupLifetime)
		return network.now.Sub(startTime)
	}
	connectOffices()
	for b.Loop() {
		hub.startProcess()
		b.ReportMetric(connectOffices().Seconds(), "virtual-s")
	}
	heapSize := heaptest.MeasureLiveSize()
	hub.Transport = nil
	b.ReportMetric(float64(heapSize-heaptest.MeasureLiveSize())/officeCount, "B/peer")
	runtime.KeepAlive(network)
}

// The allocator aligns an object of 512 or 1,024 bytes to its size, so it lies within one page. The larger has a header of 8 bytes.
func TestPerPacketStateFitsItsSizeClass(t *testing.T) {
	if sessionSize, peerSize := reflect.TypeFor[session]().Size(), reflect.TypeFor[peer]().Size(); sessionSize > 512 || peerSize > 1024-8 {
		t.Errorf("session has %d bytes and peer %d, expected at most 512 and 1,016", sessionSize, peerSize)
	}
}
