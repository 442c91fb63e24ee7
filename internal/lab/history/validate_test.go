package history_test

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestValidateNamesTheMalformedRecord(t *testing.T) {
	const branch, hub = fixture.EastBranch, fixture.DCWest
	for expectedError, damage := range map[string]func(*history.History){
		"history has 6 sites":                    func(h *history.History) { h.Sites = h.Sites[:6] },
		"expected 0s to 1h":                      func(h *history.History) { h.Run.ClockUncertainty = -1 },
		"fault 0 at 20s: event 9 does not exist": func(h *history.History) { h.Faults[0].Event = 9 },
		"fault 1 at 0s: time is out of order":    func(h *history.History) { h.Faults[1].Time = 0 },
		"link -1 does not exist":                 func(h *history.History) { h.Links[0].Link = -1 },
		"site 8 does not exist":                  func(h *history.History) { h.Leaders[0].Leader = 8 },
		`site 6: flow 0 at 10s: policy "voice"`:  func(h *history.History) { h.Site(branch).Flows[0].Policy = "voice" },
		"number is 3, expected 0":                func(h *history.History) { h.Site(branch).Flows[0].Number = 3 },
		"service 2 does not exist":               func(h *history.History) { h.Site(branch).Flows[0].Destination.Service = 2 },
		"previous number is 0, expected less":    func(h *history.History) { h.Site(branch).Flows[0].IsRetry = true },
		"flow 1 does not exist":                  func(h *history.History) { h.Site(branch).FlowEvents[0].Number = 1 },
		"precedes the flow's request at 10s":     func(h *history.History) { h.Site(branch).FlowEvents[0].Time = 0 },
		"uplink 2 of site 2 does not exist":      func(h *history.History) { h.Site(branch).FlowEvents[0].Path.Remote = 2 },
		"expected the flow's source 6":           func(h *history.History) { h.Site(hub).FlowEvents[0].Path.Site = 1 },
		`unknown kind at a destination "placed"`: func(h *history.History) { h.Site(hub).FlowEvents[0].Kind = history.FlowPlaced },
		"event 1 is not an edit":                 func(h *history.History) { h.Site(branch).Edits[0].Event = 1 },
		`unknown outcome "lost"`:                 func(h *history.History) { h.Site(branch).Edits[0].Outcome = "lost" },
	} {
		example := fixture.BuildExample(t, 0.2)
		damage(example)
		if err := example.Validate(); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error %v, expected one that contains %q", err, expectedError)
		}
	}
}

func TestHistoryWithoutTheRecordsOfALostHostIsWellFormed(t *testing.T) {
	example := fixture.BuildExample(t, 0.2)
	*example.Site(fixture.EastBranch) = history.Site{}
	if err := example.Validate(); err != nil || len(example.JoinFlows()) != 0 {
		t.Errorf("error %v and flows %v, expected neither", err, example.JoinFlows())
	}
}
