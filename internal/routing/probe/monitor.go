package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// initialTimeout applies until a path's round-trip time is known. It allows for a handshake across an ocean.
	initialTimeout = 300 * time.Millisecond
	// timeoutSampleCount is the number of latest round trips whose range is a path's allowance for jitter.
	timeoutSampleCount = 8
	// maxJitterMargin leaves time for a failover within 3 s. The range would otherwise include a step in delay of many seconds.
	maxJitterMargin = 250 * time.Millisecond
)

// Monitor holds the probe schedule, the samples and the state of one path. Its exported fields are read-only.
type Monitor struct {
	Path mesh.Path
	Attributes
	Peer *Peer

	shard *Shard
	detector
	samples *estimator.Path
	demand  demand
	data    *dataState // nil unless a data plane is set and the path carries flows

	inbound  inboundState
	outbound outboundState

	// These serve timeouts and never decisions, so they may be of any age (P4).
	roundTrip        time.Duration
	recentRoundTrips [timeoutSampleCount]time.Duration // a ring
	roundTripCount   int
	jitterMargin     time.Duration
	growthTime       mesh.Time     // when a round trip last exceeded the previous one by more than a spike
	growthBase       time.Duration // the round trip before that growth began

	index                int // in Shard.monitors
	nextSendTime         mesh.Time
	lastSendTime         mesh.Time
	unacknowledgedTime   mesh.Time     // the send time of a probe that no echo covers yet; 0 if none
	dueTime              mesh.Time     // when the peer's next probe should arrive; mesh.Never if it announced none
	announcedInterval    time.Duration // the NextInterval of the newest probe received
	answerTime           mesh.Time     // see AnswerTime
	lastEchoTime         mesh.Time     // the send time of the newest probe that the peer echoed, however late
	echoArrivalTime      mesh.Time     // when that echo first arrived
	outboundDeliveryTime mesh.Time     // the peer has counted a probe or data packet that was sent after it
	lastTestTime         mesh.Time
	alarmTime            mesh.Time // of the latest Suspicion at either end
	lastReplyTime        mesh.Time
	outageStartTime      mesh.Time // when the state last left StateAlive
	outageOnsetTime      mesh.Time // getOnsetTime at that time
	outageEndTime        mesh.Time
	recoveryTime         mesh.Time // see RecoveryTime
	measuredTime         mesh.Time // see MeasuredTime

	sequenceNumber uint16 // of the latest probe sent
	replyCount     uint8  // see claimReply
	isLossy        bool   // when the latest test began
	isListed       bool   // in Shard.testedMonitors
	isRemoved      bool
}

// MonitorPath returns the monitor of path, which it creates if necessary. It returns nil if the inventory has no such path.
func (p *Shard) MonitorPath(path mesh.Path) *Monitor {
	peer := p.peersByID.Get(path.Site)
	if monitor := peer.findMonitor(path); monitor != nil {
		return monitor
	}
	attributes, ok := p.DescribePath(path)
	if !ok {
		return nil
	}
	if peer == nil {
		peer = &Peer{Site: p.config.Site(path.Site), phase: p.options.Random.Uint32()}
		p.peersByID.Set(path.Site, peer)
		p.peers = append(p.peers, peer)
	}
	monitor := &Monitor{
		Path: path, Attributes: attributes, Peer: peer, samples: p.estimator.NewPath(path, attributes.Topology),
		shard: p, index: len(p.monitors), dueTime: mesh.Never, inbound: newInboundState(),
	}
	monitor.nextSendTime = p.findSendTime(monitor, RateNormal)
	peer.monitors = append(peer.monitors, monitor)
	if !path.IsRelayed() {
		*peer.getTunnelSlot(path) = monitor
	}
	p.monitors, p.workTimes = append(p.monitors, monitor), append(p.workTimes, monitor.nextSendTime)
	return monitor
}

// State returns whether the path delivers.
func (m *Monitor) State() State { return m.state }

// HasAnswered reports whether an echo has arrived within the window. Its round trip may be too long for a sample.
func (m *Monitor) HasAnswered(now mesh.Time) bool {
	return m.echoArrivalTime != 0 && now.Sub(m.echoArrivalTime) < estimator.WindowDuration
}

// Estimate returns the path's quality. The result is valid until the next call.
func (m *Monitor) Estimate(now mesh.Time) *estimator.Estimate { return m.samples.Estimate(now) }

// Samples returns the path's samples.
func (m *Monitor) Samples() *estimator.Path { return m.samples }

// LastRoundTripTime returns a time just after the start of the last completed round trip, or 0.
// The echo truncates the start, so the result is late by up to wire.TimestampResolution.
func (m *Monitor) LastRoundTripTime() mesh.Time {
	if m.lastRoundTripTime == 0 {
		return 0
	}
	return m.lastRoundTripTime.Add(wire.TimestampResolution)
}

// MeasuredTime returns since when the window has held a round trip on the path without interruption, or 0 if it holds none.
func (m *Monitor) MeasuredTime(now mesh.Time) mesh.Time {
	if now.Sub(m.lastRoundTripTime) >= estimator.WindowDuration {
		return 0
	}
	return m.measuredTime
}

// AnswerTime returns LastRoundTripTime plus the time for which the peer held that probe.
// The peer had read every request that was sent before then.
func (m *Monitor) AnswerTime() mesh.Time { return m.answerTime }

// EchoArrivalTime returns when the last completed round trip ended, or 0.
func (m *Monitor) EchoArrivalTime() mesh.Time { return m.echoArrivalTime }

// LastArrivalTime returns when the latest probe arrived, or 0.
func (m *Monitor) LastArrivalTime() mesh.Time { return m.inbound.arrivalTime }

// LastTestTime returns when the latest test began, or 0.
func (m *Monitor) LastTestTime() mesh.Time { return m.lastTestTime }

// IsTesting reports whether a test of the path is waiting for an answer.
func (m *Monitor) IsTesting() bool { return m.isTesting() }

// IsSuspect reports whether that test began because a packet was missing.
func (m *Monitor) IsSuspect() bool { return m.test.isMiss }

// IsStreaming reports whether data arrives so regularly that it shows loss and failures sooner than probes do.
func (m *Monitor) IsStreaming(now mesh.Time) bool { return m.data.isStreaming(now) }

// IsRemoved reports whether the prober has dropped the monitor.
func (m *Monitor) IsRemoved() bool { return m.isRemoved }

// IsOverdue reports whether the first request of a test has timed out.
func (m *Monitor) IsOverdue(now mesh.Time) bool {
	return m.test.requestCount > 0 && now.Sub(m.test.startTime) >= min(m.Timeout(now), maxDownTimeout)
}

// IsLive reports whether the path is in StateAlive, and not only because its test lacks the budget to reach StateDown.
func (m *Monitor) IsLive(now mesh.Time) bool {
	isUnanswered := m.isTesting() && now.Sub(m.lastTestTime) > m.Timeout(now) && now.Sub(m.echoArrivalTime) >= mesh.MaxRoundTripAge
	return m.state == StateAlive && !isUnanswered
}

// OutlastsTests reports whether the path is so slow that a test ends in StateDown before its answer can arrive.
func (m *Monitor) OutlastsTests() bool { return m.roundTrip >= maxDownTimeout }

// AwaitsFirstAnswer reports whether flows were restored on the path so recently that a long round trip explains its StateDown.
// That ends early enough before the deadline for a search and a test of the next path.
func (m *Monitor) AwaitsFirstAnswer(now mesh.Time) bool {
	return m.roundTripCount == 0 && m.isInUse() && m.FailureDeadline().Sub(now) > failureSilence
}

// HadOutage reports whether the path, and not its whole peer, stopped answering within the window.
func (m *Monitor) HadOutage(now mesh.Time) bool {
	isInWindow := m.outageEndTime != 0 && now.Sub(m.outageEndTime) < estimator.WindowDuration-time.Second
	return isInWindow && m.outageEndTime.Sub(m.Peer.reachableTime) > mesh.MaxRoundTripAge
}

// Timeout returns the time after which the reply to a request is overdue.
func (m *Monitor) Timeout(now mesh.Time) time.Duration {
	if m.roundTripCount == 0 {
		return initialTimeout + 2*m.getLatenessMargin(now)
	}
	return m.roundTrip + m.getDelayMargin(now)
}

// getDelayMargin returns by how much a packet may be later than the previous one without being overdue.
func (m *Monitor) getDelayMargin(now mesh.Time) time.Duration {
	return schedulingMargin + m.jitterMargin + m.getLatenessMargin(now)
}

func (m *Monitor) getLatenessMargin(now mesh.Time) time.Duration {
	if now < m.Peer.backlogEndTime {
		return maxLatenessMargin
	}
	return max(m.shard.lateness.getMargin(now), m.Peer.lateness.getMargin(now))
}

// updateTimeout notes a round-trip time.
func (m *Monitor) updateTimeout(now mesh.Time, roundTrip time.Duration) {
	if m.roundTripCount > 0 && roundTrip > m.roundTrip+spikeTolerance {
		if now.Sub(m.growthTime) >= failureSilence {
			m.growthBase = m.roundTrip
		}
		m.growthTime = now
	} else if roundTrip < m.growthBase+spikeTolerance/2 { // It was a spike, and no queue is filling.
		m.growthTime = 0
	}
	m.roundTrip, m.recentRoundTrips[m.roundTripCount%timeoutSampleCount] = roundTrip, roundTrip
	m.roundTripCount++
	recent := m.recentRoundTrips[:min(m.roundTripCount, timeoutSampleCount)]
	m.jitterMargin = slices.Max(recent) - slices.Min(recent)
	if len(recent) < timeoutSampleCount/2 {
		m.jitterMargin = max(m.jitterMargin, roundTrip/2)
	}
	m.jitterMargin = min(m.jitterMargin, maxJitterMargin)
}

// StallDuration returns the total duration of the stalls of the monitor's shard, in which it sent no probe.
func (m *Monitor) StallDuration() time.Duration { return m.shard.stallDuration }

// RecoveryTime returns the end of the path's latest outage, which may have preceded its first answer, or 0.
func (m *Monitor) RecoveryTime() mesh.Time { return m.recoveryTime }

// IsRecoveryUnconfirmed reports whether the only sign of that end is a round trip that began before it. The two directions may then
// have delivered one after the other, and never together. A slow path has no time for another, so only a held echo is doubted there.
func (m *Monitor) IsRecoveryUnconfirmed(now mesh.Time) bool {
	// A peer answers a routine request at its next tick. One that is busy, as after its start, holds every echo for longer.
	isBusy := m.getLatenessMargin(now) > m.shard.options.TickInterval ||
		m.Peer.restartTime != 0 && now.Sub(m.Peer.restartTime) < estimator.WindowDuration
	isHeld := m.answerTime.Sub(m.lastRoundTripTime) > 3*m.shard.options.TickInterval
	return m.lastRoundTripTime < m.recoveryTime && (isHeld || m.roundTrip < initialTimeout) && !isBusy
}
