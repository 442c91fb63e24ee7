package estimator_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/wire"
)

func TestShardsLocateLossFromThePathsOfAll(t *testing.T) {
	for name, testCase := range map[string]struct {
		localLossPercent         float64
		expectedKind, absentKind wire.ReportKind
	}{
		"trunk":  {0, wire.ReportTrunkLoss, wire.ReportUplinkLoss},
		"uplink": {5, wire.ReportUplinkLoss, wire.ReportTrunkLoss},
	} {
		// Only the first shard has paths that stay behind the trunk, and so could clear the uplink alone.
		shards := []*fixture{newFixture(1), newFixture(2)}
		local := shards[0].addPeers(dataRate, testCase.localLossPercent, localRegion, localRegion, localRegion)[0]
		shards[0].addPeers(dataRate, 5, 2, 3, 4)
		remote := shards[1].addPeers(dataRate, 5, 5, 6, 7)[0]
		for range 2 * time.Second / tickInterval {
			for index, shard := range shards {
				shard.runFor(tickInterval)
				if estimates, isNeeded := shard.GetSiteEstimates(shard.now); isNeeded {
					shards[1-index].SetSiblingEstimates(shard.now, index, estimates)
				}
			}
		}
		for index, l := range []*link{local, remote} {
			var kinds []wire.ReportKind
			for _, report := range l.AppendReports(shards[0].now, nil, false) {
				kinds = append(kinds, report.Kind)
			}
			if !slices.Contains(kinds, testCase.expectedKind) || slices.Contains(kinds, testCase.absentKind) {
				t.Errorf("%s: shard %d reports kinds %v, expected %v and not %v", name, index, kinds, testCase.expectedKind, testCase.absentKind)
			}
		}
	}
}
