package apiserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/server/flowstream"
)

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + flowstream.Protocol + "\r\n\r\n"

// handleUpgrades serves the requests that ask for flowstream.Protocol, and passes all others to next.
func (s *flowService) handleUpgrades(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == pathmeshv1connect.FlowServiceStreamFlowsProcedure && request.Header.Get("Upgrade") == flowstream.Protocol {
			s.serveUpgradedStream(request.Context(), response)
		} else {
			next.ServeHTTP(response, request)
		}
	})
}

func (s *flowService) serveUpgradedStream(ctx context.Context, response http.ResponseWriter) {
	connection, buffered, err := http.NewResponseController(response).Hijack()
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	socket, err := newStreamSocket(connection)
	_ = connection.Close()
	if err != nil {
		return // The process is out of descriptors or memory. The client reports the gateway as unavailable.
	}
	// The HTTP server does not close the socket, not even to end a write that blocks at shutdown.
	go func() {
		select {
		case <-ctx.Done(): // The handler has returned.
		case <-s.loop.Done():
		}
		socket.Close()
	}()
	streamCtx, stopWatching := withWriteAborter(ctx, socket.Close)
	defer stopWatching()
	if _, err := io.WriteString(socket, upgradeResponse); err != nil {
		return
	}
	source := io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), socket)
	stream := upgradedStream{flowstream.NewReader(bufio.NewReader(source), maxRequestSize), flowstream.NewWriter(socket)}
	err = s.runStream(streamCtx, stream)
	_ = stream.writer.WriteError(connect.CodeOf(err), getErrorMessage(err)) // The client may be gone.
}

// upgradedStream implements flowStream.
type upgradedStream struct {
	reader *flowstream.Reader
	writer *flowstream.Writer
}

func (s upgradedStream) Send(response *pathmeshv1.StreamFlowsResponse) error {
	return s.writer.WriteMessage(response)
}

// Receive never returns io.EOF, because a half-closed connection cannot be told from a closed one.
func (s upgradedStream) Receive() (*pathmeshv1.StreamFlowsRequest, error) {
	data, err := s.reader.ReadMessage()
	if errors.Is(err, io.EOF) {
		return nil, connect.NewError(connect.CodeCanceled, errors.New("the client closed the connection"))
	} else if err != nil {
		return nil, err
	}
	request := &pathmeshv1.StreamFlowsRequest{}
	if err := decodeBinaryRequest(data, request); err != nil {
		return nil, newInvalidArgumentf("unmarshal message: %w", err)
	}
	return request, nil
}
