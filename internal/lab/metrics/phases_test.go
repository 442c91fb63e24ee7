package metrics

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func findPhase(t *testing.T, metrics Metrics, name string) Phase {
	t.Helper()
	index := slices.IndexFunc(metrics.Phases, func(phase Phase) bool { return phase.Name == name })
	if index < 0 {
		t.Fatalf("phases %+v, expected one named %q", metrics.Phases, name)
	}
	return metrics.Phases[index]
}

func TestFaultPhasesEndWithTheFirstAndTheLastMove(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 5s, action: fail"))
	moveFlow := func(policyName string, seconds float64) {
		openBoundFlow(b, westSite, policyName, fixture.MPLSPath).Move(seconds, fixture.ISPPath, mesh.ReasonPathFailed).Bind(seconds+0.02, fixture.ISPPath)
	}
	moveFlow("payment", 10.2)
	moveFlow("payment", 10.5)
	moveFlow("backup", 12)
	moveFlow("backup", 16)                                 // after the fault
	openBoundFlow(b, westSite, "payment", fixture.ISPPath) // not affected
	metrics, _ := computeMetrics(t, b)
	type row struct {
		LimitMs, LastMs float64
		UnmovedCount    int
		LastSite        string
	}
	// The one-way delay is 11 ms over mpls and 15 ms over isp.
	for name, expected := range map[string]row{
		"first flow moved":     {11, 200, 0, "east-1"},
		"critical flows moved": {11, 500, 0, "east-1"},
		"other flows moved":    {11, 2000, 1, "east-1"},
		"far ends followed":    {26, 2020, 0, "dc-west"},
	} {
		phase := findPhase(t, metrics, name)
		assertEqual(t, name, row{phase.LimitMs, phase.LastMs, phase.UnmovedFlowCount, phase.Tail.LastSite}, expected)
		if phase.Count != 1 || *phase.Event != 0 || phase.Split != nil {
			t.Errorf("phase %+v, expected one gateway, event 0 and no split", phase)
		}
	}
}

func TestFlowWhoseCopiesAvoidTheFaultIsInNoPhase(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 5s, action: fail"))
	pair := history.FlowEvent{Kind: history.FlowPlaced, Path: fixture.MPLSPath, Second: mesh.SecondPath{Path: fixture.ISPPath}}
	b.OpenFlow(0, 50).AddEvent(fixture.EastBranch, 0, pair).Move(13, fixture.ISPPath, mesh.ReasonPathFailed)
	pair.Kind = history.FlowSecondPathChanged
	openBoundFlow(b, westSite, "payment", fixture.MPLSPath).AddEvent(fixture.EastBranch, 10.3, pair)
	metrics, _ := computeMetrics(t, b)
	if phase := findPhase(t, metrics, "critical flows moved"); phase.LastMs != 300 || phase.UnmovedFlowCount != 0 {
		t.Errorf("phase %+v, expected it to end when the second flow starts its copies after 300 ms", phase)
	}
}

func TestChangeOfSiteHasTheFailoverDelayInItsLimit(t *testing.T) {
	b := fixture.NewBuilder(t, "{at: 10s, for: 9s, action: kill, sites: {name: dc-west}}")
	openBoundFlow(b, paymentService, "payment", fixture.MPLSPath).Move(13.5, mesh.Path{Site: fixture.DCSouth}, mesh.ReasonPathFailed)
	openBoundFlow(b, westSite, "payment", fixture.MPLSPath) // has nowhere to go
	metrics, _ := computeMetrics(t, b)
	if phase := findPhase(t, metrics, "critical flows moved"); phase.LimitMs != 3011 || phase.LastMs != 3500 || phase.UnmovedFlowCount != 0 {
		t.Errorf("phase %+v, expected a limit of 3011 ms, an end at 3500 ms and no unmoved flow", phase)
	}
}

func TestTailOfOpensNamesItsCause(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
	for index := range 198 {
		b.OpenFlow(float64(index)/10, 50).Place(float64(index)/10+0.001, fixture.MPLSPath)
	}
	b.OpenFlow(30, 50).Place(30.04, fixture.ISPPath)
	b.OpenFlow(31, 50).Place(31.06, fixture.ISPPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "phase", findPhase(t, metrics, "flow opened"), Phase{
		Name: "flow opened", Unit: UnitRequests, Count: 200, P50Ms: 1, P90Ms: 1, P99Ms: 1, LastMs: 60,
		Tail: Tail{Count: 3, LastSite: "east-1", Traits: []TraitShare{{Trait: TraitUnmeasured, TailPercent: 66.667, OverallPercent: 1}}},
	})
}

func TestEditPhaseSplitsTheTimeUntilNineTenthsHaveApplied(t *testing.T) {
	b := fixture.NewBuilder(t, "{at: 10s, action: edit, via: east-1, policy: {name: backup, priority: 6}}")
	b.Leaders = []history.LeaderSample{{Leader: fixture.DCEast}}
	b.AddEdit("first", 10, 10.1, history.EditAcknowledged, 2)
	const ms = time.Millisecond
	for _, site := range b.ListSiteIDs() {
		b.AddVersion(site, 10.2, 2, "aa")
		// Half of each period between samples is within the phase.
		b.Site(site).Scheduler = []history.SchedulerSample{
			{Time: fixture.At(9.9), CPUTime: time.Second, StolenTime: time.Second},
			{Time: fixture.At(10.1), CPUTime: time.Second + 40*ms, KernelTime: 10 * ms, StolenTime: time.Second + 20*ms},
			{Time: fixture.At(10.3), CPUTime: time.Second + 40*ms, KernelTime: 10 * ms, QueueTime: 80 * ms, StolenTime: time.Second + 20*ms, IsOnDisk: true},
		}
	}
	metrics, _ := computeMetrics(t, b)
	phase := findPhase(t, metrics, "slowest edit applied")
	assertEqual(t, "split", phase.Split, &TimeSplit{
		UserPercent: 7.5, KernelPercent: 2.5, DiskPercent: 50, RunQueuePercent: 20, AsleepPercent: 20, StolenPercent: 5,
	})
	// 1 ms to the leader, a round trip of 30 ms to dc-north, which completes the quorum, and 100 ms to dc-far.
	assertEqual(t, "count, limit and end", []float64{float64(phase.Count), phase.LimitMs, phase.LastMs}, []float64{7, 131, 200})
}
