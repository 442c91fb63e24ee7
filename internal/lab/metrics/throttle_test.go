package metrics

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestRateLimitCostsGoodputAndBreaksTheSLAOfInelasticFlows(t *testing.T) {
	forward := history.TrafficClass{Source: fixture.EastBranch, Path: fixture.MPLSPath}
	reverse := history.TrafficClass{Source: fixture.MPLSPath.Site, Path: fixture.MPLSPath.Reverse(fixture.EastBranch)}
	otherPriority := history.TrafficClass{Source: fixture.EastBranch, Path: fixture.MPLSPath, Priority: 7}
	for name, testCase := range map[string]struct {
		class                            history.TrafficClass
		elastic                          bool
		expectedSeconds, expectedPercent float64
	}{
		"forward":        {forward, false, 10, 95},
		"reverse":        {reverse, false, 10, 95},
		"elastic":        {forward, true, 0, 90},
		"other priority": {otherPriority, false, 0, 100},
	} {
		b := fixture.NewBuilder(t, "")
		openBoundFlow(b, westSite, "payment", fixture.MPLSPath)
		b.Site(fixture.EastBranch).Flows[0].Elastic = testCase.elastic
		b.Throttles = []history.Throttle{
			{Time: fixture.At(10), TrafficClass: testCase.class, Withheld: history.Withheld{Inelastic: 0.25, Elastic: 1}},
			{Time: fixture.At(15), TrafficClass: testCase.class, Withheld: history.Withheld{Inelastic: 0.75, Elastic: 1}},
			{Time: fixture.At(20), TrafficClass: testCase.class},
		}
		metrics, _ := computeMetrics(t, b)
		assertEqual(t, name+": seconds", metrics.FlowSeconds.All.AvoidableByCause[CauseRateLimit], testCase.expectedSeconds)
		assertEqual(t, name+": goodput", metrics.GoodputPercent.All, testCase.expectedPercent)
	}
}
