package metrics

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// flowKilobytes is what the flow of openBoundFlow offers in both directions together.
const flowKilobytes = 800

func TestGoodputAndMeteredData(t *testing.T) {
	openFlow := func(path mesh.Path) func(*fixture.Builder) {
		return func(b *fixture.Builder) { openBoundFlow(b, westSite, "payment", path) }
	}
	openCongestedFlow := func(elastic bool) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			openBoundFlow(b, westSite, "payment", fixture.MPLSPath)
			b.Site(fixture.EastBranch).Flows[0].Elastic = elastic
			b.SetLinkState(10, underlay.LinkState{Link: fixture.EastMPLSTrunkOut, OverflowLoss: 0.1, ElasticBackoff: 0.5})
			b.SetLinkState(20, underlay.LinkState{Link: fixture.EastMPLSTrunkOut})
		}
	}
	const failLTE = "{at: 10s, for: 5s, action: fail, uplinks: {name: east-1, carrier: lte}}"
	for name, testCase := range map[string]struct {
		event                                     string
		record                                    func(*fixture.Builder)
		expectedPercent, expectedMeteredKilobytes float64
	}{
		"healthy":         {"", openFlow(fixture.MPLSPath), 100, 0},
		"one-way failure": {formatMPLSFault("for: 5s, action: fail, direction: in"), openFlow(fixture.MPLSPath), 95, 0},
		"loss in bursts":  {formatMPLSFault("for: 25s, action: degrade, loss: 2%, loss_burst: 100ms"), openFlow(fixture.MPLSPath), 99, 0},
		"paused source":   {"{at: 10s, for: 5s, action: pause, sites: {name: east-1}}", openFlow(fixture.LTEPath), 90, 0.9 * flowKilobytes},
		"metered":         {"", openFlow(fixture.LTEPath), 100, flowKilobytes},
		"metered failure": {failLTE, openFlow(fixture.LTEPath), 90, 0.95 * flowKilobytes},
		"retried":         {"", func(b *fixture.Builder) { b.OpenFlow(0, 50).Refuse(1).Retry(2).Place(5, fixture.MPLSPath) }, 90, 0},
		"overflow":        {"", openCongestedFlow(false), 99, 0},
		"elastic backoff": {"", openCongestedFlow(true), 94.5, 0},
		"real TCP": {"", func(b *fixture.Builder) {
			openCongestedFlow(true)(b)
			b.Run.DataPlane = history.DataPlanePackets
			b.Site(fixture.EastBranch).Endpoints = []history.EndpointSample{
				{Time: fixture.At(1), Forward: history.EndpointCounts{ReceivedBytes: 80_000}},
			}
		}, 10, 0},
	} {
		b := fixture.NewBuilder(t, testCase.event)
		testCase.record(b)
		metrics, _ := computeMetrics(t, b)
		expected := Goodput{All: testCase.expectedPercent}
		expected.ByPriority[0] = &expected.All
		assertEqual(t, name, metrics.GoodputPercent, expected)
		assertEqual(t, name+": metered kB", metrics.MeteredDataGB*1e6, testCase.expectedMeteredKilobytes)
	}
}
