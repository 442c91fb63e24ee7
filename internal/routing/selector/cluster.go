package selector

import (
	"math"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The gateways of one site differ in cost mostly by noise, and all their peers see the same. So cost only selects the members that
// are good enough, and Member.Order chooses among those. A change of member resets no connection, so the paths to all members are
// alternatives of each other, like those to one gateway.

// memberLatencyMarginMs is the difference in latency within which two members count as equally good, whatever share of the cost that is.
const memberLatencyMarginMs = 10

// Member describes the remote gateway of a path if its site has several. Otherwise it is the zero value.
type Member struct {
	Cluster mesh.SiteID
	// Order is lowest for the member that the local gateway uses first.
	Order float64
}

// preferMember puts first the best candidate of the member with the lowest Order, among those that are about as good as the first.
func (r *ranking) preferMember() {
	if len(r.candidates) < 2 || r.candidates[0].Member.Cluster == 0 {
		return
	}
	best, slower := r.candidates[0], r.candidates[0].Estimate.Mean
	slower.LatencyMs += memberLatencyMarginMs
	maxCost, chosenIndex := max(best.Cost+hysteresisShare*math.Abs(best.Cost), r.policy.Cost(&slower)), 0
	for index := range r.candidates {
		other := &r.candidates[index]
		isAlike := other.Member.Cluster == best.Member.Cluster && other.Tier == best.Tier && other.Preference == best.Preference &&
			other.Cost <= maxCost && !avoidsFallback(other, &best) && !isCongested(other.PathState, r.policy)
		if isAlike && other.Member.Order < r.candidates[chosenIndex].Member.Order {
			chosenIndex = index
		}
	}
	r.moveToFront(chosenIndex)
}

// moveToFront keeps the order of the other candidates.
func (r *ranking) moveToFront(index int) {
	chosen := r.candidates[index]
	copy(r.candidates[1:], r.candidates[:index])
	r.candidates[0] = chosen
}

// isAtOwnSite reports whether path leads to the gateway of g, or to another member of its cluster that may take the flows.
func (g *Group) isAtOwnSite(path mesh.Path) bool {
	return path.Site == g.getCurrent().Path.Site || g.findPath(path) != nil
}

// findTargetOnSameTrunks returns, as a slice, a path over the trunks of the present one that is comparable to the first of targets,
// if that leads to another member. A move to it loads no other trunk, so it needs neither a grant nor a random draw.
func (g *Group) findTargetOnSameTrunks(targets []Candidate) []Candidate {
	current, best := g.getCurrent(), &targets[0]
	if best.Path.Site == current.Path.Site || !g.isAtOwnSite(best.Path) {
		return nil
	}
	for index := range targets {
		if target := &targets[index]; target.Trunks == current.Trunks && !target.isFallback() && target.isComparableTo(best) {
			return targets[index : index+1]
		}
	}
	return nil
}
