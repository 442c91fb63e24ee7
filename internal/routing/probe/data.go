package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// dataReadInterval is the minimum interval between two readings of a path's data counters.
	// A packet must be missing in two successive readings to count as lost.
	dataReadInterval = 100 * time.Millisecond
	// dataIdleTimeout is how long after the last data packet a path still counts as carrying data.
	dataIdleTimeout = 3 * time.Second
	// maxDataCounterStep is the largest change between two readings that is not a reset of the counters.
	maxDataCounterStep = 1 << 24

	// A path has failed, whatever its probes show, if one direction delivers no data packet for
	// dataFailureTime and loses failureProbeCount of them over dataFailureReadings readings.
	dataFailureReadings = 3
	dataFailureTime     = time.Second
)

// dataState turns the forwarder's packet counters of one path into loss samples.
type dataState struct {
	readTime        mesh.Time
	activeTime      mesh.Time         // when a counter last changed
	previous        mesh.DataCounters // the latest reading
	settled         mesh.DataCounters // sent to the peer; Expected - Received is the number of lost packets
	peer            mesh.DataCounters // from the peer's latest probe
	settledPeerSent uint32            // peer.Sent at the latest reading; those packets have arrived by the next, or are lost
	missingCount    int32             // packets that the latest reading found missing for the first time
	hasBaseline     bool              // previous.Expected includes the packets that were lost before sampling began
	mayStream       bool              // see isStreaming
	needsPadding    bool              // the peer last reported only losses

	inboundRun, outboundRun lossRun
}

// lossRun counts the readings that found data packets lost since one direction last delivered one.
type lossRun struct {
	startTime    mesh.Time
	readingCount int
	lostCount    uint32
	isFailure    bool
}

func (r *lossRun) recordOutcome(now mesh.Time, outcome LossCount) {
	if outcome.Sent > outcome.Lost || r.readingCount == 0 || now.Sub(r.startTime) >= WindowDuration {
		*r = lossRun{startTime: now}
	}
	if outcome.Lost > 0 {
		r.readingCount++
		r.lostCount += outcome.Lost
		r.isFailure = r.lostCount >= failureProbeCount && r.readingCount >= dataFailureReadings && now.Sub(r.startTime) >= dataFailureTime
	}
}

// SetDataPlane makes the packets of dataPlane samples of their paths.
func (p *Prober) SetDataPlane(dataPlane mesh.DataPlane) {
	p.dataPlane = dataPlane
}

// isStreaming reports whether the path has critical flows and forwards packets. Every millisecond
// of a failure then loses some, so the path is probed at RateIntense and gets no spikeTolerance.
func (m *Monitor) isStreaming(now mesh.Time) bool {
	return m.demand.flowRate >= RateFast && m.data != nil && m.data.mayStream && now.Sub(m.data.activeTime) < dataIdleTimeout
}

// sampleData records the inbound data loss since the previous reading, and returns the counters for a probe to carry.
func (p *Prober) sampleData(now mesh.Time, monitor *Monitor) mesh.DataCounters {
	if p.dataPlane == nil || !monitor.CarriesFlows() {
		monitor.data = nil
		return mesh.DataCounters{}
	}
	if monitor.data == nil {
		monitor.data = &dataState{readTime: now, mayStream: !p.options.Conventional, previous: p.dataPlane.ReadCounters(monitor.Path)}
	}
	data := monitor.data
	if now.Sub(data.readTime) >= dataReadInterval {
		monitor.recordDataLoss(now, LossSample{Inbound: data.recordReading(now, p.dataPlane.ReadCounters(monitor.Path))})
	}
	if monitor.state == StateAlive && (data.inboundRun.isFailure || data.outboundRun.isFailure) {
		// Probes may reverse the verdict once the flows have left. The loss samples then keep new flows away.
		p.markDown(now, monitor, now.Add(mesh.MaxProofAge))
		p.setState(now, monitor, StateFailed)
	}
	// A stalled TCP connection sends too few packets for a verdict, so padding completes the train.
	if data.needsPadding && monitor.state == StateAlive {
		data.needsPadding = false
		p.dataPlane.SendPadding(monitor.Path, failureProbeCount/2)
		p.BoostRate(now, monitor, RateFast, dataIdleTimeout)
	}
	if monitor.isStreaming(now) {
		p.advanceSchedule(monitor, RateIntense)
		p.watchMonitor(now, monitor)
	}
	return data.settled
}

func (d *dataState) recordReading(now mesh.Time, current mesh.DataCounters) LossCount {
	// If the path drops every data packet, only the peer's count shows that any were expected.
	if d.settledPeerSent != 0 && int32(d.settledPeerSent-current.Expected) > 0 {
		current.Expected = d.settledPeerSent
	}
	change, isContinuous := subtractCounters(current, d.previous)
	// The first packet or peer count also reveals every packet that was lost before sampling began.
	isContinuous, d.hasBaseline = isContinuous && d.hasBaseline, isContinuous && (d.hasBaseline || change.Received != 0 || d.settledPeerSent != 0)
	if current != d.previous {
		d.activeTime = now
	}
	d.readTime, d.previous, d.settledPeerSent, d.settled.Sent = now, current, d.peer.Sent, current.Sent
	if !isContinuous {
		d.missingCount = 0
		return LossCount{}
	}
	missingCount := max(0, d.missingCount+int32(change.Expected-change.Received))
	lostCount := min(missingCount, d.missingCount)
	d.missingCount = missingCount - lostCount
	outcome := LossCount{Sent: change.Received + uint32(lostCount), Lost: uint32(lostCount)}
	d.settled.Received += change.Received
	d.settled.Expected += outcome.Sent
	d.inboundRun.recordOutcome(now, outcome)
	return outcome
}

// recordPeerData records the outbound data loss that the counters in a probe reveal.
func (m *Monitor) recordPeerData(now mesh.Time, counters mesh.DataCounters) {
	if m.data == nil {
		return
	}
	change, isContinuous := subtractCounters(counters, m.data.peer)
	if isContinuous && m.data.peer != (mesh.DataCounters{}) && change.Expected >= change.Received {
		outcome := LossCount{Sent: change.Expected, Lost: change.Expected - change.Received}
		m.recordDataLoss(now, LossSample{Outbound: outcome})
		m.data.outboundRun.recordOutcome(now, outcome)
		if outcome.Sent > 0 {
			m.data.needsPadding = outcome.Lost == outcome.Sent
		}
	}
	m.data.peer = counters
}

// subtractCounters returns current - previous. isContinuous is false if the counters were reset in between.
func subtractCounters(current, previous mesh.DataCounters) (change mesh.DataCounters, isContinuous bool) {
	change = mesh.DataCounters{Received: current.Received - previous.Received, Expected: current.Expected - previous.Expected}
	return change, max(change.Received, change.Expected) <= maxDataCounterStep
}

// recordDataLoss stores sample for this path alone. In a pool, one busy path would outweigh all others.
func (m *Monitor) recordDataLoss(now mesh.Time, sample LossSample) {
	if sample != (LossSample{}) && m.state == StateAlive {
		sample.DetectionTime = now
		m.Loss.Add(now, m.proofTime, sample)
	}
}
