package forwarder

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

const (
	// maxQueueDelay is the target for a full queue. Every priority waits in it, so it only has to outlast a late timer.
	maxQueueDelay = 5 * time.Millisecond
	// measurementInterval is long enough for a slow link to send several packets.
	measurementInterval = 25 * time.Millisecond

	// standingIntervalCount intervals in a row with a longer delay tell a slow link from a pause, as CoDel's 100 ms do.
	standingIntervalCount = 4

	// The limit's range, in bytes of kernel memory: from seven full packets to about 10 ms at 3 Gbit/s.
	minQueueLimit     = 16 << 10
	initialQueueLimit = 512 << 10
	maxQueueLimit     = 4 << 20
	// messageOverhead is about what the kernel charges to a socket for a message besides its payload.
	messageOverhead = 768
	// messagesPerQueue bounds the share of the queue that one message can take.
	messagesPerQueue = 8
)

// queueLimit bounds the bytes that one socket has in its interface's queue to what the interface sends in
// maxQueueDelay. It measures that rate, because a shaper or a modem is often slower than the inventory's capacity.
// It is safe for concurrent use.
type queueLimit struct {
	limit        atomic.Int64 // written under mutex
	admittedSize atomic.Int64 // in the current interval

	// The current measurement interval.
	mutex     sync.Mutex
	startTime mesh.Time
	startSize int // queued at startTime
	wasFull   bool
	slowCount int // consecutive earlier intervals that began and ended with a longer delay than maxQueueDelay
}

func (q *queueLimit) getMaxMessageSize() int {
	return min(q.getMaxBatchSize(), udp.MaxSegmentedSize)
}

// getMaxBatchSize returns the bytes that may follow one call of hasRoom.
func (q *queueLimit) getMaxBatchSize() int {
	limit := int(q.limit.Load())
	if limit >= initialQueueLimit { // No queue has stood, or the interface sends this much within maxQueueDelay.
		return initialQueueLimit
	}
	return limit / messagesPerQueue
}

// hasRoom reports whether a message may join a queue of queuedSize.
func (q *queueLimit) hasRoom(now mesh.Time, queuedSize int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.startTime) >= measurementInterval {
		q.startIntervalLocked(now, queuedSize)
	}
	isFull := queuedSize >= int(q.limit.Load())
	q.wasFull = q.wasFull || isFull
	return !isFull
}

// countMessage notes that a message of size has joined the queue.
func (q *queueLimit) countMessage(size int) { q.admittedSize.Add(int64(size + messageOverhead)) }

func (q *queueLimit) startIntervalLocked(now mesh.Time, queuedSize int) {
	drainedSize := max(0, q.startSize+int(q.admittedSize.Swap(0))-queuedSize)
	targetSize := int(float64(drainedSize) * maxQueueDelay.Seconds() / now.Sub(q.startTime).Seconds())
	q.slowCount++
	if min(q.startSize, queuedSize) <= targetSize {
		q.slowCount = 0
	}
	q.limit.Store(int64(min(max(q.computeLimitLocked(queuedSize, targetSize), minQueueLimit), maxQueueLimit)))
	q.startTime, q.startSize, q.wasFull = now, queuedSize, false
}

// computeLimitLocked takes what leaves the queue in maxQueueDelay at the rate of the last interval.
func (q *queueLimit) computeLimitLocked(queuedSize, targetSize int) int {
	limit := int(q.limit.Load())
	switch {
	case q.slowCount >= standingIntervalCount:
		return targetSize
	case q.wasFull && queuedSize < limit/2:
		// A burst filled a queue that then drained, so the interface is faster than its average rate shows.
		return 2 * limit
	case queuedSize == 0:
		// The link may have become faster, and the next burst must not pay for finding that out.
		return max(limit, targetSize, min(limit+limit/8, initialQueueLimit))
	}
	return max(limit, targetSize)
}
