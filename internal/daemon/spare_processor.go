package daemon

import (
	"runtime"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// spareProcessorDuration also covers what follows a job: the core's part of a version, the routes and the garbage collection.
const spareProcessorDuration = time.Second

// preemptibleExecutor gives a process with one processor a second one around each job, such as applying a version.
// The runtime polls the network only every 10 ms while its only processor is busy, but the kernel switches threads sooner.
// A second processor at all times costs up to a quarter of the throughput (journal/declared-guard.md).
type preemptibleExecutor struct {
	mesh.Executor

	mutex    sync.Mutex
	jobCount int
}

// Submit implements mesh.Executor.
func (e *preemptibleExecutor) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	e.Executor.Submit(func() error {
		e.countJobs(1)
		defer time.AfterFunc(spareProcessorDuration, func() { e.countJobs(-1) })
		return job()
	}, onDone)
}

func (e *preemptibleExecutor) countJobs(change int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.jobCount += change
	runtime.GOMAXPROCS(1 + min(e.jobCount, 1)) // It stops the world only for a change.
}
