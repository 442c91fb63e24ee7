// Package loop runs a gateway's single-threaded routing core one wake-up at a time, and lets other
// goroutines call into it and subscribe to its events. "The loop's goroutine" is the one that runs
// the current wake-up: that of Run, or one in Call that found the loop idle.
package loop

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// ErrStopped is returned by Call when the loop stops before running the task.
var ErrStopped = errors.New("the gateway is shutting down")

// Task runs on the loop's goroutine with exclusive access to the core. It must not
// block, and must not let g or any of its mutable state escape to another goroutine.
type Task = func(now mesh.Time, g *gateway.Gateway)

// Loop serializes all access to one gateway. Its methods are safe for concurrent
// use unless stated otherwise.
type Loop struct {
	poller  *poller
	stopped chan struct{}

	flowSubscribers      subscriberList[func(flow.Event)]
	forwarderSubscribers subscriberList[func(flow.Event)]
	eventSubscribers     subscriberList[func(gateway.Event)]
	flushSubscribers     subscriberList[Task]

	// wakeupMutex is held during a wake-up, and is locked before mutex. It also guards the poller's timer.
	wakeupMutex sync.Mutex
	driver      *driver // nil outside Run

	mutex       sync.Mutex
	queuedTasks []Task
	isClosed    bool
}

// New returns a Loop that queues tasks until Run is called. The caller must close it.
func New() (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	return &Loop{poller: poller, stopped: make(chan struct{})}, nil
}

// Close discards queued tasks and fails pending calls. It must be called once, and not during Run.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed, l.queuedTasks = true, nil
	l.poller.close()
	close(l.stopped)
}

// Done returns a channel that is closed once no further task will run.
func (l *Loop) Done() <-chan struct{} { return l.stopped }

// WatchDescriptor makes each datagram that arrives on a socket wake the loop, until the socket is closed.
func (l *Loop) WatchDescriptor(descriptor int) error { return l.poller.addDescriptor(descriptor) }

// Post queues task and returns at once. Tasks run in the order in which they were
// posted, at a time after the call. The queue is unbounded: a caller that posts on
// behalf of a client must limit that client's outstanding tasks.
func (l *Loop) Post(task Task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	if len(l.queuedTasks) == 0 {
		l.poller.sendSignal()
	}
	l.queuedTasks = append(l.queuedTasks, task)
}

// Wake causes a wake-up.
func (l *Loop) Wake() { l.Post(func(mesh.Time, *gateway.Gateway) {}) }

// Call runs task and waits for it. If it returns an error, task has not run and
// never will. It must not be called from the loop's goroutine.
func (l *Loop) Call(ctx context.Context, task Task) error {
	if ctx.Err() == nil && l.tryRunWakeup(task) {
		return nil
	}
	var isClaimed atomic.Bool
	completed := make(chan struct{})
	l.Post(func(now mesh.Time, g *gateway.Gateway) {
		if isClaimed.CompareAndSwap(false, true) {
			task(now, g)
			close(completed)
		}
	})
	var err error
	select {
	case <-completed:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-l.stopped:
		err = ErrStopped
	}
	if isClaimed.CompareAndSwap(false, true) {
		return err
	}
	<-completed
	return nil
}

// tryRunWakeup runs a wake-up with task on the calling goroutine, unless the loop is busy or not running.
// That saves three system calls and two goroutine switches, each of which may wake a thread.
func (l *Loop) tryRunWakeup(task Task) bool {
	if !l.wakeupMutex.TryLock() {
		return false
	}
	defer l.wakeupMutex.Unlock()
	defer crashOnPanic()
	if l.driver == nil {
		return false
	}
	l.driver.runWakeup(0, task)
	return true
}

// crashOnPanic, when deferred, makes a panic fatal. An HTTP server would recover from it and leave the core inconsistent.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// Run drives g until ctx is done. It may be called once.
func (l *Loop) Run(ctx context.Context, g *gateway.Gateway, network Network) error {
	d := &driver{loop: l, gateway: g, network: network, receive: g.Receive}
	stopWatching := context.AfterFunc(ctx, func() {
		l.Post(func(mesh.Time, *gateway.Gateway) { d.isDone = true })
	})
	defer stopWatching()
	l.setDriver(d)
	err := l.poller.run(func() (isDone bool) {
		l.wakeupMutex.Lock()
		defer l.wakeupMutex.Unlock()
		d.runWakeup(l.poller.consumeEvents(), nil)
		return d.isDone
	})
	l.setDriver(nil)
	return errors.Join(err, d.timerErr)
}

func (l *Loop) setDriver(d *driver) {
	l.wakeupMutex.Lock()
	defer l.wakeupMutex.Unlock()
	l.driver = d
}

// takeTasks returns the queued tasks, and reuses the memory of completedTasks for the queue.
func (l *Loop) takeTasks(completedTasks []Task) []Task {
	clear(completedTasks)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tasks := l.queuedTasks
	l.queuedTasks = completedTasks[:0]
	return tasks
}
