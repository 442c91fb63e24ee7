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
	// maxCoreBatchSize is larger, because each wake-up of the core may also wait for the shards. It takes about 20 ms.
	maxCoreBatchSize = 4096
	// bytesPerTask bytes of a message count as a further task in a batch. That is about the record of one flow.
	bytesPerTask = 24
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
	// deliverRoutinePacket is deliverLater for such a task.
	deliverRoutinePacket
)

type queuedTask struct {
	run      Task
	postTime mesh.Time
	weight   int // the number of tasks for which it counts in a batch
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
	m.addTask(mode, queuedTask{run: task, postTime: now, weight: 1})
}

// postMessage posts the task that handles a message of messageSize bytes.
func (m *mailbox) postMessage(now mesh.Time, messageSize int, task Task) {
	m.addTask(deliverPacket, queuedTask{run: task, postTime: now, weight: 1 + messageSize/bytesPerTask})
}

func (m *mailbox) addTask(mode delivery, task queuedTask) {
	task.postTime = max(task.postTime, 1) // see firstPostTime
	isUrgent, isPacket := mode == deliverNow || mode == deliverPacket, mode == deliverPacket || mode == deliverRoutinePacket
	m.mutex.Lock()
	needsWakeup := isUrgent && m.urgentCount == 0
	if isPacket && len(m.tasks) >= maxMailboxLength {
		m.dropCount++
	} else {
		m.tasks = append(m.tasks, task)
		if len(m.tasks) == 1 {
			m.firstPostTime.Store(int64(task.postTime))
		}
	}
	if isUrgent {
		m.urgentCount = len(m.tasks)
	}
	m.mutex.Unlock()
	if needsWakeup {
		m.wake()
	}
}

// expediteTasks treats all queued tasks as if they had been posted with deliverNow.
func (m *mailbox) expediteTasks() {
	m.mutex.Lock()
	needsWakeup := m.urgentCount == 0 && len(m.tasks) > 0
	m.urgentCount = len(m.tasks)
	m.mutex.Unlock()
	if needsWakeup {
		m.wake()
	}
}

// runTasks runs, in order, the tasks that were posted by maxPostTime, until their weights reach maxWeight, and reports whether they did.
// maxPostTime must not be after now, or an effect would precede its cause.
func (m *mailbox) runTasks(now, maxPostTime mesh.Time, maxWeight int) (isBatchFull bool) {
	if postTime := mesh.Time(m.firstPostTime.Load()); postTime == 0 || postTime > maxPostTime {
		return false
	}
	m.mutex.Lock()
	count, weight := 0, 0
	for ; count < len(m.tasks) && weight < maxWeight && m.tasks[count].postTime <= maxPostTime; count++ {
		weight += m.tasks[count].weight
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
	return weight >= maxWeight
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
