package metrics

import (
	"math"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestPairIsEvaluatedOnTheFirstCopy(t *testing.T) {
	const (
		failFirst   = "{at: 10s, for: 5s, action: fail, uplinks: {name: east-1, carrier: isp}}"
		delayFirst  = "{at: 10s, for: 5s, action: degrade, delay: 1s, uplinks: {name: east-1, carrier: isp}}"
		lossyFirst  = "{at: 10s, for: 5s, action: degrade, loss: 20%, uplinks: {name: east-1, carrier: isp}}"
		lossyRemote = "{at: 10s, for: 5s, action: degrade, loss: 20%, uplinks: {name: dc-west, carrier: isp}}"
		lossyBoth   = "{at: 10s, for: 5s, action: degrade, loss: 20%, uplinks: {name: east-1}}"
	)
	type figures struct{ OutOfSLA, Goodput, Overhead, MeteredKilobytes, SavedSeconds float64 }
	mpls, lte := mesh.SecondPath{Path: fixture.MPLSPath}, mesh.SecondPath{Path: fixture.LTEPath}
	for name, testCase := range map[string]struct {
		event    string
		second   mesh.SecondPath
		expected figures
	}{
		"healthy":               {"", mpls, figures{Goodput: 100, Overhead: 100}},
		"failed first path":     {failFirst, mpls, figures{Goodput: 100, Overhead: 100, SavedSeconds: 5}},
		"delayed first path":    {delayFirst, mpls, figures{Goodput: 100, Overhead: 100}},
		"paused second path":    {failFirst, mesh.SecondPath{Path: fixture.LTEPath, IsPaused: true}, figures{OutOfSLA: 5, Goodput: 90}},
		"loss on one path":      {lossyFirst, lte, figures{Goodput: 100, Overhead: 100, MeteredKilobytes: flowKilobytes, SavedSeconds: 1}},
		"loss on a shared link": {lossyRemote, lte, figures{OutOfSLA: 5, Goodput: 98, Overhead: 100, MeteredKilobytes: 0.99 * flowKilobytes}},
		"independent losses":    {lossyBoth, mpls, figures{OutOfSLA: 5, Goodput: 99.6, Overhead: 100, SavedSeconds: 0.8}},
	} {
		b := fixture.NewBuilder(t, testCase.event)
		b.OpenFlow(0, 50).PlacePair(0, fixture.ISPPath, testCase.second)
		metrics, _ := computeMetrics(t, b)
		packetRate := 2 * traffic.GetPacketRate(b.Site(fixture.EastBranch).Flows[0].Rate, false)
		assertEqual(t, name, figures{
			OutOfSLA: metrics.FlowSeconds.Critical.OutOfSLA, Goodput: metrics.GoodputPercent.All, Overhead: metrics.Redundancy.OverheadPercent,
			MeteredKilobytes: math.Round(metrics.MeteredDataGB * 1e6), SavedSeconds: float64(metrics.Redundancy.SavedPacketCount) / packetRate,
		}, testCase.expected)
	}
}

func TestReturnDirectionHasNoCopiesUntilThePeerBindsThem(t *testing.T) {
	b := fixture.NewBuilder(t, "{at: 10s, for: 5s, action: fail, uplinks: {name: east-1, carrier: isp}}")
	second := mesh.SecondPath{Path: fixture.MPLSPath}
	b.OpenFlow(0, 50).PlacePair(0, fixture.ISPPath, second).Bind(0, fixture.ISPPath).BindPair(11, fixture.ISPPath, second)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "recovery time", metrics.Events[0].RecoveryMs.Critical.Max, 1000)
	assertEqual(t, "overhead", metrics.Redundancy.OverheadPercent, 89)
}

func TestMeteredUseCountsFlowsAndCopiesAfterARepair(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 5s, action: fail"))
	active, paused := mesh.SecondPath{Path: fixture.LTEPath}, mesh.SecondPath{Path: fixture.LTEPath, IsPaused: true}
	b.OpenFlow(0, 20).PlacePair(0, fixture.LTEPath, mesh.SecondPath{})
	b.OpenFlow(0, 90).PlacePair(0, fixture.ISPPath, active).DecidePair(30, history.FlowSecondPathChanged, fixture.ISPPath, paused)
	b.OpenFlow(40, 90).PlacePair(40, fixture.ISPPath, active)
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "metered use", metrics.Events[0].MeteredUse, MeteredUse{
		ObservedSeconds: 60, AtRepair: MeteredCounts{Flows: 1, Copies: 1}, Remaining: MeteredCounts{Copies: 1}, RemainingPercent: 50,
	})
}

func TestMonthlyMeteredVolumeAddsProbesAndCopies(t *testing.T) {
	b := fixture.NewBuilder(t)
	b.OpenFlow(0, 50).PlacePair(0, fixture.ISPPath, mesh.SecondPath{Path: fixture.LTEPath})
	b.Site(fixture.EastBranch).Traffic = []history.TrafficSample{
		{Time: fixture.At(0)}, {Time: fixture.At(1), UplinkBytes: [mesh.MaxUplinks]int64{fixture.ISP: 1e6, fixture.LTE: 200_000}},
	}
	metrics, _ := computeMetrics(t, b)
	// 1 MB in 100 s, over two metered uplinks.
	assertEqual(t, "GB per month", metrics.Redundancy.MeteredGBPerMonth, 12.96)
}
