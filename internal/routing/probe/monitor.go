package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// State is the verdict on a path.
type State uint8

const (
	// StateUnknown means that no probe has been answered or has timed out yet.
	StateUnknown State = iota
	// StateAlive means that no verdict has followed the latest completed round trip.
	StateAlive
	// StateDown means that the path stopped answering. This verdict is fast, and a
	// large step in delay also causes it, so it does not override the dwell time.
	StateDown
	// StateFailed means that a whole probe train went unanswered. It overrides the dwell time.
	StateFailed
)

func (s State) String() string { return [...]string{"unknown", "alive", "down", "failed"}[s] }

const (
	// initialTimeout applies until a path's round-trip time is known.
	initialTimeout = 300 * time.Millisecond
	// schedulingMargin is the allowance for the timer and scheduling latency of both ends.
	schedulingMargin = 20 * time.Millisecond
	// timeoutSampleCount is the number of latest round trips from which timeouts follow.
	timeoutSampleCount = 8
)

// Monitor holds the probe schedule, samples and verdict of one path. Its exported fields are read-only.
type Monitor struct {
	Path mesh.Path
	Attributes
	Peer      *Peer
	Observer  PathObserver
	Delay     Window[DelaySample]
	Loss      Window[LossSample] // of probes and data packets
	ProbeLoss Window[LossSample]

	budget       *budget // the prober's
	index        int     // in Prober.monitors
	nextSendTime mesh.Time
	overdueTime  mesh.Time // when the peer's next probe counts as missed; mesh.Never if it announced none
	inbound      inboundState
	outbound     outboundState

	state              State
	replyCount         uint8         // see claimReply
	sequenceNumber     uint16        // of the latest probe sent
	roundTrip          time.Duration // the latest, of any age: for timeouts, never for decisions
	proofTime          mesh.Time     // the start of the latest completed round trip
	answerTime         mesh.Time     // see AnswerTime
	suspicionTime      mesh.Time     // see markDown
	failureTime        mesh.Time     // when the state last became StateFailed
	outageEndTime      mesh.Time
	lastSendTime       mesh.Time
	lastReplyTime      mesh.Time
	announcedInterval  time.Duration // the NextInterval of the newest probe received
	unacknowledgedTime mesh.Time     // the send time of a probe that no echo covers yet; 0 if none
	lossTimes          [2]mesh.Time  // of the two latest lost probes, the older first
	lastCheckTime      mesh.Time
	check              check
	lateEcho           lateEcho
	data               *dataState // nil unless the forwarder is on and the path carries flows
	demand             demand
	isListed           bool // in Prober.watchedMonitors
	isRemoved          bool
}

// MonitorPath returns the monitor of path, which it creates if necessary.
// It returns nil if the inventory has no such path.
func (p *Prober) MonitorPath(path mesh.Path) *Monitor {
	peer := p.peersByID.Get(path.Site)
	if monitor := peer.findMonitor(path); monitor != nil {
		return monitor
	}
	attributes, ok := p.DescribePath(path)
	if !ok {
		return nil
	}
	if peer == nil {
		peer = &Peer{phase: p.options.Random.Uint32()}
		p.setPeerSite(peer, p.config.Site(path.Site))
		p.peersByID.Set(path.Site, peer)
		p.peers = append(p.peers, peer)
	}
	monitor := &Monitor{
		Path: path, Attributes: attributes, Peer: peer, budget: &p.budget, index: len(p.monitors),
		overdueTime: mesh.Never, inbound: newInboundState(),
	}
	monitor.nextSendTime, monitor.Observer = p.findSendTime(monitor, RateNormal), p.options.NewObserver(monitor)
	peer.monitors = append(peer.monitors, monitor)
	if !path.IsRelayed() {
		*peer.getTunnelSlot(path) = monitor
	}
	p.monitors, p.dueTimes = append(p.monitors, monitor), append(p.dueTimes, monitor.nextSendTime)
	return monitor
}

// State returns the verdict on the path.
func (m *Monitor) State() State { return m.state }

// ProofTime returns the start of the latest completed round trip, or 0.
func (m *Monitor) ProofTime() mesh.Time { return m.proofTime }

// AnswerTime returns ProofTime plus the time for which the peer held that probe: the peer had read every request sent before then.
func (m *Monitor) AnswerTime() mesh.Time { return m.answerTime }

// LastArrivalTime returns when the latest probe arrived, or 0.
func (m *Monitor) LastArrivalTime() mesh.Time { return m.inbound.arrivalTime }

// IsProven reports whether the path may take a flow at now (P3).
func (m *Monitor) IsProven(now mesh.Time) bool {
	return m.state == StateAlive && now.Sub(m.proofTime) < mesh.MaxProofAge
}

// HasProofSince reports whether a round trip that began at or after startTime has completed.
func (m *Monitor) HasProofSince(startTime mesh.Time) bool {
	return m.proofTime.Add(wire.TimestampResolution) > startTime // proofTime is truncated
}

// HadOutage reports whether the last unanswered probe of an outage is still in the window.
func (m *Monitor) HadOutage(now mesh.Time) bool {
	return m.outageEndTime != 0 && now.Sub(m.outageEndTime) < WindowDuration-probeIntervals[RateNormal]
}

// HadOwnOutage is HadOutage without the outages that all paths to the peer shared, such as a restart or a partition.
func (m *Monitor) HadOwnOutage(now mesh.Time) bool {
	return m.HadOutage(now) && m.outageEndTime.Sub(m.Peer.reachableTime) > mesh.MaxProofAge
}

// Timeout returns the time after which the reply to a request is overdue.
func (m *Monitor) Timeout(now mesh.Time) time.Duration {
	if m.proofTime == 0 {
		return initialTimeout + 2*m.budget.getMargin() // it may include a handshake
	}
	return m.roundTrip + m.delayMargin(now)
}

// VerdictTimeout returns the time after which a missing reply supports a verdict.
func (m *Monitor) VerdictTimeout(now mesh.Time) time.Duration {
	if m.isStreaming(now) {
		return m.Timeout(now)
	}
	return max(m.Timeout(now), m.roundTrip+corroborationTolerance)
}

// delayMargin returns by how much a packet may be later than the previous one without being overdue.
func (m *Monitor) delayMargin(now mesh.Time) time.Duration {
	margin, entries := schedulingMargin+m.budget.getMargin()+m.Peer.stallMargin.getDuration(now), m.Delay.Entries(now)
	if len(entries) < timeoutSampleCount/2 {
		return margin + m.roundTrip/2
	}
	entries = entries[max(0, len(entries)-timeoutSampleCount):]
	lowest, highest := entries[0].Sample.RoundTripMs, entries[0].Sample.RoundTripMs
	for _, entry := range entries[1:] {
		lowest, highest = min(lowest, entry.Sample.RoundTripMs), max(highest, entry.Sample.RoundTripMs)
	}
	return margin + FromMilliseconds(highest-lowest)
}

func (p *Prober) setState(now mesh.Time, monitor *Monitor, state State) {
	previous, peer := monitor.state, monitor.Peer
	if state == previous {
		return
	}
	monitor.state, monitor.data = state, nil // data that was lost in an outage is no sample of the loss rate
	if state == StateFailed {
		monitor.failureTime = now
	}
	switch {
	case previous == StateAlive:
		peer.aliveCount--
	case state == StateAlive:
		if peer.aliveCount++; peer.aliveCount == 1 {
			peer.reachableTime = now
		}
		if monitor.proofTime != 0 {
			monitor.outageEndTime = now
		}
	}
	p.options.OnStateChange(now, monitor)
}
