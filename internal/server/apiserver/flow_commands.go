package apiserver

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/loop"
)

const (
	// maxQueuedRequestSize bounds the encoded bytes of the requests in a commandQueue. A larger request is alone in it.
	maxQueuedRequestSize = 256 << 10
	// minRequestSize is what a smaller request counts as, for its goroutine.
	minRequestSize = 1 << 10
)

// commandQueue executes the requests of one stream in order, and lets the stream's goroutine read on meanwhile. Commands wait while
// the client is behind with its events, as after a failover. The reports of counters that follow them must not, or they would expire.
type commandQueue struct {
	execute   func(loop.Task)
	space     *semaphore.Weighted // in bytes
	completed chan struct{}       // closed once the last queued task has run; nil before the first
}

func newCommandQueue(execute func(loop.Task)) *commandQueue {
	return &commandQueue{execute: execute, space: semaphore.NewWeighted(maxQueuedRequestSize)}
}

// runTask executes the task of request. It does so on the caller's goroutine if the queue is empty, unless mayBlock is true.
func (q *commandQueue) runTask(task loop.Task, request *pathmeshv1.StreamFlowsRequest, mayBlock bool) {
	if !mayBlock && q.isEmpty() {
		q.execute(task)
		return
	}
	size := int64(maxQueuedRequestSize)
	if len(request.GetCommands()) < minPipelinedCommandCount { // A larger request is not worth measuring.
		size = int64(min(max(proto.Size(request), minRequestSize), maxQueuedRequestSize))
	}
	_ = q.space.Acquire(context.Background(), size) // It fails only if its context ends.
	previous, completed := q.completed, make(chan struct{})
	q.completed = completed
	go func() {
		if previous != nil {
			<-previous
		}
		q.execute(task)
		q.space.Release(size)
		close(completed)
	}()
}

func (q *commandQueue) isEmpty() bool {
	select {
	case <-q.completed:
		return true
	default:
		return q.completed == nil
	}
}

func (q *commandQueue) waitUntilEmpty() {
	if q.completed != nil {
		<-q.completed
	}
}
