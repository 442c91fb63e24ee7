package apiserver_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// recordedStream is a flow stream with what it has received and the test has not consumed.
type recordedStream struct {
	*client.FlowStream
	tb       testing.TB
	events   []*pathmeshv1.FlowEvent
	errors   []*pathmeshv1.FlowCommandError
	versions []*pathmeshv1.AppliedVersion
}

func openRecordedStream(tb testing.TB, gateway *daemontest.Gateway) *recordedStream {
	tb.Helper()
	return openRecordedStreamWithOptions(tb, gateway, client.StreamOptions{IncludeExisting: true})
}

func openRecordedStreamWithOptions(tb testing.TB, gateway *daemontest.Gateway, options client.StreamOptions) *recordedStream {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), 3*time.Minute)
	tb.Cleanup(cancel)
	stream, err := gateway.Client.OpenFlowStreamWithOptions(ctx, options)
	if err != nil {
		tb.Fatal(err)
	}
	return &recordedStream{FlowStream: stream, tb: tb}
}

func (s *recordedStream) sendCommands(commands ...*pathmeshv1.FlowCommand) {
	s.tb.Helper()
	if err := s.Send(commands...); err != nil {
		s.tb.Fatal(err)
	}
}

// receiveEvent skips events until one has any of kinds.
func (s *recordedStream) receiveEvent(kinds ...pathmeshv1.FlowEventKind) *pathmeshv1.FlowEvent {
	for {
		for len(s.events) == 0 {
			response, err := s.Receive()
			if err != nil {
				s.tb.Fatalf("receive an event of kind %v: %v", kinds, err)
			}
			s.events, s.errors, s.versions = response.Events, append(s.errors, response.Errors...), append(s.versions, response.Versions...)
		}
		event := s.events[0]
		s.events = s.events[1:]
		if slices.Contains(kinds, event.Kind) {
			return event
		}
	}
}

const (
	kindDecided  = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_DECIDED
	kindMoved    = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_MOVED
	kindRestored = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_RESTORED
	kindBound    = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_BOUND
	kindUnbound  = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_UNBOUND
	kindExisting = pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING
)

func TestStreamReportsDecisionsErrorsVersionsAndBindings(t *testing.T) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5)
	owner, remote := openRecordedStream(t, gateways[2]), openRecordedStream(t, gateways[0])
	requestTime := int64(clock.Read())
	owner.sendCommands(client.NewCloseCommand(7, 1), client.NewOpenCommand(8, &pathmeshv1.OpenFlowRequest{Site: "site-1"}))
	decided := owner.receiveEvent(kindDecided)
	if decided.RequestId != 8 || decided.BoottimeNs < requestTime || decided.BoottimeNs > int64(clock.Read()) {
		t.Errorf("event %v, expected request ID 8 and a time between request and reply", decided)
	}
	if len(owner.errors) != 1 || owner.errors[0].RequestId != 7 || owner.errors[0].Code != "not_found" {
		t.Errorf("errors %v, expected not_found for request ID 7", owner.errors)
	}
	if digest := gateways[2].Genesis.Digest(); len(owner.versions) != 1 || !slices.Equal(owner.versions[0].Digest, digest[:]) {
		t.Errorf("versions %v, expected the genesis version", owner.versions)
	}

	remote.receiveEvent(kindBound, kindExisting)
	owner.sendCommands(client.NewCloseCommand(9, decided.Flow.Id))
	if unbound := remote.receiveEvent(kindUnbound); unbound.Flow.Id != decided.Flow.Id || unbound.CloseCause != "closed" {
		t.Errorf("event %v, expected the close of flow %d", unbound, decided.Flow.Id)
	}
}

func TestStreamSeesRestoredFlowFailOver(t *testing.T) {
	t.Parallel()
	t.Run("claimed", func(t *testing.T) { checkRestoredFlowFailover(t, true) })
	t.Run("not yet claimed", func(t *testing.T) { checkRestoredFlowFailover(t, false) })
}

func checkRestoredFlowFailover(t *testing.T, claimsFlow bool) {
	t.Parallel()
	gateways := daemontest.StartMesh(t, 5)
	owner := gateways[2]
	opened := openFlow(t, owner, &pathmeshv1.OpenFlowRequest{Service: "service-1"})
	server := gateways[opened.Decision.Path.SiteId-1]
	waitForFlowCount(t, server, 1)
	owner.Stop()
	owner.Start()

	stream := openRecordedStream(t, owner)
	if restored := stream.receiveEvent(kindRestored, kindExisting); restored.Flow.Id != opened.Id {
		t.Fatalf("event %v, expected flow %d", restored, opened.Id)
	}
	if claimsFlow {
		stream.sendCommands(client.NewSetRateCommand(1, opened.Id, 1000), client.NewOpenCommand(2, &pathmeshv1.OpenFlowRequest{Site: "site-4"}))
		stream.receiveEvent(kindDecided) // Commands execute in order, so the stream now holds the restored flow.
	}
	server.Stop()
	moved := stream.receiveEvent(kindMoved)
	for moved.Flow.Id != opened.Id || moved.Flow.Decision.Path.Site == server.Site.Name {
		moved = stream.receiveEvent(kindMoved)
	}
	if moved.Flow.Decision.Reason != "path_failed" || moved.PreviousPath.Site != server.Site.Name {
		t.Errorf("event %v, expected a failover from %s", moved, server.Site.Name)
	}
}

func TestClosingIdleStreamUnblocksReceive(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2]
	gateway.Start()
	stream := openRecordedStream(t, gateway)
	_, err := stream.Receive()
	time.AfterFunc(50*time.Millisecond, stream.Close)
	for err == nil {
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodeCanceled {
		t.Errorf("error %v, expected canceled", err)
	}
}

func TestStreamRejectsOversizedBatch(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2]
	gateway.Start()
	stream, err := gateway.Client.Flows.StreamFlows(t.Context())
	if err == nil {
		err = stream.Send(&pathmeshv1.StreamFlowsRequest{Commands: slices.Repeat([]*pathmeshv1.FlowCommand{{}}, 4097)})
	}
	for err == nil {
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("error %v, expected invalid_argument", err)
	}
}

func TestUpgradedStreamReportsWhyItEnded(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2]
	gateway.Start()
	oversized, interrupted := openRecordedStream(t, gateway), openRecordedStream(t, gateway)
	_ = oversized.Send(client.NewOpenCommand(1, &pathmeshv1.OpenFlowRequest{Site: strings.Repeat("a", 2<<20)})) // Receive returns the cause.
	oversized.expectEnd(connect.CodeResourceExhausted)
	gateway.Stop()
	interrupted.expectEnd(connect.CodeUnavailable)
}

func (s *recordedStream) expectEnd(expectedCode connect.Code) {
	s.tb.Helper()
	var err error
	for err == nil {
		_, err = s.Receive()
	}
	if connect.CodeOf(err) != expectedCode {
		s.tb.Errorf("receive error %v, expected %v", err, expectedCode)
	}
	if err := s.Send(client.NewCloseCommand(1, 1)); !errors.Is(err, io.EOF) {
		s.tb.Errorf("send error %v, expected one that wraps io.EOF", err)
	}
}

func TestClosedStreamsDoNotCountTowardTheLimit(t *testing.T) {
	t.Parallel()
	gateway := daemontest.NewMesh(t, 5)[2]
	gateway.Start()
	for index := range 300 {
		stream := openRecordedStream(t, gateway)
		if _, err := stream.Receive(); err != nil {
			t.Fatalf("stream %d: %v", index, err)
		}
		stream.Close()
	}
}

func TestSlowWatcherIsDisconnectedWithoutBlockingOthers(t *testing.T) {
	gateway := daemontest.StartMesh(t, 5)[2]
	watch, err := gateway.Client.Flows.WatchFlows(t.Context(), &pathmeshv1.WatchFlowsRequest{})
	if err != nil || !watch.Receive() {
		t.Fatalf("start a watch: %v", err)
	}
	// The events exceed the backlog limit plus the client's HTTP/2 receive window.
	const batchCount, batchSize = 60, 1000
	stream := openRecordedStream(t, gateway)
	for range batchCount {
		commands := slices.Repeat([]*pathmeshv1.FlowCommand{
			client.NewOpenCommand(0, &pathmeshv1.OpenFlowRequest{Service: "service-1"}),
		}, batchSize)
		stream.sendCommands(commands...)
		for index := range commands {
			commands[index] = client.NewCloseCommand(0, stream.receiveEvent(kindDecided).Flow.Id)
		}
		stream.sendCommands(commands...)
	}
	for eventCount := 0; eventCount < 2*batchCount*batchSize && watch.Receive(); {
		eventCount += len(watch.Msg().Events)
	}
	if connect.CodeOf(watch.Err()) != connect.CodeResourceExhausted {
		t.Errorf("the watch ended with error %v, expected resource_exhausted", watch.Err())
	}
}
