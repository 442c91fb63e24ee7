package linkstate

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxLegProofAge is the age of a tunnel's proof at which a query makes the relay check it.
const maxLegProofAge = 5 * time.Second

// ReportLegs answers a query for the tunnels from the local relay to site. It checks
// those that it is not measuring, so that a repeated query finds them: the unmetered
// ones always, and the metered ones if no unmetered one is alive or still unknown.
func (d *Database) ReportLegs(now mesh.Time, prober *probe.Prober, site *config.Site) wire.LegMessage {
	report := wire.LegMessage{Type: wire.MessageLegReport, Site: site.ID}
	hasUnmeteredLeg := false
	for _, isMetered := range [...]bool{false, true} {
		for path, attributes := range prober.Tunnels(site) {
			if (attributes.MeteredCount > 0) != isMetered || isMetered && hasUnmeteredLeg {
				continue
			}
			monitor := prober.MonitorPath(now, path)
			if now.Sub(monitor.ProofTime()) > maxLegProofAge || monitor.ProofTime() == 0 {
				prober.Check(now, monitor)
			}
			if monitor.State() > probe.StateAlive || monitor.IsOverdue(now) {
				continue
			}
			hasUnmeteredLeg = hasUnmeteredLeg || !isMetered
			if estimate := d.EstimatePath(now, monitor); estimate.SampleCount > 0 {
				report.Legs = append(report.Legs, wire.Leg{
					RelayOut: path.Local, Remote: path.Remote,
					LatencyMs:   uint16(min(estimate.Metrics.LatencyMs, math.MaxUint16)),
					JitterMs:    float32(estimate.Metrics.JitterMs),
					LossPercent: float32(estimate.Metrics.LossPercent),
				})
			}
		}
	}
	return report
}
