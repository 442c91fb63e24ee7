package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
)

// CountersInterval is the interval at which an external data plane should report its counters.
const CountersInterval = 100 * time.Millisecond

// elementsPerRequest bounds the commands and reported paths of one request. It is below the
// gateway's limits, so that encoding a request overlaps with executing the previous one.
const elementsPerRequest = 1024

// FlowStream is a batched bidirectional stream of flow commands and events.
// One goroutine must call Receive continuously: the gateway stops executing
// commands while their answers are unread. Send and Close are safe for concurrent use.
type FlowStream struct {
	stream    messageStream
	cancel    context.CancelFunc
	sendMutex sync.Mutex
	// unread is a response that was received while the stream was opened, and that Receive returns first.
	unread *pathmeshv1.StreamFlowsResponse
}

// messageStream is a StreamFlows call. One goroutine may send while another receives.
type messageStream interface {
	Send(*pathmeshv1.StreamFlowsRequest) error
	Receive() (*pathmeshv1.StreamFlowsResponse, error)
}

func (c *Client) openMessageStream(ctx context.Context) (messageStream, error) {
	if c.socketPath == "" {
		return nil, newLocalOnlyError(pathmeshv1connect.FlowServiceStreamFlowsProcedure)
	}
	stream, err := openUpgradedStream(ctx, c.socketPath)
	if errors.Is(err, errUpgradeDeclined) {
		return c.Flows.StreamFlows(ctx)
	}
	return stream, err
}

// OpenFlowStream starts a stream that lasts until Close is called or ctx ends.
// With includeExisting, the gateway first reports every flow that it already has.
func (c *Client) OpenFlowStream(ctx context.Context, includeExisting bool) (*FlowStream, error) {
	return c.OpenFlowStreamWithOptions(ctx, StreamOptions{IncludeExisting: includeExisting})
}

// StreamOptions configures a FlowStream.
type StreamOptions struct {
	// IncludeExisting makes the gateway first report every flow that it already has.
	IncludeExisting bool
	// SupportsSecondPath declares that the site's data plane sends copies on
	// Decision.SecondPath, and delivers only the first of a packet and its copy.
	SupportsSecondPath bool
	// SupportsStandby declares that the data plane obeys the Standbys of each response. It needs SupportsSecondPath, and reports of counters.
	SupportsStandby bool
	// SupportsRepair declares that the data plane obeys the Repairs of each response. It needs SupportsStandby.
	SupportsRepair bool
}

// OpenFlowStreamWithOptions starts a stream that lasts until Close is called or ctx ends.
func (c *Client) OpenFlowStreamWithOptions(ctx context.Context, options StreamOptions) (*FlowStream, error) {
	ctx, cancel := context.WithCancel(ctx)
	stream, err := c.openMessageStream(ctx)
	var unread *pathmeshv1.StreamFlowsResponse
	if err == nil {
		err = stream.Send(&pathmeshv1.StreamFlowsRequest{
			IncludeExisting: options.IncludeExisting, SupportsSecondPath: options.SupportsSecondPath, SupportsStandby: options.SupportsStandby,
			SupportsRepair: options.SupportsRepair,
		})
		if errors.Is(err, io.EOF) {
			unread, err = stream.Receive() // Receive returns the cause of a failed Send.
		}
	}
	if err != nil {
		cancel()
		return nil, err
	}
	return &FlowStream{stream: stream, cancel: cancel, unread: unread}, nil
}

// Send transmits commands, which the gateway executes in order. If the stream
// has ended, the error wraps io.EOF and Receive returns the cause.
func (s *FlowStream) Send(commands ...*pathmeshv1.FlowCommand) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	for len(commands) > 0 {
		commandCount := 0
		for elementCount := 0; commandCount < len(commands) && elementCount < elementsPerRequest; commandCount++ {
			command := commands[commandCount]
			elementCount += 1 + len(command.GetReportCounters().GetPaths()) + len(command.GetReportCopies().GetFlows())
		}
		if err := s.stream.Send(&pathmeshv1.StreamFlowsRequest{Commands: commands[:commandCount]}); err != nil {
			return err
		}
		commands = commands[commandCount:]
	}
	return nil
}

// Receive blocks until the next batch of events, command errors and applied versions arrives.
func (s *FlowStream) Receive() (*pathmeshv1.StreamFlowsResponse, error) {
	if response := s.unread; response != nil {
		s.unread = nil
		return response, nil
	}
	return s.stream.Receive()
}

// Close aborts the stream. The flows that it holds expire after 30 s unless another stream or call renews them.
func (s *FlowStream) Close() { s.cancel() }

// NewOpenCommand returns a command that opens a flow. One event or one error with requestID answers it.
func NewOpenCommand(requestID uint64, request *pathmeshv1.OpenFlowRequest) *pathmeshv1.FlowCommand {
	return &pathmeshv1.FlowCommand{RequestId: requestID, Command: &pathmeshv1.FlowCommand_Open{Open: request}}
}

// NewSetRateCommand returns a command that reports a flow's rate and makes the stream hold the flow.
func NewSetRateCommand(requestID, flowID, bitsPerSecond uint64) *pathmeshv1.FlowCommand {
	request := &pathmeshv1.SetFlowRateRequest{Id: flowID, RateBps: bitsPerSecond}
	return &pathmeshv1.FlowCommand{RequestId: requestID, Command: &pathmeshv1.FlowCommand_SetRate{SetRate: request}}
}

// NewCloseCommand returns a command that closes a flow.
func NewCloseCommand(requestID, flowID uint64) *pathmeshv1.FlowCommand {
	request := &pathmeshv1.CloseFlowRequest{Id: flowID}
	return &pathmeshv1.FlowCommand{RequestId: requestID, Command: &pathmeshv1.FlowCommand_Close{Close: request}}
}

// NewReportCountersCommands returns the commands that report one reading of a data plane's counters, taken
// at boottimeNs. paths needs only those that changed since the previous reading. Only an error answers a command.
func NewReportCountersCommands(requestID uint64, boottimeNs int64, paths []*pathmeshv1.PathCounters) []*pathmeshv1.FlowCommand {
	var commands []*pathmeshv1.FlowCommand
	for len(commands) == 0 || len(paths) > 0 {
		pathCount := min(len(paths), elementsPerRequest)
		request := &pathmeshv1.ReportCountersRequest{BoottimeNs: boottimeNs, Paths: paths[:pathCount], Partial: pathCount < len(paths)}
		report := &pathmeshv1.FlowCommand_ReportCounters{ReportCounters: request}
		commands, paths = append(commands, &pathmeshv1.FlowCommand{RequestId: requestID, Command: report}), paths[pathCount:]
	}
	return commands
}

// NewReportCopiesCommands returns the commands that report what the second paths of flows
// have cost and saved since the previous report. Only an error answers a command.
func NewReportCopiesCommands(requestID uint64, flows []*pathmeshv1.FlowCopies) []*pathmeshv1.FlowCommand {
	var commands []*pathmeshv1.FlowCommand
	for chunk := range slices.Chunk(flows, elementsPerRequest) {
		report := &pathmeshv1.FlowCommand_ReportCopies{ReportCopies: &pathmeshv1.ReportCopiesRequest{Flows: chunk}}
		commands = append(commands, &pathmeshv1.FlowCommand{RequestId: requestID, Command: report})
	}
	return commands
}
