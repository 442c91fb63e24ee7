package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/server/apiserver"
)

// idleStatusService answers ListEvents with a timeout, then with one event, and then with an error.
type idleStatusService struct {
	pathmeshv1connect.UnimplementedStatusServiceHandler
	callCount atomic.Int32
}

func (s *idleStatusService) ListEvents(context.Context, *pathmeshv1.ListEventsRequest) (*pathmeshv1.ListEventsResponse, error) {
	switch s.callCount.Add(1) {
	case 1:
		return nil, context.DeadlineExceeded
	case 2:
		return &pathmeshv1.ListEventsResponse{Events: []*pathmeshv1.Event{{Sequence: 1, Kind: "uplink_down"}}}, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("stopping"))
}

func TestEventsFollowContinuesAfterCallTimeout(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "api.sock")
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		t.Fatal(err)
	}
	server := apiserver.New(func(options ...connect.HandlerOption) (string, http.Handler) {
		return pathmeshv1connect.NewStatusServiceHandler(&idleStatusService{}, options...)
	})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	expectCommandOutput(t, "events --follow --socket "+socketPath, 1, `uplink_down *\npathmesh: stopping\n$`)
}
