package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxStandingDelay is the longest wait in a socket whose reader cannot keep up. The socket's buffer, which is sized for a
	// pause of the process, holds over a second of small packets. Their senders would time out and repeat all of them.
	maxStandingDelay = 30 * time.Millisecond
	// minOverloadTime of work without emptying the socket tells an overload from the backlog of a burst or a pause.
	minOverloadTime = 200 * time.Millisecond
	// maxBatchTime is the most that one batch adds to that time, so that a pause in the middle of a batch is no overload.
	maxBatchTime = 10 * time.Millisecond
	// overloadMemory is how long an overload is assumed after a discard, because discarding may itself empty the socket.
	overloadMemory = time.Second
)

// standingQueue decides which messages of one socket are discarded unread, which costs a small part of forwarding them.
// The zero value is an empty socket. It is not safe for concurrent use.
type standingQueue struct {
	busyTime        time.Duration // since the reader last emptied the socket
	overloadEndTime mesh.Time
}

// countBatch takes the duration of a batch, and whether reading it emptied the socket.
func (q *standingQueue) countBatch(duration time.Duration, isDrained bool) {
	if q.busyTime += min(duration, maxBatchTime); isDrained {
		q.busyTime = 0
	}
}

// shouldDiscard takes the arrival time of a message, which is 0 if it is unknown.
func (q *standingQueue) shouldDiscard(now, arrivalTime mesh.Time) bool {
	isOverloaded := q.busyTime >= minOverloadTime || now < q.overloadEndTime
	if !isOverloaded || arrivalTime == 0 || now.Sub(arrivalTime) <= maxStandingDelay {
		return false
	}
	q.overloadEndTime = now.Add(overloadMemory)
	return true
}
