package simulator

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// A job takes jobOverhead, plus a uniform time between minSyncLatency and maxSyncLatency for each fsync.
const (
	jobOverhead    = 200 * time.Microsecond
	minSyncLatency = time.Millisecond
	maxSyncLatency = 3 * time.Millisecond
)

// executor implements mesh.Executor in virtual time. A job takes effect when it
// starts, so a kill can fall between a write and its completion callback.
type executor struct {
	node           *node
	storage        timedStorage
	jobs           []job         // jobs[0] is running unless completionTime is scenario.Forever
	completionTime time.Duration // of the running job
}

type job struct {
	run    func() error
	onDone func(now mesh.Time, err error)
	result error
}

// Submit implements mesh.Executor.
func (e *executor) Submit(run func() error, onDone func(now mesh.Time, err error)) {
	e.jobs = append(e.jobs, job{run: run, onDone: onDone})
}

// startJob starts the next job if none is running.
func (e *executor) startJob() {
	if len(e.jobs) == 0 || e.completionTime != scenario.Forever {
		return
	}
	e.storage.syncCount = 0
	e.jobs[0].result = e.jobs[0].run()
	e.completionTime = e.node.now + jobOverhead
	for range e.storage.syncCount {
		e.completionTime += minSyncLatency + e.node.drawDuration(maxSyncLatency-minSyncLatency)
	}
}

// completeJob calls the running job's callback if the job has ended.
func (e *executor) completeJob() {
	if e.completionTime > e.node.now {
		return
	}
	completed := e.jobs[0]
	e.jobs = slices.Delete(e.jobs, 0, 1)
	e.completionTime = scenario.Forever
	completed.onDone(e.node.convertTime(e.node.now), completed.result)
}

// timedStorage counts the fsync calls that store.Disk would make.
type timedStorage struct {
	store.Storage
	syncCount int
}

// ReplaceFile implements store.Storage. It syncs the file and its directory.
func (t *timedStorage) ReplaceFile(name string, data []byte) error {
	t.syncCount += 2
	return t.Storage.ReplaceFile(name, data)
}

// WriteBoundFile implements store.Storage. It syncs the file and its directory.
func (t *timedStorage) WriteBoundFile(name string, data []byte) error {
	t.syncCount += 2
	return t.Storage.WriteBoundFile(name, data)
}

// AppendFile implements store.Storage.
func (t *timedStorage) AppendFile(name string, offset int, data []byte) error {
	t.syncCount++
	return t.Storage.AppendFile(name, offset, data)
}
