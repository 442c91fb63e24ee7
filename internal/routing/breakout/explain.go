package breakout

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Measurement is the quality of a link to one target.
type Measurement struct {
	policy.Metrics
	SampleCount int
	Age         time.Duration // of the oldest sample
}

// Candidate is an uplink as a policy sees it.
type Candidate struct {
	Uplink                mesh.UplinkIndex
	IsPermitted, HasRoute bool
	// IsAlive means that new connections may take it. Only then are Measurement and Cost set, to those of the best target.
	IsAlive bool
	Measurement
	Cost float64
}

// ListCandidates returns the uplinks that have an interface. A target of entry that no policy of the Plan has is not measured.
func (s *Selector) ListCandidates(now mesh.Time, entry *policy.Policy, family Family) (candidates []Candidate) {
	for index, uplink := range s.plan.Uplinks {
		if uplink.Interface != "" {
			ranked, isAlive := s.rankLink(now, entry, Link{mesh.UplinkIndex(index), family})
			candidates = append(candidates, Candidate{
				Uplink: mesh.UplinkIndex(index), IsPermitted: entry.Transports.Contains(uplink.Transport), HasRoute: uplink.HasRoute[family],
				IsAlive: isAlive, Measurement: ranked.measurement, Cost: ranked.cost,
			})
		}
	}
	return candidates
}

// MeasureUplink returns the quality of uplink to the target with the least loss, and then latency. It is zero if none has answered lately.
// isDown means that the uplink is suspect in every IP version that is probed.
func (s *Selector) MeasureUplink(now mesh.Time, uplink mesh.UplinkIndex) (best Measurement, isDown bool) {
	for family := range FamilyCount {
		measured := s.getLink(Link{uplink, family})
		isDown = isDown || measured.isSuspect()
		for _, target := range s.targets[uplink][family] {
			measurement, isFresh := measured.measureTarget(now, target)
			isBetter := cmp.Or(cmp.Compare(measurement.LossPercent, best.LossPercent), cmp.Compare(measurement.LatencyMs, best.LatencyMs)) < 0
			if isFresh && !measured.isSuspect() && (best.SampleCount == 0 || isBetter) {
				best = measurement
			}
		}
	}
	return best, isDown && best.SampleCount == 0
}
