package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxMailboxLength is the length at which a mailbox drops packets. It holds several from each of 10,000 peers.
	maxMailboxLength = 1 << 16
	// maxTaskBatchSize bounds the tasks that share one clock reading, and that precede the next read of the sockets.
	maxTaskBatchSize = 256
	// maxCoreBatchSize is larger, because each wake-up of the core may also wait for the shards.
	maxCoreBatchSize = 4096
)

// Task is work that one thread passes to another.
type Task = func(now mesh.Time)

// delivery is how a mailbox treats a task.
type delivery uint8

const (
	// deliverLater tasks wait until the receiving thread wakes for another reason.
	deliverLater delivery = iota
	deliverNow
	// deliverPacket is deliverNow for a task that a full mailbox drops, as a socket would.
	deliverPacket
)

type queuedTask struct {
	run      Task
	postTime mesh.Time
}

// mailbox is the queue of tasks for one thread. Any thread may post.
type mailbox struct {
	wake   func()
	onTask func() // optional; called before each task
	// waitTime is how long the running task has waited. Only the receiving thread uses it.
	waitTime time.Duration
	batch    []queuedTask // scratch space of the receiving thread
	// firstPostTime is that of the first task, or 0 if there is none. It changes under mutex.
	firstPostTime atomic.Int64

	mutex       sync.Mutex
	tasks       []queuedTask
	urgentCount int // the length of the prefix of tasks that cannot wait
	runCount    uint64
	dropCount   uint64
}

func (m *mailbox) post(now mesh.Time, mode delivery, task Task) {
	now = max(now, 1) // see firstPostTime
	m.mutex.Lock()
	needsWakeup := mode != deliverLater && m.urgentCount == 0
	if mode == deliverPacket && len(m.tasks) >= maxMailboxLength {
		m.dropCount++
	} else {
		m.tasks = append(m.tasks, queuedTask{run: task, postTime: now})
		if len(m.tasks) == 1 {
			m.firstPostTime.Store(int64(now))
		}
	}
	if mode != deliverLater {
		m.urgentCount = len(m.tasks)
	}
	m.mutex.Unlock()
	if needsWakeup {
		m.wake()
	}
}

// runTasks runs, in order, up to maxCount tasks that were posted by maxPostTime. That must not be after now, or an effect would precede its cause.
func (m *mailbox) runTasks(now, maxPostTime mesh.Time, maxCount int) {
	if postTime := mesh.Time(m.firstPostTime.Load()); postTime == 0 || postTime > maxPostTime {
		return
	}
	m.mutex.Lock()
	count := 0
	for count < min(len(m.tasks), maxCount) && m.tasks[count].postTime <= maxPostTime {
		count++
	}
	m.batch = append(m.batch[:0], m.tasks[:count]...)
	clear(m.tasks[:count])
	if count == len(m.tasks) {
		m.tasks = m.tasks[:0] // keeps the capacity
		m.firstPostTime.Store(0)
	} else {
		m.tasks = m.tasks[count:]
		m.firstPostTime.Store(int64(m.tasks[0].postTime))
	}
	m.urgentCount = max(0, m.urgentCount-count)
	m.runCount += uint64(count)
	m.mutex.Unlock()
	for _, task := range m.batch {
		if m.onTask != nil {
			m.onTask()
		}
		m.waitTime = now.Sub(task.postTime)
		task.run(now)
	}
	m.waitTime = 0
	clear(m.batch)
}

// getDeadline returns when runTasks has work that cannot wait.
func (m *mailbox) getDeadline() mesh.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.urgentCount == 0 {
		return mesh.Never
	}
	return m.tasks[0].postTime
}

func (m *mailbox) readCounts() (runCount, dropCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.runCount, m.dropCount
}
