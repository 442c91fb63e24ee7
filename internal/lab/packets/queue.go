package packets

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// policerBurst is the size of a policer's token bucket, as time at its rate. It is
	// a common carrier setting, and several times the resolution of the lab's send times.
	policerBurst = 20 * time.Millisecond
	// foreignPacketSize is the size of the packets of traffic from outside the mesh.
	foreignPacketSize = underlayMTU
	// delayResolution rounds the recorded queue delay, so that a steady link adds few samples to the history.
	delayResolution = 50 * time.Microsecond
)

// queue is a link's drop-tail FIFO queue, or its policer. A packet's departure time is
// known when it arrives, so the queue holds only the time at which it will be empty.
type queue struct {
	underlay.LinkConditions
	arrivalTime time.Duration // of the latest packet
	emptyTime   time.Duration
	// nextForeignTime is when the next foreign packet arrives, or 0 if none is scheduled.
	nextForeignTime time.Duration

	// The totals of the current sample interval.
	offeredBytes            int
	offeredCount, dropCount int
	delaySum                time.Duration
}

// offerPacket returns how long a packet of size bytes stays in the queue, or false if the queue drops it.
func (q *queue) offerPacket(random *rand.Rand, arrivalTime time.Duration, size int) (time.Duration, bool) {
	q.offerForeignPackets(random, arrivalTime)
	return q.admitPacket(arrivalTime, size)
}

// offerForeignPackets offers the packets of a Poisson process at the rate of the foreign load, up to now.
func (q *queue) offerForeignPackets(random *rand.Rand, now time.Duration) {
	if q.ForeignLoad == 0 {
		q.nextForeignTime = 0
		return
	}
	meanInterval := float64(computeSerializationDelay(foreignPacketSize, q.ForeignLoad))
	for q.nextForeignTime <= now {
		if q.nextForeignTime == 0 {
			q.nextForeignTime = now
		} else {
			q.admitPacket(q.nextForeignTime, foreignPacketSize)
		}
		q.nextForeignTime += max(time.Duration(meanInterval*random.ExpFloat64()), 1)
	}
}

func (q *queue) admitPacket(arrivalTime time.Duration, size int) (time.Duration, bool) {
	q.offeredBytes += size
	q.offeredCount++
	if q.Capacity == 0 {
		return 0, true
	}
	// Sites are polled one after another, so a packet can be offered slightly after a later one.
	q.arrivalTime = max(q.arrivalTime, arrivalTime)
	backlog, isPolicer := max(q.emptyTime-q.arrivalTime, 0), q.Buffer == 0
	if isPolicer && backlog > policerBurst || !isPolicer && backlog > q.Buffer {
		q.dropCount++
		return 0, false
	}
	delay := backlog + computeSerializationDelay(size, q.Capacity)
	q.emptyTime = q.arrivalTime + delay
	if isPolicer {
		return 0, true
	}
	q.delaySum += delay
	return delay, true
}

func computeSerializationDelay(size int, rate units.Rate) time.Duration {
	return time.Duration(8 * float64(size) / float64(rate) * float64(time.Second))
}

// drainState returns what the packets experienced since the previous call, which was length before now.
func (q *queue) drainState(now, length time.Duration) underlay.LinkState {
	state := underlay.LinkState{Load: units.Rate(8 * float64(q.offeredBytes) / length.Seconds())}
	state.Overloaded = q.Capacity != 0 && state.Load > q.Capacity
	if admittedCount := q.offeredCount - q.dropCount; admittedCount > 0 {
		state.QueueDelay = q.delaySum / time.Duration(admittedCount)
	} else if q.Buffer > 0 {
		state.QueueDelay = max(q.emptyTime-now, 0)
	}
	state.QueueDelay = state.QueueDelay.Round(delayResolution)
	state.OverflowLoss = float64(q.dropCount) / float64(max(q.offeredCount, 1))
	q.offeredBytes, q.offeredCount, q.dropCount, q.delaySum = 0, 0, 0, 0
	return state
}
