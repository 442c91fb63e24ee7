package probe

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// OutageLossPercent is the loss that stands for a recent outage of a leg.
const OutageLossPercent = 25

// ReportLegs answers a query for the tunnels over transports from the local relay to site. It tests
// those that it is not measuring, so that a repeated query finds them: the unmetered
// ones always, and the metered ones if no unmetered one is alive or still unknown.
// ok is false if it has no answer yet. A report without legs means that the relay cannot reach site.
func (p *Prober) ReportLegs(now mesh.Time, site *config.Site, transports policy.TransportSet) (report wire.LegMessage, ok bool) {
	report = wire.LegMessage{Type: wire.MessageLegReport, Site: site.ID}
	hasUnmeteredLeg, isWaiting := false, false
	for _, isMetered := range [...]bool{false, true} {
		for path, attributes := range p.Tunnels(site) {
			if (attributes.MeteredCount > 0) != isMetered || isMetered && hasUnmeteredLeg || !transports.ContainsAll(attributes.Transports) {
				continue
			}
			monitor := p.MonitorPath(path)
			if now.Sub(monitor.lastRoundTripTime) > time.Second/2 {
				p.Test(now, monitor)
			}
			metrics, isUsable := p.EstimateLeg(now, monitor)
			isPending := monitor.state == StateUnknown && !monitor.IsOverdue(now)
			if isUsable {
				report.Legs = append(report.Legs, wire.Leg{
					RelayOut: path.Local, Remote: path.Remote, LatencyMs: uint16(min(metrics.LatencyMs, math.MaxUint16)),
					JitterMs: float32(metrics.JitterMs), LossPercent: float32(metrics.LossPercent),
				})
			}
			// A lossy line of the site must not hide its metered one.
			isLineClean := monitor.Estimate(now).LossScope != estimator.ScopeRemoteUplink
			hasUnmeteredLeg = hasUnmeteredLeg || !isMetered && (isPending || isUsable && isLineClean)
			isWaiting = isWaiting || isPending
		}
	}
	return report, len(report.Legs) > 0 || !isWaiting
}

// EstimateLeg returns the metrics by which a tunnel is considered as one leg of a relayed path, and whether it delivers.
func (p *Prober) EstimateLeg(now mesh.Time, monitor *Monitor) (metrics policy.Metrics, isUsable bool) {
	estimate := monitor.Estimate(now)
	metrics = estimate.Mean
	if monitor.HadOutage(now) {
		metrics.LossPercent = max(metrics.LossPercent, OutageLossPercent)
	}
	return metrics, estimate.SampleCount > 0 && monitor.state == StateAlive && !monitor.IsOverdue(now) && !p.GetGroupStatus(monitor).IsSuspect
}
