package metrics

import (
	"maps"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

var (
	paymentService = mesh.Destination{Service: 1}
	westSite       = mesh.Destination{Site: fixture.DCWest}
)

// openBoundFlow records a flow from 0 s to 50 s whose ends both follow path from the start.
func openBoundFlow(b *fixture.Builder, destination mesh.Destination, policyName string, path mesh.Path) fixture.Flow {
	return b.OpenFlowTo(destination, policyName, 0, 50).Place(0, path).Bind(0, path)
}

func TestFlowSeconds(t *testing.T) {
	type causes = map[Cause]float64
	openFlow := func(destination mesh.Destination, policyName string, path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) { openBoundFlow(b, destination, policyName, path) }
	}
	openPayment, openBackup := openFlow(westSite, "payment", fixture.MPLSPath), openFlow(westSite, "backup", fixture.MPLSPath)
	openServiceFlow, farPath := openFlow(paymentService, "payment", fixture.MPLSPath), mesh.Path{Site: fixture.DCFar}
	const (
		failCore = "{at: 10s, for: 5s, action: fail, core: {between: [east, west]}}"
		killWest = "{at: 10s, for: 5s, action: kill, sites: {name: dc-west}}"
	)
	for name, testCase := range map[string]struct {
		event             string
		record            func(*fixture.Builder)
		expectedOutOfSLA  float64
		expectedAvoidable causes
	}{
		"healthy":                {"", openPayment, 0, nil},
		"one-way failure":        {formatMPLSFault("for: 5s, action: fail, direction: in"), openPayment, 5, causes{CauseDeadPath: 5}},
		"loss at the limit":      {formatMPLSFault("for: 5s, action: degrade, loss: 0.5%"), openPayment, 0, nil},
		"loss":                   {formatMPLSFault("for: 5s, action: degrade, loss: 0.6%"), openPayment, 5, causes{CauseLoss: 5}},
		"latency at the limit":   {formatMPLSFault("for: 5s, action: degrade, delay: 29ms"), openPayment, 0, nil},
		"latency":                {formatMPLSFault("for: 5s, action: degrade, delay: 30ms"), openPayment, 5, causes{CauseLatency: 5}},
		"jitter":                 {formatMPLSFault("for: 5s, action: degrade, jitter: 9ms"), openPayment, 5, causes{CauseJitter: 5}},
		"no permitted transport": {formatMPLSFault("for: 5s, action: fail"), openBackup, 5, nil},
		"only a relay survives":  {failCore, openPayment, 5, causes{CauseDeadPath: 5}},
		"relay not permitted":    {failCore, openBackup, 5, nil},
		"stopped destination":    {killWest, openPayment, 5, nil},
		"paused source":          {"{at: 10s, for: 5s, action: pause, sites: {name: east-1}}", openPayment, 5, nil},
		"site beyond the SLA":    {"", openFlow(mesh.Destination{Site: fixture.DCFar}, "payment", farPath), 50, nil},
		"service, wrong site":    {"", openFlow(paymentService, "payment", farPath), 50, causes{CauseLatency: 50}},
		"retried": {"", func(b *fixture.Builder) {
			b.OpenFlow(0, 50).Refuse(0.25).Retry(1).Refuse(1.25).Retry(2).Place(2.25, fixture.MPLSPath)
		}, 2.25, causes{CauseWaiting: 0.75, CauseRefused: 1.5}},
		"service, site merely slow": {"{at: 10s, for: 5s, action: degrade, uplinks: {name: dc-west}, delay: 90ms}", openServiceFlow, 5, nil},
		"waiting": {
			"", func(b *fixture.Builder) { b.OpenFlow(0, 50).Place(0.25, fixture.MPLSPath) }, 0.25, causes{CauseWaiting: 0.25},
		},
		"refused": {killWest, func(b *fixture.Builder) {
			b.OpenFlow(0, 50).AddEvent(fixture.EastBranch, 1, history.FlowEvent{Kind: history.FlowRefused, Reason: mesh.ReasonUnreachable})
		}, 50, causes{CauseWaiting: 1, CauseRefused: 44}},
		"return path still dead": {formatMPLSFault("action: fail"), func(b *fixture.Builder) {
			openBoundFlow(b, westSite, "payment", fixture.MPLSPath).Move(10.2, fixture.ISPPath, mesh.ReasonPathFailed).Bind(10.3, fixture.ISPPath)
		}, 0.3, causes{CauseDeadPath: 0.3}},
		"moved before the first binding": {formatMPLSFault("action: fail"), func(b *fixture.Builder) {
			b.OpenFlow(0, 50).Place(0, fixture.MPLSPath).Move(10.2, fixture.ISPPath, mesh.ReasonPathFailed).Bind(10.3, fixture.ISPPath)
		}, 0.2, causes{CauseDeadPath: 0.2}},
		"queue on the only path": {"", func(b *fixture.Builder) {
			openBackup(b)
			b.SetLinkState(10, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, QueueDelay: time.Second})
			b.SetLinkState(12, underlay.LinkState{Link: fixture.EastMPLSTrunkOut})
		}, 2, causes{CauseLatency: 2}},
		"edit tightens the SLA": {"{at: 10s, action: edit, via: east-1, policy: {name: payment, sla: {latency: 25ms}}}", func(b *fixture.Builder) {
			openBoundFlow(b, westSite, "payment", fixture.ISPPath)
			b.AddEdit("a", 10, 11, history.EditRefused, 0)
			b.AddEdit("b", 39, 40, history.EditAcknowledged, 2)
		}, 10, causes{CauseLatency: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			b := fixture.NewBuilder(t, testCase.event)
			testCase.record(b)
			metrics, _ := computeMetrics(t, b)
			seconds, expectedSum := metrics.FlowSeconds.All, 0.0
			for _, value := range testCase.expectedAvoidable {
				expectedSum += value
			}
			maps.DeleteFunc(seconds.AvoidableByCause, func(_ Cause, value float64) bool { return value == 0 })
			assertEqual(t, "flow-seconds", seconds, FlowSeconds{
				Total: 50, OutOfSLA: testCase.expectedOutOfSLA,
				Avoidable: expectedSum, AvoidablePercent: 2 * expectedSum, AvoidableByCause: testCase.expectedAvoidable,
			})
		})
	}
}

func TestPromisedWaitsAreReportedApart(t *testing.T) {
	const (
		killWest = "{at: 10s, for: 5s, action: kill, sites: {name: dc-west}}"
		loseDisk = "{at: 10s, for: 5s, action: kill, sites: {name: east-1}, disk: empty}"
	)
	openServiceFlow := func(b *fixture.Builder) { openBoundFlow(b, paymentService, "payment", fixture.MPLSPath) }
	openAfterRestart := func(b *fixture.Builder) {
		b.AddVersion(fixture.EastBranch, 24, 1, "11")
		b.OpenFlow(15, 50).Refuse(16).Retry(24).Place(25, fixture.MPLSPath)
	}
	killReplicas := func(names, disk string) string {
		return "{at: 1s, for: 19s, action: kill, sites: {names: [" + names + "]}, disk: " + disk + "}"
	}
	for name, testCase := range map[string]struct {
		events   []string
		record   func(*fixture.Builder)
		expected [3]float64 // avoidable, failover wait, quorum wait
	}{
		"site stopped": {[]string{killWest}, openServiceFlow, [3]float64{2, 3, 0}},
		"site flaps": {
			[]string{"{at: 10s, for: 9s, action: fail, uplinks: {name: dc-west}, flap: {down: 2s, up: 1s}}"}, openServiceFlow, [3]float64{0, 6, 0},
		},
		"other event during the wait": {
			[]string{killWest, "{at: 11s, action: kill, sites: {name: west-1}}"}, openServiceFlow, [3]float64{2, 3, 0},
		},
		"placed on a stopped site": {[]string{killWest}, func(b *fixture.Builder) {
			b.OpenFlowTo(paymentService, "payment", 11, 50).Place(11, fixture.MPLSPath)
		}, [3]float64{4, 0, 0}},
		"quorum reachable": {[]string{loseDisk, killReplicas("dc-east, dc-far", "intact")}, openAfterRestart, [3]float64{10, 0, 0}},
		"quorum unreachable": {
			[]string{loseDisk, killReplicas("dc-east, dc-far, dc-south", "intact")}, openAfterRestart, [3]float64{5, 0, 5},
		},
		"quorum lost its disks too": {
			[]string{loseDisk, killReplicas("dc-east, dc-far, dc-south", "old")}, openAfterRestart, [3]float64{1, 0, 9},
		},
		"disk intact": {[]string{"{at: 10s, for: 5s, action: kill, sites: {name: east-1}}", killReplicas("dc-east, dc-far, dc-south", "intact")},
			openAfterRestart, [3]float64{10, 0, 0}},
	} {
		b := fixture.NewBuilder(t, testCase.events...)
		testCase.record(b)
		metrics, _ := computeMetrics(t, b)
		seconds := metrics.FlowSeconds.Critical
		assertEqual(t, name, [3]float64{seconds.Avoidable, seconds.FailoverWait, seconds.QuorumWait}, testCase.expected)
		assertEqual(t, name+": flow count", metrics.FlowCount, 1)
	}
}

func TestFlowMetricsCountOnlyNamedPoliciesAfterWarmup(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 1s, action: fail"))
	b.OpenFlow(-9, -1).Place(-9, fixture.MPLSPath)
	b.OpenFlow(-5, 5).Place(-5, fixture.MPLSPath).Move(-2, fixture.ISPPath, mesh.ReasonLowerCost)
	openBoundFlow(b, westSite, "default", fixture.MPLSPath).Move(5, fixture.ISPPath, mesh.ReasonLowerCost)
	openBoundFlow(b, westSite, "payment", fixture.MPLSPath).Move(10.5, fixture.ISPPath, mesh.ReasonPathFailed).
		Move(20, fixture.LTEPath, mesh.ReasonPathFailed).Move(30, fixture.MPLSPath, mesh.ReasonLowerCost)
	b.OpenFlowTo(westSite, "backup", 80, 500).AddEvent(fixture.EastBranch, 80, history.FlowEvent{Kind: history.FlowRefused})
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "flow counts", []int{
		metrics.FlowCount, metrics.RefusedCount, metrics.Policies["payment"].FlowCount, len(metrics.Policies),
	}, []int{3, 1, 2, 2})
	assertEqual(t, "all flow-seconds", metrics.FlowSeconds.All.Total, 75)
	assertEqual(t, "critical flow-seconds", metrics.FlowSeconds.Critical.Total, 55)
	assertEqual(t, "moves", metrics.Policies["payment"].Moves, Moves{
		Total: 3, OnFailure: 2, FalseFailures: 1, MovedFlowsPercent: 50,
		ByReason: map[mesh.Reason]int{mesh.ReasonPathFailed: 2, mesh.ReasonLowerCost: 1},
	})
}

func TestCostRatio(t *testing.T) {
	southPath := mesh.Path{Site: fixture.DCSouth} // a round trip of 42 ms
	for name, testCase := range map[string]struct {
		event       string
		destination mesh.Destination
		path        mesh.Path
		expected    float64
	}{
		"best path":                   {"", westSite, fixture.MPLSPath, 1},
		"metered path":                {"", westSite, fixture.LTEPath, 150.0 / 22},
		"best path fails for a half":  {formatMPLSFault("for: 25s, action: fail"), westSite, fixture.ISPPath, (30.0/22 + 1) / 2},
		"service, worse site":         {"", paymentService, southPath, 42.0 / 22},
		"service, best site was down": {"{at: 0s, for: 5s, action: kill, sites: {name: dc-west}}", paymentService, southPath, 1},
		"no path delivers":            {"{at: 0s, action: kill, sites: {name: dc-west}}", westSite, fixture.MPLSPath, 0},
	} {
		b := fixture.NewBuilder(t, testCase.event)
		openBoundFlow(b, testCase.destination, "payment", testCase.path)
		metrics, _ := computeMetrics(t, b)
		assertEqual(t, name, metrics.CostRatio, testCase.expected)
	}
}

func TestCostRatioWeighsPoliciesByFlowSecondsAndIncludesQueues(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.SetLinkState(0, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, QueueDelay: 38 * time.Millisecond})
	b.OpenFlow(0, 10).Place(0, fixture.MPLSPath)
	b.OpenFlowTo(westSite, "backup", 0, 90).Place(0, fixture.MPLSPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "payment", metrics.Policies["payment"].CostRatio, 2)
	assertEqual(t, "total", metrics.CostRatio, 1.1)
}

func TestFlowMetricsCountDefaultPolicyIfTrafficUsesIt(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.Scenario.Traffic = []scenario.TrafficClass{{Policies: []string{"default"}}}
	openBoundFlow(b, westSite, "default", fixture.MPLSPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "flow counts", []int{metrics.FlowCount, metrics.Policies["default"].FlowCount}, []int{1, 1})
}
