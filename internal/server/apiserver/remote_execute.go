package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query/remote"
)

// maxRemoteCallCount limits the remote calls that run at once, and so the memory of their responses.
const maxRemoteCallCount = 16

// ServeRemoteCalls executes the calls that the core has authorized with api, the handler of the local socket.
// It returns once ctx is done and those calls have ended.
func ServeRemoteCalls(ctx context.Context, coreLoop *loop.Loop, api http.Handler, logger *slog.Logger) error {
	callSlots := semaphore.NewWeighted(maxRemoteCallCount)
	coreLoop.Post(func(_ mesh.Time, g *gateway.Gateway) {
		g.Queries().SetCallHandler(func(operator string, sender mesh.SiteID, call *remote.Call, reply func(mesh.Time, remote.Response)) bool {
			senderSite := g.Config().Site(sender)
			if senderSite == nil || !callSlots.TryAcquire(1) {
				return false
			}
			go func() {
				defer callSlots.Release(1)
				response := executeCall(ctx, api, call)
				level := slog.LevelDebug
				if remote.GetAccess(call.Procedure) == remote.AccessWrite {
					level = slog.LevelInfo
				}
				logger.Log(ctx, level, "remote call",
					"operator", operator, "via", senderSite.Name, "procedure", call.Procedure, "error", response.ErrorMessage)
				coreLoop.Post(func(now mesh.Time, _ *gateway.Gateway) { reply(now, response) })
			}()
			return true
		})
	})
	<-ctx.Done()
	return callSlots.Acquire(context.WithoutCancel(ctx), maxRemoteCallCount)
}

// executeCall makes call as a unary request of the Connect protocol.
func executeCall(ctx context.Context, api http.Handler, call *remote.Call) remote.Response {
	ctx, cancel := context.WithTimeout(ctx, remote.MaxExecutionTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, call.Procedure, bytes.NewReader(call.Request))
	if err != nil {
		return newErrorResponse(connect.CodeInvalidArgument, err.Error())
	}
	request.Header.Set("Content-Type", "application/proto")
	recorder := &responseRecorder{header: http.Header{}}
	api.ServeHTTP(recorder, request)
	if recorder.Len() > remote.MaxResponseSize {
		return newErrorResponse(connect.CodeResourceExhausted, fmt.Sprintf(
			"the response has %d bytes, and a remote call returns at most %d; request less", recorder.Len(), remote.MaxResponseSize))
	}
	if cmp.Or(recorder.statusCode, http.StatusOK) == http.StatusOK {
		return remote.Response{Message: recorder.Bytes()}
	}
	var failure struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
	}
	if json.Unmarshal(recorder.Bytes(), &failure) != nil || failure.Code == 0 {
		return newErrorResponse(connect.CodeUnimplemented, fmt.Sprintf("its release has no unary method %.128s", call.Procedure))
	}
	return newErrorResponse(failure.Code, failure.Message)
}

func newErrorResponse(code connect.Code, message string) remote.Response {
	return remote.Response{ErrorCode: uint32(code), ErrorMessage: message}
}

// responseRecorder is an http.ResponseWriter that keeps the response in memory.
type responseRecorder struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (r *responseRecorder) Header() http.Header        { return r.header }
func (r *responseRecorder) WriteHeader(statusCode int) { r.statusCode = statusCode }
