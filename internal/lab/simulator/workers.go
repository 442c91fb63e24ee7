package simulator

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// task is a part of a window's work that one thread runs, concurrently with the other tasks.
type task interface {
	runWindow(worker *worker) error
	// String names the task in an error message.
	String() string
}

// worker is the state of one thread. The coordinator accesses it between windows.
type worker struct {
	transmitter  *underlay.Transmitter
	datagrams    [readBatchSize]mesh.Datagram // scratch space for thread.readPackets
	flowLoads    []shaping.FlowLoad           // since the last linkStepper.collectLoad
	limitChanges []shaping.LimitChange        // likewise
	paddingBytes []underlay.LinkBytes         // likewise
}

// workerPool runs the tasks of each window in parallel. The calling goroutine is workers[0].
type workerPool struct {
	workers    []*worker
	nextBatch  *batch
	firstError atomic.Pointer[error]
	waitGroup  sync.WaitGroup
}

// batch is the work of one window. Workers claim its tasks one at a time, so a
// thread that the operating system deschedules delays at most one task.
type batch struct {
	published latch
	tasks     []task
	next      *batch // nil in the batch that stops the workers

	claimedCount   atomic.Int32
	completedCount atomic.Int32
	completed      latch
}

func newWorkerPool(workerCount int, network *underlay.Network) *workerPool {
	first := &batch{}
	pool := &workerPool{nextBatch: first}
	for range workerCount {
		pool.workers = append(pool.workers, &worker{transmitter: underlay.NewTransmitter(network)})
	}
	for _, worker := range pool.workers[1:] {
		pool.waitGroup.Add(1)
		go pool.runWorker(worker, first) // an argument, unlike a captured variable, does not keep every batch reachable
	}
	return pool
}

func (p *workerPool) runWorker(worker *worker, current *batch) {
	defer p.waitGroup.Done()
	for ; current != nil; current = current.next {
		current.published.waitUntilSet()
		p.runBatch(worker, current)
	}
}

// runTasks returns when every task has run to the end of the window.
func (p *workerPool) runTasks(tasks []task) error {
	if len(tasks) > 1 && len(p.workers) > 1 {
		current := p.nextBatch
		p.nextBatch = &batch{}
		current.tasks, current.next = tasks, p.nextBatch
		current.published.set()
		p.runBatch(p.workers[0], current)
		current.completed.waitUntilSet()
	} else {
		for _, task := range tasks {
			p.runTask(p.workers[0], task)
		}
	}
	if err := p.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *workerPool) runBatch(worker *worker, current *batch) {
	taskCount, completedCount := int32(len(current.tasks)), int32(0)
	for count := current.claimedCount.Add(1); count <= taskCount; count = current.claimedCount.Add(1) {
		p.runTask(worker, current.tasks[count-1])
		completedCount++
	}
	if completedCount > 0 && current.completedCount.Add(completedCount) == taskCount {
		current.completed.set()
	}
}

func (p *workerPool) runTask(worker *worker, task task) {
	var err error
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
		if err != nil {
			p.firstError.CompareAndSwap(nil, new(fmt.Errorf("%v: %w", task, err)))
		}
	}()
	err = task.runWindow(worker)
}

func (p *workerPool) stopWorkers() {
	p.nextBatch.published.set()
	p.waitGroup.Wait()
}
