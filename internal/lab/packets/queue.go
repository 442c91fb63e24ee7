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
	// nextForeignTime is when the next foreign packet arrives, or 0 if none is scheduled.
	nextForeignTime time.Duration
	offeredBytes    int // in the current sample interval

	ordinary, expedited queueClass
}

// queueClass is the packets that wait for each other.
type queueClass struct {
	emptyTime time.Duration
	// The totals of the current sample interval.
	offeredCount, dropCount int
	delaySum                time.Duration
}

// offerPacket returns how long a packet of size bytes stays in the queue, or false if the queue drops it.
func (q *queue) offerPacket(random *rand.Rand, arrivalTime time.Duration, size int, isExpedited bool) (time.Duration, bool) {
	q.offerForeignPackets(random, arrivalTime)
	if !isExpedited || !q.HasPriorityQueue {
		return q.admitPacket(&q.ordinary, arrivalTime, size)
	}
	delay, isAdmitted := q.admitPacket(&q.expedited, arrivalTime, size)
	if isAdmitted {
		// The packets that it overtakes have their departure times already, so the next ones wait for it instead.
		// A link that expedited packets fill must not collect a debt beyond a full buffer.
		emptyTime := max(q.ordinary.emptyTime, q.arrivalTime) + computeSerializationDelay(size, q.Capacity)
		q.ordinary.emptyTime = min(emptyTime, q.expedited.emptyTime+2*max(q.Buffer, policerBurst))
	}
	return delay, isAdmitted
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
			q.admitPacket(&q.ordinary, q.nextForeignTime, foreignPacketSize)
		}
		q.nextForeignTime += max(time.Duration(meanInterval*random.ExpFloat64()), 1)
	}
}

func (q *queue) admitPacket(class *queueClass, arrivalTime time.Duration, size int) (time.Duration, bool) {
	q.offeredBytes += size
	class.offeredCount++
	if q.Capacity == 0 {
		return 0, true
	}
	// Sites are polled one after another, so a packet can be offered slightly after a later one.
	q.arrivalTime = max(q.arrivalTime, arrivalTime)
	backlog, isPolicer := max(class.emptyTime-q.arrivalTime, 0), q.Buffer == 0
	if isPolicer && backlog > policerBurst || !isPolicer && backlog > q.Buffer {
		class.dropCount++
		return 0, false
	}
	delay := backlog + computeSerializationDelay(size, q.Capacity)
	class.emptyTime = q.arrivalTime + delay
	if isPolicer {
		return 0, true
	}
	class.delaySum += delay
	return delay, true
}

func computeSerializationDelay(size int, rate units.Rate) time.Duration {
	return time.Duration(8 * float64(size) / float64(rate) * float64(time.Second))
}

// drainState returns what the packets experienced since the previous call, which was length before now.
func (q *queue) drainState(now, length time.Duration) underlay.LinkState {
	state := underlay.LinkState{Load: units.Rate(8 * float64(q.offeredBytes) / length.Seconds())}
	state.Overloaded = q.Capacity != 0 && state.Load > q.Capacity
	q.offeredBytes = 0
	state.QueueDelay, state.OverflowLoss = q.drainClass(&q.ordinary, now)
	state.ExpeditedDelay, state.ExpeditedLoss = q.drainClass(&q.expedited, now)
	return state
}

func (q *queue) drainClass(class *queueClass, now time.Duration) (delay time.Duration, loss float64) {
	if admittedCount := class.offeredCount - class.dropCount; admittedCount > 0 {
		delay = class.delaySum / time.Duration(admittedCount)
	} else if q.Buffer > 0 {
		delay = max(class.emptyTime-now, 0)
	}
	loss = float64(class.dropCount) / float64(max(class.offeredCount, 1))
	*class = queueClass{emptyTime: class.emptyTime}
	return delay.Round(delayResolution), loss
}
