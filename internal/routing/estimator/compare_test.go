package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

func TestCompareLossUsesOnlySamplesSinceTheFault(t *testing.T) {
	faulty := &estimator.Estimate{Lower: policy.Metrics{LossPercent: 4}, Mean: policy.Metrics{LossPercent: 6}}
	for name, testCase := range map[string]struct {
		packetRate  int // since the fault
		lossPercent float64
		expected    estimator.Comparison
	}{
		"only earlier samples": {0, 0, estimator.ComparisonUnknown},
		"few clean samples":    {5, 0, estimator.ComparisonUnknown},
		"many clean samples":   {dataRate, 0, estimator.ComparisonUnaffected},
		"background loss":      {dataRate, 0.2, estimator.ComparisonUnaffected},
		"the same loss":        {dataRate, 5, estimator.ComparisonAffected},
	} {
		f := newFixture(1)
		l := f.addLink(mesh.Path{Site: 2}, 2, dataRate)
		f.runFor(5 * time.Second)
		faultTime := f.now.Add(time.Millisecond)
		l.packetRate, l.lossPercent = testCase.packetRate, testCase.lossPercent
		f.runFor(2 * time.Second)
		if comparison := l.CompareLoss(f.now, faultTime, faulty.Mean.LossPercent, faulty.LossScope); comparison != testCase.expected {
			t.Errorf("%s: comparison %d, expected %d", name, comparison, testCase.expected)
		}
		expiryTime := f.now.Add(mesh.MaxMeasurementAge)
		if comparison := l.CompareLoss(expiryTime, faultTime, faulty.Mean.LossPercent, faulty.LossScope); comparison != estimator.ComparisonUnknown {
			t.Errorf("%s: comparison %d from expired samples", name, comparison)
		}
	}
}

func TestDataOnAnotherUplinkClearsItsIdlePaths(t *testing.T) {
	owner := newFixture(1)
	faulty := owner.addPeers(dataRate, 5, 1, 2, 3, 4)[0]
	owner.addLink(mesh.Path{Site: 3, Local: 1}, 2, 5*dataRate)
	onBusyUplink, onIdleUplink := owner.addLink(mesh.Path{Site: 2, Local: 1}, 2, 0), owner.addLink(mesh.Path{Site: 2, Local: 2}, 2, 0)
	owner.runFor(3 * time.Second)

	// The peer gets the owner's counts in a report.
	peer, atOwner := newFixture(1), faulty.Estimate(owner.now)
	peer.now = owner.now
	atPeer := &estimator.Estimate{Lower: atOwner.Lower, Mean: atOwner.Mean, LossScope: estimator.ScopeRemoteUplink}
	for l, expected := range map[*link]estimator.Comparison{
		onBusyUplink: estimator.ComparisonUnaffected, onIdleUplink: estimator.ComparisonUnknown,
	} {
		if comparison := l.CompareLoss(owner.now, owner.now, atOwner.Mean.LossPercent, atOwner.LossScope); comparison != expected {
			t.Errorf("comparison %d at the owner, expected %d", comparison, expected)
		}
		reverse := peer.addLink(mesh.Path{Site: 1}, 2, 0)
		reverse.SetPathReports(peer.now, peer.now, l.AppendReports(owner.now, nil, true))
		if comparison := reverse.CompareLoss(peer.now, peer.now, atPeer.Mean.LossPercent, atPeer.LossScope); comparison != expected {
			t.Errorf("comparison %d at the peer, expected %d", comparison, expected)
		}
	}
}

func TestCompareJitter(t *testing.T) {
	faulty := &estimator.Estimate{Mean: policy.Metrics{JitterMs: 40}}
	for name, testCase := range map[string]struct {
		packetRate int
		noise      time.Duration
		expected   estimator.Comparison
	}{
		"few samples":     {probeRate, time.Millisecond, estimator.ComparisonUnknown},
		"steady":          {20, time.Millisecond, estimator.ComparisonUnaffected},
		"the same jitter": {20, 50 * time.Millisecond, estimator.ComparisonAffected},
	} {
		f := newFixture(1)
		l := f.addLink(mesh.Path{Site: 2}, 2, testCase.packetRate)
		f.runFor(mesh.MaxMeasurementAge)
		l.noise = testCase.noise
		f.runFor(time.Second)
		if comparison := l.CompareJitter(f.now, faulty); comparison != testCase.expected {
			t.Errorf("%s: comparison %d, expected %d", name, comparison, testCase.expected)
		}
	}
}
