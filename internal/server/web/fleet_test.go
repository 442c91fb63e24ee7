package web

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

// GetFleet returns a healthy fleet, or one with a lossy carrier and a silent site while the first uplink is down.
func (f *fakeSource) GetFleet(context.Context, *pathmeshv1.GetFleetRequest) (*pathmeshv1.GetFleetResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	carrier := &pathmeshv1.CarrierSummary{Region: "west", Carrier: "isp", UplinkCount: 4, UpCount: 4}
	fleet := &pathmeshv1.GetFleetResponse{
		Site: "east-1", SiteCount: 5, AnsweredSiteCount: 5,
		Regions:  []*pathmeshv1.RegionSummary{{Region: "east", SiteCount: 1}, {Region: "west", SiteCount: 4}},
		Carriers: []*pathmeshv1.CarrierSummary{{Region: "east", Carrier: "mpls", UplinkCount: 1, UpCount: 1}, carrier},
		Software: []*pathmeshv1.SoftwareSummary{{Version: 7, Release: "v1", Sites: []string{"east-1"}}},
	}
	if f.status.Uplinks[0].State == "down" {
		carrier.UpCount, carrier.DegradedCount, carrier.SuspectedSymptom, fleet.AnsweredSiteCount = 0, 3, "loss", 4
		fleet.Faults = []*pathmeshv1.SuspectedFault{{Summary: "Carrier isp in region west"}}
		fleet.Policies = []*pathmeshv1.PolicySummary{{Policy: markupName, FlowCount: 9, OutOfSlaFlowCount: 2}}
		fleet.UnhealthySites = []*pathmeshv1.UnhealthySite{
			{Site: "west-1", Summary: "isp down"}, {Site: "west-2", Summary: "isp degraded"},
		}
		fleet.UnhealthySites[0].NotReadyCauses = f.status.NotReadyCauses
		fleet.UnansweredSites = []*pathmeshv1.UnansweredSite{{Site: "west-4", Region: "west"}}
		fleet.Clusters = []*pathmeshv1.Cluster{
			{Site: "east-1", Members: []*pathmeshv1.ClusterMember{{Gateway: "east-1", State: "healthy"}, {Gateway: "east-2", State: "healthy"}}},
			{Site: "west-3", Members: []*pathmeshv1.ClusterMember{{Gateway: "west-3", State: "healthy"}, {Gateway: markupName, State: "unanswered"}}},
		}
		fleet.MeteredSites = []*pathmeshv1.MeteredSite{{Site: "west-1", FlowRateBps: 1e6}, {Site: "west-2", FlowRateBps: 5e5}}
	}
	return fleet, f.err
}

func (f *fakeSource) GetSiteHealth(_ context.Context, request *pathmeshv1.GetSiteHealthRequest) (*pathmeshv1.SiteHealth, error) {
	return &pathmeshv1.SiteHealth{Site: request.Site, State: "not_ready", Summary: "not ready (disk); " + markupName}, nil
}

func TestFleetPageNamesFaultInBrowser(t *testing.T) {
	source := newFakeSource()
	server := httptest.NewServer(newLoopbackHandler(source))
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL+"/fleet.html")
	page.WaitUntil(`document.querySelector("#health.good")`)

	source.update(func() { source.status.Uplinks[0].State = "down" })
	page.Click("#refresh")
	page.WaitUntil(`document.querySelector("#health.bad")`)
	for selector, expected := range map[string][]string{
		"#faults li":                        {"Carrier isp in region west"},
		".totals dd":                        {"4 of 5", "2", "2 of 9", "1.5 Mbit/s"},
		"#regions .suspected":               {"Suspected (loss): 0 of 4 up, 3 degraded, 1 without an answer"},
		"#policies td:first-child":          {markupName},
		"#unanswered td:first-child":        {"west-4"},
		"#clusters tbody tr:first-child td": {"west-3", "1 of 2", "west-3 healthy\n" + markupName + " no answer"},
		"#software td":                      {"7", "v1", "1", "east-1"},
	} {
		page.ExpectTexts(selector, expected...)
	}
	for _, verdict := range []string{"Degraded", "unhealthy"} {
		page.SetInput("#site-filter", verdict)
		page.ExpectTexts("#matches td:first-child", "west-1", "west-2")
	}
	page.SetInput("#site-filter", "isp Degraded")
	page.ExpectTexts("#unhealthy td:first-child", "west-2")
	page.Click("#unhealthy a")
	page.WaitForText("#site-health .bad", "Not ready: disk; "+markupName)
	page.ExpectReadableOnPhone()
	page.ExpectNoneCutOff("#faults li, #regions .suspected, #unhealthy td, #unanswered td, #policies td, #refresh")
}

func TestFleetMetricsDescribeEverySite(t *testing.T) {
	source := newFakeSource()
	source.status.Uplinks[0].State, source.status.NotReadyCauses = "down", []string{"disk"}
	scrape := func() (int, string) {
		recorder := httptest.NewRecorder()
		newLoopbackHandler(source).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://localhost/metrics/fleet", nil))
		return recorder.Code, recorder.Body.String()
	}
	_, text := scrape()
	for _, line := range []string{
		`pathmesh_fleet_site_up{region="west",site="west-4"} 0`, `pathmesh_fleet_site_up{region="",site="west-1"} 1`,
		`pathmesh_fleet_site_healthy{region="",site="west-1"} 0`, `pathmesh_fleet_uplinks{carrier="isp",region="west",state="degraded"} 3`,
		`pathmesh_fleet_release_sites{release="v1"} 1`, `pathmesh_fleet_site_metered_load_bytes_per_second{region="",site="west-1"} 125000`,
	} {
		if !strings.Contains(text, line+"\n") {
			t.Errorf("the metrics lack %s:\n%s", line, text)
		}
	}
	rules, err := os.ReadFile("../../../packaging/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`pathmesh_fleet_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(text, "\n"+name+"{") {
			t.Errorf("the metrics lack %s, which an alert rule uses", name)
		}
	}
	source.err = errors.New("a hub refused")
	if code, text := scrape(); code != http.StatusServiceUnavailable {
		t.Errorf("a refused query gives status %d and %q, expected a failed scrape", code, text)
	}
}
