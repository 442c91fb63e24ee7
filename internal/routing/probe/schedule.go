package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Rate is a class of probe frequency. Both ends of a path send at the higher of their two rates.
type Rate uint8

const (
	// RateNone is for paths that are only checked on demand.
	RateNone Rate = iota
	// RateKeepalive keeps the tunnels from an idle metered uplink to the home relays usable. On an
	// unmetered tunnel it means Options.IdleProbeInterval, and is used only if that exceeds the interval of RateNormal.
	RateKeepalive
	// RateNormal is for every path in use and, by default, every unmetered tunnel to an active peer.
	RateNormal
	// RateFast is for paths with critical flows.
	RateFast
	// RateIntense is for paths whose SLA is in doubt, and for the tunnels between relays.
	RateIntense
)

// The range of Options.IdleProbeInterval. A probe cannot announce a longer interval.
const (
	MinIdleProbeInterval = time.Second
	MaxIdleProbeInterval = 2500 * time.Millisecond
)

// On a slow path, a peer can restart before its missing probes are noticed. The owner's
// next probe then reveals the restart, and slowPathInterval leaves P6's second a margin for jitter.
const (
	slowRoundTrip    = 150 * time.Millisecond
	slowPathInterval = 850 * time.Millisecond
)

var probeIntervals = [...]time.Duration{
	RateNone:      time.Second, // how often an idle monitor is tested for removal
	RateKeepalive: 2 * time.Second,
	RateNormal:    time.Second,
	RateFast:      150 * time.Millisecond,
	RateIntense:   50 * time.Millisecond,
}

// demand records who needs a path to be probed, and how often.
type demand struct {
	baseRate      Rate // see SetBaseRate
	flowRate      Rate // see SetFlowRate
	boostRate     Rate // see BoostRate
	peerRate      Rate // requested by the peer's latest probe
	isInUseByPeer bool
	boostEndTime  mesh.Time
}

// SetBaseRate sets the rate at which the path is probed regardless of traffic.
func (p *Prober) SetBaseRate(monitor *Monitor, rate Rate) {
	monitor.demand.baseRate = rate
	p.advanceSchedule(monitor, rate)
}

// SetFlowRate sets the rate that the flows owned on the path need. RateNone means that there are none.
func (p *Prober) SetFlowRate(monitor *Monitor, rate Rate) {
	monitor.demand.flowRate = rate
	p.advanceSchedule(monitor, rate)
}

// BoostRate probes the path at rate or faster for duration, if the budget allows. It does not replace an active boost of a higher rate.
func (p *Prober) BoostRate(now mesh.Time, monitor *Monitor, rate Rate, duration time.Duration) {
	// A boost wakes nobody, so it is allowed under local overload, which a burst of jitter resembles.
	if !p.budget.hasSpareRequests() || monitor.isPeerOverloaded(now) || now < monitor.demand.boostEndTime && rate < monitor.demand.boostRate {
		return
	}
	monitor.demand.boostRate, monitor.demand.boostEndTime = rate, now.Add(duration+p.options.TickInterval)
	p.advanceSchedule(monitor, rate)
}

// Expedite sends an additional probe now, so that the peer gets a changed report without delay.
// A peer that owns no flow to this site can wait, unless either is a relay, whose pools inform other sites.
func (p *Prober) Expedite(now mesh.Time, monitor *Monitor) {
	isNeeded := p.site.Relay || monitor.Peer.IsRelay ||
		slices.ContainsFunc(monitor.Peer.monitors, func(other *Monitor) bool { return other.demand.isInUseByPeer })
	if isNeeded && monitor.state == StateAlive && monitor.rate(now) >= RateNormal && p.budget.reports < reportBurst && p.budget.latenessMargin == 0 {
		p.budget.reports += p.budget.pathShare
		p.sendProbe(now, monitor, mesh.Routine, false)
	}
}

func (m *Monitor) isInUse() bool { return m.demand.flowRate != RateNone }

// CarriesFlows reports whether either end owns flows on the path.
func (m *Monitor) CarriesFlows() bool { return m.isInUse() || m.demand.isInUseByPeer }

// localRate returns the rate that this end needs.
func (m *Monitor) localRate(now mesh.Time) Rate {
	rate := max(m.demand.baseRate, m.demand.flowRate)
	if now < m.demand.boostEndTime {
		rate = max(rate, m.demand.boostRate)
	}
	if m.isStreaming(now) {
		return RateIntense
	}
	if rate < RateNormal && m.MeteredCount == 0 && !m.Path.IsRelayed() && now < m.Peer.activeUntil {
		return m.Peer.idleRate
	}
	return rate
}

// rate returns the rate at which this end sends.
func (m *Monitor) rate(now mesh.Time) Rate {
	rate := m.localRate(now)
	if now.Sub(m.inbound.arrivalTime) < WindowDuration {
		rate = max(rate, m.demand.peerRate)
	}
	if m.state != StateAlive && rate != RateNone && (!m.isInUse() || m.state == StateFailed) {
		return RateNormal
	}
	return rate
}

// advanceSchedule moves the next probe forward if it is more than one interval of rate away.
func (p *Prober) advanceSchedule(monitor *Monitor, rate Rate) {
	if rate != RateNone && monitor.nextSendTime.Sub(p.tickTime) > p.getInterval(monitor, rate) {
		monitor.nextSendTime = p.findSendTime(monitor, rate)
		p.updateDueTime(monitor)
	}
}

// findSendTime returns the next tick in which monitor is probed at rate. Peers have random
// phases, which spread an uplink's probes evenly, so that its failure is noticed early. The paths
// to one peer share their ticks, so that each end loads the peer's state into its cache once.
func (p *Prober) findSendTime(monitor *Monitor, rate Rate) mesh.Time {
	tickCount := p.countTicks(monitor, rate)
	tickNumber := int64(p.tickTime)/int64(p.options.TickInterval) + int64(monitor.Peer.phase)
	return p.tickTime.Add(time.Duration(tickCount-tickNumber%tickCount) * p.options.TickInterval)
}

func (p *Prober) getInterval(monitor *Monitor, rate Rate) time.Duration {
	switch {
	case rate == RateKeepalive && monitor.MeteredCount == 0:
		return p.options.IdleProbeInterval
	case rate == RateNormal && monitor.isInUse() && monitor.roundTrip > slowRoundTrip:
		return slowPathInterval
	}
	return probeIntervals[rate]
}

// getIdleRate returns the rate of the unmetered tunnels without flows to an active peer.
func (p *Prober) getIdleRate(site *config.Site) Rate {
	if site.Relay || p.options.IdleProbeInterval == MinIdleProbeInterval {
		return RateNormal
	}
	return RateKeepalive
}

// countTicks returns the interval of rate in whole ticks. Only the fast rates are rounded up.
func (p *Prober) countTicks(monitor *Monitor, rate Rate) int64 {
	interval := p.getInterval(monitor, rate)
	if rate > RateNormal {
		interval += p.options.TickInterval / 2
	}
	return max(1, int64(interval/p.options.TickInterval))
}

// sendScheduledProbe sends the probe that is due and schedules the next, or marks an idle monitor for removal.
func (p *Prober) sendScheduledProbe(now mesh.Time, monitor *Monitor) {
	rate := monitor.rate(now)
	monitor.nextSendTime = p.findSendTime(monitor, rate)
	if now < monitor.demand.boostEndTime {
		p.budget.chargeRequest(monitor)
	}
	switch {
	case rate != RateNone || monitor.outbound.rate != RateNone: // the last probe announces that none follows
		p.sendProbe(now, monitor, mesh.Routine, false)
		if requested := monitor.localRate(now); requested != RateNone && monitor.state == StateAlive && !monitor.IsChecking() {
			// The peer adopts the requested rate at its next tick, whatever it has announced.
			answerDelay := monitor.roundTrip + 2*p.options.TickInterval + p.getInterval(monitor, requested)
			monitor.overdueTime = min(monitor.overdueTime, now.Add(answerDelay+p.missAllowance(now, monitor)+schedulingMargin))
		}
	default:
		lastUseTime := max(monitor.inbound.arrivalTime, monitor.lastCheckTime)
		monitor.isRemoved = now.Sub(lastUseTime) > WindowDuration
	}
}
