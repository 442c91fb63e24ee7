package metrics

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestEndpointsJudgeWhatTheLinksDoNotShow(t *testing.T) {
	loseAt := func(lostCount, period int) func(int, *history.EndpointCounts) {
		return func(second int, counts *history.EndpointCounts) {
			if second%period == 10%period {
				counts.ReceivedPackets -= lostCount
			}
		}
	}
	outage := formatMPLSFault("for: 200ms, action: fail")
	for name, testCase := range map[string]struct {
		event                            string
		impair                           func(second int, counts *history.EndpointCounts)
		expectedSeconds, expectedGoodput float64
	}{
		"a gateway drops a tenth":       {"", loseAt(5, 1), 50, 90},
		"a gateway drops for a second":  {"", loseAt(50, 50), 1, 98},
		"chance loss below the limit":   {"", loseAt(1, 10), 0, 99.8},
		"an outage explains the loss":   {outage, loseAt(10, 50), 0.2, 99.6},
		"more loss than in that outage": {outage, loseAt(40, 50), 1, 98.4},
		"a gateway's queue":             {"", func(_ int, counts *history.EndpointCounts) { counts.MeanDelay = time.Second }, 50, 100},
	} {
		b := fixture.NewBuilder(t, testCase.event)
		b.Run.DataPlane = history.DataPlanePackets
		openBoundFlow(b, westSite, "payment", fixture.MPLSPath)
		site := b.Site(fixture.EastBranch)
		for second := range 50 {
			counts := history.EndpointCounts{SentPackets: 50, ReceivedPackets: 50}
			testCase.impair(second, &counts)
			site.Endpoints = append(site.Endpoints, history.EndpointSample{Time: fixture.At(float64(second)), Forward: counts, Reverse: counts})
		}
		metrics, _ := computeMetrics(t, b)
		assertEqual(t, name+": seconds out of SLA", metrics.FlowSeconds.Critical.OutOfSLA, testCase.expectedSeconds)
		assertEqual(t, name+": goodput", metrics.GoodputPercent.All, testCase.expectedGoodput)
	}
}

func TestPredictedLossOfCopiesThatShareALink(t *testing.T) {
	b := fixture.NewBuilder(t, formatMPLSFault("for: 25s, action: degrade, loss: 10%"))
	relayed := fixture.MPLSPath
	relayed.Relay = fixture.DCEast
	b.OpenFlow(0, 50).PlacePair(0, fixture.MPLSPath, mesh.SecondPath{Path: relayed})
	metrics, _ := computeMetrics(t, b)
	assertEqual(t, "critical loss", metrics.CriticalLossPercent, 0.5)
	assertEqual(t, "seconds out of SLA", metrics.FlowSeconds.Critical.OutOfSLA, 25)
}
