// Package client calls the API of a Pathmesh gateway through its Unix socket.
package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
)

// baseURL only fills the request's authority: every connection goes to the Unix socket.
const baseURL = "http://localhost"

// DefaultTimeout limits a unary call whose context has no deadline.
const DefaultTimeout = 30 * time.Second

// Client is a client of one gateway. It is safe for concurrent use.
type Client struct {
	Flows  pathmeshv1connect.FlowServiceClient
	Config pathmeshv1connect.ConfigServiceClient
	Status pathmeshv1connect.StatusServiceClient
	Fleet  pathmeshv1connect.FleetServiceClient

	socketPath string // empty for a remote gateway
	httpClient *socketClient
}

// New returns a client of the gateway that listens on socketPath. It connects
// on the first call, and again on the first call after the gateway restarts.
func New(socketPath string) *Client {
	httpClient := newSocketClient(socketPath)
	gatewayClient := newClient(httpClient)
	gatewayClient.socketPath, gatewayClient.httpClient = socketPath, httpClient
	return gatewayClient
}

func newClient(httpClient connect.HTTPClient) *Client {
	options := newClientOptions()
	return &Client{
		Flows:  pathmeshv1connect.NewFlowServiceClient(httpClient, baseURL, options),
		Config: pathmeshv1connect.NewConfigServiceClient(httpClient, baseURL, options),
		Status: pathmeshv1connect.NewStatusServiceClient(httpClient, baseURL, options),
		Fleet:  pathmeshv1connect.NewFleetServiceClient(httpClient, baseURL, options),
	}
}

func newClientOptions() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), // Removes gzip.
		connect.WithInterceptors(connect.UnaryInterceptorFunc(applyDefaultTimeout)),
	)
}

func applyDefaultTimeout(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if _, hasDeadline := ctx.Deadline(); hasDeadline {
			return call(ctx, request)
		}
		ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
		return call(ctx, request)
	}
}

// Close releases the connections. Close every FlowStream first.
func (c *Client) Close() { c.httpClient.closeIdleConnections() }
