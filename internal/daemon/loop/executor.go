package loop

import (
	"sync"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Executor implements mesh.Executor with a goroutine that exists only while jobs are queued.
type Executor struct {
	loop   *Loop
	worker sync.WaitGroup

	mutex     sync.Mutex
	jobs      []func()
	isWorking bool
}

// NewExecutor returns an Executor that runs completion callbacks on loop.
func NewExecutor(loop *Loop) *Executor { return &Executor{loop: loop} }

// Submit implements mesh.Executor.
func (e *Executor) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.jobs = append(e.jobs, func() {
		err := job()
		e.loop.Post(func(now mesh.Time, _ *gateway.Gateway) { onDone(now, err) })
	})
	if !e.isWorking {
		e.isWorking = true
		e.worker.Go(e.runJobs)
	}
}

// Wait waits for all submitted jobs. It must not be called concurrently with Submit.
func (e *Executor) Wait() { e.worker.Wait() }

func (e *Executor) runJobs() {
	for jobs := e.takeJobs(); len(jobs) > 0; jobs = e.takeJobs() {
		for _, job := range jobs {
			job()
		}
	}
}

func (e *Executor) takeJobs() []func() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	jobs := e.jobs
	e.jobs, e.isWorking = nil, len(jobs) > 0
	return jobs
}
