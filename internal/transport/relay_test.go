package transport

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRelayDiscardsPacketsThatWaitedThroughALongPause(t *testing.T) {
	for name, testCase := range firstContactCases {
		if !testCase.path.IsRelayed() {
			continue
		}
		for waitTime, expectedCount := range map[time.Duration]int{minSilence: 1, time.Second: 0, mesh.MaxMeasurementAge + time.Second: 0} {
			network := newConnectedTestNetwork(t, testCase.source, testCase.path)
			receiver := network.getNode(testCase.path.Site)
			receiver.received = nil
			var queued *testPacket
			network.filter = func(packet *testPacket) bool { queued = packet; return false }
			network.getNode(testCase.source).Send(network.now, testCase.path, mesh.Routine, network.newMessage(100))
			network.filter = nil
			link := network.uplinks[queued.destination]
			link.node.Receive(network.now, mesh.Datagram{
				Uplink: link.index, Remote: queued.source, Payload: queued.payload, ArrivalTime: network.now.Add(-waitTime),
			})
			network.runFor(roundTrip)
			if len(receiver.received) != expectedCount {
				t.Errorf("%s: %d messages arrived after %v in the relay's socket, expected %d", name, len(receiver.received), waitTime, expectedCount)
			}
		}
	}
}
