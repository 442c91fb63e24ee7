package selector

import (
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/linkstate"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

// tier orders candidates before their cost does. Lower is better.
type tier uint8

const (
	tierWithinSLA    tier = iota
	tierRecentOutage      // within the SLA now, but it failed within the window
	tierOutOfSLA
	tierDrained
)

// relaySpread is the largest share by which a gateway raises the cost of one relay against
// another. The share differs between gateways, so that load spreads over relays of similar cost.
const relaySpread = 0.25

// candidate is a path that a flow could take now.
type candidate struct {
	monitor  *probe.Monitor
	estimate *linkstate.Estimate
	cost     float64
	tier     tier
}

func (c *candidate) isBetterThan(other *candidate) bool {
	return c.tier < other.tier || c.tier == other.tier && c.cost < other.cost
}

// isCheaperBy reports whether the cost of c is lower than that of other by more than share of it.
func (c *candidate) isCheaperBy(other *candidate, share float64) bool {
	return other.cost-c.cost > share*math.Abs(other.cost)
}

func (c *candidate) decide(now mesh.Time, reason mesh.Reason, oldestTime mesh.Time) mesh.Decision {
	return mesh.Decision{Path: c.monitor.Path, Reason: reason, MeasurementAge: now.Sub(oldestTime)}
}

func isPermitted(flowPolicy *policy.Policy, path mesh.Path, attributes probe.Attributes) bool {
	return flowPolicy.Transports.ContainsAll(attributes.Transports) && (flowPolicy.AllowRelay || !path.IsRelayed())
}

// evaluatePath returns the tier and the cost of a path under flowPolicy.
func (s *Selector) evaluatePath(now mesh.Time, monitor *probe.Monitor, flowPolicy *policy.Policy) candidate {
	estimate := s.database.EstimatePath(now, monitor)
	result := candidate{monitor: monitor, estimate: estimate, cost: flowPolicy.Cost(&estimate.Metrics)}
	if path := monitor.Path; path.IsRelayed() {
		result.cost += math.Abs(result.cost) * relaySpread * hashRelay(s.prober.Site().ID, path)
	}
	_, isDrained := s.prober.FindUplinkStatus(monitor)
	switch {
	case isDrained:
		result.tier = tierDrained
	case !flowPolicy.SLA.IsMetBy(&estimate.Metrics) || isMarginal(estimate, flowPolicy):
		result.tier = tierOutOfSLA
		if s.strategy == StrategyDefault {
			result.cost += math.Abs(result.cost) * computeOverflowPenalty(monitor, flowPolicy)
		}
	case monitor.HadOwnOutage(now):
		result.tier = tierRecentOutage
	}
	return result
}

// computeOverflowPenalty returns the share by which the cost of an out-of-SLA path rises for low priorities.
//
// When demand exceeds all paths, equal costs would overload them all equally. The penalty
// makes every gateway send its low priorities to the same one, the last of the remote site's
// uplinks, unless that is much worse, so that the others recover for the high priorities.
func computeOverflowPenalty(monitor *probe.Monitor, flowPolicy *policy.Policy) float64 {
	const levelCount = policy.LowestPriority - policy.DefaultPriority + 1
	factor := 1 + float64(max(0, flowPolicy.Priority-policy.DefaultPriority+1))/levelCount
	laterUplinkCount := mesh.MaxUplinks - 1
	if !isFallback(monitor) {
		laterUplinkCount -= int(monitor.Path.Remote)
	}
	return math.Pow(factor, float64(laterUplinkCount)) - 1
}

// isMarginal reports whether the latency is too close to the limit for the number of samples to tell.
func isMarginal(estimate *linkstate.Estimate, flowPolicy *policy.Policy) bool {
	const singleSampleError = 0.15
	return estimate.Metrics.LatencyMs*(1+singleSampleError/float64(estimate.SampleCount)) > units.ToMilliseconds(flowPolicy.SLA.Latency)
}

// hashRelay maps the two ends and the relay of path to a value in [0, 1).
func hashRelay(localSite mesh.SiteID, path mesh.Path) float64 {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := (uint64(localSite)<<40 ^ uint64(path.Site)<<20 ^ uint64(path.Relay)) * multiplier
	return float64((hash^hash>>32)*multiplier>>11) / (1 << 53)
}

// ranking is the result of rankPaths. It is valid until the next call.
type ranking struct {
	candidates []candidate // best first
	oldestTime mesh.Time   // of the samples behind all candidates
	// hasUnproven is true if a permitted path lacks only a recent enough proof.
	hasUnproven bool
}

// isSatisfactory reports whether some candidate meets the SLA.
func (r *ranking) isSatisfactory() bool {
	return len(r.candidates) > 0 && r.candidates[0].tier < tierOutOfSLA
}

// rankPaths orders the paths to sites that flowPolicy permits and that have completed a
// round trip that began within mesh.MaxProofAge and not before minProofTime.
func (s *Selector) rankPaths(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, minProofTime mesh.Time) ranking {
	result := ranking{candidates: s.candidates[:0], oldestTime: now}
	for _, site := range sites {
		for _, monitor := range s.prober.FindPeer(site).Monitors() {
			if !isEligible(now, monitor, flowPolicy) {
				continue
			}
			if !s.isUsable(now, monitor, minProofTime) {
				result.hasUnproven = true
				continue
			}
			result.insert(s.evaluatePath(now, monitor, flowPolicy))
		}
	}
	s.candidates = result.candidates
	return result
}

func (r *ranking) insert(inserted candidate) {
	r.oldestTime = min(r.oldestTime, inserted.estimate.OldestTime)
	index := len(r.candidates)
	r.candidates = append(r.candidates, inserted)
	for ; index > 0 && inserted.isBetterThan(&r.candidates[index-1]); index-- {
		r.candidates[index] = r.candidates[index-1]
	}
	r.candidates[index] = inserted
}

// isEligible reports whether the path is permitted and not down. A metered or
// relayed path whose proof has expired is not: only an exploration checks it again.
func isEligible(now mesh.Time, monitor *probe.Monitor, flowPolicy *policy.Policy) bool {
	return monitor.State() <= probe.StateAlive && isPermitted(flowPolicy, monitor.Path, monitor.Attributes) &&
		(!isFallback(monitor) || monitor.IsProven(now) || monitor.IsChecking())
}

func (s *Selector) isUsable(now mesh.Time, monitor *probe.Monitor, minProofTime mesh.Time) bool {
	return monitor.IsProven(now) && monitor.HasProofSince(minProofTime) && !monitor.IsOverdue(now) &&
		!monitor.IsSuspect() && !s.prober.IsUplinkSuspect(monitor.Path.Local)
}

// checkUnproven checks the permitted paths to sites that rankPaths skipped, and
// reports whether the answer to any check is still expected.
func (s *Selector) checkUnproven(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, minProofTime mesh.Time) (isWaiting bool) {
	for _, site := range sites {
		for _, monitor := range s.prober.FindPeer(site).Monitors() {
			if !isEligible(now, monitor, flowPolicy) || s.isUsable(now, monitor, minProofTime) {
				continue
			}
			s.prober.Check(now, monitor)
			isUplinkDown, _ := s.prober.FindUplinkStatus(monitor)
			// An answer that takes longer than mesh.MaxProofAge proves nothing.
			isWaiting = isWaiting || !monitor.IsOverdue(now) && !isUplinkDown && monitor.Timeout(now) < mesh.MaxProofAge
		}
	}
	return isWaiting
}
