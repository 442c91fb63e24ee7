package linkstate

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxLegProofAge is the age of a tunnel's proof at which a query makes the relay check it.
const maxLegProofAge = 500 * time.Millisecond

// ReportLegs answers a query for the tunnels from the local relay to site. It checks
// those that it is not measuring, so that a repeated query finds them: the unmetered
// ones always, and the metered ones if no unmetered one is alive or still unknown.
// ok is false if it has no answer yet. A report without legs means that the relay cannot reach site.
func (d *Database) ReportLegs(now mesh.Time, prober *probe.Prober, site *config.Site) (report wire.LegMessage, ok bool) {
	report = wire.LegMessage{Type: wire.MessageLegReport, Site: site.ID}
	hasUnmeteredLeg, isWaiting := false, false
	for _, isMetered := range [...]bool{false, true} {
		for path, attributes := range prober.Tunnels(site) {
			if (attributes.MeteredCount > 0) != isMetered || isMetered && hasUnmeteredLeg {
				continue
			}
			monitor := prober.MonitorPath(path)
			if now.Sub(monitor.ProofTime()) > maxLegProofAge || monitor.ProofTime() == 0 || monitor.IsSuspect() {
				prober.Check(now, monitor)
			}
			if monitor.State() > probe.StateAlive || monitor.IsOverdue(now) {
				continue
			}
			hasUnmeteredLeg = hasUnmeteredLeg || !isMetered
			if metrics, isMeasured := d.EstimateLeg(now, monitor); isMeasured {
				report.Legs = append(report.Legs, wire.Leg{
					RelayOut: path.Local, Remote: path.Remote, LatencyMs: uint16(min(metrics.LatencyMs, math.MaxUint16)),
					JitterMs: float32(metrics.JitterMs), LossPercent: float32(metrics.LossPercent),
				})
			} else {
				isWaiting = true
			}
		}
	}
	return report, len(report.Legs) > 0 || !isWaiting
}

// EstimateLeg returns the metrics by which a tunnel is considered as one leg of a relayed path. A recent outage counts as loss.
func (d *Database) EstimateLeg(now mesh.Time, monitor *probe.Monitor) (metrics policy.Metrics, isMeasured bool) {
	const outageLossPercent = 25
	estimate := d.EstimatePath(now, monitor)
	if metrics = estimate.Metrics; monitor.HadOutage(now) {
		metrics.LossPercent = max(metrics.LossPercent, outageLossPercent)
	}
	return metrics, estimate.SampleCount > 0
}
