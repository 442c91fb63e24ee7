package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

// GetHistory has three calls that moved, of which the second was out of SLA, and an uplink that was down for 25 s in each period.
func (f *fakeSource) GetHistory(_ context.Context, request *pathmeshv1.GetHistoryRequest) (*pathmeshv1.GetHistoryResponse, error) {
	start, end := request.StartTime.AsTime(), request.EndTime.AsTime()
	period := &pathmeshv1.Period{StartTime: request.StartTime, EndTime: request.EndTime}
	history := &pathmeshv1.GetHistoryResponse{Site: "east-1", Period: period}
	history.HostTraffic = []*pathmeshv1.Traffic{{Uplink: "mpls", Host: "10.1.0.8", SentBytes: 1e6}}
	history.PolicyTraffic = []*pathmeshv1.Traffic{
		{Uplink: "mpls", SentBytes: 9e9}, {Uplink: "mpls", Policy: markupName, SentBytes: 1e6, ReceivedBytes: 2e8},
	}
	from, to := newPathStatus("hub", "mpls", "").Path, newPathStatus("hub", "isp", "").Path
	for _, source := range []string{"10.1.0.5:5004", "10.1.0.6:5004", "10.1.0.7:5004"} {
		if !strings.HasPrefix(source, request.Address) {
			continue
		}
		tuple := &pathmeshv1.FiveTuple{Protocol: "udp", Source: source, Destination: "10.2.0.9:5004"}
		history.Moves = append(history.Moves, &pathmeshv1.RecordedMove{
			Time: request.EndTime, Tuple: tuple, Policy: markupName, Reason: "path_failed",
			From: from, FromSample: &pathmeshv1.QualitySample{Down: true}, To: to,
		})
		stay := &pathmeshv1.Stay{Tuple: tuple, Path: from, Period: period}
		if source == "10.1.0.6:5004" {
			stay.OutOfSla = &pathmeshv1.OutOfSLA{Period: period, Seconds: 2, Breaches: []string{"down"}, StayCause: "dwell"}
		}
		history.Flows = append(history.Flows, stay)
	}
	for index, step := time.Duration(0), end.Sub(start)/10; index < 10; index++ {
		row := &pathmeshv1.UplinkHistory{
			Uplink: "mpls", Quality: &pathmeshv1.QualitySummary{Mean: &pathmeshv1.Quality{LatencyMs: 20}, MeasuredSeconds: 60}, PeakFlowRateBps: 3e6,
			Period: &pathmeshv1.Period{StartTime: timestamppb.New(start.Add(index * step)), EndTime: timestamppb.New(start.Add((index + 1) * step))},
		}
		if index == 4 {
			row.Quality.DownSeconds = 25
		}
		history.Uplinks = append(history.Uplinks, row)
	}
	return history, nil
}

func (f *fakeSource) GetSiteHistory(ctx context.Context, request *pathmeshv1.GetSiteHistoryRequest) (*pathmeshv1.GetHistoryResponse, error) {
	full, err := f.GetHistory(ctx, &pathmeshv1.GetHistoryRequest{StartTime: request.StartTime, EndTime: request.EndTime})
	return &pathmeshv1.GetHistoryResponse{Site: request.Site, Period: full.Period, Uplinks: full.Uplinks, PolicyTraffic: full.PolicyTraffic}, err
}

func (f *fakeSource) ListRoutes(_ context.Context, request *pathmeshv1.ListRoutesRequest) (*pathmeshv1.ListRoutesResponse, error) {
	sites := []*pathmeshv1.RouteSite{{Site: "hub", Learned: true}, {Site: "west-1", Exclusion: "unreachable"}}
	if request.Destination != "" {
		return &pathmeshv1.ListRoutesResponse{Routes: []*pathmeshv1.Route{{Prefix: "10.2.0.0/24", Sites: sites}}}, nil
	}
	return &pathmeshv1.ListRoutesResponse{Routes: []*pathmeshv1.Route{{Prefix: "10.1.0.0/24"}}, OmittedRouteCount: 9}, nil
}

func openHistoryPage(t *testing.T, query string) *browsertest.Page {
	t.Helper()
	t.Parallel()
	server := httptest.NewServer(newLoopbackHandler(newFakeSource()))
	t.Cleanup(server.Close)
	return browsertest.Open(t, server.URL+"/history.html?"+query)
}

func TestHistoryPageFindsAFlowAndWhyItMoved(t *testing.T) {
	page := openHistoryPage(t, "address=10.1.0.6")
	page.WaitForText("#moves", "path_failed")
	page.ExpectTexts("#moves td:nth-child(n+2)",
		"udp 10.1.0.6:5004 > 10.2.0.9:5004\nowned", markupName, "path_failed", "mpls > hub:mpls\ndown", "isp > hub:isp\nnot measured")
	page.ExpectTexts("#flows td:nth-child(5), #flows td:last-child", "2 s", "it had moved within 30 s")
	page.ExpectReadableOnPhone()
}

func TestHistoryPageShowsTheWeekOfAnotherSite(t *testing.T) {
	page := openHistoryPage(t, "gateway=west-1&period=604800")
	page.WaitForText("#title", "History of west-1")
	page.ExpectTexts("#uplinks td", "mpls", "2 min", "20.0", "0.00", "3 Mbit/s")
	page.ExpectTexts("#traffic td", "mpls", markupName, "7 MB", "1.4 GB", "mpls", "(others)", "63 GB", "0 B")
	if count := len(page.ListTexts("svg[data-metric=latencyMs] .outage")); count != 7 {
		t.Errorf("%d outages, expected one on each of 7 days", count)
	}
}

func TestHistoryOmitsFlowsThatStayedInTheirSLA(t *testing.T) {
	recorder := httptest.NewRecorder()
	newLoopbackHandler(newFakeSource()).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost/api/history?seconds=60", nil))
	_, flows, _ := strings.Cut(recorder.Body.String(), `"flows"`)
	if flows, _, _ = strings.Cut(flows, `"moves"`); !strings.Contains(flows, "10.1.0.6") || strings.Contains(flows, "10.1.0.5") {
		t.Errorf("flows %s, expected only the one that was out of SLA", flows)
	}
	if strings.Contains(recorder.Body.String(), "10.1.0.8") {
		t.Errorf("the history %s has a host's traffic, expected only that of the policies", recorder.Body)
	}
}

func TestPageShowsRoutesAndSettings(t *testing.T) {
	source := newFakeSource()
	source.status.Settings = []*pathmeshv1.Setting{{Name: "log_level", Value: "debug", Source: "file", MaskedSource: "mesh"}}
	page := openLivePage(t, source)
	page.WaitForText("#routes caption", "Showing 1 of 10.")
	page.ExpectTexts("#settings td", "log_level", "debug", "file, which overrides mesh")
	page.SetInput("#route-filter", "10.2.0.9")
	browsertest.Evaluate[bool](page, `document.getElementById("route-filter").dispatchEvent(new Event("change"))`)
	page.WaitForText("#routes", "10.2.0.0/24")
	page.ExpectTexts("#routes td:last-child", "hub (learned)\nwest-1: unreachable")
}
