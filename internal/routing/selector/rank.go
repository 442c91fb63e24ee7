package selector

import (
	"cmp"
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// Tier orders candidates before their cost does. Lower is better.
type Tier uint8

const (
	// TierGood means that the upper bounds are within the SLA.
	TierGood Tier = iota
	// TierMarginal means that the means are, but the bounds are not, or that the path had an outage within the window.
	TierMarginal
	// TierBad means that a mean is beyond the SLA.
	TierBad
	// TierDrained means that an operator is draining an uplink of the path.
	TierDrained
)

// A path is in breach once a mean exceeds its limit and the lower bound exceeds this share of the limit. Telling a value just
// over the limit from one just under it would take for ever, and a move between the two does no harm if its target is good.
const (
	breachLatencyShare = 0.95
	breachJitterShare  = 0.7
	breachLossShare    = 0.5
)

// relaySpread is the largest share by which a gateway raises the cost of one relay against
// another. The share differs between gateways, so that load spreads over relays of similar cost.
const relaySpread = 0.25

// Candidate is a path as one policy sees it.
type Candidate struct {
	*PathState
	Tier Tier
	// Preference is the position of the path's transports in the policy's prefer list. It orders the candidates of one tier.
	Preference int
	Cost       float64
}

// Compare returns a negative number if c ranks before other, and 0 if they rank alike.
func (c *Candidate) Compare(other *Candidate) int {
	return cmp.Or(cmp.Compare(c.Tier, other.Tier), cmp.Compare(c.Preference, other.Preference), cmp.Compare(c.Cost, other.Cost))
}

func (c *Candidate) isBetterThan(other *Candidate) bool { return c.Compare(other) < 0 }

// Evaluate returns the tier and the cost of path under flowPolicy.
func (p *Planner) Evaluate(path *PathState, flowPolicy *policy.Policy) Candidate {
	estimate := path.Estimate
	result := Candidate{PathState: path, Cost: flowPolicy.Cost(&estimate.Mean)}
	if path.Path.IsRelayed() {
		result.Cost += math.Abs(result.Cost) * relaySpread * hashRelay(p.site, path.Path)
	}
	switch {
	case path.IsDrained:
		result.Tier = TierDrained
	case !flowPolicy.SLA.IsMetBy(&estimate.Mean):
		result.Tier = TierBad
	case path.HadOutage || !meetsDelayLimits(&flowPolicy.SLA, &estimate.Upper):
		result.Tier = TierMarginal
	}
	if result.Tier < TierBad {
		result.Preference = path.getPreference(flowPolicy)
	}
	return result
}

func (p *PathState) getPreference(flowPolicy *policy.Policy) int {
	return flowPolicy.GetPreference(p.Transports, int(p.MeteredCount), p.Path.IsRelayed())
}

func meetsDelayLimits(sla *policy.SLA, metrics *policy.Metrics) bool {
	return sla.IsMetBy(&policy.Metrics{LatencyMs: metrics.LatencyMs, JitterMs: metrics.JitterMs})
}

// IsInBreach reports whether estimate breaks sla so surely that flows should leave.
// A breach that has begun lasts while the mean is beyond the SLA, so that the search for another path can finish.
func (p *Planner) IsInBreach(estimate *estimator.Estimate, sla policy.SLA, hasBegun bool) bool {
	mean, lower := &estimate.Mean, &estimate.Lower
	if hasBegun {
		return !sla.IsMetBy(mean)
	}
	return !sla.IsMetBy(&policy.Metrics{
		LatencyMs:   min(mean.LatencyMs, lower.LatencyMs/breachLatencyShare),
		JitterMs:    min(mean.JitterMs, lower.JitterMs/breachJitterShare),
		LossPercent: min(mean.LossPercent, lower.LossPercent/breachLossShare),
	})
}

// hashRelay maps the two ends and the relay of path to a value in [0, 1).
func hashRelay(localSite mesh.SiteID, path mesh.Path) float64 {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := (uint64(localSite)<<40 ^ uint64(path.Site)<<20 ^ uint64(path.Relay)) * multiplier
	return float64((hash^hash>>32)*multiplier>>11) / (1 << 53)
}

// Rank returns those of paths that may take a flow of flowPolicy at now, best first. The result is valid until the next call.
func (p *Planner) Rank(now mesh.Time, paths []PathState, flowPolicy *policy.Policy) []Candidate {
	ranked := p.rankPaths(now, paths, flowPolicy, 0)
	ranked.demoteUnprovenRelays()
	return ranked.candidates
}

// ranking is the result of rankPaths.
type ranking struct {
	candidates []Candidate // best first
	oldestTime mesh.Time   // of the samples behind all candidates

	paths   []PathState
	policy  *policy.Policy
	minTime mesh.Time
}

// rankPaths orders the permitted paths that are ready and have completed a round trip that began at or after minTime.
func (p *Planner) rankPaths(now mesh.Time, paths []PathState, flowPolicy *policy.Policy, minTime mesh.Time) ranking {
	result := ranking{candidates: p.candidates[:0], oldestTime: now, paths: paths, policy: flowPolicy, minTime: minTime}
	for index := range paths {
		if path := &paths[index]; result.isRanked(now, path) && path.IsPermittedBy(flowPolicy) {
			result.insert(p.Evaluate(path, flowPolicy))
		}
	}
	p.candidates = result.candidates
	result.preferMember()
	return result
}

func (r *ranking) isRanked(now mesh.Time, path *PathState) bool {
	return path.IsReady(now) && path.LastRoundTripTime > r.minTime
}

func (r *ranking) insert(inserted Candidate) {
	r.oldestTime = min(r.oldestTime, inserted.Estimate.OldestTime)
	index := len(r.candidates)
	r.candidates = append(r.candidates, inserted)
	for ; index > 0 && inserted.isBetterThan(&r.candidates[index-1]); index-- {
		r.candidates[index] = r.candidates[index-1]
	}
	r.candidates[index] = inserted
}

// isWithinSLA reports whether the best candidate meets the SLA.
func (r *ranking) isWithinSLA() bool { return len(r.candidates) > 0 && r.candidates[0].Tier < TierBad }

// testUnranked adds to plan a test of each path that lacks only a recent round trip, and reports whether to wait for an answer.
// A metered or relayed path whose round trip has expired is left to a search, and so is a relayed path that another outranks.
func (p *Planner) testUnranked(now mesh.Time, plan *Plan, ranked *ranking) (isWaiting bool) {
	for index := range ranked.paths {
		path := &ranked.paths[index]
		if ranked.isRanked(now, path) || path.Liveness >= LivenessDown || !path.IsPermittedBy(ranked.policy) ||
			path.isFallback() && !path.IsTesting && now.Sub(path.LastRoundTripTime) >= mesh.MaxRoundTripAge {
			continue
		}
		if ranked.minTime != 0 && !path.IsTesting && p.hasBetterRelay(now, path, ranked) {
			continue
		}
		plan.Tests = append(plan.Tests, path)
		// An answer that takes longer than mesh.MaxRoundTripAge is of no use, nor is one from a path that is known to be worse.
		isExpected := !path.IsOverdue && path.Timeout < mesh.MaxRoundTripAge
		isWaiting = isWaiting || isExpected && p.mayBeatBest(path, ranked)
	}
	return isWaiting
}

// hasBetterRelay reports whether path is relayed, and a better relayed path between the same two uplinks may still answer.
// Each test keeps a path among those that the next outage tests, so all that a search has ever found would stay.
func (p *Planner) hasBetterRelay(now mesh.Time, path *PathState, ranked *ranking) bool {
	if !path.Path.IsRelayed() {
		return false
	}
	candidate := p.Evaluate(path, ranked.policy)
	for index := range ranked.paths {
		other := &ranked.paths[index]
		hasSameEnds := other.Path.Site == path.Path.Site && other.Path.Local == path.Path.Local && other.Path.Remote == path.Path.Remote
		if hasSameEnds && other.Path.IsRelayed() && other.IsReady(now) && other.IsPermittedBy(ranked.policy) &&
			new(p.Evaluate(other, ranked.policy)).isBetterThan(&candidate) {
			return true
		}
	}
	return false
}

// mayBeatBest reports whether path may turn out to be in a better tier than the best candidate, or to save a fallback.
func (p *Planner) mayBeatBest(path *PathState, ranked *ranking) bool {
	if len(ranked.candidates) == 0 {
		return true
	}
	best, tier := &ranked.candidates[0], p.Evaluate(path, ranked.policy).Tier
	return tier < best.Tier || tier == best.Tier && best.isFallback() && (!path.isFallback() || path.MeteredCount < best.MeteredCount)
}
