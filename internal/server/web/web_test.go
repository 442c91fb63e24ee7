package web

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

const markupName = "<b>voice</b> & video"

// fakeSource is a gateway with two peers, whose uplink fails when isUplinkDown is set.
type fakeSource struct {
	notReadyReason string
	err            error
	isUplinkDown   atomic.Bool
}

func newPathStatus(site, uplink, state string) *pathmeshv1.PathStatus {
	return &pathmeshv1.PathStatus{
		Path: &pathmeshv1.Path{Site: site, LocalUplink: uplink, RemoteUplink: uplink}, State: state,
		Measurements: &pathmeshv1.PathMeasurements{LatencyMs: 12.5, SampleCount: 10},
	}
}

func (f *fakeSource) GetStatus(context.Context, *pathmeshv1.GetStatusRequest) (*pathmeshv1.GetStatusResponse, error) {
	uplink := &pathmeshv1.UplinkStatus{Name: "mpls", State: "up", CapacityBps: 50e6}
	if f.isUplinkDown.Load() {
		uplink.State = "down"
	}
	return &pathmeshv1.GetStatusResponse{
		Site: "east-1", Version: 7, ConfigState: "confirmed", NotReadyReason: f.notReadyReason, Uplinks: []*pathmeshv1.UplinkStatus{uplink},
	}, f.err
}

func (*fakeSource) ListPeers(context.Context, *pathmeshv1.ListPeersRequest) (*pathmeshv1.ListPeersResponse, error) {
	return &pathmeshv1.ListPeersResponse{Peers: []*pathmeshv1.PeerStatus{{Site: "hub"}, {Site: "west-1"}}}, nil
}

func (*fakeSource) ListPaths(_ context.Context, request *pathmeshv1.ListPathsRequest) (*pathmeshv1.ListPathsResponse, error) {
	return &pathmeshv1.ListPathsResponse{Paths: []*pathmeshv1.PathStatus{newPathStatus(request.Site, "isp", "alive")}}, nil
}

func (f *fakeSource) ListEvents(_ context.Context, request *pathmeshv1.ListEventsRequest) (*pathmeshv1.ListEventsResponse, error) {
	if !f.isUplinkDown.Load() || request.AfterSequence > 0 {
		return &pathmeshv1.ListEventsResponse{}, nil
	}
	move := &pathmeshv1.FlowMove{Policy: markupName, Reason: "path_failed", From: newPathStatus("hub", "mpls", "failed"), To: newPathStatus("hub", "isp", "alive")}
	return &pathmeshv1.ListEventsResponse{Events: []*pathmeshv1.Event{{Sequence: 1, Time: timestamppb.Now(), Detail: &pathmeshv1.Event_Move{Move: move}}}}, nil
}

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
	ready, catchingUp, hung := &fakeSource{}, &fakeSource{notReadyReason: "catching up"}, &fakeSource{err: errors.New("timeout")}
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
		"malformed parameter":   {ready, "GET http://localhost/api/events?after=x", http.StatusBadRequest},
	} {
		if code := getStatusCode(t, newLoopbackHandler(testCase.source), testCase.request); code != testCase.expectedCode {
			t.Errorf("%s: status code %d, expected %d", name, code, testCase.expectedCode)
		}
	}
}

func TestRateLimitIsPerEndpoint(t *testing.T) {
	handler := newLoopbackHandler(&fakeSource{})
	for count := 0; getStatusCode(t, handler, "GET http://localhost/api/peers") != http.StatusTooManyRequests; count++ {
		if count > 100*maxRequestRate {
			t.Fatalf("%d requests were not limited", count)
		}
	}
	if code := getStatusCode(t, handler, "GET http://localhost/healthz"); code != http.StatusOK {
		t.Errorf("health check has status code %d, expected 200", code)
	}
}

func TestPageFollowsGatewayInBrowser(t *testing.T) {
	source := &fakeSource{}
	server := httptest.NewServer(newLoopbackHandler(source))
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL)
	page.WaitUntil(`document.querySelector("#paths").textContent.includes("isp > hub:isp")`)
	if texts, expected := page.ListTexts("#site, #version, #uplinks td:last-child"), []string{"east-1", "Version 7", "50 Mbit/s"}; !slices.Equal(texts, expected) {
		t.Errorf("texts %q, expected %q", texts, expected)
	}

	page.Click(`#peers a[href="#peer=west-1"]`)
	page.WaitUntil(`document.querySelector("#paths").textContent.includes("isp > west-1:isp")`)
	page.WaitUntil(`document.querySelector("svg path").getAttribute("d").includes("L")`)

	source.isUplinkDown.Store(true)
	page.WaitUntil(`document.querySelector("#uplinks .bad") && document.querySelectorAll("#moves tbody tr").length === 1`)
	if cells := page.ListTexts("#moves td"); !slices.Contains(cells, markupName) || !slices.Contains(cells, "path_failed") {
		t.Errorf("move cells %q, expected the reason and %q as text", cells, markupName)
	}
}
