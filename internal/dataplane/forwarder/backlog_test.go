package forwarder

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

func pushPacket(b *backlog, hostID uint64, packet []byte) bool {
	return b.pushFrame(&frame{packet: packet, state: flowState{hostID: hostID}})
}

func TestBacklogShedsOnlyTheHeavyHosts(t *testing.T) {
	b, packet := newBacklog(), make([]byte, 64)
	defer b.freeMemory()
	admittedCount := 0
	for pushPacket(b, 1, packet) {
		admittedCount++
	}
	if expected := maxBacklogCost * 2 / 3 / (len(packet) + frameOverhead); admittedCount != expected+1 {
		t.Errorf("%d packets of one host were admitted, expected %d", admittedCount, expected+1)
	}
	for range 100 {
		if !pushPacket(b, 2, packet) {
			t.Fatal("a packet of another host was refused")
		}
	}
}

func TestFullBacklogKeepsItsPacketsIntactAndInOrder(t *testing.T) {
	b, random := newBacklog(), rand.New(rand.NewPCG(1, 2))
	defer b.freeMemory()
	var expected [][]byte
	for index := range 3000 {
		packet := bytes.Repeat([]byte{1 + byte(index%255)}, 1+random.IntN(1<<16-1))
		if pushPacket(b, random.Uint64(), packet) {
			expected = append(expected, packet)
		}
		clear(b.getFreeBuffer())
		if index%16 != 0 {
			continue
		}
		for _, taken := range b.takeFrames(turnCost) {
			if !bytes.Equal(taken.packet, expected[0]) {
				t.Fatalf("after %d packets, the oldest is not the expected one", index)
			}
			expected = expected[1:]
		}
	}
}

func TestCriticalPacketOvertakesTheBacklog(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	worker, payment := m.client.newEgress(&m.client.defaultLAN), newPacket(paymentTuple, 0)
	defer worker.freeMemory()
	if err := worker.readFrames(&memoryDevice{unread: append(newPackets(serverTuple, 500), payment)}); err != nil {
		t.Fatal(err)
	}
	worker.forwardTurn()
	if worker.other.isEmpty() {
		t.Fatal("one turn forwarded the whole backlog")
	}
	m.waitUntil("the critical packet", func() bool {
		return len(m.server.device.written) > 0 && bytes.Equal(<-m.server.device.written, payment)
	})
}
