package simulator

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// readBatchSize is the number of packets after which the daemon reads its clock again.
	readBatchSize = 16
	// maxClockLag and maxCatchUpCount are those of the daemon's loop.
	maxClockLag     = 500 * time.Microsecond
	maxCatchUpCount = 2
	// socketBufferSize is the capacity in bytes of each socket: one for each thread, uplink and urgency.
	// It is what Linux grants for the size that the daemon requests.
	socketBufferSize = 16 << 20
	// packetOverhead is what Linux charges to a socket buffer for a packet, beyond its payload.
	packetOverhead = 768
)

// program is what a thread runs: the core of a gateway, or one of its shards.
type program interface {
	Prefetch(datagrams []mesh.Datagram)
	Receive(now mesh.Time, datagram mesh.Datagram)
	Advance(now mesh.Time)
	NextDeadline() mesh.Time
	CountWork() shard.Work
}

// thread drives a program by the same contract as the daemon's loop. It works in steps. All of a step takes
// effect at its start, except that a packet leaves after the work before it. The next step waits for the step's cost.
type thread struct {
	process     *process
	program     program
	chargedWork shard.Work

	idleTime     time.Duration // when the work that was charged so far ends
	readTime     time.Duration // when the latest read of the sockets began
	unreadCount  int           // of the packets that were buffered then
	catchUpCount int           // the additional reads of the current wake-up
	deadline     time.Duration // when the next step is due, unless a packet or another thread causes an earlier one

	bufferedPackets []*packet // of all its sockets, in order of arrival
	bufferedBytes   [mesh.MaxUplinks][2]int
}

// wake makes t run once the running thread has done its work so far.
func (t *thread) wake() {
	wakeTime := t.process.node.now
	if running := t.process.running; running != nil {
		t.process.charge(signalCost)
		wakeTime = running.idleTime
	}
	t.deadline = min(t.deadline, wakeTime)
}

// bufferPacket queues a packet for the next wake-up. It returns false if the socket buffer is full.
func (t *thread) bufferPacket(received *packet) bool {
	bufferedBytes := &t.bufferedBytes[received.toUplink][received.urgency]
	if float64(*bufferedBytes)*t.process.loadFactor >= socketBufferSize { // Each packet stands for loadFactor, in its size as in its cost.
		return false
	}
	*bufferedBytes += len(received.payload) + packetOverhead
	t.bufferedPackets = append(t.bufferedPackets, received)
	if received.urgency == mesh.Urgent {
		t.deadline = min(t.deadline, t.process.node.now)
	}
	return true
}

// runStep runs a wake-up, or one batch of a wake-up that finds many packets. As in the daemon's loop, a wake-up
// reads the packets that arrived before it, reads again if that took long, and then advances the program.
func (t *thread) runStep() {
	p, now := t.process, t.process.node.now
	sleepTime := now - t.idleTime
	t.idleTime, t.deadline = now, now
	p.chargeWakeUp(sleepTime)
	if t.unreadCount == 0 {
		t.readTime, t.unreadCount = now, len(t.bufferedPackets)
	}
	t.readPackets(min(t.unreadCount, readBatchSize))
	if t.unreadCount == 0 {
		t.finishRead()
	}
	work := t.program.CountWork()
	p.charge(time.Duration(work.HandshakeCount-t.chargedWork.HandshakeCount)*handshakeCost +
		time.Duration(work.TaskCount-t.chargedWork.TaskCount)*taskCost -
		time.Duration(work.ExpiredCount-t.chargedWork.ExpiredCount)*(receiveCost-discardCost))
	t.chargedWork = work
}

// finishRead ends the wake-up, unless it must read again.
func (t *thread) finishRead() {
	if t.idleTime-t.readTime > maxClockLag && t.catchUpCount < maxCatchUpCount {
		t.catchUpCount++
		return
	}
	t.catchUpCount = 0
	now := t.process.node.convertTime(t.process.node.now)
	t.program.Advance(now)
	if !slices.ContainsFunc(t.bufferedPackets, func(buffered *packet) bool { return buffered.urgency == mesh.Urgent }) {
		t.deadline += t.process.node.convertTimeout(min(max(t.program.NextDeadline(), now).Sub(now), scenario.Forever))
	}
}

func (t *thread) readPackets(packetCount int) {
	n := t.process.node
	now := n.convertTime(n.now)
	datagrams := n.worker.datagrams[:packetCount]
	for index, received := range t.bufferedPackets[:packetCount] {
		datagrams[index] = mesh.Datagram{
			Uplink: received.toUplink, Remote: received.source, Payload: received.payload, ArrivalTime: n.convertTime(received.arrivalTime),
		}
	}
	t.program.Prefetch(datagrams)
	for index, received := range t.bufferedPackets[:packetCount] {
		t.process.chargePacket(received.from.Site, receiveCost)
		t.program.Receive(now, datagrams[index])
		t.bufferedBytes[received.toUplink][received.urgency] -= len(received.payload) + packetOverhead
		packetPool.Put(received)
	}
	clear(t.bufferedPackets[:packetCount])
	if packetCount == len(t.bufferedPackets) {
		t.bufferedPackets = t.bufferedPackets[:0] // keeps the capacity
	} else {
		t.bufferedPackets = t.bufferedPackets[packetCount:]
	}
	t.unreadCount -= packetCount
}
