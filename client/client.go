// Package client calls the API of a Pathmesh gateway through its Unix socket.
package client

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
)

// baseURL only fills the request's authority: every connection goes to the Unix socket.
const baseURL = "http://localhost"

// Client is a client of one gateway. It is safe for concurrent use.
type Client struct {
	Flows  pathmeshv1connect.FlowServiceClient
	Config pathmeshv1connect.ConfigServiceClient
	Status pathmeshv1connect.StatusServiceClient

	httpClient *http.Client
}

// New returns a client of the gateway that listens on socketPath. It connects
// on the first call, and again on the first call after the gateway restarts.
func New(socketPath string) *Client {
	transport := &http.Transport{
		Protocols:          new(http.Protocols),
		DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: transport}
	withoutGzip := connect.WithAcceptCompression("gzip", nil, nil)
	return &Client{
		Flows:  pathmeshv1connect.NewFlowServiceClient(httpClient, baseURL, withoutGzip),
		Config: pathmeshv1connect.NewConfigServiceClient(httpClient, baseURL, withoutGzip),
		Status: pathmeshv1connect.NewStatusServiceClient(httpClient, baseURL, withoutGzip),

		httpClient: httpClient,
	}
}

// Close releases the connection. Close every FlowStream first.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }
