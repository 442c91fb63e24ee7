// Package web serves a gateway's read-only HTTP interface: the live page, its
// JSON endpoints, the health checks and the metrics.
package web

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/server/exporter"
)

//go:embed static
var embeddedFiles embed.FS

// StatusSource is the read-only part of the status API, and the fleet API.
type StatusSource interface {
	GetStatus(ctx context.Context, request *pathmeshv1.GetStatusRequest) (*pathmeshv1.GetStatusResponse, error)
	ListPeers(ctx context.Context, request *pathmeshv1.ListPeersRequest) (*pathmeshv1.ListPeersResponse, error)
	ListPaths(ctx context.Context, request *pathmeshv1.ListPathsRequest) (*pathmeshv1.ListPathsResponse, error)
	ListPathSamples(ctx context.Context, request *pathmeshv1.ListPathSamplesRequest) (*pathmeshv1.ListPathSamplesResponse, error)
	ListEvents(ctx context.Context, request *pathmeshv1.ListEventsRequest) (*pathmeshv1.ListEventsResponse, error)
	GetFleet(ctx context.Context, request *pathmeshv1.GetFleetRequest) (*pathmeshv1.GetFleetResponse, error)
	GetSiteHealth(ctx context.Context, request *pathmeshv1.GetSiteHealthRequest) (*pathmeshv1.SiteHealth, error)
	GetHistory(ctx context.Context, request *pathmeshv1.GetHistoryRequest) (*pathmeshv1.GetHistoryResponse, error)
	GetSiteHistory(ctx context.Context, request *pathmeshv1.GetSiteHistoryRequest) (*pathmeshv1.GetHistoryResponse, error)
	ListRoutes(ctx context.Context, request *pathmeshv1.ListRoutesRequest) (*pathmeshv1.ListRoutesResponse, error)
}

// NewServer returns the server for a listener at listenAddress.
func NewServer(listenAddress netip.Addr, source StatusSource, metrics http.Handler) *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /", newStaticFileHandler())
	mux.Handle("GET /metrics", limitRate(metrics))
	mux.Handle("GET /metrics/fleet", limitRate(exporter.NewFleetHandler(source.GetFleet)))
	mux.Handle("GET /healthz", newHealthHandler(source, false))
	mux.Handle("GET /readyz", newHealthHandler(source, true))
	mux.Handle("GET /api/status", newJSONHandler(func(ctx context.Context, _ url.Values) (proto.Message, error) {
		return source.GetStatus(ctx, &pathmeshv1.GetStatusRequest{})
	}))
	mux.Handle("GET /api/peers", newJSONHandler(func(ctx context.Context, _ url.Values) (proto.Message, error) {
		return source.ListPeers(ctx, &pathmeshv1.ListPeersRequest{})
	}))
	mux.Handle("GET /api/paths", newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		if query.Get("site") == "" {
			return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("parameter site is required"))
		}
		return source.ListPaths(ctx, &pathmeshv1.ListPathsRequest{Site: query.Get("site")})
	}))
	mux.Handle("GET /api/samples", newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		maxAge, err := parseNumber(query, "max_age", 32)
		if err != nil {
			return nil, err
		}
		return source.ListPathSamples(ctx, &pathmeshv1.ListPathSamplesRequest{Site: query.Get("site"), MaxAgeSeconds: uint32(maxAge)})
	}))
	mux.Handle("GET /api/events", newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		sequence, err := parseNumber(query, "after", 64)
		if err != nil {
			return nil, err
		}
		return source.ListEvents(ctx, &pathmeshv1.ListEventsRequest{AfterSequence: sequence, Previous: query.Has("previous")})
	}))
	mux.Handle("GET /api/fleet", newJSONHandler(func(ctx context.Context, _ url.Values) (proto.Message, error) {
		return source.GetFleet(ctx, &pathmeshv1.GetFleetRequest{})
	}))
	mux.Handle("GET /api/site", newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		return source.GetSiteHealth(ctx, &pathmeshv1.GetSiteHealthRequest{Site: query.Get("site")})
	}))
	mux.Handle("GET /api/history", limitConcurrency(newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		return getHistory(ctx, source, query)
	})))
	mux.Handle("GET /api/routes", limitConcurrency(newJSONHandler(func(ctx context.Context, query url.Values) (proto.Message, error) {
		return source.ListRoutes(ctx, &pathmeshv1.ListRoutesRequest{Destination: query.Get("destination"), Site: query.Get("site"), Limit: pageRowLimit})
	})))
	return newGuardedServer(listenAddress, mux)
}

// parseNumber returns an unsigned parameter of query, or 0 if it is absent.
func parseNumber(query url.Values, name string, bitSize int) (uint64, error) {
	number, err := strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, bitSize)
	if err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("parameter %s: %w", name, err))
	}
	return number, nil
}

func newGuardedServer(listenAddress netip.Addr, handler http.Handler) *http.Server {
	return &http.Server{
		Handler:        guardRequests(listenAddress, handler),
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   30 * time.Second,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 64 << 10,
	}
}

func newStaticFileHandler() http.Handler {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // fails only for an invalid path
	return http.FileServerFS(staticFiles)
}

func newHealthHandler(source StatusSource, requireReady bool) http.Handler {
	return limitRate(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch status, err := source.GetStatus(request.Context(), &pathmeshv1.GetStatusRequest{}); {
		case err != nil:
			writeError(writer, err)
		case requireReady && status.NotReadyReason != "":
			http.Error(writer, status.NotReadyReason, http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(writer, "ok")
		}
	}))
}

func newJSONHandler(getMessage func(ctx context.Context, query url.Values) (proto.Message, error)) http.Handler {
	return limitRate(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		message, err := getMessage(request.Context(), request.URL.Query())
		var body []byte
		if err == nil {
			body, err = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		}
		if err != nil {
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(body)
	}))
}

func writeError(writer http.ResponseWriter, err error) {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case connect.CodeNotFound:
		http.Error(writer, err.Error(), http.StatusNotFound)
	default:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}
