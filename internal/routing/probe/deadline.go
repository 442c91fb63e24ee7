package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Until a late packet arrives, a queue that filled between two packets looks like a failure, and it is none (P5). So a silent path
// fails as late as a failover allows. This file decides when that is. Every wait in a failover counts back from that deadline.
const (
	// failureSilence is the time without a possible round trip that no timeout can tell from loss (P5).
	failureSilence = 1100 * time.Millisecond
	// minSubtractedPause is the shortest pause of the gateway that delays the deadline. A shorter one resembles the gap between two probes.
	minSubtractedPause = 250 * time.Millisecond
)

// FailureDeadline returns when the path has failed, unless it answers before. It has no meaning while no packet is missing.
//
// That is mesh.FailureTimeout after the earliest time at which the silence may have begun, less the time that the gateway needs for
// its moves. But it is never before a rise in delay of failureSilence would have shown, which a slow path needs longer for.
func (m *Monitor) FailureDeadline() mesh.Time {
	onsetTime, deliveryTime := m.getOnsetTime(), m.getDeliveryTime()
	if m.hasUnconfirmedRecovery() {
		deliveryTime = onsetTime
	}
	if m.roundTrip > failureSilence { // A restart of the peer loses all that is in flight, which looks like a failure for a round trip.
		deliveryTime = max(deliveryTime, m.Peer.RestartTime())
	}
	pause := max(0, min(m.shard.pauseDuration, m.shard.pauseEndTime.Sub(onsetTime)))
	// The round trip counts from the last delivery and not from the first use, when it may be long outdated.
	silenceTime := max(onsetTime, max(deliveryTime, m.shard.resumeTime).Add(m.roundTrip)).Add(inUseInterval)
	return max(onsetTime.Add(mesh.FailureTimeout+pause-m.shard.moveDuration), silenceTime.Add(failureSilence))
}

// HasStreamFailed reports whether a dense data stream has stopped on the path for so long that flows within their dwell time
// may leave it before its deadline. A queue that fills between two packets of such a stream then drops most of them, which is a failure too (P5).
func (m *Monitor) HasStreamFailed(now mesh.Time) bool {
	if m.state != StateDown || !m.isTesting() || !m.hadDenseStream() {
		return false
	}
	timeout := m.Timeout(now)
	return now >= m.verdict.getFailureTime(limits{timeout: timeout, deadline: m.getStreamFailureTime(timeout)})
}

// IsInboundSilent reports whether no packet has arrived since the present suspicion. Otherwise a
// queue in each direction may have delayed the round trips, and their two gaps are no failure (P5).
func (m *Monitor) IsInboundSilent() bool {
	return m.inbound.arrivalTime < m.suspicionTime && (m.data == nil || m.data.arrivalTime < m.suspicionTime)
}

// hadDenseStream reports whether data arrived densely until the present suspicion, with no sign of a queue.
func (m *Monitor) hadDenseStream() bool {
	return m.data.isActive(m.suspicionTime) && m.data.showsMisses && m.data.getSilenceLimit() < probeIntervals[RateFast] && !m.hasRoundTripGrown()
}

// getStreamFailureTime returns when both the data and the running test have shown the silence that P5 calls a failure.
func (m *Monitor) getStreamFailureTime(timeout time.Duration) mesh.Time {
	return max(m.test.startTime.Add(timeout), m.getDeliveryTime().Add(m.roundTrip+probeIntervals[RateFast])).Add(failureSilence)
}

// hasRoundTripGrown reports whether a queue may have been filling when the present suspicion began.
func (m *Monitor) hasRoundTripGrown() bool { return m.suspicionTime.Sub(m.growthTime) < failureSilence }

// SetMoveDuration sets the time that the gateway needs to move all of its flows, which may share a failed uplink.
func (p *Prober) SetMoveDuration(duration time.Duration) {
	for _, shard := range p.shards {
		shard.moveDuration = duration
	}
}

// getOnsetTime returns the earliest time since which the flows on the path may have been without delivery while the gateway ran.
func (m *Monitor) getOnsetTime() mesh.Time {
	// Packets that arrive after the miss may have been queued since before a failure.
	onsetTime := max(m.lastRoundTripTime, min(m.getDeliveryTime(), m.suspicionTime))
	if m.hasUnconfirmedRecovery() {
		onsetTime = m.outageOnsetTime
	}
	useTime := m.demand.firstUseTime
	if m.lastRoundTripTime == 0 && useTime.Sub(m.shard.resumeTime) < failureSilence {
		useTime = 0 // Flows that return after a reboot have been on the path since the start.
	}
	return max(onsetTime, useTime, m.shard.resumeTime)
}

// getDeliveryTime returns the send time of the last probe or data packet that is known to have crossed the suspected direction.
func (m *Monitor) getDeliveryTime() mesh.Time {
	arrivalTime := m.inbound.arrivalTime
	if arrivalTime >= m.suspicionTime { // Probes still arrive, and their counts tell whether any packet has reached the peer.
		return max(m.lastRoundTripTime, m.outboundDeliveryTime)
	}
	// A peer that hears nothing stops probing, or never starts. Its data then says nothing about the suspected direction.
	if m.data != nil && m.announcedInterval != 0 && m.data.advanceTime.Sub(arrivalTime) < MaxIdleProbeInterval {
		arrivalTime = max(arrivalTime, m.data.advanceTime)
	}
	return max(m.lastRoundTripTime, arrivalTime.Add(-m.roundTrip))
}

// hasUnconfirmedRecovery reports whether the previous outage may continue, so that its onset still counts.
//
// The peer holds its echo until one gets through, so an outage that only changes its direction seems to end, although no round trip
// that begins afterwards completes. An outage that ended with a longer round trip was a queue instead, and has lost nothing.
func (m *Monitor) hasUnconfirmedRecovery() bool {
	return m.lastRoundTripTime < m.outageEndTime && !m.hasRoundTripGrown() && m.suspicionTime.Sub(m.outageOnsetTime) < mesh.MaxFailoverTime
}
