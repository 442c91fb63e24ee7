package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
)

func newLoopbackHandler(source StatusSource) http.Handler {
	return NewServer(netip.MustParseAddr("127.0.0.1"), source, http.NotFoundHandler()).Handler
}

func getStatusCode(t *testing.T, handler http.Handler, methodAndURL string) int {
	method, url, _ := strings.Cut(methodAndURL, " ")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), method, url, nil))
	return recorder.Code
}

func TestStatusCodes(t *testing.T) {
	ready, catchingUp, hung := newFakeSource(), newFakeSource(), newFakeSource()
	catchingUp.status.NotReadyReason, hung.err = "catching up", errors.New("timeout")
	for name, testCase := range map[string]struct {
		source       *fakeSource
		request      string
		expectedCode int
	}{
		"ready":                 {ready, "GET http://localhost/readyz", http.StatusOK},
		"not ready":             {catchingUp, "GET http://localhost/readyz", http.StatusServiceUnavailable},
		"healthy but not ready": {catchingUp, "GET http://[::1]:7471/healthz", http.StatusOK},
		"unresponsive core":     {hung, "GET http://localhost/healthz", http.StatusServiceUnavailable},
		"write method":          {ready, "POST http://localhost/api/status", http.StatusMethodNotAllowed},
		"foreign host name":     {ready, "GET http://other.example/api/status", http.StatusMisdirectedRequest},
		"missing parameter":     {ready, "GET http://localhost/api/paths", http.StatusBadRequest},
		"oversized parameter":   {ready, "GET http://localhost/api/samples?site=hub&max_age=4294967296", http.StatusBadRequest},
		"malformed parameter":   {ready, "GET http://localhost/api/events?after=x", http.StatusBadRequest},
	} {
		if code := getStatusCode(t, newLoopbackHandler(testCase.source), testCase.request); code != testCase.expectedCode {
			t.Errorf("%s: status code %d, expected %d", name, code, testCase.expectedCode)
		}
	}
}

func TestRateLimitIsPerEndpoint(t *testing.T) {
	handler := newLoopbackHandler(newFakeSource())
	for count := 0; getStatusCode(t, handler, "GET http://localhost/api/peers") != http.StatusTooManyRequests; count++ {
		if count > 100*maxRequestRate {
			t.Fatalf("%d requests were not limited", count)
		}
	}
	if code := getStatusCode(t, handler, "GET http://localhost/healthz"); code != http.StatusOK {
		t.Errorf("health check has status code %d, expected 200", code)
	}
}
