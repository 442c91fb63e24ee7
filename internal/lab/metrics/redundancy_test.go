package metrics

import (
	"math"
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestPairIsJudgedOnTheFirstCopy(t *testing.T) {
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
