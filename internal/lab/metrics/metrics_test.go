package metrics

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

func computeMetrics(t *testing.T, builder *fixture.Builder) (Metrics, Series) {
	t.Helper()
	model, err := groundtruth.NewModel(builder.Build())
	if err != nil {
		t.Fatal(err)
	}
	return Compute(model)
}

func assertEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(0, 0.0011), cmpopts.EquateEmpty()); difference != "" {
		t.Errorf("%s (-expected +actual):\n%s", name, difference)
	}
}

func summarizeSamples(samples ...float64) Distribution { return NewDistribution(samples) }

// formatMPLSFault returns an event on the mpls trunk of the region east, from 10 s on.
func formatMPLSFault(fields string) string {
	return "{at: 10s, trunk: {region: east, carrier: mpls}, " + fields + "}"
}

func TestDistributionUsesNearestRank(t *testing.T) {
	samples := make([]float64, 200)
	for index := range samples {
		samples[index] = float64(200 - index)
	}
	assertEqual(t, "200 samples", NewDistribution(samples), Distribution{Count: 200, Mean: 100.5, P50: 100, P99: 198, Max: 200})
	assertEqual(t, "3 samples", summarizeSamples(9, 1, 2), Distribution{Count: 3, Mean: 4, P50: 2, P99: 9, Max: 9})
	assertEqual(t, "no samples", summarizeSamples(), Distribution{})
}

func TestDecisionsAndPeers(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.Run.StartupTime = 2 * time.Second
	southPath, natPath := mesh.Path{Site: fixture.DCSouth}, mesh.Path{Site: fixture.WestBranch, Local: fixture.LTE, Remote: fixture.LTE}
	b.AddDeliveries(southPath, 0, 90, 0)
	b.OpenFlow(1, 9).Place(1.066, fixture.MPLSPath)
	b.OpenFlow(2, 9).Place(2, fixture.MPLSPath)
	b.OpenFlowTo(mesh.Destination{Site: fixture.DCSouth}, "payment", 3, 9).Place(3.01, southPath)
	b.OpenFlowTo(mesh.Destination{Site: fixture.WestBranch}, "payment", 4, 9).Place(4.4, natPath)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "decisions", metrics.Decisions, Decisions{
		DecisionMs: summarizeSamples(66, 0, 10, 400),
		NewPeer:    NewPeerDecisions{DecisionMs: summarizeSamples(66), RoundTrips: summarizeSamples(3), ExcessMs: summarizeSamples(22)},
		NewNATPeer: NewPeerDecisions{DecisionMs: summarizeSamples(400), RoundTrips: summarizeSamples(5), ExcessMs: summarizeSamples(80)},
	})
	assertEqual(t, "mean peer count", metrics.MeanPeerCount, 6.0/7)
	assertEqual(t, "time until all route", metrics.AllRoutingMs, 13066)
}

func TestEdits(t *testing.T) {
	b := fixture.NewBuilder(t,
		"{at: 10s, action: edit, via: east-1, policy: {name: payment, priority: 1}}",
		"{at: 5s, for: 45s, action: partition, side: {name: west-1}}",
		"{at: 5s, action: kill, sites: {name: dc-far}}")
	b.Leaders = []history.LeaderSample{{Leader: fixture.DCEast}, {Time: fixture.At(12), Leader: 0}}
	b.AddEdit("a", 10, 10.1, history.EditAcknowledged, 2)
	b.AddEdit("b", 11, 13, history.EditRefused, 0)
	b.AddEdit("c", 12, 13, history.EditUnknown, 0)
	b.AddEdit("d", 13.8, 14, history.EditAcknowledged, 3)
	for _, site := range []mesh.SiteID{fixture.DCEast, fixture.DCWest, fixture.DCNorth} {
		b.AddVersion(site, 10.05, 2, "22")
		b.AddVersion(site, 13.9, 3, "33")
	}
	b.AddVersion(fixture.EastBranch, 14.1, 3, "33") // skips version 2
	b.AddVersion(fixture.WestBranch, 50.5, 3, "33") // after the split heals
	b.AddVersion(fixture.DCSouth, 10.3, 2, "22")    // never applies version 3
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "edits", metrics.Edits, Edits{
		Acknowledged: 2, Refused: 1, Unknown: 1,
		CommitMs: summarizeSamples(100, 200), RefusalMs: summarizeSamples(2000), MaxAcknowledgementGapMs: 3900,
		CommitFloorMs: summarizeSamples(2 + 2*30), CommitOverFloorMs: summarizeSamples(38),
		PropagationMs: summarizeSamples(0, 0, 0, 0, 0, 0, 4000, 100, 500, 500, 200, 86000),
		CatchUpMs:     summarizeSamples(500, 500),
		SlowestSite:   "dc-south", SlowestVersion: 3,
	})
}

func TestResources(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.OpenFlow(1.2, 1.8).Place(1.2, fixture.LTEPath)
	branch := b.Site(fixture.EastBranch)
	branch.Traffic = []history.TrafficSample{
		{Time: fixture.At(-1)},
		{Time: fixture.At(0), UplinkBytes: [4]int64{900_000, 0, 900_000}},
		{Time: fixture.At(1), UplinkBytes: [4]int64{909_900, 0, 900_100}},
		{Time: fixture.At(2), UplinkBytes: [4]int64{909_900, 10_000, 920_100}},
	}
	branch.Usage = []history.UsageSample{
		{Time: fixture.At(-5), MemoryBytes: 99e6},
		{Time: fixture.At(0.01), CPUTime: 5 * time.Second, MemoryBytes: 10e6},
		{Time: fixture.At(50.01), CPUTime: 5400 * time.Millisecond, MemoryBytes: 15e6},
		{Time: fixture.At(100.01), CPUTime: 300 * time.Millisecond, MemoryBytes: 12e6}, // after a restart
	}
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "branch", metrics.Branch, Resources{
		ControlKbit: summarizeSamples(160), ControlKbitPeak: summarizeSamples(240), IdleMeteredGBPerMonth: summarizeSamples(0.259),
		CPUPercent: summarizeSamples(0.7), MemoryMB: summarizeSamples(15),
	})
	assertEqual(t, "hub", metrics.Hub, Resources{})
}

func TestTimeSeries(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 300ms, action: fail"))
	b.OpenFlow(0, 90).Place(0, fixture.MPLSPath)
	b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, "backup", 0, 90).Place(0, fixture.MPLSPath)
	b.SetLinkState(10.1, underlay.LinkState{Link: fixture.EastISPTrunkOut, Load: 400e6})
	_, series := computeMetrics(t, b)
	assertEqual(t, "bucket length", series.BucketSeconds, 0.2)
	assertEqual(t, "flows out of SLA", series.OutOfSLAFlows.All[49:53], []float64{0, 2, 1, 0})
	assertEqual(t, "critical flows out of SLA", series.OutOfSLAFlows.Critical[49:53], []float64{0, 1, 0.5, 0})
	assertEqual(t, "flows avoidably out of SLA", series.AvoidableFlows.All[49:53], []float64{0, 1, 0.5, 0})
	trunk := series.Trunks[1]
	trunk.LoadMbit = trunk.LoadMbit[49:52]
	assertEqual(t, "trunk", trunk, TrunkSeries{Region: "east", Carrier: "isp", CapacityMbit: 1000, LoadMbit: []float64{0, 200, 400}})
}
