package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// This file bounds the time of StateFailed on a path in use: P5 sets the earliest, and the 3 s of a failover the latest.
const (
	// sparseFailureSilence replaces failureSilence on a path without critical flows. A deep buffer can fill between two of its
	// packets, which is no failure (P5).
	sparseFailureSilence = 2400 * time.Millisecond
	// maxVerdictDelay is the time from the earliest possible onset of a failure to its verdict. It leaves time for the commit.
	maxVerdictDelay = mesh.MaxFailoverTime - 100*time.Millisecond
	// minVerdictPause is the shortest pause of the gateway that delays a verdict. A shorter one resembles the gap between two probes.
	minVerdictPause = 250 * time.Millisecond
	// resumeMargin is by how much a verdict after a pause or a start precedes its deadline, because the gateway is busy then.
	resumeMargin = 100 * time.Millisecond
	// maxQueuedSilence is the time from the earliest possible onset of a failure to QueueEndTime. A failure makes the gateway busy too.
	maxQueuedSilence = maxVerdictDelay - resumeMargin
)

// getMinFailureTime returns until when a queue could explain the running test.
func (m *Monitor) getMinFailureTime(now mesh.Time) mesh.Time {
	switch {
	case m.hasFailedInOutage(): // The test only renews that verdict.
		return m.failureTime
	case m.hasRoundTripGrown():
		return m.getVerdictDeadline(now)
	case m.lastRoundTripTime <= m.shard.resumeTime, m.measureRecentPause() > 0: // No packet could show a queue that filled meanwhile.
		return m.getVerdictDeadline(now).Add(-resumeMargin)
	case m.isCritical(), m.test.silenceTime != 0 && m.data.wasDense(m.test.silenceTime), m.EarlierOnsetTime() != 0:
		return m.getDeliveryTime().Add(failureSilence)
	}
	return m.getOnsetTime().Add(sparseFailureSilence)
}

// hasFailedInOutage reports whether the present outage has had a verdict, and no queue or pause has cast doubt on it since.
func (m *Monitor) hasFailedInOutage() bool {
	return m.state >= StateDown && m.failureTime >= m.outageStartTime && m.failureTime > max(m.growthTime, m.shard.resumeTime, m.shard.pauseEndTime)
}

// QueueEndTime returns until when a queue that filled between two packets may explain StateFailed, or 0.
// Such a queue is no failure (P5), so flows that can still leave in time afterwards keep their dwell time until then.
func (m *Monitor) QueueEndTime() mesh.Time { return m.queueEndTime }

// computeQueueEndTime returns QueueEndTime for the running test.
func (m *Monitor) computeQueueEndTime(now mesh.Time) mesh.Time {
	if m.EarlierOnsetTime() != 0 { // That outage ended without a longer round trip, so it lost packets.
		return 0
	}
	// Packets that arrive after the miss may have been queued since before a failure.
	return max(min(m.getDeliveryTime(), m.suspicionTime.Add(-m.Timeout(now))), m.demand.firstUseTime).Add(maxQueuedSilence)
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

// TwoWayDeliveryTime returns until when both directions are known to have delivered packets. The
// peer's counts show that even while an overflowing queue takes every probe on its way there.
func (m *Monitor) TwoWayDeliveryTime() mesh.Time {
	if m.progressTime == 0 {
		return 0
	}
	return m.progressTime.Add(-max(m.roundTrip, m.progressRoundTrip))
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
