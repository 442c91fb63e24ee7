package liveview

import (
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

func newSample(seconds float64) runner.Status {
	return runner.Status{Scenario: "herd", Strategy: "conventional", Seconds: seconds, Regions: []runner.RegionStatus{
		{Name: "<b>east</b>", GatewayCount: 3, RunningCount: 2, Trunks: []runner.TrunkStatus{{Carrier: "mpls", CapacityMbit: 100, LoadMbit: 10}}},
		{Name: "west", GatewayCount: 4, RunningCount: 4, Trunks: []runner.TrunkStatus{{Carrier: "mpls", CapacityMbit: 100, LoadMbit: 150}}},
	}}
}

func TestPageFollowsTheLab(t *testing.T) {
	var view View
	view.addSample(newSample(1))
	server := httptest.NewServer(view.NewServer(netip.MustParseAddr("127.0.0.1")).Handler)
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL)
	assertTexts := func(selector string, expected ...string) {
		t.Helper()
		if texts := page.ListTexts(selector); !slices.Equal(texts, expected) {
			t.Errorf("%s shows %q, expected %q", selector, texts, expected)
		}
	}
	page.WaitUntil(`document.querySelector("#health").textContent === "Running"`)
	assertTexts("#gateway-count, #region-name", "6 of 7", "Region west")
	assertTexts("#regions a", "<b>east</b>", "west")

	sample := newSample(2)
	sample.Regions[0].Trunks[0].LossPercent, sample.Regions[0].Flows.Moved = 100, 1200
	sample.Faults = []runner.Fault{{ID: 3, Description: "fail trunk", StartSeconds: 1, EndSeconds: 12}}
	view.addSample(sample)
	page.WaitUntil(`document.querySelector("#moved-count").textContent === "1,200"`)
	assertTexts("#regions .bad", "failed")
	assertTexts("#faults td", "3", "fail trunk", "active", "in 10 s")

	page.Click("#regions a")
	page.WaitUntil(`document.querySelector("#region-name").textContent === "Region <b>east</b>"`)
	if height := browsertest.Evaluate[float64](page, `document.querySelector("#loss-chart path").getBBox().height`); height < 100 {
		t.Errorf("the loss curve rises by %v pixels, expected the chart's height", height)
	}
}

func TestViewKeepsOnlyRecentSamples(t *testing.T) {
	var view View
	for index := range maxSampleCount + 5 {
		view.addSample(newSample(float64(index)))
	}
	if len(view.samples) != maxSampleCount || view.samples[0].Seconds != 5 {
		t.Errorf("%d samples from %v s, expected %d from 5 s", len(view.samples), view.samples[0].Seconds, maxSampleCount)
	}
}
