package underlay

import (
	"math"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

var mplsPath = mesh.Path{Site: west}

// newTrunkFixture returns a fixture whose 100 Mbit/s MPLS trunk in the east has queueFields.
func newTrunkFixture(t *testing.T, queueFields string) *fixture {
	return newScenarioFixture(t,
		underlaytest.NewExtendedScenario(t, "trunks: [{region: east, carrier: mpls, capacity: 100Mbit, "+queueFields+"}]"))
}

func TestOverloadedQueueFollowsItsDescription(t *testing.T) {
	for queueFields, expected := range map[string]LinkState{
		"buffer: 0ms":       {OverflowLoss: 0.2},
		"buffer: 1500ms":    {OverflowLoss: 0.2, QueueDelay: 1510 * time.Millisecond},
		"foreign_load: 75%": {OverflowLoss: 0.5, QueueDelay: 110 * time.Millisecond},
	} {
		f := newTrunkFixture(t, queueFields)
		f.dynamics.AddFlowLoad(east, mplsPath, 125e6, false)
		f.advanceTime(7 * time.Second)
		assertNear(t, queueFields+": queue delay", f.states[eastTrunkOut].QueueDelay, expected.QueueDelay, delayResolution)
		assertNear(t, queueFields+": loss", f.states[eastTrunkOut].OverflowLoss, expected.OverflowLoss, 1e-9)
	}
}

func TestElasticFlowsGetWhatForeignLoadLeaves(t *testing.T) {
	f := newFixture(t)
	f.addFault("{action: degrade, trunk: {region: east, carrier: mpls}, foreign_load: 60%}")
	f.dynamics.AddFlowLoad(east, mplsPath, 90e6, true)
	f.advanceTime(time.Second)
	_, westTrunkIn := f.TrunkLinks(f.topology.TrunkIndex(1, 0))
	assertNear(t, "load past the bottleneck", f.states[westTrunkIn].Load, 40e6, 0.1e6)
}

func TestCapacityVariationSpansItsDepth(t *testing.T) {
	f := newTrunkFixture(t, "capacity_variation: {depth: 50%, period: 500ms}")
	f.dynamics.AddFlowLoad(east, mplsPath, 75e6, false)
	const sampleCount = 5000
	overloadedCount := 0
	for range sampleCount {
		f.advanceTime(SampleInterval)
		assertNear(t, "capacity", f.dynamics.Capacity(eastTrunkOut), 75e6, 25e6)
		if f.states[eastTrunkOut].Overloaded {
			overloadedCount++
		}
	}
	assertNear(t, "share of time above capacity", float64(overloadedCount)/sampleCount, 0.5, 0.07)
}

func TestDelayVariationIsCorrelatedAndIndependentOfLoad(t *testing.T) {
	const queueFields, sampleCount = "buffer: 0ms, delay_variation: {mean: 10ms, period: 1s}", 20_000
	idle, loaded := newTrunkFixture(t, queueFields), newTrunkFixture(t, queueFields)
	loaded.dynamics.AddFlowLoad(east, mplsPath, 50e6, false)
	var delays []time.Duration
	var sum time.Duration
	for range sampleCount {
		idle.advanceTime(SampleInterval)
		loaded.advanceTime(SampleInterval)
		delay := idle.states[eastTrunkOut].QueueDelay
		assertNear(t, "delay under load", loaded.states[eastTrunkOut].QueueDelay, delay, 2*delayResolution)
		delays, sum = append(delays, delay), sum+delay
	}
	assertNear(t, "mean delay", sum/sampleCount, 10*time.Millisecond, 1500*time.Microsecond)
	assertNear(t, "changes per sample", float64(len(slices.Compact(delays)))/sampleCount, 1-math.Exp(-0.1), 0.01)
}

func TestDrawnDelaysAgreeWithTheTrueQuality(t *testing.T) {
	const sampleCount, stddev = 400_000, float64(4 * time.Millisecond)
	for shape, expectedOutlierShare := range map[float64]float64{0: 0, 0.5: 0.0022, 1: 0.0058} {
		quality := OneWayQuality{Delay: 30 * time.Millisecond, Variance: stddev * stddev, TailWeight: shape * stddev * stddev}
		random := (&scenario.Scenario{}).NewRandom("test", 0)
		var sum, differenceSum, previous time.Duration
		outlierCount := 0
		for range sampleCount {
			delay := quality.DrawDelay(random)
			sum, differenceSum, previous = sum+delay, differenceSum+(delay-previous).Abs(), delay
			if float64(delay-quality.Delay) > 5*stddev {
				outlierCount++
			}
		}
		assertNear(t, "mean delay", sum/sampleCount, quality.Delay, 30*time.Microsecond)
		assertNear(t, "jitter", differenceSum/sampleCount, quality.Jitter(), 40*time.Microsecond)
		assertNear(t, "share beyond 5 standard deviations", float64(outlierCount)/sampleCount, expectedOutlierShare, 0.0005)
	}
}

func TestUplinkHasTrueCapacityAndJitterTail(t *testing.T) {
	s, err := scenario.Parse("test.yaml", []byte(`extends: veltora
sites: []
services: []
traffic: []
replicas: [northeast-1, southeast-1, midwest-1, britain-1, europe-1]
profiles:
  - {name: only, uplinks: [{carrier: mpls, capacity: 20Mbit, true_capacity: {in: 300Mbit}, jitter: 1ms, jitter_tail: 0.8}]}
`), scenario.Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	network := NewNetwork(s.Topology)
	out, in := network.UplinkLinks(scenario.UplinkID{Site: 1})
	assertNear(t, "outbound capacity", network.Capacity(out), 20e6, 0)
	assertNear(t, "inbound capacity", network.Capacity(in), 300e6, 0)
	assertNear(t, "tail shape", network.MeasureOneWay(1, mesh.Path{Site: 2}, EmptyQueues).getTailShape(), 0.8, 1e-9)
}

func TestPeeringCarriesOnlyTrafficBetweenItsCarriers(t *testing.T) {
	f := newScenarioFixture(t, underlaytest.NewExtendedScenario(t, "peerings: [{between: [isp, lte], capacity: 10Mbit}]"))
	f.addFault("{action: fail, peering: {between: [lte, isp]}, direction: out}")
	for path, expectedDelivery := range map[mesh.Path]bool{
		{Site: west, Local: lte, Remote: isp}:   false,
		{Site: branch, Local: lte, Remote: isp}: false,
		{Site: west, Local: isp, Remote: lte}:   true,
		{Site: west, Local: lte, Remote: lte}:   true,
	} {
		if delivers := f.MeasureOneWay(east, path, EmptyQueues).Delivery > 0; delivers != expectedDelivery {
			t.Errorf("path %+v: delivery %t, expected %t", path, delivers, expectedDelivery)
		}
	}
	f.dynamics.AddFlowLoad(east, mesh.Path{Site: west, Local: isp, Remote: lte}, 10e6, false)
	f.dynamics.AddFlowLoad(north, mesh.Path{Site: branch, Local: isp, Remote: lte}, 10e6, false)
	f.advanceTime(time.Second)
	assertNear(t, "loss of the shared peering", f.states[f.firstPeeringLink].OverflowLoss, 0.5, 1e-9)
}
