package apiserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	maxCommandsPerRequest = 4096
	// maxCommandErrorLength limits the characters of an error, which may quote its command but counts as one event.
	maxCommandErrorLength = 400
	// minPipelinedCommandCount is the size from which a request executes while the next is decoded.
	minPipelinedCommandCount = 64
	// backpressureBacklog is the backlog above which a subscriber's commands and scans wait.
	backpressureBacklog = 4 * eventsPerResponse
	// firstRequestTimeout is how long a client that sends nothing waits for its subscription.
	firstRequestTimeout = 500 * time.Millisecond
)

// flowStream is a StreamFlows call. One goroutine may send while another receives.
type flowStream interface {
	Send(*pathmeshv1.StreamFlowsResponse) error
	// Receive returns io.EOF if the client has closed only its sending side.
	Receive() (*pathmeshv1.StreamFlowsRequest, error)
}

func (s *flowService) WatchFlows(
	ctx context.Context, request *pathmeshv1.WatchFlowsRequest, stream *connect.ServerStream[pathmeshv1.WatchFlowsResponse],
) error {
	ctx, subscriber, err := s.subscribe(ctx, subscriptionOptions{seesSecondPaths: request.GetIncludeSecondPaths()})
	defer subscriber.cancel(nil)
	if err != nil {
		return err
	}
	if request.GetIncludeExisting() {
		go s.reportExistingFlows(ctx, subscriber)
	}
	return s.sendBatches(ctx, subscriber, func(response *pathmeshv1.StreamFlowsResponse) error {
		return stream.Send(&pathmeshv1.WatchFlowsResponse{Events: response.GetEvents()})
	})
}

func (s *flowService) StreamFlows(
	ctx context.Context, stream *connect.BidiStream[pathmeshv1.StreamFlowsRequest, pathmeshv1.StreamFlowsResponse],
) error {
	return s.runStream(ctx, stream)
}

// runStream returns the error that ended stream, which is never nil.
func (s *flowService) runStream(ctx context.Context, stream flowStream) error {
	supportsSecondPath, receive := peekFirstRequest(stream)
	ctx, subscriber, err := s.subscribe(ctx, subscriptionOptions{holdsFlows: true, seesSecondPaths: supportsSecondPath})
	defer subscriber.cancel(nil)
	if err != nil {
		return err
	}
	go func() {
		// After the client closes its side, the stream still holds its flows and reports their events.
		if err := s.receiveCommands(ctx, subscriber, receive); !errors.Is(err, io.EOF) {
			subscriber.cancel(err)
		}
	}()
	go s.reportPriorityChanges(ctx, subscriber)
	return s.sendBatches(ctx, subscriber, stream.Send)
}

type receiveFunc func() (*pathmeshv1.StreamFlowsRequest, error)

// peekFirstRequest waits for at most firstRequestTimeout. An event before the declaration in that request
// would hide its flow's second path. receive returns all requests, from the first.
func peekFirstRequest(stream flowStream) (supportsSecondPath bool, receive receiveFunc) {
	receiveFirst, declarations := sync.OnceValues(stream.Receive), make(chan bool, 1)
	go func() {
		request, _ := receiveFirst() // receive returns the error.
		declarations <- request.GetSupportsSecondPath()
	}()
	select {
	case supportsSecondPath = <-declarations:
	case <-time.After(firstRequestTimeout):
	}
	receiveNext := receiveFirst
	return supportsSecondPath, func() (*pathmeshv1.StreamFlowsRequest, error) {
		request, err := receiveNext()
		receiveNext = stream.Receive
		return request, err
	}
}

func (s *flowService) receiveCommands(ctx context.Context, subscriber *flowSubscriber, receive receiveFunc) error {
	queue := newCommandQueue(func(task loop.Task) { s.callWithBackpressure(ctx, subscriber, task) })
	defer queue.waitUntilEmpty()
	for ctx.Err() == nil {
		request, err := receive()
		if err != nil {
			return err
		}
		commands := request.GetCommands()
		if len(commands) > maxCommandsPerRequest {
			return newInvalidArgumentf("the request has %d commands, expected at most %d", len(commands), maxCommandsPerRequest)
		}
		if request.GetSupportsRepair() {
			s.dataPlane.declareRepairSupport(subscriber)
		}
		if request.GetSupportsStandby() {
			s.dataPlane.declareStandbySupport(subscriber)
		}
		task := s.prepareCommands(subscriber, commands)
		if request.GetSupportsSecondPath() || request.GetIncludeExisting() {
			queue.waitUntilEmpty()
		}
		if request.GetSupportsSecondPath() {
			s.declareSecondPathSupport(ctx, subscriber)
		}
		if request.GetIncludeExisting() {
			s.reportExistingFlows(ctx, subscriber)
		}
		if task != nil {
			queue.runTask(task, request, len(commands) >= minPipelinedCommandCount || subscriber.backlog.Load() > backpressureBacklog)
		}
	}
	return ctx.Err()
}

// prepareCommands does the work that needs no access to the core, and returns the task that executes commands.
// That is nil if there is nothing left to do, as after reports of counters.
func (s *flowService) prepareCommands(subscriber *flowSubscriber, commands []*pathmeshv1.FlowCommand) loop.Task {
	tuples := make([]parsedTuple, len(commands))
	reportErrors := make([]error, len(commands))
	needsCore := false
	for index, command := range commands {
		if report := command.GetReportCounters(); report != nil {
			reportErrors[index] = s.dataPlane.handleReport(clock.Read(), subscriber, report)
			report.Paths = nil // A queued request must not retain them.
			needsCore = needsCore || reportErrors[index] != nil
		} else {
			tuples[index], needsCore = parseRequestTuple(command.GetOpen()), true
		}
	}
	if !needsCore {
		return nil
	}
	return func(now mesh.Time, g *gateway.Gateway) {
		for index, command := range commands {
			err := reportErrors[index]
			if command.GetReportCounters() == nil {
				err = s.executeCommand(now, g, subscriber, command, &tuples[index])
			}
			if err != nil {
				subscriber.addError(command, err)
			}
		}
	}
}

// callWithBackpressure runs task on the loop once the subscriber's backlog is small.
// It returns false, without running task, if ctx ends or the loop stops first.
func (s *flowService) callWithBackpressure(ctx context.Context, subscriber *flowSubscriber, task loop.Task) bool {
	for subscriber.backlog.Load() > backpressureBacklog {
		select {
		case <-subscriber.drained:
		case <-ctx.Done():
			return false
		}
	}
	return s.loop.Call(ctx, task) == nil
}

func (s *flowService) executeCommand(
	now mesh.Time, g *gateway.Gateway, subscriber *flowSubscriber, command *pathmeshv1.FlowCommand, tuple *parsedTuple,
) error {
	switch operation := command.GetCommand().(type) {
	case *pathmeshv1.FlowCommand_Open:
		info, err := s.openFlow(now, g, subscriber, operation.Open, tuple)
		if err != nil {
			return err
		}
		requestID := command.GetRequestId()
		if info.Decision.Reason == mesh.ReasonPending {
			s.addWaiter(info.ID, func(event flow.Event) {
				subscriber.answeredFlow = event.ID
				subscriber.addNotification(flowNotification{Event: event, requestID: requestID})
			})
		} else {
			subscriber.addNotification(flowNotification{Event: flow.Event{Kind: flow.EventOpened, Time: now, Info: info}, requestID: requestID})
		}
		return nil
	case *pathmeshv1.FlowCommand_SetRate:
		return s.claimFlow(now, g.Flows(), subscriber, operation.SetRate)
	case *pathmeshv1.FlowCommand_Close:
		subscriber.closingFlow = flow.ID(operation.Close.GetId())
		err := g.Flows().Close(now, subscriber.closingFlow)
		subscriber.closingFlow = 0
		return convertTableError(err)
	case *pathmeshv1.FlowCommand_ReportCopies:
		if !subscriber.seesSecondPaths {
			return connect.NewError(connect.CodeFailedPrecondition, errors.New("report_copies requires a stream with supports_second_path"))
		}
		return s.copies.addReport(operation.ReportCopies)
	}
	return newInvalidArgumentf("the command is empty, expected open, set_rate, close, report_counters or report_copies")
}

// addError reports the failure of command.
func (s *flowSubscriber) addError(command *pathmeshv1.FlowCommand, err error) {
	batch := s.getOpenBatch()
	batch.errors = append(batch.errors, encodeCommandError(command, err))
}

func encodeCommandError(command *pathmeshv1.FlowCommand, err error) *pathmeshv1.FlowCommandError {
	message := fmt.Sprintf("%.*s", maxCommandErrorLength, getErrorMessage(err))
	return &pathmeshv1.FlowCommandError{RequestId: command.GetRequestId(), Code: connect.CodeOf(err).String(), Message: message}
}

// getErrorMessage returns the text of err without its status code.
func getErrorMessage(err error) string {
	if statusError, ok := errors.AsType[*connect.Error](err); ok {
		return statusError.Message()
	}
	return err.Error()
}

func (s *flowService) reportExistingFlows(ctx context.Context, subscriber *flowSubscriber) {
	s.reportFlows(ctx, subscriber, func(*config.Config, *flow.Info) bool { return true })
}

// reportFlows adds the state of the selected flows to the subscriber's events, a part of the table per wake-up.
func (s *flowService) reportFlows(ctx context.Context, subscriber *flowSubscriber, isSelected func(*config.Config, *flow.Info) bool) {
	var info flow.Info
	cursor := 0
	scanPart := func(now mesh.Time, g *gateway.Gateway) {
		cursor = g.Flows().Scan(cursor, func(entry *flow.Flow) bool {
			if info = entry.Info(); !isSelected(g.Config(), &info) {
				return true
			}
			if info.Decision.Reason == mesh.ReasonPending && subscriber.client != 0 {
				subscriber.pendingFlows[info.ID] = true
			}
			subscriber.addNotification(flowNotification{Event: flow.Event{Time: now, Info: info}, isExisting: true})
			return true
		})
	}
	for s.callWithBackpressure(ctx, subscriber, scanPart) {
		if cursor == 0 {
			return
		}
	}
}
