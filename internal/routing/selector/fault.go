package selector

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// Fault is what the paths to a site show about the location of the fault of one of them.
type Fault struct {
	faulty *PathState
	// isInCore is true if neither an uplink nor a queue explains the loss, and a tunnel that shares none with faulty loses packets too.
	isInCore bool
}

// LocateFault returns the Fault of the present path of g.
func (g *Group) LocateFault() Fault {
	faulty, limitPercent := g.getCurrent(), g.Policy.SLA.LossPercent
	isLossyDisjointTunnel := func(path PathState) bool {
		return !path.Path.IsRelayed() && countSharedUplinks(faulty.Path, path.Path) == 0 && path.Estimate.Mean.LossPercent > breachLossShare*limitPercent
	}
	isUnexplained := faulty.Estimate.Mean.LossPercent > limitPercent && !faulty.Estimate.LossScope.IsUplink() && !MayCongest(faulty)
	return Fault{faulty: faulty, isInCore: isUnexplained && slices.ContainsFunc(g.listAlternatives(), isLossyDisjointTunnel)}
}

// IsDrainOverdue reports whether the present path is drained, and the wait for an alternative without a fault has ended.
func (g *Group) IsDrainOverdue(now mesh.Time) bool {
	return g.getCurrent().IsDrained && now.Sub(g.BreachTime) >= comparisonTimeout
}

// MayAffect reports whether path crosses a link on which the fault may be.
func (f Fault) MayAffect(path *PathState) bool {
	switch scope, relayRegion := f.faulty.Estimate.LossScope, path.Trunks[1].Region; {
	case scope == estimator.ScopeLocalUplink:
		return path.Path.Local == f.faulty.Path.Local
	case scope == estimator.ScopeRemoteUplink:
		return path.Path.Remote == f.faulty.Path.Remote
	case f.isInCore: // Only a relay in a third region avoids the core between two.
		return !path.Path.IsRelayed() || relayRegion == f.faulty.Trunks[0].Region || relayRegion == f.faulty.Trunks[1].Region
	}
	return path.Path.IsRelayed() || countSharedUplinks(f.faulty.Path, path.Path) > 0
}

// IsAvoidedBy reports whether path replaces the blamed uplink with a metered one. That is a radio link, which shares no conduit.
func (f Fault) IsAvoidedBy(path *PathState) bool {
	return f.faulty.Estimate.LossScope.IsUplink() && !f.MayAffect(path) && path.MeteredCount > f.faulty.MeteredCount
}

// FindSiblingLoss returns the highest loss beyond the SLA among the live alternatives that share an uplink with a metered or relayed path.
// It ignores the uplinks of the present path, and returns 0 if there is no such loss.
func (g *Group) FindSiblingLoss(path *PathState) (percent float64) {
	current := g.getCurrent().Path
	for index := range g.listAlternatives() {
		other := &g.listAlternatives()[index]
		isSibling := other.Path.Local == path.Path.Local && path.Path.Local != current.Local ||
			other.Path.Remote == path.Path.Remote && path.Path.Remote != current.Remote
		if isSibling && path.isFallback() && other != path && other.Liveness < LivenessDown && MayExceedLoss(other, g.Policy.SLA.LossPercent) {
			percent = max(percent, other.Estimate.Mean.LossPercent)
		}
	}
	return percent
}
