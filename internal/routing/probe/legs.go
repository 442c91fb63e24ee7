package probe

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// OutageLossPercent is the loss that stands for a recent outage of a leg.
const OutageLossPercent = 25

// A hub that returns answers its peers one after another. Until it has, tests through a
// relay would only add to its load, and take flows off tunnels that are about to answer.
const (
	hubReturnTimePerSite = 200 * time.Microsecond
	maxHubReturnTime     = 600 * time.Millisecond // leaves a failover through the relay within 3 s
)

// ReportLegs answers query with the tunnels from the local relay to site. It tests
// those that it is not measuring, so that a repeated query finds them: the unmetered
// ones always, and the metered ones if it needs them or no unmetered one is alive or still unknown.
// ok is false if it has no answer yet. A report without legs means that the relay cannot reach site.
func (p *Shard) ReportLegs(now mesh.Time, site *config.Site, query wire.LegMessage) (report wire.LegMessage, ok bool) {
	report = wire.LegMessage{Type: wire.MessageLegReport, Site: site.ID}
	if p.isReturningHub(now, site.ID) {
		return report, false
	}
	transports := policy.AllTransports &^ policy.TransportSet(query.ForbiddenTransports)
	hasUnmeteredLeg, isWaiting := false, false
	for _, isMetered := range [...]bool{false, true} {
		for path, attributes := range p.Tunnels(site) {
			if (attributes.MeteredCount > 0) != isMetered || isMetered && hasUnmeteredLeg || !transports.ContainsAll(attributes.Transports) {
				continue
			}
			monitor := p.MonitorPath(path)
			if monitor.isLegOutdated(now, query) {
				p.Test(now, monitor)
			}
			metrics, isUsable := p.EstimateLeg(now, monitor)
			isPending := monitor.state == StateUnknown && !monitor.IsOverdue(now)
			// A line that has just returned may lose a burst of packets, or gain delay. Flows cannot wait until it is usable again.
			hasReturned := monitor.hasJustReturned(now)
			if !isUsable && hasReturned {
				metrics.LossPercent = max(metrics.LossPercent, OutageLossPercent)
			}
			if isUsable || hasReturned {
				report.Legs = append(report.Legs, wire.Leg{
					RelayOut: path.Local, Remote: path.Remote, LatencyMs: uint16(min(metrics.LatencyMs, math.MaxUint16)),
					JitterMs: float32(metrics.JitterMs), LossPercent: float32(metrics.LossPercent),
				})
			}
			// A lossy or drained line of the site must not hide its metered one.
			isLineClean := monitor.Estimate(now).LossScope != estimator.ScopeRemoteUplink && !p.getGroupStatus(monitor, nil).IsDrained
			hasUnmeteredLeg = hasUnmeteredLeg || !isMetered && !query.NeedsMeteredLegs && (isPending || isUsable && isLineClean)
			isWaiting = isWaiting || isPending
		}
	}
	return report, len(report.Legs) > 0 || !isWaiting
}

// isLegOutdated reports whether the tunnel needs a test for query. One test serves all the sites that ask.
func (m *Monitor) isLegOutdated(now mesh.Time, query wire.LegMessage) bool {
	if query.AcceptsOlderLegs {
		return now.Sub(max(m.lastRoundTripTime, m.lastTestTime)) > estimator.WindowDuration/2
	}
	return now.Sub(m.lastRoundTripTime) > time.Second/2
}

// hasJustReturned reports whether an outage of the path, and of all others to its peer, ended within the time of a failover.
func (m *Monitor) hasJustReturned(now mesh.Time) bool {
	return m.outageEndTime != 0 && now.Sub(min(m.outageEndTime, m.Peer.reachableTime)) < mesh.MaxFailoverTime
}

// isReturningHub reports whether site has many peers, and has just ended an outage of all its paths.
func (p *Shard) isReturningHub(now mesh.Time, site mesh.SiteID) bool {
	peer, returnTime := p.FindPeer(site), min(time.Duration(p.config.SiteCount())*hubReturnTimePerSite, maxHubReturnTime)
	return peer.IsReachable() && now.Sub(peer.reachableTime) < returnTime && p.config.MayHaveManyPeers(site) &&
		slices.ContainsFunc(peer.monitors, func(monitor *Monitor) bool { return monitor.outageEndTime == peer.reachableTime })
}

// EstimateLeg returns the metrics by which a tunnel is considered as one leg of a relayed path, and whether it delivers.
func (p *Shard) EstimateLeg(now mesh.Time, monitor *Monitor) (metrics policy.Metrics, isUsable bool) {
	estimate := monitor.Estimate(now)
	metrics = estimate.Mean
	if monitor.HadOutage(now) {
		metrics.LossPercent = max(metrics.LossPercent, OutageLossPercent)
	}
	return metrics, estimate.SampleCount > 0 && monitor.state == StateAlive && !monitor.IsOverdue(now) && !p.getGroupStatus(monitor, nil).IsSuspect
}
