package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxQueuedReplies requests that were queued together are answered. When a hub stalls, all of
// its peers start tests, and answering each request would cause the next stall. One reply could be lost.
const maxQueuedReplies = 2

// sendRequest sends a request and takes a token for it.
func (p *Shard) sendRequest(now mesh.Time, monitor *Monitor) {
	p.sendProbe(now, monitor, p.getTestUrgency(now, monitor), monitor.getTestClass(now), true)
	// The first request of a test on demand needs no token, so those of idle paths would drain the reserve of the paths with flows.
	if monitor.lastSendTime == now && (monitor.isInUse() || p.budget.hasIdleTestTokens()) {
		p.budget.spentCount++
	}
}

// sendNotice sends a probe ahead of the schedule, if the budget allows, so that the peer gets its counts and reports at once.
func (p *Shard) sendNotice(now mesh.Time, monitor *Monitor) (isSent bool) {
	isSent = monitor.state == StateAlive && p.options.MissCount == 1 && !p.isOverDailyBudget(monitor) && p.mayProbeOptionally(now, monitor)
	if isSent {
		p.budget.spentCount++
		p.sendProbe(now, monitor, mesh.Routine, mesh.ClassSample, false)
	}
	return isSent
}

func (p *Shard) sendProbe(now mesh.Time, monitor *Monitor, urgency mesh.Urgency, class mesh.MessageClass, isRequest bool) {
	now = max(now, monitor.lastSendTime) // Another thread may have read the clock later.
	p.reportBuffer = monitor.samples.AppendReports(now, p.reportBuffer[:0],
		monitor.demand.peerRate == RateBurst || monitor.lastReplyTime == now)
	p.reportBuffer = monitor.data.appendBlackholeReport(now, p.reportBuffer)
	probe := wire.Probe{
		IsRequest:      isRequest,
		IsSuspicious:   isRequest && monitor.test.silenceTime != 0,
		InUse:          monitor.isInUse(),
		Rate:           uint8(monitor.getLocalRate(now)),
		SequenceNumber: monitor.sequenceNumber + 1,
		SendTime:       wire.NewTimestamp(now),
		Version:        p.config.Version,
		Echo:           monitor.inbound.buildEcho(now),
		Uplinks:        p.buildUplinkStatus(now, monitor.Peer),
		Reports:        p.reportBuffer,
		Withdrawals:    p.listWithdrawals(),
	}
	monitor.demand.announcedRate = monitor.getRate(now)
	if monitor.demand.announcedRate != RateNone {
		probe.NextInterval = max(monitor.nextSendTime.Sub(now), time.Millisecond)
	}
	if monitor.Path.IsRelayed() && monitor.state == StateAlive {
		urgency = mesh.Urgent // A routine probe would wait for the relay's tick, which data packets do not.
	}
	p.buffer = probe.Append(p.buffer[:0])
	if !p.options.Sender.SendProbe(now, monitor.Path, urgency, class, p.buffer) {
		return
	}
	monitor.sequenceNumber++
	monitor.lastSendTime = now
	if monitor.unacknowledgedTime == 0 {
		monitor.unacknowledgedTime = now
	}
}

// HandleMessage processes a message of wire.ProtocolProbe that arrived on path at arrivalTime.
func (p *Shard) HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	messageType := wire.MessageType(message[0])
	if messageType == wire.MessageEchoQuery {
		p.answerEchoQuery(now, arrivalTime, path, message)
	}
	if messageType != wire.MessageProbe && messageType != wire.MessageProbeRequest {
		return
	}
	probe, err := wire.ParseProbe(message)
	if err != nil {
		return
	}
	if monitor := p.MonitorPath(path); monitor != nil {
		p.handleProbe(now, arrivalTime, monitor, &probe)
	}
}

func (p *Shard) handleProbe(now, arrivalTime mesh.Time, monitor *Monitor, probe *wire.Probe) {
	monitor.recordPeerLateness(now, probe)
	if p.options.Sender.HasBacklog(monitor.Path.Site) {
		monitor.Peer.backlogEndTime = now.Add(inUseInterval + maxLatenessMargin)
	}
	// Probes that are missing after a long outage, a local stall or a backlog say nothing about the path's loss rate.
	countsLoss := !monitor.isAfterLongOutage(now) && monitor.inbound.arrivalTime >= max(p.resumeTime, p.backlogTime)
	packetCount, lostCount, isComparable := monitor.outbound.subtractCounts(probe.Echo)
	hasProgress := isComparable && probe.Echo.IsValid && packetCount > lostCount && !monitor.inbound.isNewerThan(probe)
	previousArrivalTime, previousRoundTrip := monitor.inbound.arrivalTime, monitor.roundTrip
	gapDuration := max(0, arrivalTime.Sub(monitor.inbound.arrivalTime))
	isNewest := monitor.inbound.recordProbe(arrivalTime, probe, countsLoss)
	monitor.inbound.startSettling(arrivalTime.Add(monitor.getReorderTime()))
	if countsLoss {
		// A lost probe is known two intervals after the previous arrival. The same age for both keeps their ratio unbiased.
		monitor.recordInboundLoss(now, arrivalTime.Add(-2*min(gapDuration, monitor.announcedInterval)), 1, 0)
	}
	monitor.recordArrival()
	p.recordUplinkArrival(monitor.Path.Local, arrivalTime)
	p.recordEcho(now, arrivalTime, monitor, probe, isNewest)
	if hasProgress { // The peer has counted a packet since it sent the previous probe.
		monitor.outboundDeliveryTime = previousArrivalTime.Add(-max(previousRoundTrip, monitor.roundTrip))
	}
	if isNewest {
		p.recordAnnouncement(now, arrivalTime, monitor, probe)
	}
	p.updateWorkTime(monitor)
	if now.Sub(arrivalTime) >= maxBufferedStall {
		return // The request has timed out, and a gateway must send no burst after a pause.
	}
	if !monitor.isRetriedByReply(probe) {
		p.reviewAcknowledgement(now, arrivalTime, monitor, probe.IsSuspicious)
	}
	if p.isRecoveryExpected(now, monitor) {
		p.sendRequest(now, monitor) // also the reply
	} else if probe.IsRequest && monitor.claimReply(now, arrivalTime) {
		p.sendProbe(now, monitor, p.getTestUrgency(now, monitor), mesh.ClassAgreed, false)
	}
}

// recordEcho processes the round trip that probe completes. Everything that needs a known age depends on one (P4).
func (p *Shard) recordEcho(now, arrivalTime mesh.Time, monitor *Monitor, probe *wire.Probe, isNewest bool) {
	echo := probe.Echo
	echoTime := echo.SendTime.Expand(min(now, arrivalTime.Add(estimator.WindowDuration))) // A pause can outlast the timestamp's period.
	if !echo.IsValid || echo.HoldTime > now.Sub(echoTime) || echoTime < monitor.lastEchoTime || echoTime > monitor.lastSendTime {
		return
	}
	roundTrip, isNew, previous := max(arrivalTime.Sub(echoTime)-echo.HoldTime, 0), echoTime > monitor.lastEchoTime, monitor.state
	if isNew {
		monitor.lastEchoTime, monitor.echoArrivalTime = echoTime, arrivalTime
	}
	if now.Sub(echoTime) >= estimator.WindowDuration {
		if isNew && roundTrip >= mesh.MaxRoundTripAge { // It is no sample, but it shows that the path is slow and has not failed (P5).
			monitor.updateTimeout(now, roundTrip)
			monitor.discardEvidence()
			p.handleTransition(now, monitor, previous)
		}
		return
	}
	monitor.Peer.recordMeasurement(now, echoTime)
	if isNew || probe.SendTime != monitor.outbound.sendTime { // The probes of one burst have one delay.
		monitor.updateTimeout(now, roundTrip)
		monitor.samples.AddRoundTrip(now, echoTime, roundTrip)
	}
	if isNew {
		monitor.answerTime = echoTime.Add(echo.HoldTime)
		p.recordRoundTrip(now, monitor, echoTime)
	}
	if isNewest {
		monitor.recordOneWaySamples(now, arrivalTime, echoTime, probe)
		monitor.samples.SetPathReports(now, echoTime.Add(echo.HoldTime), probe.Reports)
		p.recordPeerStatus(now, arrivalTime, echoTime.Add(echo.HoldTime), monitor, probe)
		p.reviewBlackhole(now, echoTime, monitor, probe.Reports)
	}
}

// recordRoundTrip passes a round trip that began at echoTime, later than all before it, to the path's and the uplink's detectors.
func (p *Shard) recordRoundTrip(now mesh.Time, monitor *Monitor, echoTime mesh.Time) {
	latestSendTime := echoTime.Add(wire.TimestampResolution) // echoTime is truncated
	if latestSendTime > monitor.lastSendTime {
		monitor.unacknowledgedTime = 0
	} else if latestSendTime > monitor.unacknowledgedTime {
		monitor.unacknowledgedTime = monitor.lastSendTime
	}
	if monitor.MeasuredTime(now) == 0 {
		monitor.measuredTime = now
	}
	wasTesting, previous := monitor.isTesting(), monitor.state
	monitor.recordRoundTrip(echoTime, latestSendTime)
	p.handleTransition(now, monitor, previous)
	if wasTesting && !monitor.isTesting() && monitor.IsNeededLocally(now) {
		monitor.Peer.changeCount++
		p.options.OnTestPassed()
	}
	if previous >= StateDown && monitor.state == StateAlive && monitor.isInUse() && monitor.hasUnconfirmedRecovery() {
		p.Test(now, monitor)
	}
	p.recordUplinkRoundTrip(now, monitor.Path.Local, echoTime, latestSendTime)
}

// recordOneWaySamples stores the jitter of both directions and the outbound loss, from the difference between two echoes.
func (m *Monitor) recordOneWaySamples(now, arrivalTime, echoTime mesh.Time, probe *wire.Probe) {
	previous, holdTime := m.outbound, probe.Echo.HoldTime
	m.outbound = outboundState{echo: probe.Echo, echoTime: echoTime, sendTime: probe.SendTime, transitTimes: [2]wire.Timestamp{
		estimator.Inbound:  wire.NewTimestamp(arrivalTime) - probe.SendTime,
		estimator.Outbound: probe.SendTime - wire.Timestamp(holdTime/wire.TimestampResolution) - probe.Echo.SendTime,
	}}
	packetCount, lostCount, isContinuous := previous.subtractCounts(probe.Echo)
	if !isContinuous || now.Sub(previous.echoTime) >= estimator.WindowDuration {
		return
	}
	isNew := [...]bool{estimator.Inbound: probe.SendTime != previous.sendTime, estimator.Outbound: echoTime != previous.echoTime}
	for direction, transitTime := range m.outbound.transitTimes {
		if isNew[direction] {
			m.samples.AddJitter(now, previous.echoTime, estimator.Direction(direction), transitTime.Sub(previous.transitTimes[direction]))
		}
	}
	if packetCount == 0 && lostCount == 0 {
		return
	}
	// The peer counts a lost packet when a later one has arrived and the reorder time has passed.
	startTime := previous.echoTime.Add(-m.getReorderTime() - m.announcedInterval)
	m.samples.AddLoss(now, startTime, estimator.Outbound, packetCount, lostCount)
}

// recordAnnouncement stores what probe says about the peer's schedule, needs and version.
func (p *Shard) recordAnnouncement(now, arrivalTime mesh.Time, monitor *Monitor, probe *wire.Probe) {
	monitor.demand.peerRate, monitor.demand.isInUseByPeer = min(Rate(probe.Rate), RateBurst), probe.InUse
	p.advanceSchedule(monitor, monitor.demand.peerRate)
	monitor.dueTime, monitor.announcedInterval = mesh.Never, probe.NextInterval
	if probe.NextInterval != 0 && arrivalTime >= p.resumeTime {
		monitor.dueTime = arrivalTime.Add(probe.NextInterval)
	}
	if peer := monitor.Peer; probe.Version != peer.Version || now.Sub(peer.versionTime) >= probeIntervals[RateNormal]/2 {
		peer.Version, peer.versionTime = probe.Version, now
		p.options.OnPeerVersion(now, monitor.Path.Site, probe.Version)
	}
}

// recordPeerLateness notes by how much probe was sent later than announced. It compares
// only readings of the peer's clock, so network delay has no effect. It must precede inboundState.recordProbe.
func (m *Monitor) recordPeerLateness(now mesh.Time, probe *wire.Probe) {
	if m.inbound.arrivalTime != 0 && m.announcedInterval != 0 && probe.SequenceNumber == m.inbound.sequenceNumber+1 {
		m.Peer.lateness.record(now, probe.SendTime.Sub(m.inbound.sendTime)-m.announcedInterval)
	}
}

// isRecoveryExpected reports whether a probe that arrived calls for a request, which ends an outage sooner than the schedule would.
func (p *Shard) isRecoveryExpected(now mesh.Time, monitor *Monitor) bool {
	if monitor.state == StateAlive || now.Sub(monitor.lastSendTime) < minRetestInterval {
		return false
	}
	isDown := monitor.state >= StateDown && monitor.getRate(now) != RateNone || p.uplinks[monitor.Path.Local].state >= StateDown
	return isDown && p.mayStartTest(now, monitor) && p.options.Sender.HasBudget(now, monitor.Path, monitor.getTestClass(now))
}

// claimReply reports whether to answer a request, and counts the reply.
func (m *Monitor) claimReply(now, arrivalTime mesh.Time) bool {
	if now.Sub(arrivalTime) <= schedulingMargin || m.lastReplyTime < arrivalTime {
		m.replyCount = 0
	}
	if m.replyCount == maxQueuedReplies {
		return false
	}
	m.lastReplyTime = now
	m.replyCount++
	return true
}
