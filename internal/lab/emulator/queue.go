package emulator

import "time"

// delayQueue holds packets in one bucket per tick. Insertion and removal take
// constant time for any delay, and allocate nothing in the steady state.
type delayQueue struct {
	buckets     map[int64]*bucket // by tick
	freeBuckets []*bucket
	nextTick    int64 // all earlier buckets have been removed
}

type bucket struct {
	packets  []packet
	payloads []byte
}

// addPacket copies p into the bucket of the tick that is nearest to its due time.
func (q *delayQueue) addPacket(p packet) {
	tick := max(int64((p.dueTime+tickInterval/2)/tickInterval), q.nextTick)
	target := q.buckets[tick]
	if target == nil {
		if last := len(q.freeBuckets) - 1; last >= 0 {
			target, q.freeBuckets = q.freeBuckets[last], q.freeBuckets[:last]
		} else {
			target = &bucket{}
		}
		q.buckets[tick] = target
	}
	target.addPacket(p)
}

// removeDuePackets calls deliver for each bucket that is due at time now. The packets are valid during the call.
func (q *delayQueue) removeDuePackets(now time.Duration, deliver func([]packet)) {
	for ; q.nextTick <= int64(now/tickInterval); q.nextTick++ {
		if due := q.buckets[q.nextTick]; due != nil {
			delete(q.buckets, q.nextTick)
			deliver(due.packets)
			due.reset()
			q.freeBuckets = append(q.freeBuckets, due)
		}
	}
}

// addPacket copies p and its payload.
func (b *bucket) addPacket(p packet) {
	// If append reallocates, earlier packets keep the previous array alive.
	offset := len(b.payloads)
	b.payloads = append(b.payloads, p.payload...)
	p.payload = b.payloads[offset:]
	b.packets = append(b.packets, p)
}

func (b *bucket) reset() { b.packets, b.payloads = b.packets[:0], b.payloads[:0] }
