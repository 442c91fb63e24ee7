// Package client calls the API of a Pathmesh gateway through its Unix socket.
package client

import (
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

	httpClient *socketClient
}

// New returns a client of the gateway that listens on socketPath. It connects
// on the first call, and again on the first call after the gateway restarts.
func New(socketPath string) *Client {
	httpClient := newSocketClient(socketPath)
	withoutGzip := connect.WithAcceptCompression("gzip", nil, nil)
	return &Client{
		Flows:  pathmeshv1connect.NewFlowServiceClient(httpClient, baseURL, withoutGzip),
		Config: pathmeshv1connect.NewConfigServiceClient(httpClient, baseURL, withoutGzip),
		Status: pathmeshv1connect.NewStatusServiceClient(httpClient, baseURL, withoutGzip),

		httpClient: httpClient,
	}
}

// Close releases the connections. Close every FlowStream first.
func (c *Client) Close() { c.httpClient.closeIdleConnections() }
