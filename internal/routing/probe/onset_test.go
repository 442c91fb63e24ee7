package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Flows have moved to an idle path that then failed outbound. The peer sends their data on it, but was never asked for probes.
func TestDataOfPeerThatAnnouncedNoProbeDoesNotDelayVerdict(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	monitor := &Monitor{shard: &Shard{}, roundTrip: roundTrip, data: &dataState{advanceTime: startTime.Add(2 * time.Second)}}
	monitor.lastRoundTripTime, monitor.inbound.arrivalTime = startTime, startTime.Add(roundTrip)
	monitor.suspicionTime, monitor.test.startTime = startTime.Add(2*roundTrip), startTime.Add(2*roundTrip)
	if delay := monitor.getVerdictDeadline(monitor.data.advanceTime).Sub(startTime); delay != maxVerdictDelay {
		t.Errorf("deadline %v after the last round trip, expected %v", delay, maxVerdictDelay)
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
	if delay := monitor.getVerdictDeadline(releaseTime).Sub(pauseTime); delay > mesh.MaxFailoverTime {
		t.Errorf("deadline %v after the pause began, expected at most %v", delay, mesh.MaxFailoverTime)
	}
}

// The path fails outbound and gets its verdict. Probes arrive until the inbound direction fails too, and then a test renews the verdict.
func TestRenewedVerdictDoesNotWaitAgain(t *testing.T) {
	monitor := &Monitor{shard: &Shard{}, roundTrip: 20 * time.Millisecond, outageStartTime: startTime.Add(300 * time.Millisecond)}
	monitor.state, monitor.lastRoundTripTime, monitor.failureTime = StateDown, startTime, startTime.Add(1200*time.Millisecond)
	monitor.suspicionTime, monitor.inbound.arrivalTime = startTime.Add(100*time.Millisecond), startTime.Add(1500*time.Millisecond)
	now := startTime.Add(2400 * time.Millisecond)
	monitor.test.startTime, monitor.test.outageTime = now, monitor.suspicionTime
	if delay := monitor.getMinFailureTime(now).Sub(startTime); delay > maxVerdictDelay {
		t.Errorf("verdict %v after the last round trip, expected at most %v", delay, maxVerdictDelay)
	}
}

func TestRoundTripBetweenTwoOutagesSeparatesThem(t *testing.T) {
	shard := &Shard{options: Options{OnStateChange: func(mesh.Time, *Monitor) {}}}
	firstEndTime := startTime.Add(time.Second)
	monitor := &Monitor{shard: shard, Peer: &Peer{}, outageOnsetTime: startTime, outageEndTime: firstEndTime}
	monitor.outageStartTime = firstEndTime.Add(400 * time.Millisecond)
	monitor.state, monitor.lastRoundTripTime, monitor.suspicionTime = StateAlive, monitor.outageStartTime, monitor.outageStartTime
	shard.handleTransition(startTime.Add(2*time.Second), monitor, StateDown)
	if onsetTime := monitor.EarlierOnsetTime(); onsetTime != firstEndTime {
		t.Errorf("onset %v, expected the end of the first outage at %v", onsetTime, firstEndTime)
	}
}
