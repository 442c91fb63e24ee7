package metrics

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// moveBothEnds records a move whose binding arrives 15 ms later.
func moveBothEnds(flow fixture.Flow, instant float64, path mesh.Path) {
	flow.Move(instant, path, mesh.ReasonPathFailed).Bind(instant+0.015, path)
}

func TestRecoveryTime(t *testing.T) {
	openPayment := func(b *fixture.Builder) fixture.Flow { return openBoundFlow(b, westSite, "payment", fixture.MPLSPath) }
	keepPath := func(b *fixture.Builder) { openPayment(b) }
	moveAt := func(instant float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) { moveBothEnds(openPayment(b), instant, fixture.ISPPath) }
	}
	endAt := func(end float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) { b.OpenFlow(0, end).Place(0, fixture.MPLSPath) }
	}
	const degradeWest = "{at: 10s, action: degrade, uplinks: {name: dc-west}, delay: 90ms}"
	failure := formatMPLSFault("action: fail")
	for name, testCase := range map[string]struct {
		event               string
		record              func(*fixture.Builder)
		expectedMs          []float64
		expectedUnrecovered int
	}{
		"until both ends have moved": {failure, moveAt(10.2), []float64{215}, 0},
		"outbound failure":           {formatMPLSFault("action: fail, direction: out"), moveAt(10.2), []float64{200}, 0},
		"slow but recovered":         {failure, moveAt(17), []float64{7015}, 0},
		"flow ends first":            {failure, endAt(12), []float64{2000}, 0},
		"flow ends after 5 s":        {failure, endAt(16), []float64{6000}, 1},
		"event ends after 5 s":       {formatMPLSFault("for: 6s, action: fail"), keepPath, []float64{6000}, 1},
		"each flap":                  {formatMPLSFault("for: 7s, action: fail, flap: {down: 1s, up: 3s}"), keepPath, []float64{1000, 1000}, 0},
		"unaffected path":            {failure, moveAt(5), nil, 0},
		"no surviving path":          {"{at: 10s, action: partition, side: {region: east}}", keepPath, nil, 0},
		"no path can meet the SLA":   {degradeWest, keepPath, []float64{0}, 0},
		"new flow on the best path":  {degradeWest, func(b *fixture.Builder) { b.OpenFlow(20, 30).Place(20, fixture.MPLSPath) }, nil, 0},
		"new flow on the failed path": {failure, func(b *fixture.Builder) {
			moveBothEnds(b.OpenFlow(10.1, 50).Place(10.2, fixture.MPLSPath), 10.5, fixture.ISPPath)
		}, []float64{300}, 0},
		"breach within 2 s": {failure, func(b *fixture.Builder) {
			moveAt(10.2)(b)
			for _, start := range []float64{12, 15} {
				b.SetLinkState(start, underlay.LinkState{Link: fixture.EastISPTrunkOut, OverflowLoss: 0.1})
				b.SetLinkState(start+1, underlay.LinkState{Link: fixture.EastISPTrunkOut})
			}
		}, []float64{3000}, 0},
		"queue fills after the onset": {formatMPLSFault("action: degrade, capacity: 1Mbit"), func(b *fixture.Builder) {
			b.SetLinkState(10.4, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, QueueDelay: 100 * time.Millisecond})
			moveAt(11)(b)
		}, []float64{600}, 0},
		"another site of the service": {"{at: 10s, action: kill, sites: {name: dc-west}}", func(b *fixture.Builder) {
			moveBothEnds(openBoundFlow(b, paymentService, "payment", fixture.MPLSPath), 10.3, mesh.Path{Site: fixture.DCSouth})
		}, []float64{315}, 0},
		"NAT rebind": {"{at: 10s, action: rebind, uplinks: {name: east-1, carrier: lte}}", func(b *fixture.Builder) {
			b.AddDeliveries(fixture.LTEPath, 0, 9.9, 0)
			b.AddDeliveries(fixture.LTEPath, 10.7, 50, 0)
			openBoundFlow(b, westSite, "payment", fixture.LTEPath)
		}, []float64{700}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := fixture.NewBuilder(t, testCase.event)
			testCase.record(b)
			metrics, series := computeMetrics(t, b)
			assertEqual(t, "samples", series.Recoveries[0].All, testCase.expectedMs)
			expected := Recovery{Distribution: NewDistribution(testCase.expectedMs), Unrecovered: testCase.expectedUnrecovered}
			if testCase.event == degradeWest {
				expected.StillOutOfSLA = expected.Count
			}
			assertEqual(t, "recovery", metrics.Events[0].RecoveryMs.Critical, expected)
			assertEqual(t, "recovered count", len(series.Recovered[0].All), expected.Count-expected.Unrecovered-expected.StillOutOfSLA)
		})
	}
}

func TestRecoveryWhenAnotherHostAppliesTheProcessFault(t *testing.T) {
	for _, action := range []string{"kill", "pause"} {
		for offset, expectedMs := range map[time.Duration]float64{
			-20 * time.Millisecond: 335, -time.Microsecond: 315, 200 * time.Millisecond: 115,
		} {
			t.Run(action+" offset "+offset.String(), func(t *testing.T) {
				b := fixture.NewBuilder(t,
					"{at: 5s, action: degrade, trunk: {region: west, carrier: mpls}, delay: 1ms}",
					"{at: 10s, action: "+action+", sites: {name: dc-west}, for: 20s}")
				b.Site(fixture.DCWest).ProcessChanges[0].Time += offset
				moveBothEnds(openBoundFlow(b, paymentService, "payment", fixture.MPLSPath), 10.3, mesh.Path{Site: fixture.DCSouth})
				_, series := computeMetrics(t, b)
				assertEqual(t, "samples", series.Recoveries, []ByPriority[[]float64]{{}, {Critical: []float64{expectedMs}, All: []float64{expectedMs}}})
			})
		}
	}
}

// Real processes stop one after another, so a site that stops later than the flow's own is no alternative.
func TestNoRecoveryIsTakenIfSimultaneousFaultsLeaveNoPath(t *testing.T) {
	stopSites := func(action, names string) string {
		return "{at: 10s, for: 6s, action: " + action + ", sites: {names: [" + names + "]}}"
	}
	for name, testCase := range map[string]struct {
		events     []string
		lateSite   mesh.SiteID
		expectedMs []float64
	}{
		"one kill":   {[]string{stopSites("kill", "dc-west, dc-far, dc-south")}, fixture.DCSouth, nil},
		"one pause":  {[]string{stopSites("pause", "dc-west, dc-far, dc-south")}, fixture.DCSouth, nil},
		"two events": {[]string{stopSites("kill", "dc-west"), stopSites("pause", "dc-far, dc-south")}, fixture.DCSouth, nil},
		"link fault and kill": {
			[]string{"{at: 10s, action: fail, uplinks: {name: dc-west}}", stopSites("kill", "dc-far, dc-south")}, fixture.DCSouth, nil,
		},
		"source stops too": {[]string{stopSites("pause", "dc-west, east-1")}, fixture.EastBranch, nil},
		"a site survives":  {[]string{stopSites("pause", "dc-west, dc-far")}, fixture.DCFar, []float64{6000}},
	} {
		t.Run(name, func(t *testing.T) {
			b := fixture.NewBuilder(t, testCase.events...)
			b.Site(testCase.lateSite).ProcessChanges[0].Time += 3 * time.Millisecond
			openBoundFlow(b, paymentService, "payment", fixture.MPLSPath)
			_, series := computeMetrics(t, b)
			assertEqual(t, "samples", series.Recoveries[0].All, testCase.expectedMs)
		})
	}
}

func TestRecoveryBelongsToTheLatestEventOnThePath(t *testing.T) {
	b := fixture.NewBuilder(t,
		"{at: 5s, action: degrade, trunk: {region: west, carrier: mpls}, delay: 1ms}",
		formatMPLSFault("action: fail"),
		"{at: 10s, action: fail, trunk: {region: south, carrier: mpls}}")
	moveBothEnds(openBoundFlow(b, westSite, "payment", fixture.MPLSPath), 10.2, fixture.ISPPath)
	metrics, series := computeMetrics(t, b)
	assertEqual(t, "samples", series.Recoveries, []ByPriority[[]float64]{{}, {Critical: []float64{215}, All: []float64{215}}, {}})
	assertEqual(t, "worst site", metrics.Events[1].WorstSite, "east-1")
	assertEqual(t, "steps", metrics.Events[1].SlowestFlows.Critical[0].Steps, []FlowStep{
		{OffsetMs: -10000, Site: "east-1", Kind: history.FlowPlaced, Reason: mesh.ReasonWithinSLA, Path: "east-1/mpls > dc-west/mpls"},
		{OffsetMs: 200, Site: "east-1", Kind: history.FlowMoved, Reason: mesh.ReasonPathFailed, Path: "east-1/isp > dc-west/isp"},
		{OffsetMs: 215, Site: "dc-west", Kind: history.FlowBound, Path: "east-1/isp > dc-west/isp"},
	})
}

func TestOverloadIsTheUnionUntilTheNextLinkEvent(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 5s, action: fail"), "{at: 50s, action: fail, trunk: {region: far, carrier: isp}}")
	network := underlay.NewNetwork(b.Scenario.Topology)
	hubUplink, _ := network.UplinkLinks(scenario.UplinkID{Site: fixture.DCWest})
	branchUplink, _ := network.UplinkLinks(scenario.UplinkID{Site: fixture.EastBranch})
	overloadLink := func(link underlay.LinkID, start, end float64) {
		b.SetLinkState(start, underlay.LinkState{Link: link, Overloaded: true})
		b.SetLinkState(end, underlay.LinkState{Link: link})
	}
	overloadLink(fixture.EastISPTrunkOut, 9, 12)
	overloadLink(hubUplink, 11, 13)
	overloadLink(branchUplink, 20, 30)
	overloadLink(fixture.EastMPLSTrunkOut, 49, 105)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "overload", []float64{metrics.Events[0].OverloadMs, metrics.Events[1].OverloadMs}, []float64{4000, 50000})
}

func TestLoadSwingStarts30SecondsAfterOnset(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 50s, action: degrade, loss: 5%"))
	b.SetLinkState(0, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, Load: 200e6})
	b.SetLinkState(11, underlay.LinkState{Link: fixture.EastISPTrunkOut, Load: 900e6})
	b.SetLinkState(39, underlay.LinkState{Link: fixture.EastISPTrunkOut, Load: 250e6})
	b.SetLinkState(50, underlay.LinkState{Link: fixture.EastISPTrunkOut, Load: 350e6})
	b.SetLinkState(60, underlay.LinkState{Link: fixture.EastISPTrunkOut})
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "load swing", metrics.Events[0].LoadSwingPercent, 20)
}

func TestSettledCostRatioIncludesLaterFlowsOfAnAffectedClass(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 60s, action: fail"))
	moveBothEnds(b.OpenFlow(0, 55).Place(0, fixture.MPLSPath), 11, fixture.ISPPath)
	b.OpenFlow(60, 90).Place(60, fixture.LTEPath)
	b.OpenFlowTo(paymentService, "payment", 60, 90).Place(60, fixture.LTEPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "settled cost ratio", metrics.Events[0].SettledCostRatio, (1+150.0/30)/2)
}

func TestMeteredExit(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 10s, action: fail"))
	moveBothEnds(b.OpenFlow(11, 90).Place(11, fixture.LTEPath), 45, fixture.MPLSPath)
	moveBothEnds(b.OpenFlow(11, 90).Place(11, fixture.LTEPath), 81, fixture.MPLSPath)
	b.OpenFlow(11, 30).Place(11, fixture.LTEPath)
	b.OpenFlow(11, 90).Place(11, fixture.ISPPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "metered exit", metrics.Events[0].MeteredExit,
		MeteredExit{ObservedSeconds: 60, ExitMs: summarizeSamples(25000), Remaining: 1, ExitPercent: 50})
}

func TestReconnectTime(t *testing.T) {
	b := fixture.NewBuilder(t, "{at: 10s, for: 10s, action: kill, sites: {names: [dc-west, dc-south]}}")
	b.Site(fixture.DCWest).Deliveries = []history.DeliveryPeriod{
		{FromSite: fixture.EastBranch, End: fixture.At(90)},
		{FromSite: fixture.WestBranch, End: fixture.At(90)},
		{FromSite: fixture.DCSouth, End: fixture.At(10)},
		{FromSite: fixture.DCFar, End: fixture.At(1)},
	}
	b.AddDeliveries(fixture.MPLSPath, 0, 10, 0)
	b.AddDeliveries(fixture.ISPPath, 21.5, 90, 0)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "reconnect time", metrics.Events[0].ReconnectMs, summarizeSamples(1500, 80000))
}
