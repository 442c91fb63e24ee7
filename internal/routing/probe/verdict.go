package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// This file bounds the time of StateFailed on a path in use: P5 sets the earliest, and the 3 s of a failover the latest.
const (
	// sparseFailureSilence replaces failureSilence on a path without critical flows, whose packets are far enough apart for a deep buffer to fill.
	sparseFailureSilence = 2400 * time.Millisecond
	// maxVerdictDelay is the time from the earliest possible onset of a failure to its verdict. It leaves time for the commit.
	maxVerdictDelay = mesh.MaxFailoverTime - 100*time.Millisecond
	// minVerdictPause is the shortest pause of the gateway that delays a verdict. A shorter one resembles the gap between two probes.
	minVerdictPause = 250 * time.Millisecond
	// verdictMargin is by how much a verdict precedes its deadline unless a queue has shown, because a failure makes the gateway busy.
	verdictMargin = 100 * time.Millisecond
)

// getMinFailureTime returns until when a queue could explain the running test. A deep buffer can fill between
// any two packets, which is no failure (P5), so the verdict waits for as long as a failover within 3 s allows.
func (m *Monitor) getMinFailureTime(now mesh.Time) mesh.Time {
	silenceEndTime := m.getOnsetTime().Add(sparseFailureSilence)
	switch {
	case m.hasRoundTripGrown():
		return m.getVerdictDeadline(now)
	case m.lastRoundTripTime <= m.shard.resumeTime, m.measureRecentPause() > 0: // No packet could show a queue that filled meanwhile.
		return m.getVerdictDeadline(now).Add(-verdictMargin)
	case m.EarlierOnsetTime() != 0: // That outage ended without a longer round trip, so it lost packets.
		return m.getDeliveryTime().Add(failureSilence)
	case m.isCritical(), m.test.silenceTime != 0 && m.data.wasDense(m.test.silenceTime):
		silenceEndTime = m.getDeliveryTime().Add(failureSilence)
	}
	// Packets that arrive after the miss may have been queued since before a failure.
	onsetTime := max(min(m.getDeliveryTime(), m.suspicionTime.Add(-m.Timeout(now))), m.demand.firstUseTime)
	return max(silenceEndTime, onsetTime.Add(maxVerdictDelay-verdictMargin))
}

// measureRecentPause returns the part of the gateway's latest short pause that followed the onset. A failover's count excludes it.
func (m *Monitor) measureRecentPause() time.Duration {
	return max(0, min(m.shard.pauseDuration, m.shard.pauseEndTime.Sub(m.getOnsetTime())))
}

// hasRoundTripGrown reports whether a queue may have been filling when the running test began.
func (m *Monitor) hasRoundTripGrown() bool { return m.suspicionTime.Sub(m.growthTime) < failureSilence }

// getVerdictDeadline returns when the flows on the path need the result of the running test. A slow
// path shows its failure a round trip late, and the silence that P5 demands may then exceed maxVerdictDelay.
func (m *Monitor) getVerdictDeadline(now mesh.Time) mesh.Time {
	if onsetTime := m.EarlierOnsetTime(); onsetTime > m.shard.resumeTime {
		return onsetTime.Add(maxVerdictDelay)
	}
	onsetTime := max(m.getOnsetTime().Add(m.measureRecentPause()), m.shard.resumeTime)
	silenceTime := m.getDeliveryTime().Add(m.roundTrip + inUseInterval)
	// One failure does not stop the two directions one after the other. Two queues do, and so does a relay
	// that releases the packets of a pause onto a path that is down already.
	isRelayPause := m.Path.IsRelayed() && m.state >= StateDown && m.outageStartTime < m.inbound.arrivalTime
	dueTime := m.inbound.arrivalTime.Add(m.announcedInterval)
	if m.hasRoundTripGrown() && !isRelayPause && m.inbound.arrivalTime > m.test.startTime && now.Sub(dueTime) > m.getDelayMargin(now) {
		silenceTime = max(silenceTime, dueTime)
	}
	return max(onsetTime.Add(maxVerdictDelay), silenceTime.Add(failureSilence))
}

// getOnsetTime returns the earliest time since which the flows on the path may have been without delivery.
func (m *Monitor) getOnsetTime() mesh.Time { return max(m.getDeliveryTime(), m.demand.firstUseTime) }

// EarlierOnsetTime returns the onset of a recent outage that may continue, or 0. The peer holds its echo until
// one gets through, so an outage that only changes its direction seems to end. But no later round trip completes.
func (m *Monitor) EarlierOnsetTime() mesh.Time {
	if m.lastRoundTripTime < m.outageEndTime && !m.hasRoundTripGrown() && m.suspicionTime.Sub(m.outageOnsetTime) < maxVerdictDelay {
		return m.outageOnsetTime
	}
	return 0
}

// getDeliveryTime returns until when the direction that the running test suspects is known to have delivered probes or data.
func (m *Monitor) getDeliveryTime() mesh.Time {
	arrivalTime := m.inbound.arrivalTime
	// A peer that hears nothing stops probing, or never starts. Its data then says nothing about the suspected direction.
	if m.data != nil && m.announcedInterval != 0 && m.data.advanceTime.Sub(arrivalTime) < MaxIdleProbeInterval {
		arrivalTime = max(arrivalTime, m.data.advanceTime)
	}
	if m.inbound.arrivalTime >= m.test.startTime { // The probes that still arrive tell whether any packet has reached the peer.
		// A relay that resumes from a pause has held that probe for longer than the next.
		arrivalTime = m.progressTime.Add(min(0, m.roundTrip-m.progressRoundTrip))
	}
	return max(m.lastRoundTripTime, arrivalTime.Add(-m.roundTrip))
}
