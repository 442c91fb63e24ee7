package apiserver

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
)

func TestConnectionLimiterClosesTheLongestIdleFirst(t *testing.T) {
	limiter := newConnectionLimiter()
	limiter.maxCount = 3
	var connections [6]net.UnixConn
	for stepIndex, step := range []struct {
		index           int
		state           http.ConnState
		expectedSurplus []net.Conn
	}{
		{0, http.StateNew, nil}, {1, http.StateNew, nil}, {2, http.StateNew, nil},
		{0, http.StateIdle, nil}, {2, http.StateIdle, nil}, {1, http.StateIdle, nil}, {0, http.StateActive, nil},
		{3, http.StateNew, []net.Conn{&connections[2]}}, {2, http.StateClosed, nil}, {1, http.StateActive, nil},
		{4, http.StateNew, []net.Conn{&connections[4]}}, {4, http.StateClosed, nil},
		{0, http.StateHijacked, nil}, {5, http.StateNew, nil},
	} {
		if surplus := limiter.recordState(time.Time{}, &connections[step.index], step.state); !slices.Equal(surplus, step.expectedSurplus) {
			t.Fatalf("step %d closes %v, expected %v", stepIndex, surplus, step.expectedSurplus)
		}
	}
}

func TestConnectionLimiterKeepsRecentlyUsedConnections(t *testing.T) {
	limiter, startTime := newConnectionLimiter(), time.Now()
	limiter.maxCount = maxConnectionCount
	for range maxIdleConnectionCount + 10 {
		connection := new(net.UnixConn)
		if len(limiter.recordState(startTime, connection, http.StateNew)) > 0 {
			t.Fatal("a connection was closed within minIdleTime")
		}
		limiter.recordState(startTime, connection, http.StateIdle)
	}
	if surplus := limiter.recordState(startTime.Add(minIdleTime), new(net.UnixConn), http.StateNew); len(surplus) != 10 {
		t.Errorf("%d connections were closed, expected 10", len(surplus))
	}
}

func TestConcurrentCallsShareOneBudget(t *testing.T) {
	budget, data := &callBudget{size: 1 << 20}, make([]byte, 600<<10)
	// serveCall handles a request, and calls meanwhile before it ends.
	serveCall := func(body []byte, meanwhile func(response http.ResponseWriter)) (statusCode int, readErr error) {
		budget.next = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			_, readErr = io.ReadAll(request.Body)
			meanwhile(response)
		})
		recorder := httptest.NewRecorder()
		budget.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)))
		return recorder.Code, readErr
	}
	doNothing := func(http.ResponseWriter) {}
	_, _ = serveCall(data, func(response http.ResponseWriter) {
		if _, err := serveCall(data, doNothing); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a second large request: error %v, expected resource_exhausted", err)
		}
		_, _ = response.Write(data)
		if statusCode, _ := serveCall(nil, doNothing); statusCode != http.StatusTooManyRequests {
			t.Errorf("a call beside a large response: status %d, expected 429", statusCode)
		}
	})
	if statusCode, err := serveCall(data, doNothing); statusCode != http.StatusOK || err != nil || budget.usedSize.Load() != 0 {
		t.Errorf("a later call: status %d, error %v and %d bytes in use, expected success and 0", statusCode, err, budget.usedSize.Load())
	}
}
