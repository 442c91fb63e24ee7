package underlay

import (
	"strconv"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// eastTrunkOut is the 100 Mbit/s MPLS trunk out of the east.
const eastTrunkOut LinkID = 0

func TestQueueDelayBelowCapacity(t *testing.T) {
	f := newFixture(t)
	f.dynamics.AddFlowLoad(east, mesh.Path{Site: west}, 90e6, false)
	f.advanceTime(time.Second)
	assertNear(t, "queue delay", f.states[eastTrunkOut].QueueDelay, 4500*time.Microsecond, 1)
	quality := f.MeasurePath(east, mesh.Path{Site: west}, CurrentQueues)
	assertNear(t, "forward delay over two trunks and two uplinks", quality.Forward.Delay, 31178*time.Microsecond, time.Microsecond)
	assertNear(t, "reverse delay", quality.Reverse.Delay, 22*time.Millisecond, 0)
	assertNear(t, "loss", quality.Loss(), 0, 0)
	assertNear(t, "latency with empty queues", f.MeasurePath(east, mesh.Path{Site: west}, EmptyQueues).Latency(), 44*time.Millisecond, 0)
}

func TestBacklogFillsOverflowsAndDrains(t *testing.T) {
	f := newFixture(t)
	assertQueue := func(elapsedTime, expectedDelay time.Duration, expectedLoss float64) {
		t.Helper()
		f.advanceTime(elapsedTime)
		assertNear(t, "queue delay", f.states[eastTrunkOut].QueueDelay, expectedDelay, delayResolution)
		assertNear(t, "overflow loss", f.states[eastTrunkOut].OverflowLoss, expectedLoss, 1e-9)
	}
	f.dynamics.AddFlowLoad(east, mesh.Path{Site: west}, 125e6, false)
	assertQueue(200*time.Millisecond, 60*time.Millisecond, 0)
	assertQueue(time.Second, 110*time.Millisecond, 0.2)
	f.dynamics.AddFlowLoad(east, mesh.Path{Site: west}, -125e6, false)
	assertQueue(30*time.Millisecond, 70*time.Millisecond, 0)
	assertQueue(70*time.Millisecond, 0, 0)
}

func TestCapacityFaultOverloadsSteadyLink(t *testing.T) {
	for _, target := range []string{"uplinks: {name: east}", "core: {between: [east, west]}"} {
		f, path := newFixture(t), mesh.Path{Site: west}
		f.dynamics.AddFlowLoad(east, path, 20e6, false)
		f.advanceTime(time.Second)
		event := f.addFault("{action: degrade, capacity: 10Mbit, " + target + "}")
		f.advanceTime(time.Second)
		assertNear(t, target+": loss", f.MeasurePath(east, path, CurrentQueues).Loss(), 0.5, 1e-9)
		f.SetFault(event, false)
		f.advanceTime(StepInterval)
		assertNear(t, target+": loss after the fault", f.MeasurePath(east, path, CurrentQueues).Loss(), 0, 0)
	}
}

func TestControlPacketsCountAsLoad(t *testing.T) {
	f := newFixture(t)
	transmitter, random := NewTransmitter(f.Network), f.scenario.NewRandom("packets", 0)
	for range 500 {
		transmitter.Transmit(random, Tunnel{From: scenario.UplinkID{Site: east}, To: scenario.UplinkID{Site: west}}, 1000-HeaderSize)
	}
	f.dynamics.AddControlBytes(transmitter.DrainBytes(nil))
	f.advanceTime(SampleInterval)
	assertNear(t, "load", f.states[eastTrunkOut].Load, 40e6, 1)
	f.dynamics.AddControlBytes(transmitter.DrainBytes(nil))
	f.advanceTime(SampleInterval)
	assertNear(t, "load of the next interval", f.states[eastTrunkOut].Load, 0, 0)
}

func TestElasticFlowsKeepOnlyTheirBottleneckFull(t *testing.T) {
	f, path := newFixture(t), mesh.Path{Site: west}
	f.addFault("{action: degrade, uplinks: {name: east-1}, capacity: 9.9Mbit}")
	f.dynamics.AddFlowLoad(branch, path, 500e6, true)
	f.advanceTime(time.Second)
	uplink, _ := f.UplinkLinks(scenario.UplinkID{Site: branch})
	assertNear(t, "uplink queue delay", f.states[uplink].QueueDelay, 110*time.Millisecond, 0)
	assertNear(t, "path loss", f.MeasurePath(branch, path, CurrentQueues).Loss(), minElasticLoss, lossResolution)
	assertNear(t, "trunk load", f.states[eastTrunkOut].Load, 9.9e6, 10)

	// A second elastic flow takes what the first flow and an inelastic one leave of the trunk.
	f.dynamics.AddFlowLoad(east, path, 30e6, false)
	f.dynamics.AddFlowLoad(east, mesh.Path{Site: north}, 500e6, true)
	f.advanceTime(time.Second)
	_, northTrunkIn := f.TrunkLinks(f.topology.TrunkIndex(2, 0))
	assertNear(t, "trunk loss", f.states[eastTrunkOut].OverflowLoss, minElasticLoss, lossResolution)
	assertNear(t, "rate of the second flow", f.states[northTrunkIn].Load, 60.1e6, 1000)
	assertNear(t, "backoff at the uplink", f.states[uplink].ElasticBackoff, 0.98, backoffResolution)
	assertNear(t, "backoff at the trunk", f.states[eastTrunkOut].ElasticBackoff, 1-60.1/500, backoffResolution)
	assertNear(t, "backoff after the bottleneck", f.states[northTrunkIn].ElasticBackoff, 0, 0)

	f.dynamics.AddFlowLoad(branch, path, -500e6, true)
	f.advanceTime(time.Second)
	assertNear(t, "uplink queue delay without the flow", f.states[uplink].QueueDelay, 0, 0)
}

func TestElasticLossGrowsWithTheFlowCount(t *testing.T) {
	// With a round trip of 44 ms and a queue of 100 ms, 10 Mbit/s are 120 segments in flight.
	for flowCount, expectedLoss := range map[int]float64{1: minElasticLoss, 10: 0.0098, 30: 0.06, 1000: 0.1664} {
		f := newFixture(t)
		f.addFault("{action: degrade, trunk: {region: east, carrier: mpls}, capacity: 10Mbit}")
		for range flowCount {
			f.dynamics.AddFlowLoad(east, mplsPath, 50e6, true)
		}
		f.advanceTime(time.Second)
		assertNear(t, "loss with "+strconv.Itoa(flowCount)+" flows", f.states[eastTrunkOut].OverflowLoss, expectedLoss, lossResolution)
	}
}

func TestLossBurstsHaveTheMeanLossAndLength(t *testing.T) {
	f := newFixture(t)
	f.addFault("{action: degrade, uplinks: {name: east, carrier: mpls}, direction: out, loss: 20%, loss_burst: 200ms}")
	var outageTime, outageCount time.Duration
	wasOutage := false
	for f.now < 1000*time.Second {
		f.advanceTime(StepInterval)
		quality := f.MeasurePath(east, mesh.Path{Site: west}, CurrentQueues)
		assertNear(t, "mean loss", quality.Loss(), 0.2, 1e-9)
		isOutage := quality.RoundTripDelivery() == 0
		if isOutage {
			outageTime += StepInterval
		}
		if isOutage && !wasOutage {
			outageCount++
		}
		wasOutage = isOutage
	}
	assertNear(t, "outage fraction", outageTime.Seconds()/f.now.Seconds(), 0.2, 0.025)
	assertNear(t, "mean outage length", outageTime/outageCount, 200*time.Millisecond, 25*time.Millisecond)
}

// BenchmarkSampleInterval measures 100 ms of the full-size network with one elastic flow per site.
func BenchmarkSampleInterval(b *testing.B) {
	f := newVeltoraFixture(b)
	for _, site := range f.topology.Sites {
		f.dynamics.AddFlowLoad(site.ID, mesh.Path{Site: site.Peers[0]}, 20e6, true)
	}
	for b.Loop() {
		f.advanceTime(SampleInterval)
	}
}
