package repair

import (
	"runtime"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func readHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// Without a budget, these streams would hold over 700 MB.
func TestHubWithThousandsOfLossyPeersStaysWithinItsBudgets(t *testing.T) {
	const peerCount, budgetSize = 3000, 32 << 20
	method := mesh.RepairMethod{MaxDelay: time.Second, MaxWait: time.Second, ParityGroupSize: 8, CopyCount: 1, KeepsOrder: true}
	senderBudget, receiverBudget, counters, initialSize := NewBudget(budgetSize), NewBudget(budgetSize), new(Counters), readHeapSize()
	senders, receivers := make([]*Sender, peerCount), make([]*Receiver, peerCount)
	for index := range peerCount {
		senders[index] = NewSender(startTime, StreamID(index), senderBudget, counters)
		receivers[index] = NewReceiver(startTime, &Packet{}, receiverBudget, counters)
	}
	payload, buffer := make([]byte, 1400), []byte(nil)
	for round := range 60 {
		for index, sender := range senders {
			buffer = sender.AppendPacket(startTime, buffer[:0], payload, 0, method, testRoundTrip)
			if packet, _ := ParsePacket(buffer); round%20 != 0 {
				receivers[index].HandlePacket(startTime, &packet, 0, discardingOutput{})
			}
		}
	}
	if size, limit := readHeapSize()-initialSize, 2*budgetSize*5/4; size > limit {
		t.Errorf("the streams hold %d MB, expected at most %d", size>>20, limit>>20)
	}
	runtime.KeepAlive(senders)
	runtime.KeepAlive(receivers)
}

// BenchmarkStream passes full packets through both ends of a stream without loss.
func BenchmarkStream(b *testing.B) {
	for name, method := range map[string]mesh.RepairMethod{"retransmission": retransmission, "parity": parity} {
		b.Run(name, func(b *testing.B) {
			budget, counters, now := NewBudget(mesh.MaxRepairMemory), new(Counters), startTime
			sender, receiver := NewSender(now, 1, budget, counters), NewReceiver(now, &Packet{}, budget, counters)
			receive := func(payload []byte) {
				packet, _ := ParsePacket(payload)
				receiver.HandlePacket(now, &packet, 0, discardingOutput{})
			}
			for payload, buffer := make([]byte, 1400), []byte(nil); b.Loop(); now = now.Add(100 * time.Microsecond) {
				buffer = sender.AppendPacket(now, buffer[:0], payload, 1, method, testRoundTrip)
				if receive(buffer); now >= sender.NextDeadline() {
					sender.Advance(now, receive)
				}
			}
		})
	}
}
