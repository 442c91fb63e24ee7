package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestFailureDeadline(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify   func(m *Monitor)
		expected time.Duration // after startTime
	}{
		"silence": {func(*Monitor) {}, 2800 * time.Millisecond},
		"slow path": {func(m *Monitor) {
			m.roundTrip, m.inbound.arrivalTime, m.suspicionTime = 2*time.Second, startTime.Add(2*time.Second), startTime.Add(3*time.Second)
		}, 3600 * time.Millisecond},
		"recent first use": {func(m *Monitor) { m.demand.firstUseTime = startTime.Add(time.Second) }, 3800 * time.Millisecond},
		"long pause":       {func(m *Monitor) { m.shard.resumeTime = startTime.Add(5 * time.Second) }, 7800 * time.Millisecond},
		"first use of a dead path whose last round trip was long": {func(m *Monitor) {
			m.roundTrip, m.demand.firstUseTime = 8*time.Second, startTime.Add(10*time.Second)
		}, 12800 * time.Millisecond},
		"short pause": {func(m *Monitor) {
			m.shard.pauseEndTime, m.shard.pauseDuration = startTime.Add(2*time.Second), 700*time.Millisecond
		}, 3500 * time.Millisecond},
		"short pause before the onset": {func(m *Monitor) {
			m.shard.pauseEndTime, m.shard.pauseDuration = startTime, 700*time.Millisecond
		}, 2800 * time.Millisecond},
		"many flows":     {func(m *Monitor) { m.shard.moveDuration = 800 * time.Millisecond }, 2 * time.Second},
		"too many flows": {func(m *Monitor) { m.shard.moveDuration = time.Minute }, inUseInterval + 20*time.Millisecond + promisedSilence},
		"data that arrived until the miss": {func(m *Monitor) {
			m.data = &dataState{advanceTime: startTime.Add(420 * time.Millisecond)}
		}, 3200 * time.Millisecond},
		"data that was queued until long after the miss": {func(m *Monitor) {
			m.data = &dataState{advanceTime: startTime.Add(2 * time.Second)}
		}, 3600 * time.Millisecond},
		"outage that only changed its direction": {func(m *Monitor) {
			m.outageOnsetTime, m.outageEndTime = startTime.Add(-2*time.Second), startTime.Add(20*time.Millisecond)
		}, 800 * time.Millisecond},
		"outage that was a queue": {func(m *Monitor) {
			m.outageOnsetTime, m.outageEndTime, m.growthTime = startTime.Add(-2*time.Second), startTime.Add(20*time.Millisecond), startTime
		}, 2800 * time.Millisecond},
	} {
		monitor := &Monitor{shard: &Shard{}, roundTrip: 20 * time.Millisecond, announcedInterval: inUseInterval}
		monitor.lastRoundTripTime, monitor.inbound.arrivalTime = startTime, startTime.Add(monitor.roundTrip)
		monitor.suspicionTime = startTime.Add(550 * time.Millisecond)
		testCase.modify(monitor)
		if delay := monitor.FailureDeadline().Sub(startTime); delay != testCase.expected {
			t.Errorf("%s: deadline %v after the last round trip, expected %v", name, delay, testCase.expected)
		}
	}
}

// Flows have moved to an idle path that then failed outbound. The peer sends their data on it, but was never asked for probes.
func TestDataOfPeerThatAnnouncedNoProbeDoesNotDelayVerdict(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	monitor := &Monitor{shard: &Shard{}, roundTrip: roundTrip, data: &dataState{advanceTime: startTime.Add(2 * time.Second)}}
	monitor.lastRoundTripTime, monitor.inbound.arrivalTime = startTime, startTime.Add(roundTrip)
	monitor.suspicionTime, monitor.test.startTime = startTime.Add(2*roundTrip), startTime.Add(2*roundTrip)
	if delay := monitor.FailureDeadline().Sub(startTime); delay != mesh.FailureTimeout {
		t.Errorf("deadline %v after the last round trip, expected %v", delay, mesh.FailureTimeout)
	}
}

// A relay pauses, and the path fails before it releases two probes of the peer at once.
func TestProbesThatRelayHeldDoNotDelayVerdict(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	shard := f.receiver.prober
	monitor := shard.Monitors()[0]
	shard.SetDataPlane(nil)
	pauseTime, echo, sequenceNumber := f.now, monitor.outbound.echo, monitor.inbound.sequenceNumber
	echoTime, releaseTime := monitor.lastEchoTime, pauseTime.Add(500*time.Millisecond)
	shard.Test(pauseTime.Add(200*time.Millisecond), monitor)
	for index, heldDuration := range []time.Duration{450 * time.Millisecond, 200 * time.Millisecond} {
		echo.PacketCount, echo.HoldTime = echo.PacketCount+1, releaseTime.Sub(echoTime)-heldDuration
		shard.handleProbe(releaseTime, releaseTime, monitor, &wire.Probe{
			SequenceNumber: sequenceNumber + uint16(index) + 1, SendTime: monitor.inbound.sendTime + 1, NextInterval: inUseInterval, Echo: echo,
		})
	}
	if delay := monitor.FailureDeadline().Sub(pauseTime); delay > mesh.MaxFailoverTime {
		t.Errorf("deadline %v after the pause began, expected at most %v", delay, mesh.MaxFailoverTime)
	}
}

// The kernel's report has failed the path long before its deadline, and a test renews that verdict.
func TestRenewedVerdictDoesNotWaitAgain(t *testing.T) {
	monitor := &Monitor{shard: &Shard{}, Peer: &Peer{}, roundTrip: 20 * time.Millisecond, demand: demand{flowRate: RateFast}}
	monitor.state, monitor.lastRoundTripTime, monitor.verdict.expiryTime = StateDown, startTime, startTime.Add(1500*time.Millisecond)
	monitor.suspicionTime, monitor.inbound.arrivalTime = startTime.Add(100*time.Millisecond), startTime.Add(1500*time.Millisecond)
	now := startTime.Add(1600 * time.Millisecond)
	monitor.test.startTime = now
	if delay := monitor.shard.getLimits(now, monitor).deadline.Sub(now); delay > 0 {
		t.Errorf("the renewal waits for %v, expected 0", delay)
	}
}

func TestRoundTripBetweenTwoOutagesSeparatesThem(t *testing.T) {
	shard := &Shard{options: Options{OnStateChange: func(mesh.Time, *Monitor) {}}}
	firstEndTime := startTime.Add(time.Second)
	monitor := &Monitor{shard: shard, Peer: &Peer{}, outageOnsetTime: startTime, outageEndTime: firstEndTime}
	monitor.outageStartTime = firstEndTime.Add(400 * time.Millisecond)
	monitor.state, monitor.lastRoundTripTime, monitor.suspicionTime = StateAlive, monitor.outageStartTime, monitor.outageStartTime
	shard.handleTransition(startTime.Add(2*time.Second), monitor, StateDown)
	if onsetTime := monitor.getOnsetTime(); onsetTime != firstEndTime {
		t.Errorf("onset %v, expected the end of the first outage at %v", onsetTime, firstEndTime)
	}
}

func TestDenseStreamFailsBeforeTheDeadline(t *testing.T) {
	for packetCount, expected := range map[uint32]time.Duration{packetsPerTick: 1400 * time.Millisecond, 0: mesh.FailureTimeout} {
		f := newTunnelFixture(t, mesh.DataCounters{})
		for range 3 * time.Second / tickInterval {
			f.runTick(packetCount, packetCount)
		}
		monitor, failureTime := f.receiver.monitor, f.now
		f.sender.isLinkDown = true
		for !monitor.HasStreamFailed(f.now) && !monitor.HasFailed(f.now) && f.now.Sub(failureTime) < mesh.MaxFailoverTime {
			f.runTick(0, 0)
		}
		if delay := f.now.Sub(failureTime); delay < max(promisedSilence, expected-250*time.Millisecond) || delay > expected+tickInterval {
			t.Errorf("%d packets in a tick: failure after %v, expected about %v", packetCount, delay, expected)
		}
	}
}

// The sender's probes and data gain delay at once, so nothing arrives for that long. P5 calls that no failure.
func TestStepInDelayDoesNotFailADenseStream(t *testing.T) {
	const step = promisedSilence - tickInterval
	f := newTunnelFixture(t, mesh.DataCounters{})
	stepTime := f.now
	for f.now.Sub(stepTime) < mesh.MaxFailoverTime {
		packetCount := uint32(0)
		if f.now.Sub(stepTime) >= step {
			packetCount = packetsPerTick
		}
		f.sender.addedDelay = step
		f.runTick(packetCount, packetCount)
		if monitor := f.receiver.monitor; monitor.HasStreamFailed(f.now) || monitor.HasFailed(f.now) {
			t.Fatalf("the path has failed %v after a step in delay of %v", f.now.Sub(stepTime), step)
		}
	}
	if f.missCount == 0 {
		t.Error("the step caused no miss")
	}
}
