package metrics

import (
	"testing"

	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestElasticGoodputRatioComparesWithTheBestUseOfTheLinks(t *testing.T) {
	// Each uplink of the branch has 100 Mbit/s, and each transfer asks for as much.
	for name, testCase := range map[string]struct {
		paths         []mesh.Path
		policyName    string
		inelasticRate units.Rate // on mpls
		mplsBackoff   float64
		expectedRatio *float64
	}{
		"no transfer":                     {nil, "payment", units.Mbit, 0, nil},
		"one on each line":                {[]mesh.Path{fixture.MPLSPath, fixture.ISPPath}, "payment", 0, 0, new(1.0)},
		"starved":                         {[]mesh.Path{fixture.MPLSPath}, "payment", 0, 1, new(0.0)},
		"both on one line":                {[]mesh.Path{fixture.MPLSPath, fixture.MPLSPath}, "payment", 0, 0.5, new(0.5)},
		"only one line is permitted":      {[]mesh.Path{fixture.MPLSPath, fixture.MPLSPath}, "backup", 0, 0.5, new(1.0)},
		"other flows leave 40%":           {[]mesh.Path{fixture.MPLSPath}, "backup", 60 * units.Mbit, 0.6, new(1.0)},
		"the metered line is not counted": {[]mesh.Path{fixture.MPLSPath, fixture.MPLSPath, fixture.ISPPath}, "payment", 0, 0.5, new(1.0)},
	} {
		t.Run(name, func(t *testing.T) {
			b := fixture.NewBuilder(t)
			openFlow := func(path mesh.Path, rate units.Rate, isElastic bool) {
				openBoundFlow(b, westSite, testCase.policyName, path)
				flows := b.Site(fixture.EastBranch).Flows
				flows[len(flows)-1].Rate, flows[len(flows)-1].Elastic = rate, isElastic
			}
			openFlow(fixture.MPLSPath, testCase.inelasticRate, false)
			for _, path := range testCase.paths {
				openFlow(path, 100*units.Mbit, true)
			}
			out, in := underlay.NewNetwork(b.Scenario.Topology).UplinkLinks(scenario.UplinkID{Site: fixture.EastBranch})
			b.SetLinkState(0, underlay.LinkState{Link: out, ElasticBackoff: testCase.mplsBackoff})
			b.SetLinkState(0, underlay.LinkState{Link: in, ElasticBackoff: testCase.mplsBackoff})
			metrics, _ := computeMetrics(t, b)
			assertEqual(t, "ratio", metrics.ElasticGoodputRatio, testCase.expectedRatio)
		})
	}
}
