package client_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/client"
)

// mockGateway serves the Flow API without the stream upgrade.
type mockGateway struct {
	pathmeshv1connect.UnimplementedFlowServiceHandler
	server          http.Server
	connectionCount atomic.Int32
}

// CloseFlow does not answer for ID 0.
func (*mockGateway) CloseFlow(ctx context.Context, request *pathmeshv1.CloseFlowRequest) (*pathmeshv1.CloseFlowResponse, error) {
	if request.Id == 0 {
		<-ctx.Done()
	}
	return &pathmeshv1.CloseFlowResponse{}, ctx.Err()
}

func (*mockGateway) StreamFlows(
	_ context.Context, stream *connect.BidiStream[pathmeshv1.StreamFlowsRequest, pathmeshv1.StreamFlowsResponse],
) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	return stream.Send(&pathmeshv1.StreamFlowsResponse{Versions: []*pathmeshv1.AppliedVersion{{Version: 7}}})
}

func newTestClient(t *testing.T) (gateway *client.Client, socketPath string) {
	t.Helper()
	directory, err := os.MkdirTemp("", "pathmesh") // TempDir's path can exceed a Unix socket's limit.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	socketPath = filepath.Join(directory, "api.sock")
	gateway = client.New(socketPath)
	t.Cleanup(gateway.Close)
	return gateway, socketPath
}

func startMockGateway(t *testing.T, socketPath string) *mockGateway {
	t.Helper()
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		t.Fatal(err)
	}
	mock := &mockGateway{server: http.Server{Protocols: new(http.Protocols)}}
	_, mock.server.Handler = pathmeshv1connect.NewFlowServiceHandler(mock)
	mock.server.Protocols.SetHTTP1(true)
	mock.server.Protocols.SetUnencryptedHTTP2(true)
	mock.server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			mock.connectionCount.Add(1)
		}
	}
	go func() { _ = mock.server.Serve(listener) }()
	t.Cleanup(func() { _ = mock.server.Close() })
	return mock
}

func TestUnaryCallsShareOneConnectionUntilTheGatewayRestarts(t *testing.T) {
	gateway, socketPath := newTestClient(t)
	for range 2 {
		mock := startMockGateway(t, socketPath)
		for range 3 {
			if _, err := gateway.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: 1}); err != nil {
				t.Fatal(err)
			}
		}
		if count := mock.connectionCount.Load(); count != 1 {
			t.Errorf("%d connections, expected 1", count)
		}
		_ = mock.server.Close()
	}
	if _, err := gateway.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: 1}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("error %v without a gateway, expected unavailable", err)
	}
}

func TestCanceledUnaryCallDoesNotAffectTheNext(t *testing.T) {
	gateway, socketPath := newTestClient(t)
	startMockGateway(t, socketPath)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	if _, err := gateway.Flows.CloseFlow(ctx, &pathmeshv1.CloseFlowRequest{}); connect.CodeOf(err) != connect.CodeCanceled {
		t.Errorf("error %v, expected canceled", err)
	}
	if _, err := gateway.Flows.CloseFlow(t.Context(), &pathmeshv1.CloseFlowRequest{Id: 1}); err != nil {
		t.Error(err)
	}
}

func TestFlowStreamFallsBackToHTTP2(t *testing.T) {
	gateway, socketPath := newTestClient(t)
	startMockGateway(t, socketPath)
	stream, err := gateway.OpenFlowStream(t.Context(), false)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if response, err := stream.Receive(); len(response.GetVersions()) != 1 {
		t.Errorf("response %v and error %v, expected one version", response, err)
	}
}
