package forwarder

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	// A goroutine has fallen behind once it has read lagPacketCount packets without emptying its input.
	lagPacketCount = 256
	// It then reads up to readAheadCount packets for every backlogBatchSize that it forwards.
	readAheadCount   = 512
	backlogBatchSize = 128
)

// backlog holds the packets that one goroutine has read and not yet forwarded. The kernel's queue would delay and drop
// those of all priorities and hosts alike. Reading costs a fraction of forwarding, so the queue can form here instead.
type backlog struct {
	queue        scheduler.Backlog
	batch        []*scheduler.Packet
	laggingCount int       // packets read since the input was last empty
	readCount    int       // since the last batch; it includes invalid packets, so that they cannot postpone the next
	queueTime    mesh.Time // of the first packet queued since the last batch, or 0
}

// isBypassed reports whether the caller may forward a packet at once. Otherwise it must call enqueuePacket.
func (b *backlog) isBypassed() bool { return b.laggingCount < lagPacketCount && b.queue.IsEmpty() }

func (b *backlog) enqueuePacket(label *scheduler.Label, payload []byte) {
	if b.queueTime == 0 {
		b.queueTime = clock.Read()
	}
	b.queue.Enqueue(b.queueTime, label, payload)
}

// finishRead must follow each read of the input, also one without packets. It passes the packets that are due to
// forwardPackets, and returns the number of new drops. Unless the backlog is then empty, the next read must not block.
func (b *backlog) finishRead(packetCount int, isInputEmpty bool, forwardPackets func([]*scheduler.Packet)) (dropCount uint64) {
	b.laggingCount += packetCount
	b.readCount += packetCount
	if isInputEmpty {
		b.laggingCount = 0
	}
	if b.queue.IsEmpty() || !isInputEmpty && b.readCount < readAheadCount {
		return 0
	}
	b.batch, b.readCount, b.queueTime = b.queue.Dequeue(clock.Read(), b.batch[:0], backlogBatchSize), 0, 0
	slices.SortStableFunc(b.batch, compareRoutes)
	for _, packet := range b.batch {
		if packet.IsMarked {
			markCongestion(packet)
		}
	}
	forwardPackets(b.batch)
	b.queue.FinishBatch(b.batch)
	return b.queue.TakeDropCount()
}

// isBetweenTurns reports whether the last finishRead forwarded a batch and left packets queued. Other goroutines should run then.
func (b *backlog) isBetweenTurns() bool { return b.readCount == 0 && !b.queue.IsEmpty() }

// compareRoutes makes the packets of one route consecutive, so that they share a system call.
func compareRoutes(first, second *scheduler.Packet) int {
	return cmp.Or(cmp.Compare(first.Route.Priority, second.Route.Priority), cmp.Compare(first.Route.Path.Site, second.Route.Path.Site),
		cmp.Compare(first.Route.Path.Local, second.Route.Path.Local), cmp.Compare(first.Route.Path.Remote, second.Route.Path.Remote))
}
