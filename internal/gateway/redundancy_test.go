package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

const callRate = 100 * units.Kbit

// pairFixture is a fixture whose gateways accept copies, with measured paths between source and target.
type pairFixture struct {
	*fixture
	bindings map[flow.ID]mesh.Decision // the latest of each flow at target
}

func newPairFixture(t *testing.T, modifiers ...func(*gateway.Options)) *pairFixture {
	t.Helper()
	f := &pairFixture{newFixture(t, modifiers...), make(map[flow.ID]mesh.Decision)}
	f.source.SetAcceptsCopies(true)
	f.target.SetAcceptsCopies(true)
	f.target.OnFlowEvent = func(event flow.Event) { f.bindings[event.ID] = event.Decision.Decision }
	id := f.openSettledFlow(toTarget, "wired")
	if err := f.source.Flows().Close(f.Now, id); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *pairFixture) openPairedFlow(policyName string, rate units.Rate) flow.ID {
	f.tb.Helper()
	info, err := f.source.Flows().Open(f.Now, flow.Request{
		Destination: toTarget, Policy: f.source.Config().Policies.ByName(policyName), Rate: rate, SupportsSecondPath: true,
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	f.RunFor(300 * time.Millisecond)
	return info.ID
}

// listActiveUplinks returns the uplinks of source on which the flow's packets travel.
func (f *pairFixture) listActiveUplinks(id flow.ID) (uplinks mesh.UplinkSet) {
	decision := f.decisions[id]
	if decision.Second.IsActive() {
		uplinks = uplinks.With(decision.Second.Path.Local, true)
	}
	return uplinks.With(decision.Path.Local, true)
}

// waitForUplinks waits until both ends send the flow's packets on exactly those uplinks of source.
func (f *pairFixture) waitForUplinks(id flow.ID, timeout time.Duration, uplinks ...mesh.UplinkIndex) {
	f.tb.Helper()
	var expected mesh.UplinkSet
	for _, uplink := range uplinks {
		expected = expected.With(uplink, true)
	}
	f.waitUntil(timeout, "the expected uplinks at both ends", func() bool {
		binding, site := f.bindings[id], toTarget.Site
		isMirrored := binding.Path.Reverse(site) == f.decisions[id].Path && binding.Second.Reverse(site) == f.decisions[id].Second
		return isMirrored && f.listActiveUplinks(id) == expected
	})
}

func TestCriticalFlowStartsOnTwoDisjointUnmeteredPaths(t *testing.T) {
	f := newPairFixture(t)
	id := f.openPairedFlow("voice", callRate)
	f.waitForUplinks(id, 0, mpls, isp)
	if dwellEnd := f.source.Flows().Find(id).DwellEnd(); dwellEnd != 0 {
		t.Errorf("dwell end %v, expected none after a first placement", dwellEnd)
	}
}

func TestFlowHasNoSecondPath(t *testing.T) {
	for name, testCase := range map[string]struct {
		policyName    string
		rate          units.Rate
		isDisabled    bool
		targetRefuses bool
	}{
		"not critical":         {policyName: "wired", rate: callRate},
		"large transfer":       {policyName: "voice", rate: mesh.MaxCopiedRate + 1},
		"redundancy disabled":  {policyName: "voice", rate: callRate, isDisabled: true},
		"peer without support": {policyName: "voice", rate: callRate, targetRefuses: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPairFixture(t, func(options *gateway.Options) { options.DisableRedundancy = testCase.isDisabled })
			f.target.SetAcceptsCopies(!testCase.targetRefuses)
			f.RunFor(2 * time.Second)
			id := f.openPairedFlow(testCase.policyName, testCase.rate)
			f.RunFor(10 * time.Second)
			f.waitForUplinks(id, 0, mpls)
		})
	}
}

func TestSecondPathIsDropped(t *testing.T) {
	for name, change := range map[string]func(*pairFixture, flow.ID) error{
		"flow becomes a transfer": func(f *pairFixture, id flow.ID) error { return f.source.Flows().SetRate(f.Now, id, 10*units.Mbit) },
		"peer stops accepting":    func(f *pairFixture, _ flow.ID) error { f.target.SetAcceptsCopies(false); return nil },
		"uplink is drained":       func(f *pairFixture, _ flow.ID) error { f.source.SetUplinkDrained(f.Now, isp, true); return nil },
		"uplink fails":            func(f *pairFixture, _ flow.ID) error { failUplinks(f.source, isp); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newPairFixture(t)
			id := f.openPairedFlow("voice", callRate)
			f.waitForUplinks(id, 0, mpls, isp)
			if err := change(f, id); err != nil {
				t.Fatal(err)
			}
			f.waitForUplinks(id, 3*time.Second, mpls)
			f.expectMoveCount(0)
		})
	}
}

func TestPairOutlastsShortOutage(t *testing.T) {
	f := newPairFixture(t)
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.RunFor(600 * time.Millisecond)
	failUplinks(f.source)
	f.RunFor(time.Second)
	f.waitForUplinks(id, 0, mpls, isp)
	f.expectMoveCount(0)
}

func TestDroppingFailedFirstPathStartsNoDwellTime(t *testing.T) {
	f := newPairFixture(t)
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.waitForUplinks(id, 3*time.Second, isp)
	failUplinks(f.source)
	f.waitForUplinks(id, 20*time.Second, isp, mpls)
}

// startMeteredCopies returns a flow that has lost its mpls path and then, for loss on isp, got copies on lte.
func (f *pairFixture) startMeteredCopies() flow.ID {
	f.tb.Helper()
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.RunFor(15 * time.Second)
	f.waitForUplinks(id, 0, isp)
	f.source.Impairments[isp] = addLoss(0.1)
	f.waitForUplinks(id, 5*time.Second, isp, lte)
	return id
}

func TestMeteredCopiesLastOnlyWhileFirstPathIsAtRisk(t *testing.T) {
	f := newPairFixture(t)
	id := f.startMeteredCopies()
	f.source.Impairments[isp] = nil
	f.waitForUplinks(id, mesh.MaxMeasurementAge+time.Second, isp)
	f.source.Impairments[isp] = addLoss(0.1)
	f.waitForUplinks(id, 5*time.Second, isp, lte) // within the dwell time
}

func TestLossLeavesPartOfTheDailyBudgetToOutages(t *testing.T) {
	f := newPairFixture(t, func(options *gateway.Options) { options.MeteredCopyBytesPerDay = 1_000_000 })
	id := f.startMeteredCopies()
	f.RunFor(3 * time.Second)
	f.waitForUplinks(id, 0, isp, lte)
	f.waitForUplinks(id, 5*time.Second, isp)
	failUplinks(f.source, mpls, isp)
	f.waitUntil(time.Second, "copies during the outage", func() bool { return f.listActiveUplinks(id).Contains(lte) })
}

func TestFlowLeavesABrownoutForAnUplinkWithoutBudget(t *testing.T) {
	f := newPairFixture(t, func(options *gateway.Options) { options.MeteredCopyBytesPerDay = -1 })
	id := f.openPairedFlow("voice", callRate)
	failUplinks(f.source, mpls)
	f.RunFor(15 * time.Second)
	f.source.Impairments[isp] = addLoss(0.1)
	startTime := f.Now
	f.waitUntil(15*time.Second, "a move to lte", func() bool {
		if second := f.decisions[id].Second; second.Exists() && second.Path.Local == lte {
			t.Fatalf("second path %+v, expected none on lte", second)
		}
		return f.decisions[id].Path.Local == lte
	})
	t.Logf("moved after %v", f.Now.Sub(startTime))
}

func TestCopiesTakeLimitedShareOfUplink(t *testing.T) {
	f := newPairFixture(t)
	capacity := f.source.Config().Site(6).Uplinks[isp].Capacity
	for range capacity / 2 / mesh.MaxCopiedRate {
		f.openPairedFlow("voice", mesh.MaxCopiedRate)
	}
	if rate := f.source.Flows().UplinkCopyRate(isp); rate == 0 || rate > capacity/5+mesh.MaxCopiedRate {
		t.Errorf("copies take %v of %v, expected up to a fifth", rate, capacity)
	}
}
