package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/server/flowstream"
)

// errUpgradeDeclined means that the gateway's release, or a proxy in front of it, lacks flowstream.Protocol.
var errUpgradeDeclined = errors.New("the server declined the upgrade to " + flowstream.Protocol)

// upgradedStream implements messageStream on a connection of its own, which is closed when ctx ends.
type upgradedStream struct {
	ctx        context.Context
	connection io.Closer
	reader     *flowstream.Reader
	writer     *flowstream.Writer
	receiveErr error
}

// openUpgradedStream requires the caller to end ctx eventually, also after an error.
func openUpgradedStream(ctx context.Context, socketPath string) (*upgradedStream, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+pathmeshv1connect.FlowServiceStreamFlowsProcedure, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {flowstream.Protocol}}
	connection, err := dialConnection(ctx, socketPath)
	if err != nil {
		return nil, convertConnectionError(ctx, err)
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if err := connection.writeRequest(request); err != nil {
		return nil, convertConnectionError(ctx, err)
	}
	response, err := http.ReadResponse(connection.reader, request)
	if err != nil {
		return nil, convertConnectionError(ctx, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		_ = connection.Close()
		return nil, errUpgradeDeclined
	}
	return &upgradedStream{
		ctx: ctx, connection: connection,
		reader: flowstream.NewReader(connection.reader, math.MaxInt32), writer: flowstream.NewWriter(connection.UnixConn),
	}, nil
}

func (s *upgradedStream) Send(request *pathmeshv1.StreamFlowsRequest) error {
	err := s.ctx.Err()
	if err == nil {
		err = s.writer.WriteMessage(request)
	}
	if _, hasCode := errors.AsType[*connect.Error](err); err == nil || hasCode {
		return err
	}
	return fmt.Errorf("%w: %w", io.EOF, convertConnectionError(s.ctx, err))
}

func (s *upgradedStream) Receive() (*pathmeshv1.StreamFlowsResponse, error) {
	if s.receiveErr != nil {
		return nil, s.receiveErr
	}
	response := &pathmeshv1.StreamFlowsResponse{}
	data, err := s.reader.ReadMessage()
	if err == nil {
		err = proto.Unmarshal(data, response)
	}
	if err != nil {
		s.receiveErr = convertConnectionError(s.ctx, err)
		_ = s.connection.Close()
		return nil, s.receiveErr
	}
	return response, nil
}

// convertConnectionError gives err the status code that connect would.
func convertConnectionError(ctx context.Context, err error) error {
	_, hasCode := errors.AsType[*connect.Error](err)
	switch {
	case hasCode:
		return err
	case errors.Is(ctx.Err(), context.Canceled):
		return connect.NewError(connect.CodeCanceled, ctx.Err())
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	case errors.Is(err, io.EOF): // Callers take io.EOF for a normal end.
		return connect.NewError(connect.CodeUnavailable, errors.New("the gateway closed the connection"))
	}
	return connect.NewError(connect.CodeUnavailable, err)
}
