package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
)

const maxIdleConnections = 16

// unaryTransport makes HTTP/1.1 calls on the caller's goroutine. http.Transport passes each call to two
// other goroutines, and waking their threads takes longer than the call itself. It is safe for concurrent use.
type unaryTransport struct {
	socketPath      string
	idleConnections chan *connection
}

// RoundTrip implements http.RoundTripper. It reads the whole response body before it returns.
func (t *unaryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	connection, err := t.acquireConnection(ctx)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	writeErr := connection.writeRequest(request)
	// The gateway answers an oversized request without reading all of it, so a response may follow a failed write.
	response, readErr := readWholeResponse(connection, request)
	if stopWatching() && writeErr == nil && readErr == nil && !response.Close {
		t.releaseConnection(connection)
	} else {
		_ = connection.Close()
	}
	if readErr != nil {
		return nil, cmp.Or(ctx.Err(), writeErr, readErr)
	}
	return response, nil
}

func readWholeResponse(connection *connection, request *http.Request) (*http.Response, error) {
	response, err := http.ReadResponse(connection.reader, request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

func (t *unaryTransport) acquireConnection(ctx context.Context) (*connection, error) {
	for ctx.Err() == nil {
		select {
		case connection := <-t.idleConnections:
			if connection.isReusable() {
				return connection, nil
			}
			_ = connection.Close()
		default:
			return dialConnection(ctx, t.socketPath)
		}
	}
	return nil, ctx.Err()
}

func (t *unaryTransport) releaseConnection(connection *connection) {
	select {
	case t.idleConnections <- connection:
	default:
		_ = connection.Close()
	}
}

func (t *unaryTransport) closeIdleConnections() {
	for {
		select {
		case connection := <-t.idleConnections:
			_ = connection.Close()
		default:
			return
		}
	}
}
