package web

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

const markupName = "<b>voice</b> & video"

func openLivePage(t *testing.T, source *fakeSource) *browsertest.Page {
	t.Helper()
	t.Parallel()
	server := httptest.NewServer(newLoopbackHandler(source))
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL)
	page.WaitForText("#paths", "isp > hub:isp")
	return page
}

func newMoveEvent() *pathmeshv1.Event {
	return &pathmeshv1.Event{Kind: "flows_moved", Detail: &pathmeshv1.Event_Move{Move: &pathmeshv1.FlowMove{
		Policy: markupName, Reason: "path_failed", FlowCount: 3, FlowIds: []uint64{1754906070729359372},
		Tuple: &pathmeshv1.FiveTuple{Protocol: "udp", Source: "10.1.0.5:5004", Destination: "10.2.0.9:5004"},
		From:  newPathStatus("hub", "mpls", "failed"), To: newPathStatus("hub", "isp", "alive"),
	}}}
}

func TestPageFollowsGateway(t *testing.T) {
	source := newFakeSource()
	page := openLivePage(t, source)
	page.ExpectTexts("#site, #version, #uplinks tr:first-child td:last-child", "east-1", "Version 7", "50 Mbit/s")

	withoutTuple := newMoveEvent()
	withoutTuple.GetMove().Tuple = nil
	source.addEvents(1, newMoveEvent())
	source.addEvents(1, withoutTuple)
	page.WaitUntil(`document.querySelectorAll("#moves tbody tr").length === 2`)
	page.ExpectTexts("#moves td:nth-child(2)",
		"flow 1754906070729359372\nowned, with 2 more", "udp 10.1.0.5:5004 > 10.2.0.9:5004\nowned, with 2 more")
	if cells := page.ListTexts("#moves td"); !slices.Contains(cells, markupName) || !slices.Contains(cells, "path_failed") {
		t.Errorf("move cells %q, expected the reason and %q as text", cells, markupName)
	}
}

func TestPageShowsGainAndCostOfSecondPaths(t *testing.T) {
	source := newFakeSource()
	source.status.Redundancy = &pathmeshv1.RedundancyStatus{
		ActiveFlowCount: 3, PausedFlowCount: 1, Copies: &pathmeshv1.CopyCounters{SavedPackets: 12, SentBytes: 2_500_000},
	}
	source.addEvents(1, &pathmeshv1.Event{
		Kind: "second_path_changed", Summary: "2 voice flows: resumed lte > hub:isp",
		Detail: &pathmeshv1.Event_SecondPathChange{SecondPathChange: &pathmeshv1.SecondPathChange{}},
	})
	page := openLivePage(t, source)
	page.WaitForText("#second-path-events", "resumed lte > hub:isp")
	page.ExpectTexts("#redundancy td, #events td", "3", "1", "12", "2.5 MB", "0 B")
	source.update(func() { source.status.Redundancy.Copies = nil })
	page.WaitForText("#redundancy", "–")
	page.ExpectTexts("#redundancy td", "3", "1", "–", "–", "–")
}

func TestPageShowsStandbysRepairAndTheSitesOtherGateways(t *testing.T) {
	source := newFakeSource()
	source.status.ClusterGateways = []string{"east-1", markupName}
	source.status.Redundancy = &pathmeshv1.RedundancyStatus{
		Repair: &pathmeshv1.RepairStatus{PathCount: 1, ParityPackets: 40, RetransmittedPackets: 7, LostPackets: 2, SentBytes: 3000},
	}
	page := openLivePage(t, source)
	page.ExpectTexts("#repair td", "1", "40", "7", "2", "3 kB")
	page.ExpectTexts("#paths td:first-child .muted", "standby: lte > hub:lte; repair: parity")
	page.ExpectTexts("#cluster a", markupName)
	page.ExpectReadableOnPhone()
}

func TestPageShowsEarlierOutagesWithClockTimes(t *testing.T) {
	source := newFakeSource()
	source.pathState, source.isDownAt = "failed", func(second int) bool { return second%12 >= 7 }
	page := openLivePage(t, source)
	for _, line := range browsertest.Evaluate[[]string](page,
		`[...document.querySelectorAll("svg path")].map(path => path.getAttribute("d"))`) {
		if count := strings.Count(line, "M"); count != 6 || !strings.Contains(line, "L") {
			t.Errorf("line %q has %d parts, expected 6 around 5 outages", line, count)
		}
	}
	page.ExpectTexts("svg[data-metric=latencyMs] .time:is(:nth-last-child(2), :nth-child(1 of .time))", "03:12:00", "03:13:00")
	page.ExpectTexts("svg[data-metric=lossPercent] .outage:first-child", "isp > hub:isp down from 03:12:08 to 03:12:12")
	if count := len(page.ListTexts(".outage")); count != 3*5 {
		t.Errorf("%d marked outages, expected 5 in each of 3 charts", count)
	}
	page.ExpectTexts("#paths td", "isp > hub:isp", "failed", "–", "–", "100", "5", "–")
}

func TestPageShowsNoOutageOverTimeThatWasNotMeasured(t *testing.T) {
	source := newFakeSource()
	source.isDownAt = func(second int) bool { return second < 56 }
	source.isMonitoredAt = func(second int) bool { return second <= 10 || second >= 30 && second <= 40 || second >= 56 }
	page := openLivePage(t, source)
	page.ExpectTexts("svg[data-metric=lossPercent] .outage",
		"isp > hub:isp down from 03:12:00 to 03:12:10", "isp > hub:isp down from 03:12:30 to 03:12:40")
	page.ExpectTexts("#paths td:nth-child(6)", "2")
}

func TestPageHeaderIsGreenOnlyIfHealthy(t *testing.T) {
	source := newFakeSource()
	page := openLivePage(t, source)
	page.WaitForText("#health.good", "Healthy")
	source.update(func() {
		source.status.Health.State, source.status.Health.Summary = "degraded", markupName
		source.status.Health.Uplinks[0] = &pathmeshv1.UplinkHealth{Name: "mpls", State: "up", Drained: true, Summary: "up, drained"}
	})
	page.WaitForText("#health.warning", "Degraded: "+markupName)
	page.ExpectTexts("#uplinks .warning", "up, drained")
	source.update(func() { source.status.Health.State, source.status.NotReadyReason = "not_ready", "the disk is full" })
	page.WaitForText("#health.bad", "Not ready: the disk is full")
}

func TestPageKeepsASelectedPeerThatLeaves(t *testing.T) {
	source := newFakeSource()
	page := openLivePage(t, source)
	source.update(func() { source.peers = []string{"north-1", "west-1"} })
	page.WaitForText("#paths caption", "hub is not an active peer")

	page.Click(`#peers a[href="#peer=west-1"]`)
	page.WaitForText("#paths", "isp > west-1:isp")
	source.update(func() { source.peers = []string{"north-1"} })
	page.WaitForText("#paths caption", "west-1 is not an active peer")
	page.ExpectTexts("#paths-title, #peers a[aria-current], #paths td", "Paths to west-1")
}

func TestPageKeepsRareEventsThroughBursts(t *testing.T) {
	source := newFakeSource()
	source.addEvents(1, &pathmeshv1.Event{Kind: "version_applied"})
	source.addEvents(1, &pathmeshv1.Event{Kind: "uplink_down"})
	page := openLivePage(t, source)
	source.addEvents(250, &pathmeshv1.Event{Kind: "stall"})
	source.addEvents(250, &pathmeshv1.Event{Kind: "path_down", Detail: &pathmeshv1.Event_Path{Path: &pathmeshv1.Path{}}})
	page.WaitForText("#path-events", "path_down")
	page.ExpectTexts("#events tbody tr:nth-last-child(-n+2) td:nth-child(2)", "uplink_down", "version_applied")
}

func TestPageShowsTheAgeOfStaleData(t *testing.T) {
	source := newFakeSource()
	page := openLivePage(t, source)
	page.WaitForText("#health.good", "Healthy")
	source.update(func() { // The lock makes every request hang.
		page.WaitUntil(
			`/^No answer from the gateway.* from \d\d:\d\d:\d\d, \d+ s ago\.$/.test(document.querySelector("#health.bad")?.textContent)`)
		page.WaitUntil(`document.querySelector("main.disconnected")`)
	})
	page.WaitForText("#health.good", "Healthy")
}

func TestPageShowsEveryColumnOnAPhone(t *testing.T) {
	source := newFakeSource()
	source.addEvents(1, newMoveEvent())
	page := openLivePage(t, source)
	page.WaitForText("#moves", "path_failed")
	page.ExpectReadableOnPhone()
	page.ExpectNoneCutOff("td, #health, svg")
}
