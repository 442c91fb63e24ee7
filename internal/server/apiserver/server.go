// Package apiserver serves a gateway's local API as gRPC, with reflection, and as JSON over HTTP.
package apiserver

import (
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
)

const (
	// maxRequestSize limits one request message, in bytes, unless its Service sets another limit.
	maxRequestSize    = 1 << 20
	maxHeaderSize     = 16 << 10
	readHeaderTimeout = 10 * time.Second
)

// Service returns the route and the handler of one protobuf service. It may append to options.
type Service func(options ...connect.HandlerOption) (route string, handler http.Handler)

// New returns a server for HTTP/1.1 and unencrypted HTTP/2. It does not
// authenticate clients, so its listener must be a Unix socket with restricted permissions.
func New(services ...Service) *http.Server {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestSize),
		connect.WithCompression("gzip", nil, nil), // Removes gzip, which only costs time on a local socket.
		connect.WithCodec(newBinaryCodec()),
		connect.WithCodec(newJSONCodec("json")),
		connect.WithCodec(newJSONCodec("json; charset=utf-8")),
	)
	mux := http.NewServeMux()
	var serviceNames []string
	for _, service := range services {
		route, handler := service(options)
		mux.Handle(route, handler)
		serviceNames = append(serviceNames, strings.Trim(route, "/"))
	}
	reflector := grpcreflect.NewStaticReflector(serviceNames...)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))

	server := &http.Server{
		Handler: &callBudget{next: mux, size: callBudgetSize}, ConnState: newConnectionLimiter().handleState,
		Protocols: new(http.Protocols), MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: readHeaderTimeout,
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}
