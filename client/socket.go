package client

import (
	"context"
	"net"
	"net/http"
	"strings"
)

// socketClient implements connect.HTTPClient on a Unix socket. connect's streams need HTTP/2.
// Unary calls use HTTP/1.1, which takes fewer goroutine wake-ups (journal/flow-api.md).
type socketClient struct {
	unaryTransport  *unaryTransport
	streamTransport *http.Transport
}

func newSocketClient(socketPath string) *socketClient {
	dialStream := func(ctx context.Context, _, _ string) (net.Conn, error) { return dialSocket(ctx, socketPath) }
	var http2 http.Protocols
	http2.SetUnencryptedHTTP2(true)
	return &socketClient{
		unaryTransport:  &unaryTransport{socketPath: socketPath, idleConnections: make(chan *connection, maxIdleConnections)},
		streamTransport: &http.Transport{DialContext: dialStream, DisableCompression: true, Protocols: &http2},
	}
}

func (c *socketClient) Do(request *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+") {
		return c.unaryTransport.RoundTrip(request)
	}
	// The HTTP/2 transport ignores cancellation while it waits for more of the request body.
	context.AfterFunc(request.Context(), func() { _ = request.Body.Close() })
	return c.streamTransport.RoundTrip(request)
}

func (c *socketClient) closeIdleConnections() {
	c.unaryTransport.closeIdleConnections()
	c.streamTransport.CloseIdleConnections()
}
