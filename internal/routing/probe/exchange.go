package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxReplyDelay is the age at which a queued request is no longer answered, so that a gateway sends no burst after a pause.
const maxReplyDelay = time.Second

// sendRequest sends a request and charges it to the budget.
func (p *Prober) sendRequest(now mesh.Time, monitor *Monitor) {
	p.sendProbe(now, monitor, p.getCheckUrgency(now, monitor), true)
	if monitor.lastSendTime == now {
		p.budget.chargeRequest(monitor)
	}
}

func (p *Prober) sendProbe(now mesh.Time, monitor *Monitor, urgency mesh.Urgency, isRequest bool) {
	probe := wire.Probe{
		IsRequest:      isRequest,
		InUse:          monitor.isInUse(),
		Rate:           uint8(monitor.localRate(now)),
		SequenceNumber: monitor.sequenceNumber + 1,
		SendTime:       wire.NewTimestamp(now),
		Version:        p.config.Version,
		Echo:           monitor.inbound.buildEcho(now),
		Uplinks:        p.status,
		Data:           p.sampleData(now, monitor),
		Report:         monitor.Observer.BuildReport(now),
		Withdrawals:    p.listWithdrawals(),
	}
	if monitor.outbound.rate = monitor.rate(now); monitor.outbound.rate != RateNone {
		probe.NextInterval = max(monitor.nextSendTime.Sub(now), time.Millisecond)
	}
	if monitor.Path.IsRelayed() && monitor.state == StateAlive {
		urgency = mesh.Urgent // A routine probe would wait for the relay's tick, which data packets do not.
	}
	p.buffer = probe.Append(p.buffer[:0])
	if !p.options.Sender.Send(now, monitor.Path, urgency, p.buffer) {
		return
	}
	monitor.sequenceNumber++
	monitor.lastSendTime = now
	if monitor.unacknowledgedTime == 0 {
		monitor.unacknowledgedTime = now
	}
}

// HandleMessage processes a message of wire.ProtocolProbe that arrived on path at arrivalTime.
func (p *Prober) HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	switch wire.MessageType(message[0]) {
	case wire.MessageProbe, wire.MessageProbeRequest:
		p.handleProbe(now, arrivalTime, path, message)
	case wire.MessageSilenceQuery, wire.MessageSilenceConfirmation:
		p.handleSilenceMessage(now, path, message)
	}
}

func (p *Prober) handleProbe(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	probe, err := wire.ParseProbe(message)
	if err != nil {
		return
	}
	monitor := p.MonitorPath(path)
	if monitor == nil {
		return
	}
	// Probes that are missing after an outage or a local stall say nothing about the path's loss rate.
	countsLoss := monitor.state == StateAlive && monitor.inbound.arrivalTime >= p.resumeTime
	monitor.detectPeerStall(now, &probe)
	isNewest := monitor.inbound.recordProbe(arrivalTime, &probe, countsLoss)
	if monitor.inbound.missing != 0 && monitor.inbound.settleTime == mesh.Never {
		monitor.inbound.settleTime = arrivalTime.Add(max(spikeTolerance, monitor.delayMargin(now)))
	}
	p.recordUplinkArrival(path.Local, arrivalTime)

	sample := LossSample{Inbound: LossCount{Sent: 1}}
	if isNewest && probe.Echo.IsValid {
		sample.Outbound = monitor.outbound.recordEcho(probe.Echo)
	}
	if countsLoss {
		monitor.recordLoss(now, sample)
	}
	if echoTime, ok := monitor.validateEcho(now, probe.Echo); ok {
		p.recordRoundTrip(now, arrivalTime, echoTime, monitor, &probe)
		if isNewest {
			monitor.Observer.ObserveReport(echoTime.Add(probe.Echo.HoldTime), probe.Report)
			monitor.recordPeerData(now, probe.Data)
			p.recordPeerStatus(now, arrivalTime, monitor, &probe)
		}
	} else {
		p.recordLateEcho(now, arrivalTime, monitor, probe.Echo)
	}
	if isNewest {
		p.recordAnnouncement(now, arrivalTime, monitor, &probe)
	}
	p.updateDueTime(monitor)
	if now.Sub(arrivalTime) >= maxReplyDelay {
		return
	}
	p.reviewAcknowledgement(now, arrivalTime, monitor)
	if p.isRecoveryExpected(now, monitor) {
		p.sendRequest(now, monitor) // also the reply
	} else if probe.IsRequest && monitor.claimReply(now, arrivalTime) {
		p.sendProbe(now, monitor, p.getCheckUrgency(now, monitor), false)
	}
}

// validateEcho returns the send time of the probe that echo acknowledges.
// ok is false if that probe is older than the window or than the current proof, or was never sent.
func (m *Monitor) validateEcho(now mesh.Time, echo wire.Echo) (echoTime mesh.Time, ok bool) {
	echoTime = echo.SendTime.Expand(now)
	age := now.Sub(echoTime)
	return echoTime, echo.IsValid && echo.HoldTime <= age && age < WindowDuration && m.proofTime <= echoTime && echoTime <= m.lastSendTime
}

// recordRoundTrip stores the delay sample and the proof of liveness of a round trip that began at echoTime.
func (p *Prober) recordRoundTrip(now, arrivalTime, echoTime mesh.Time, monitor *Monitor, probe *wire.Probe) {
	holdTime := probe.Echo.HoldTime
	monitor.roundTrip = max(arrivalTime.Sub(echoTime)-holdTime, 0)
	monitor.Peer.recordMeasurement(now, echoTime)
	monitor.Delay.Add(now, echoTime, DelaySample{
		RoundTripMs: float32(units.ToMilliseconds(monitor.roundTrip)),
		HoldMs:      float32(units.ToMilliseconds(holdTime)),
		Inbound:     wire.NewTimestamp(arrivalTime) - probe.SendTime,
		Outbound:    probe.SendTime - wire.Timestamp(holdTime/wire.TimestampResolution) - probe.Echo.SendTime,
	})
	monitor.Observer.ObserveDelay(now, monitor.roundTrip)
	if echoTime > monitor.proofTime {
		monitor.answerTime = echoTime.Add(holdTime)
		p.recordProof(now, monitor, echoTime)
	}
}

// recordLoss stores sample. The probes that it counts were sent after the current proof began.
func (m *Monitor) recordLoss(now mesh.Time, sample LossSample) {
	sample.DetectionTime = now
	m.Loss.Add(now, m.proofTime, sample)
	m.ProbeLoss.Add(now, m.proofTime, sample)
	m.Observer.ObserveLoss(m.proofTime, sample)
	if sample.HasLoss() {
		m.lossTimes = [2]mesh.Time{m.lossTimes[1], m.proofTime}
	}
}

// isLossy reports whether the window has more than one lost probe, so that another is no surprise.
func (m *Monitor) isLossy(now mesh.Time) bool {
	return m.lossTimes[0] != 0 && now.Sub(m.lossTimes[0]) < WindowDuration
}

// recordAnnouncement stores what probe says about the peer's schedule, needs and version.
func (p *Prober) recordAnnouncement(now, arrivalTime mesh.Time, monitor *Monitor, probe *wire.Probe) {
	monitor.demand.peerRate, monitor.demand.isInUseByPeer = min(Rate(probe.Rate), RateIntense), probe.InUse
	p.advanceSchedule(monitor, monitor.demand.peerRate)
	monitor.overdueTime, monitor.announcedInterval = mesh.Never, probe.NextInterval
	if probe.NextInterval != 0 && arrivalTime >= p.resumeTime {
		monitor.overdueTime = arrivalTime.Add(probe.NextInterval + p.missAllowance(now, monitor) + schedulingMargin)
	}
	if peer := monitor.Peer; probe.Version != peer.Version || now.Sub(peer.versionTime) >= probeIntervals[RateNormal]/2 {
		peer.Version, peer.versionTime = probe.Version, now
		p.options.OnPeerVersion(now, monitor.Path.Site, probe.Version)
	}
}
