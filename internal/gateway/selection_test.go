package gateway_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestCallFindsRelayToCellularUplinkBehindSlowLine(t *testing.T) {
	f := newFixture(t)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true} // as by two NATs
	failUplinks(f.target, mpls)
	f.target.Impairments[isp] = addDelay(100 * time.Millisecond)
	f.RunFor(12 * time.Second)
	id := f.openFlow(toTarget, "voice")
	f.waitUntil(3*time.Second, "a path to the cellular uplink", func() bool { return f.decisions[id].Path.Remote == lte })
}

func TestFlowWithoutSLALeavesLossyLineForCellular(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, mpls)
	id := f.openSettledFlow(toTarget, "default")
	f.source.Impairments[isp] = addLoss(0.15)
	f.waitUntil(10*time.Second, "a move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
}

func TestFlowWithoutSLALeavesLossyLineAtAnyStartTime(t *testing.T) {
	for offset := 250 * time.Millisecond; offset < 2*time.Second; offset += 500 * time.Millisecond {
		f := newFixture(t)
		failUplinks(f.source, mpls)
		id := f.openSettledFlow(toTarget, "default")
		f.RunFor(offset)
		f.source.Impairments[isp] = addLoss(0.15)
		f.waitUntil(10*time.Second, "a move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
	}
}

func TestFlowWithoutSLALeavesLossyLineInSevenSecondsOnAverage(t *testing.T) {
	t.Parallel()
	const runCount = 16
	var totalDuration time.Duration
	for seed := range uint64(runCount) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		failUplinks(f.source, mpls)
		f.openSettledFlow(toTarget, "default")
		f.RunFor(time.Duration(seed) * 650 * time.Millisecond)
		f.source.Impairments[isp] = func(bool) (time.Duration, bool) { return 0, random.Float64() < 0.15 }
		startTime := f.Now
		f.waitUntil(mesh.MinDwellTime, "a move", func() bool { return len(f.moves) > 0 })
		totalDuration += f.Now.Sub(startTime)
	}
	if mean := totalDuration / runCount; mean > 7*time.Second {
		t.Errorf("the move took %v on average, expected 7s at most", mean)
	}
}

func TestTransferLeavesNarrowLineForIdleWideOne(t *testing.T) {
	f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[mpls].Capacity = 10 * units.Mbit }))
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	transfer, control := f.openSettledFlow(toTarget, "default"), f.openFlow(toTarget, "default")
	if err := f.source.Flows().SetRate(f.Now, transfer, 9*units.Mbit); err != nil {
		t.Fatal(err)
	}
	f.RunFor(10 * time.Second)
	f.expectDecision(transfer, isp, mesh.ReasonCongestion)
	f.expectDecision(control, mpls, mesh.ReasonWithinSLA)
}

func TestSecondFailureOfCallNeedsNoSecondVerdict(t *testing.T) {
	f := newPairFixture(t)
	failUplinks(f.source, lte)
	id := f.openPairedFlow("voice", callRate)
	f.target.SetUplinkDrained(f.Now, isp, true)
	f.RunFor(2 * time.Second)
	failUplinks(f.source, mpls, lte)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, 2*time.Second)
	failUplinks(f.source, mpls)
	f.RunFor(15 * time.Second)
	failUplinks(f.source, mpls, isp)
	f.waitForUplink(id, lte, mesh.ReasonPathFailed, 700*time.Millisecond)
}
