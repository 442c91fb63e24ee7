package scheduler

import (
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// backlogPacketCost stands for the WireSize of every packet, because CPU time depends little on size.
	// A flow's turn is then 32 packets, which offloads can still merge.
	backlogPacketCost = fullPacketSize/32 + 1
	// maxBacklogPacketCount limits each priority to what one core forwards in 10 to 20 ms.
	maxBacklogPacketCount = 4096
)

// Backlog orders the packets that wait for the CPU as a Scheduler orders those that wait for an uplink. The zero value is empty.
type Backlog struct {
	stage     stage
	dropCount uint64
}

// IsEmpty reports whether no packet is queued.
func (b *Backlog) IsEmpty() bool { return b.stage.queuedSize == 0 }

// Enqueue queues a copy of payload, and drops a packet of the heaviest sender if its priority's queue is then too long.
func (b *Backlog) Enqueue(now mesh.Time, label *Label, payload []byte) {
	packet, priority := newPacket(label, payload, nil), label.Route.Priority
	packet.WireSize = backlogPacketCost
	b.stage.pushPacket(now, packet)
	if b.stage.queues[priority].size > maxBacklogPacketCount*backlogPacketCost {
		b.dropPacket(b.stage.evictPacket(priority))
	}
}

// Dequeue fills batch up to maxCount packets. The caller must pass them to FinishBatch after use.
func (b *Backlog) Dequeue(now mesh.Time, batch []*Packet, maxCount int) []*Packet {
	for len(batch) < maxCount && !b.IsEmpty() {
		if packet, mustDrop := b.stage.popPacket(now); mustDrop {
			b.dropPacket(packet)
		} else {
			batch = append(batch, packet)
		}
	}
	return batch
}

// FinishBatch releases the packets that Dequeue returned.
func (*Backlog) FinishBatch(batch []*Packet) {
	for _, packet := range batch {
		packet.release()
	}
}

// TakeDropCount returns the number of packets dropped since its last call. As in Drops, a copy is not counted.
func (b *Backlog) TakeDropCount() uint64 {
	dropCount := b.dropCount
	b.dropCount = 0
	return dropCount
}

func (b *Backlog) dropPacket(packet *Packet) {
	if !packet.Route.IsCopy {
		b.dropCount++
	}
	packet.release()
}
