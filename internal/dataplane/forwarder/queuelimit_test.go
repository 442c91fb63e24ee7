package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/units"
)

// fluidQueue is an interface's queue behind a queueLimit.
type fluidQueue struct {
	limit      *queueLimit
	now        mesh.Time
	queuedSize float64
}

// runLoad offers twice linkRate, and returns the longest delay and the share of linkRate that was used.
func (q *fluidQueue) runLoad(linkRate units.Rate, duration time.Duration) (maxDelay time.Duration, utilization float64) {
	bytesPerSecond, sentSize := float64(linkRate)/8, 0.0
	for endTime := q.now.Add(duration); q.now < endTime; {
		size := q.limit.getMaxMessageSize()
		if q.limit.hasRoom(q.now, int(q.queuedSize)) {
			q.limit.countMessage(size)
			q.queuedSize += float64(size + messageOverhead)
		}
		maxDelay = max(maxDelay, time.Duration(q.queuedSize/bytesPerSecond*float64(time.Second)))
		drainedSize := min(q.queuedSize, float64(size)/2)
		q.queuedSize, sentSize = q.queuedSize-drainedSize, sentSize+drainedSize
		q.now = q.now.Add(time.Duration(float64(size) / 2 / bytesPerSecond * float64(time.Second)))
	}
	return maxDelay, sentSize / duration.Seconds() / bytesPerSecond
}

func TestQueueFollowsTheInterfaceRate(t *testing.T) {
	queue := fluidQueue{limit: &newPort(nil).queue, now: mesh.Time(time.Hour)}
	for _, rate := range []units.Rate{20 * units.Mbit, 1000 * units.Mbit, 100 * units.Mbit, 5 * units.Mbit, 300 * units.Mbit} {
		queue.runLoad(rate, 2*time.Second)
		maxDelay, utilization := queue.runLoad(rate, 2*time.Second)
		expectedDelay := max(maxQueueDelay, time.Duration(8*minQueueLimit/float64(rate)*float64(time.Second)))
		if maxDelay < expectedDelay/2 || maxDelay > 2*expectedDelay || utilization < 0.99 {
			t.Errorf("at %v: delay %v and utilization %.3f, expected about %v and 1", rate, maxDelay, utilization, expectedDelay)
		}
	}
}

func TestLimitRecoversWithoutAQueue(t *testing.T) {
	queue := fluidQueue{limit: &newPort(nil).queue, now: mesh.Time(time.Hour)}
	queue.runLoad(units.Mbit, 20*time.Second)
	// At one message per 100 µs, the sender's rate grows with the size of its messages.
	for range 1000 {
		queue.now = queue.now.Add(100 * time.Microsecond)
		queue.limit.hasRoom(queue.now, 0)
		queue.limit.countMessage(queue.limit.getMaxMessageSize())
	}
	if size := queue.limit.getMaxMessageSize(); size != udp.MaxSegmentedSize {
		t.Errorf("message size %d after 100 ms on a fast interface, expected %d", size, udp.MaxSegmentedSize)
	}
}

func TestPauseOfAFastInterfaceDelaysNothing(t *testing.T) {
	const messageSize, messageInterval = 1400, time.Millisecond
	limit, now, queuedSize := &newPort(nil).queue, mesh.Time(time.Hour), 0
	for index := range 1000 {
		now = now.Add(messageInterval)
		if !limit.hasRoom(now, queuedSize) {
			t.Fatalf("message %d had to wait with %d bytes queued", index, queuedSize)
		}
		limit.countMessage(messageSize)
		// The interface sends nothing for 80 ms of every 200 ms.
		queuedSize += messageSize + messageOverhead
		if index%200 >= 80 {
			queuedSize = 0
		}
	}
}
