package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// Rate is a class of probe frequency. Both ends of a path send at the higher of their two rates.
type Rate uint8

const (
	// RateNone is for paths that are only tested on demand.
	RateNone Rate = iota
	// RateIdle is for tunnels that a flow would take only after a test: those to an active peer that are
	// neither likely to take its next flow nor recently used, and those that keep an idle metered uplink connected to the home relays.
	RateIdle
	// RateNormal keeps a path ready for a new flow (P3), and measures a path in use once a second.
	RateNormal
	// RateStreaming is for paths with critical flows whose data packets show loss and silence.
	RateStreaming
	// RateFast is for other paths with critical flows.
	RateFast
	// RateIntense is for paths whose SLA is marginal, and for the tunnels between relays.
	RateIntense
	// RateBurst sends several probes at a time. It shows within a second whether a path has the light loss of another.
	RateBurst
)

// A burst has up to burstProbeCount probes. The bursts continue until their result is known, so those of the
// last round trip are of no use. A slow path gets smaller ones, which keeps that waste within maxPendingBurstProbes.
const (
	burstProbeCount       = 8
	maxPendingBurstProbes = 24
)

// The range of Options.IdleProbeInterval. A probe cannot announce a longer interval.
const (
	MinIdleProbeInterval = time.Second
	MaxIdleProbeInterval = 2500 * time.Millisecond
)

// recentUseDuration is how long a path stays at RateNormal after its last flow, because another is likely.
const recentUseDuration = time.Minute

var probeIntervals = [...]time.Duration{
	RateNone:      time.Second, // how often an idle monitor is tested for removal
	RateIdle:      2400 * time.Millisecond,
	RateNormal:    time.Second,
	RateStreaming: 200 * time.Millisecond,
	RateFast:      150 * time.Millisecond,
	RateIntense:   50 * time.Millisecond,
	RateBurst:     50 * time.Millisecond,
}

// inUseInterval replaces that of RateNormal on a path in use, unless its data shows a silence sooner. The next probe
// reveals a restart of the peer within P6's second, and a one-way failure in time for a test and a move within 3 s.
const inUseInterval = 500 * time.Millisecond

// demand records who needs a path to be probed, and how often.
type demand struct {
	baseRate        Rate // see SetBaseRate
	flowRate        Rate // see SetFlowRate
	boostRate       Rate // see BoostRate
	peerRate        Rate // requested by the peer's latest probe
	announcedRate   Rate // by the latest probe sent
	isInUseByPeer   bool
	isProtected     bool // see SetProtected
	boostEndTime    mesh.Time
	throttleEndTime mesh.Time // until when the peer's budget limits the rate to RateNormal
	noticeTime      mesh.Time // until when its reports have used their share of notices; see sendReportNotice
	awaitEndTime    mesh.Time // see AwaitAnswer
	firstUseTime    mesh.Time // since when it has had owned flows
	lastUseTime     mesh.Time // when the last owned flow left
}

func (d *demand) limitRate(now mesh.Time, rate Rate) Rate {
	if now < d.throttleEndTime {
		return min(rate, RateNormal)
	}
	return rate
}

// SetBaseRate sets the rate at which the path is probed regardless of traffic.
func (p *Shard) SetBaseRate(monitor *Monitor, rate Rate) {
	monitor.demand.baseRate = rate
	p.advanceSchedule(monitor, rate)
}

// SetFlowRate sets the rate that the flows owned on the path need. RateNone means that there are none.
func (p *Shard) SetFlowRate(now mesh.Time, monitor *Monitor, rate Rate) {
	if rate != RateNone && monitor.getRate(now) < RateNormal {
		if monitor.state == StateAlive && !monitor.IsSuspect() && !monitor.IsOverdue(now) {
			monitor.test = test{} // Its request has not asked the peer for probes.
		}
		p.Test(now, monitor) // Until the peer announces its next probe, a failure would show too late for a failover.
	}
	if !monitor.isInUse() {
		monitor.demand.firstUseTime = now
	}
	monitor.demand.flowRate, monitor.demand.lastUseTime = rate, now
	p.advanceSchedule(monitor, monitor.getLocalRate(now))
	p.updateWorkTime(monitor)
}

// SetProtected sets whether a second path carries a copy of every packet of the flows that need RateFast.
// A fault of the path then costs them nothing, so RateNormal is enough.
func (m *Monitor) SetProtected(isProtected bool) { m.demand.isProtected = isProtected }

// BoostRate probes the path at rate or faster for duration, if the budget allows. It does not replace a boost of a higher rate.
func (p *Shard) BoostRate(now mesh.Time, monitor *Monitor, rate Rate, duration time.Duration) {
	if p.isOverDailyBudget(monitor) {
		rate, duration = RateNormal, probeIntervals[RateNormal] // Flows can still leave a brownout for the path, but later.
	}
	if p.mayProbeOptionally(now, monitor) && (now >= monitor.demand.boostEndTime || rate >= monitor.demand.boostRate) {
		monitor.demand.boostRate, monitor.demand.boostEndTime = rate, now.Add(duration+3*p.options.TickInterval/2)
		p.advanceSchedule(monitor, rate)
	}
}

func (m *Monitor) isInUse() bool    { return m.demand.flowRate != RateNone }
func (m *Monitor) isCritical() bool { return m.demand.flowRate > RateNormal }

// CarriesFlows reports whether either end owns flows on the path.
func (m *Monitor) CarriesFlows() bool { return m.isInUse() || m.demand.isInUseByPeer }

// IsNeededLocally reports whether flows of the local site use the path, or may be waiting for it.
func (m *Monitor) IsNeededLocally(now mesh.Time) bool { return m.isInUse() || now < m.Peer.activeUntil }

func (m *Monitor) carriesCriticalFlows() bool {
	return m.isCritical() || m.demand.isInUseByPeer && m.demand.peerRate > RateNormal
}

// IsFallback reports whether the path is metered or relayed, and so measured only on demand.
func (m *Monitor) IsFallback() bool { return m.MeteredCount > 0 || m.Path.IsRelayed() }

// getLocalRate returns the rate that this end needs.
func (m *Monitor) getLocalRate(now mesh.Time) Rate {
	rate := m.demand.flowRate
	if rate == RateFast && m.demand.isProtected {
		rate = RateNormal
	} else if rate == RateFast && m.data.isStreaming(now) {
		rate = RateStreaming
	}
	rate = max(rate, m.demand.baseRate)
	if now < m.demand.boostEndTime {
		rate = max(rate, m.demand.boostRate)
	}
	rate = m.demand.limitRate(now, rate)
	switch {
	case rate >= RateNormal || m.IsFallback() || now >= m.Peer.activeUntil:
		return rate
	case m.mayTakeNextFlow() || m.demand.lastUseTime != 0 && now.Sub(m.demand.lastUseTime) < recentUseDuration:
		return RateNormal
	}
	return RateIdle
}

// mayTakeNextFlow reports whether the tunnel is its peer's fastest, or shares no uplink with that. A critical flow can then start on
// both, whereas adding its second path later would start a dwell time (P5). A relay has too many peers for that.
func (m *Monitor) mayTakeNextFlow() bool {
	fastest := m.Peer.fastest
	return m == fastest || fastest != nil && !m.Peer.Site.Relay && m.Path.Local != fastest.Path.Local && m.Path.Remote != fastest.Path.Remote
}

// getRate returns the rate at which this end sends.
func (m *Monitor) getRate(now mesh.Time) Rate {
	rate := m.getLocalRate(now)
	if now.Sub(m.inbound.arrivalTime) < estimator.WindowDuration {
		rate = max(rate, m.demand.peerRate)
	}
	rate = m.demand.limitRate(now, rate)
	if m.state != StateAlive && rate != RateNone && (!m.isInUse() || m.state == StateFailed) {
		return RateNormal
	}
	return rate
}

// advanceSchedule moves the next probe forward if it is more than one interval of rate away.
func (p *Shard) advanceSchedule(monitor *Monitor, rate Rate) {
	rate = monitor.demand.limitRate(p.tickTime, rate)
	if rate != RateNone && monitor.nextSendTime.Sub(p.tickTime) > p.getInterval(monitor, rate) {
		monitor.nextSendTime = p.findSendTime(monitor, rate)
		p.updateWorkTime(monitor)
	}
}

// findSendTime returns the next tick in which monitor is probed at rate. Peers have random
// phases, which spread an uplink's probes evenly, so that its failure is noticed early. The paths
// to one peer share their ticks, so that each end loads the peer's state into its cache once.
func (p *Shard) findSendTime(monitor *Monitor, rate Rate) mesh.Time {
	interval, tickInterval := p.getInterval(monitor, rate), p.options.TickInterval
	if rate > RateNormal {
		interval += tickInterval / 2 // Only the fast rates may be rounded up.
	}
	tickCount := max(1, int64(interval/tickInterval))
	tickNumber := int64(p.tickTime)/int64(tickInterval) + int64(monitor.Peer.phase)
	return p.tickTime.Add(time.Duration(tickCount-tickNumber%tickCount) * tickInterval)
}

func (p *Shard) getInterval(monitor *Monitor, rate Rate) time.Duration {
	switch {
	case rate == RateNormal && monitor.CarriesFlows() && p.options.MissCount == 1 && !monitor.data.showsSilence(p.tickTime, inUseInterval):
		return inUseInterval
	case rate != RateIdle || monitor.MeteredCount > 0:
		return probeIntervals[rate]
	case p.options.IdleProbeInterval != 0:
		return p.options.IdleProbeInterval
	case p.dataPlane == nil || p.options.MissCount > 1:
		return probeIntervals[RateNormal] // Probes are then the only samples of the risk groups.
	}
	return probeIntervals[RateIdle]
}

// isReportedDown reports whether an idle path is down, and its site has just said that its uplink is. That site keeps
// probing, and reports a recovery. Probes towards its NAT would only make every peer send signals through its relays.
func (m *Monitor) isReportedDown(now mesh.Time) bool {
	return m.state >= StateDown && !m.CarriesFlows() && m.Peer.uplinks.Down.Contains(m.Path.Remote) &&
		now.Sub(m.Peer.statusTime) < MaxIdleProbeInterval && now.Sub(m.inbound.arrivalTime) > MaxIdleProbeInterval
}

// hasExpired reports whether neither end has needed the path for a whole window.
func (m *Monitor) hasExpired(now mesh.Time) bool {
	return now.Sub(max(m.inbound.arrivalTime, m.lastTestTime)) > estimator.WindowDuration && m.getRate(now) == RateNone && !m.isOwnerUnreachable(now)
}

// sendScheduledProbe sends the probe that is due and schedules the next, or lists an idle monitor for removal.
func (p *Shard) sendScheduledProbe(now mesh.Time, monitor *Monitor) {
	monitor.Peer.updateFastest(monitor)
	rate, class := monitor.getRate(now), mesh.ClassAgreed
	if rate > RateNormal && p.options.Sender.HasBudget(now, monitor.Path, mesh.ClassFastProbe) {
		class = mesh.ClassFastProbe
	} else if rate > RateNormal {
		rate, monitor.demand.throttleEndTime = RateNormal, now.Add(inUseInterval)
	}
	if now < monitor.demand.boostEndTime {
		p.budget.spentCount++
	}
	monitor.nextSendTime = p.findSendTime(monitor, rate)
	if monitor.isOwnerUnreachable(now) {
		p.openLocalNATs(now, monitor.Peer)
	}
	if rate == RateNone && monitor.demand.announcedRate == RateNone { // The last probe has announced that none follows.
		if monitor.hasExpired(now) {
			p.expiredMonitors = append(p.expiredMonitors, monitor)
		}
		return
	}
	if monitor.isReportedDown(now) {
		return
	}
	p.sendProbe(now, monitor, mesh.Routine, class, false)
	for count := 1; rate == RateBurst && count < monitor.getBurstSize(); count++ {
		p.sendNotice(now, monitor)
	}
	if requested := monitor.getLocalRate(now); requested != RateNone && monitor.state == StateAlive && !monitor.isTesting() {
		// The peer adopts the requested rate at its next tick, whatever it has announced. It may have the longest interval of that rate.
		interval := max(p.getInterval(monitor, requested), probeIntervals[requested])
		if p.options.Sender.IsBusy(monitor.Path) {
			interval = max(interval, probeIntervals[RateNormal])
		}
		monitor.dueTime = min(monitor.dueTime, now.Add(monitor.roundTrip+2*p.options.TickInterval+interval))
	}
}

// getBurstSize returns the number of probes in one interval of RateBurst.
func (m *Monitor) getBurstSize() int {
	feedbackDelay := m.roundTrip + m.getReorderTime()
	return min(max(int(maxPendingBurstProbes*probeIntervals[RateBurst]/feedbackDelay), 1), burstProbeCount)
}
