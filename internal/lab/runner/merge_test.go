package runner

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// mergeHost adds a host with one site to h. The lab time equals the run time.
func mergeHost(h *history.History, id mesh.SiteID, outages []hosts.Outage, processes ...[]checkpoint) {
	host := &hostRecords{index: 1, sites: []mesh.SiteID{id}, outages: outages}
	for _, checkpoints := range processes {
		host.addProcess(checkpoints)
	}
	host.storeSites(h)
	mergeHostRecords(h, []*hostRecords{host})
}

func TestOutagesBecomeFaults(t *testing.T) {
	const s, never = time.Second, scenario.Forever
	type interval struct {
		kind       history.HostFaultKind
		start, end time.Duration
	}
	stopped, final := []checkpoint{{Time: 19 * s}}, []checkpoint{{Time: 200 * s, IsFinal: true}}
	for name, testCase := range map[string]struct {
		end          time.Duration
		restartCount int
		processes    [][]checkpoint
		expected     []interval
	}{
		"destroyed":              {0, 0, [][]checkpoint{stopped}, []interval{{history.HostLost, 19 * s, never}}},
		"cut off":                {30 * s, 0, [][]checkpoint{final}, []interval{{history.HostCutOff, 20 * s, 30 * s}}},
		"back only for the end":  {0, 0, [][]checkpoint{final}, []interval{{history.HostCutOff, 20 * s, never}}},
		"power loss":             {30 * s, 1, [][]checkpoint{stopped, final}, []interval{{history.HostRebooted, 19 * s, 30 * s}}},
		"two starts":             {30 * s, 2, [][]checkpoint{stopped, nil, final}, []interval{{history.HostRebooted, 19 * s, 30 * s}}},
		"restarted, not resumed": {0, 1, [][]checkpoint{stopped, nil}, []interval{{history.HostLost, 19 * s, never}}},
		"empty disk": {
			30 * s, 1, [][]checkpoint{stopped, {{IsFinal: true, HasLostDisks: true}}}, []interval{{history.HostReplaced, 19 * s, 30 * s}},
		},
		"heard again, then lost": {
			0, 0, [][]checkpoint{{{Time: 25 * s}}}, []interval{{history.HostCutOff, 20 * s, never}, {history.HostLost, 25 * s, never}},
		},
	} {
		h := fixture.NewBuilder(t).Build()
		outage := hosts.Outage{Host: 1, Start: 20 * s, NoticeTime: 21 * s, End: testCase.end, RestartCount: testCase.restartCount}
		mergeHost(h, fixture.WestBranch, []hosts.Outage{outage}, testCase.processes...)
		var intervals []interval
		for _, fault := range h.Run.HostFaults {
			intervals = append(intervals, interval{fault.Kind, fault.Start, fault.End})
		}
		if err := h.Validate(); err != nil || !slices.Equal(intervals, testCase.expected) || len(h.Run.Failures) > 0 {
			t.Errorf("%s: faults %v and failures %q (error %v), expected %v", name, intervals, h.Run.Failures, err, testCase.expected)
		}
		directory := t.TempDir()
		if err := h.Write(directory); err != nil {
			t.Fatal(err)
		}
		if stored, err := history.Read(directory); err != nil || !reflect.DeepEqual(stored.Scenario.Events, h.Scenario.Events) {
			t.Errorf("%s: the stored history has other events (error %v)", name, err)
		}
	}
}

func TestMissingRecordsWithoutAnOutageAreAFailure(t *testing.T) {
	h := fixture.NewBuilder(t).Build()
	if mergeHost(h, fixture.WestBranch, nil, []checkpoint{{Time: time.Second}}); len(h.Run.Failures) != 1 {
		t.Errorf("failures %q, expected one", h.Run.Failures)
	}
}

func TestFlowsOfARestartedHostGetConsecutiveNumbers(t *testing.T) {
	const source, firstNewNumber = fixture.EastBranch, 1 << flowNumberShift
	h := fixture.NewBuilder(t, "{at: 9s, action: edit, via: east-1, policy: {name: payment, priority: 1}, repeat: 3, every: 6s}").Build()
	newCheckpoint := func(requestTime time.Duration, numbers ...uint32) checkpoint {
		var records history.Site
		for _, number := range numbers {
			records.Flows = append(records.Flows, history.Flow{
				Number: number, Policy: "payment", Destination: mesh.Destination{Site: fixture.DCWest}, RequestTime: requestTime, EndTime: time.Hour,
			})
		}
		return checkpoint{Time: requestTime + time.Second, IsFinal: numbers[0] > 0, Sites: map[mesh.SiteID]history.Batch{source: {Records: records}}}
	}
	for _, number := range []uint32{1, 2, firstNewNumber} { // The request for flow 2 was lost.
		peer := h.Site(fixture.DCWest)
		peer.FlowEvents = append(peer.FlowEvents, history.FlowEvent{FlowID: history.FlowID{Source: source, Number: number}, Kind: history.FlowRemoved})
	}
	outage := hosts.Outage{Host: 1, Start: 20 * time.Second, NoticeTime: 21 * time.Second, End: 30 * time.Second, RestartCount: 1}
	mergeHost(h, source, []hosts.Outage{outage},
		[]checkpoint{newCheckpoint(19*time.Second, 0, 1)}, []checkpoint{newCheckpoint(31*time.Second, firstNewNumber)})
	if err := h.Validate(); err != nil {
		t.Fatal(err)
	}
	if events := h.Site(fixture.DCWest).FlowEvents; len(events) != 2 || events[0].Number != 1 || events[1].Number != 2 {
		t.Errorf("the peer has the events %+v, expected those of flows 1 and 2", events)
	}
	records := h.Site(source)
	if len(records.FlowEvents) != 2 || records.Flows[1].EndTime != 20*time.Second || records.Flows[2].EndTime != time.Hour {
		t.Errorf("flows %+v with events %+v, expected the first two to be aborted at 20s", records.Flows, records.FlowEvents)
	}
	if len(records.Edits) != 2 || records.Edits[1].Outcome != history.EditUnknown {
		t.Errorf("edits %+v, expected the two before the restart to be unknown", records.Edits)
	}
}

// The destination's host is last heard at 10 s, and the root notices at 10.8 s.
func TestHostFaultExcusesOnlyTheUncertaintyOfItsOnset(t *testing.T) {
	for placementTime, expected := range map[float64][2]int{12.9: {0, 0}, 13.5: {0, 1}, 14: {1, 0}} {
		builder := fixture.NewBuilder(t)
		builder.OpenFlow(placementTime, 90).Place(placementTime, fixture.MPLSPath)
		h := builder.Build()
		outage := hosts.Outage{Host: 1, Start: fixture.At(10), NoticeTime: fixture.At(10.8)}
		mergeHost(h, fixture.DCWest, []hosts.Outage{outage}, []checkpoint{{Time: fixture.At(10)}})
		model, err := groundtruth.NewModel(h)
		if err != nil {
			t.Fatal(err)
		}
		if verdict := checker.Check(model).FailedLink; [2]int{verdict.Violations, verdict.Undecided} != expected {
			t.Errorf("placement at %v s: %+v, expected violations and undecided checks of %v", placementTime, verdict, expected)
		}
	}
}
