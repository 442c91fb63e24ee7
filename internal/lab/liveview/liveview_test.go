package liveview

import (
	"net/http/httptest"
	"net/netip"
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
	page.WaitUntil(`document.querySelector("#health").textContent === "Running"`)
	page.ExpectTexts("#gateway-count, #region-name", "6 of 7", "Region west")
	page.ExpectTexts("#regions a", "<b>east</b>", "west")

	sample := newSample(2)
	sample.Regions[0].Trunks[0].LossPercent, sample.Regions[0].Flows.Moved = 100, 1200
	sample.Faults = []runner.Fault{{ID: 3, Description: "fail trunk", StartSeconds: 1, EndSeconds: 12}}
	view.addSample(sample)
	page.WaitUntil(`document.querySelector("#moved-count").textContent === "1,200"`)
	page.ExpectTexts("#regions .bad", "failed")
	page.ExpectTexts("#faults td", "3", "fail trunk", "active", "in 10 s")

	page.Click("#regions a")
	page.WaitUntil(`document.querySelector("#region-name").textContent === "Region <b>east</b>"`)
	if height := browsertest.Evaluate[float64](page, `document.querySelector("#loss-chart path").getBBox().height`); height < 100 {
		t.Errorf("the loss curve rises by %v pixels, expected the chart's height", height)
	}
}

func TestPageReportsAFrozenLab(t *testing.T) {
	var view View
	view.addSample(newSample(1))
	server := httptest.NewServer(view.NewServer(netip.MustParseAddr("127.0.0.1")).Handler)
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL)
	page.WaitForText("#health.bad", "The lab is frozen or has stopped. The data below is from") // It answers, but its run time stands still.
	view.addSample(newSample(2))
	page.WaitForText("#health.good", "Running")

	view.mutex.Lock() // Requests hang, as they do if the process is stopped.
	defer view.mutex.Unlock()
	page.WaitForText("#health.bad", "s ago")
	page.SetViewportWidth(browsertest.PhoneWidth)
	page.ExpectNoneCutOff("td, #health, svg")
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
