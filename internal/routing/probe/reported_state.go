package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxReportedSilence exceeds the longest interval between the probes of a path.
const maxReportedSilence = MaxIdleProbeInterval + 500*time.Millisecond

// GetReportedState is State for an operator. A path stays in StateAlive until a test fails, and none begins on one that is only
// measured on demand, or that is idle while either host runs late. Routing tests such a path before it uses it, and a report cannot.
func (m *Monitor) GetReportedState(now mesh.Time) State {
	if m.state == StateAlive && now.Sub(m.inbound.arrivalTime) > maxReportedSilence {
		return StateUnknown
	}
	return m.state
}

// IsProbedRegularly reports whether either end needs the peer. Any other was only tested, as to confirm that an uplink has failed.
func (p *Peer) IsProbedRegularly(now mesh.Time) bool {
	return now < p.activeUntil || slices.ContainsFunc(p.monitors, func(m *Monitor) bool { return m.CarriesFlows() || m.getRate(now) != RateNone })
}
