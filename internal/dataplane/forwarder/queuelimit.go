package forwarder

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

const (
	// maxQueueDelay is the target for a full queue: small beside a voice SLA, and enough for TCP to fill the link.
	maxQueueDelay = 25 * time.Millisecond

	// standingIntervalCount intervals in a row with a longer delay tell a slow link from a pause, as CoDel's 100 ms do.
	standingIntervalCount = 4

	// The limit's range, in bytes of kernel memory: from seven full packets to about 10 ms at 3 Gbit/s.
	minQueueLimit     = 16 << 10
	initialQueueLimit = 512 << 10
	maxQueueLimit     = 4 << 20
	// messageOverhead is about what the kernel charges to a socket for a message besides its payload.
	messageOverhead = 768
	// messagesPerQueue bounds the share of the queue that one message, and so one drop, can take.
	messagesPerQueue = 8
	// Datagrams up to smallDatagramSize, such as voice and acknowledgements, may join a full queue
	// at the interface's rate divided by smallShareDivisor.
	smallDatagramSize = 512
	smallShareDivisor = 4
)

// queueLimit bounds the bytes that one socket has in its interface's queue to what the interface sends in
// maxQueueDelay. It measures that rate, because a shaper or a modem is often slower than the inventory's capacity.
// It is safe for concurrent use.
type queueLimit struct {
	// These are written under mutex.
	limit  atomic.Int64
	isFull atomic.Bool // a message was dropped in this interval or the previous one

	// The current measurement interval.
	mutex        sync.Mutex
	startTime    mesh.Time
	startSize    int // queued at startTime
	admittedSize int
	smallBudget  int // for small messages beyond the limit
	hasDropped   bool
	slowCount    int // consecutive earlier intervals throughout which some bytes waited
}

func (q *queueLimit) getMaxMessageSize() int {
	return min(int(q.limit.Load())/messagesPerQueue, udp.MaxSegmentedSize)
}

// canShareMessage is false if a datagram of size, which a full queue could admit, would be dropped with those of segmentSize.
func (q *queueLimit) canShareMessage(segmentSize, size int) bool {
	return size > smallDatagramSize || segmentSize <= smallDatagramSize || !q.isFull.Load()
}

// admitMessage reports whether a message with datagrams of datagramSize may join a queue of queuedSize.
func (q *queueLimit) admitMessage(now mesh.Time, queuedSize, messageSize, datagramSize int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.startTime) >= maxQueueDelay {
		q.startIntervalLocked(now, queuedSize)
	}
	charge := messageSize + messageOverhead
	if queuedSize >= int(q.limit.Load()) {
		if datagramSize > smallDatagramSize || q.smallBudget < 0 {
			q.hasDropped = true
			q.isFull.Store(true)
			return false
		}
		q.smallBudget -= charge
	}
	q.admittedSize += charge
	return true
}

func (q *queueLimit) startIntervalLocked(now mesh.Time, queuedSize int) {
	drainedSize := max(0, q.startSize+q.admittedSize-queuedSize)
	targetSize := int(float64(drainedSize) * maxQueueDelay.Seconds() / now.Sub(q.startTime).Seconds())
	q.slowCount++
	if drainedSize >= q.startSize {
		q.slowCount = 0
	}
	q.limit.Store(int64(min(max(q.computeLimitLocked(queuedSize, targetSize), minQueueLimit), maxQueueLimit)))
	q.isFull.Store(q.hasDropped)
	q.startTime, q.startSize, q.admittedSize, q.hasDropped = now, queuedSize, 0, false
	q.smallBudget = min(q.smallBudget+drainedSize/smallShareDivisor, targetSize/smallShareDivisor)
}

// computeLimitLocked takes what leaves the queue in maxQueueDelay at the rate of the last interval.
func (q *queueLimit) computeLimitLocked(queuedSize, targetSize int) int {
	limit := int(q.limit.Load())
	switch {
	case q.slowCount >= standingIntervalCount:
		// Admitting half of what leaves shortens the queue without a blackout.
		return max(targetSize, min(limit, queuedSize)-targetSize/2)
	case q.hasDropped && queuedSize < limit/2:
		// A burst overflowed a queue that then drained, so the interface is faster than its average rate shows.
		return 2 * limit
	case queuedSize == 0:
		// The link may have become faster, and the next burst must not pay for finding that out.
		return max(limit, targetSize, min(limit+limit/8, initialQueueLimit))
	}
	return max(limit, targetSize)
}
