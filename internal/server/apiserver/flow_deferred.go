package apiserver

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const (
	maxDeferredCallCount   = 1 << 18
	deferredCallsPerWakeup = 8192
)

// deferredCalls holds the calls for flows of a previous process until those return or are no longer expected.
// Only the loop's goroutine may use it.
type deferredCalls struct {
	tasks       map[flow.ID][]loop.Task
	taskCount   int
	restoredIDs []flow.ID // those with tasks
}

// mustDefer keeps the order of the calls for one flow.
func (d *deferredCalls) mustDefer(now mesh.Time, table *flow.Table, id flow.ID) bool {
	table.RequestRestore(now, id)
	return len(d.tasks[id]) > 0 || table.AwaitsRestore(now, id)
}

// addTask defers a call. A close takes effect at once for the flow's tuple, which a later open may name.
func (d *deferredCalls) addTask(table *flow.Table, id flow.ID, isClose bool, task loop.Task) error {
	if d.taskCount >= maxDeferredCallCount {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("flow %d may still be restored, and %d calls already wait for a restoration; repeat the call", id, maxDeferredCallCount))
	}
	if d.tasks == nil {
		d.tasks = make(map[flow.ID][]loop.Task)
	}
	d.tasks[id], d.taskCount = append(d.tasks[id], task), d.taskCount+1
	if isClose {
		table.PrepareClose(id)
	}
	return nil
}

func (d *deferredCalls) handleEvent(event flow.Event) {
	if (event.Kind == flow.EventRestored || event.PendingID != 0) && len(d.tasks[event.ID]) > 0 {
		d.restoredIDs = append(d.restoredIDs, event.ID)
	}
}

func (d *deferredCalls) runDueTasks(now mesh.Time, g *gateway.Gateway) {
	for _, id := range d.restoredIDs {
		d.runTasks(now, g, id)
	}
	d.restoredIDs = nil
	if d.taskCount == 0 {
		d.tasks = nil
		return
	}
	finalCount := d.taskCount - deferredCallsPerWakeup
	for id := range d.tasks {
		if g.Flows().AwaitsRestore(now, id) || d.taskCount <= finalCount {
			return
		}
		d.runTasks(now, g, id)
	}
}

func (d *deferredCalls) runTasks(now mesh.Time, g *gateway.Gateway, id flow.ID) {
	tasks := d.tasks[id]
	delete(d.tasks, id)
	d.taskCount -= len(tasks)
	for _, task := range tasks {
		task(now, g)
	}
}

// callForFlow returns the result of task, which runs on the loop once it is known whether the flow with id exists.
// An answer that the flow has ended waits until no restart can undo it.
func callForFlow[Response any](
	ctx context.Context, s *flowService, id flow.ID, isClose bool, task func(now mesh.Time, g *gateway.Gateway) (Response, error),
) (Response, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(Response, error)) {
		runTask := func(now mesh.Time, g *gateway.Gateway) {
			if response, err := task(now, g); isClose || connect.CodeOf(err) == connect.CodeNotFound {
				g.Flows().AwaitLog(now, func() { complete(response, err) })
			} else {
				complete(response, err)
			}
		}
		if !s.deferred.mustDefer(now, g.Flows(), id) {
			runTask(now, g)
		} else if err := s.deferred.addTask(g.Flows(), id, isClose, runTask); err != nil {
			var none Response
			complete(none, err)
		}
	})
}

// deferCommand reports whether command must wait for the restoration of its flow. It then executes later, unless err is set.
func (s *flowService) deferCommand(
	now mesh.Time, table *flow.Table, subscriber *flowSubscriber, command *pathmeshv1.FlowCommand,
) (mustWait bool, err error) {
	id := getCommandFlowID(command)
	if !s.deferred.mustDefer(now, table, id) {
		return false, nil
	}
	discardUnknownFields(command, command.GetSetRate(), command.GetClose())
	return true, s.deferred.addTask(table, id, command.GetClose() != nil, func(now mesh.Time, g *gateway.Gateway) {
		if command.GetClose() != nil { // The stream has seen the restoration, so it gets the event of this close.
			subscriber.finishCommand(now, g.Flows(), command, convertTableError(g.Flows().Close(now, id)))
		} else if s.findHolder(subscriber.client) != nil {
			subscriber.finishCommand(now, g.Flows(), command, s.claimFlow(now, g.Flows(), subscriber, command.GetSetRate()))
		}
	})
}

// discardUnknownFields bounds the memory of messages that are kept. Any may be a nil pointer.
func discardUnknownFields(messages ...proto.Message) {
	for _, message := range messages {
		if fields := message.ProtoReflect(); fields.IsValid() {
			fields.SetUnknown(nil)
		}
	}
}
