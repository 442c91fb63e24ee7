package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestReportAppliesOnlyToPathsThatCrossItsGroup(t *testing.T) {
	const reporter = mesh.SiteID(2)
	uplinkLoss := wire.Report{Kind: wire.ReportUplinkLoss, Uplink: 1, Lower: 3, Mean: 5}
	trunkLoss := wire.Report{Kind: wire.ReportTrunkLoss, Uplink: 1, Lower: 3, Mean: 5}
	for name, testCase := range map[string]struct {
		report        wire.Report
		isRelay       bool
		path          mesh.Path
		region        config.RegionID
		expectedScope estimator.Scope // ScopeUnknown for no loss
	}{
		"that uplink":            {uplinkLoss, false, mesh.Path{Site: reporter, Local: 2, Remote: 1}, 1, estimator.ScopeRemoteUplink},
		"relayed to it":          {uplinkLoss, false, mesh.Path{Site: reporter, Relay: 9, Remote: 1}, 1, estimator.ScopeRemoteUplink},
		"relayed through it":     {uplinkLoss, true, mesh.Path{Site: 3, Relay: reporter, RelayOut: 1}, 1, estimator.ScopeTransit},
		"relay across its trunk": {trunkLoss, false, mesh.Path{Site: 3, Relay: reporter, RelayIn: 1}, 2, estimator.ScopeTransit},
		"relay behind its trunk": {trunkLoss, false, mesh.Path{Site: 3, Relay: reporter, RelayIn: 1}, 1, estimator.ScopeUnknown},
		"another uplink":         {uplinkLoss, false, mesh.Path{Site: reporter}, 1, estimator.ScopeUnknown},
		"another site":           {uplinkLoss, true, mesh.Path{Site: 3, Remote: 1}, 1, estimator.ScopeUnknown},
		"across that trunk":      {trunkLoss, false, mesh.Path{Site: reporter, Local: 1, Remote: 1}, 2, estimator.ScopeTransit},
		"behind that trunk":      {trunkLoss, false, mesh.Path{Site: reporter, Remote: 1}, 1, estimator.ScopeUnknown},
		"shared trunk, relay":    {trunkLoss, true, mesh.Path{Site: 3}, 2, estimator.ScopeTransit},
		"shared trunk, no role":  {trunkLoss, false, mesh.Path{Site: 3}, 2, estimator.ScopeUnknown},
	} {
		f := newFixture(1)
		f.addLink(mesh.Path{Site: reporter, Remote: 1}, localRegion, 0).SetSiteReports(f.now, []wire.Report{testCase.report}, testCase.isRelay)
		e := f.addLink(testCase.path, testCase.region, 0).Estimate(f.now)
		if e.LossScope != testCase.expectedScope || (e.Mean.LossPercent > 0) != (testCase.expectedScope != estimator.ScopeUnknown) {
			t.Errorf("%s: loss %v%% in scope %d, expected scope %d", name, e.Mean.LossPercent, e.LossScope, testCase.expectedScope)
		}
	}
}

func TestReportExpiresWithItsOldestSampleAndIsReplacedByTheNext(t *testing.T) {
	const transitTime, reportedAge = 2 * time.Second, 5 * time.Second
	for _, kind := range []wire.ReportKind{wire.ReportUplinkLoss, wire.ReportTrunkLoss, wire.ReportRouteLoss, wire.ReportQueueDelay} {
		f := newFixture(1)
		l, sendTime := f.addLink(mesh.Path{Site: 2}, 2, 0), f.now.Add(-transitTime)
		receiveReports := func(reports ...wire.Report) {
			l.SetSiteReports(sendTime, reports, false)
			l.SetPathReports(f.now, sendTime, reports)
		}
		showsFault := func(now mesh.Time) bool { return l.Estimate(now).Mean.LossPercent+l.Estimate(now).QueueDelayMs > 0 }
		report := wire.Report{Kind: kind, Age: reportedAge, Lower: 3, Mean: 5}
		receiveReports(report)
		if age := f.now.Sub(l.Estimate(f.now).OldestTime); !showsFault(f.now) || age != transitTime+reportedAge {
			t.Errorf("kind %d: estimate %+v with age %v, expected the fault and %v", kind, l.Estimate(f.now), age, transitTime+reportedAge)
		}
		receiveReports()
		if showsFault(f.now) {
			t.Errorf("kind %d: the fault outlasts a probe without reports", kind)
		}
		receiveReports(report)
		if showsFault(sendTime.Add(mesh.MaxMeasurementAge - reportedAge)) {
			t.Errorf("kind %d: the fault outlasts the window", kind)
		}
	}
}

func TestOwnerReportsItsLossyUplinkOnEveryPath(t *testing.T) {
	f := newFixture(1)
	lossyLinks, other := f.addPeers(dataRate, 0, 1, 2, 3, 4), f.addLink(mesh.Path{Site: 2, Local: 1}, 2, probeRate)
	f.runFor(mesh.MaxMeasurementAge)
	if reports := other.AppendReports(f.now, nil, true); len(reports) != 0 {
		t.Fatalf("reports %+v without a fault", reports)
	}
	for _, l := range lossyLinks {
		l.lossPercent = 5
	}
	f.runFor(mesh.MaxMeasurementAge)
	if ofSite, _ := other.HasUnsentReport(f.now); !ofSite {
		t.Error("HasUnsentReport is false after a new loss")
	}
	reports := other.AppendReports(f.now, nil, false)
	if len(reports) != 1 || reports[0].Kind != wire.ReportUplinkLoss || reports[0].Uplink != 0 || reports[0].Mean < 3 {
		t.Fatalf("reports %+v, expected the loss of uplink 0 alone", reports)
	}
	// The peer must be able to use the report until the next probe arrives.
	if remainingTime := estimator.WindowDuration - reports[0].Age; remainingTime < time.Second {
		t.Errorf("the report expires in %v, expected at least 1s", remainingTime)
	}
	if ofSite, ofPath := other.HasUnsentReport(f.now); ofSite || ofPath {
		t.Error("HasUnsentReport is true after the loss was reported")
	}
}
