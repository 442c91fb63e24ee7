package flow

import (
	"cmp"
	"iter"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// pathPair is the part of a decision that says where a flow's packets go.
type pathPair struct {
	first  mesh.Path
	second mesh.SecondPath
}

func getPathPair(decision *mesh.Decision) pathPair { return pathPair{decision.Path, decision.Second} }

// hasSamePaths reports whether p and other differ at most in whether copies are paused.
func (p pathPair) hasSamePaths(other pathPair) bool {
	return p.first == other.first && p.second.Path == other.second.Path
}

// isPathChange reports whether next adds or replaces a path of p. Dropping one, pausing and resuming are no changes (P5).
func (p pathPair) isPathChange(next pathPair) bool {
	if next.second.Exists() {
		return !p.hasSamePaths(next)
	}
	return next.first != p.first && next.first != p.second.Path
}

// dropsOnlySecond reports whether next is the first path of p alone.
func (p pathPair) dropsOnlySecond(next pathPair) bool { return next == pathPair{first: p.first} }

// listPathsNotIn yields the paths of p that other lacks.
func (p pathPair) listPathsNotIn(other pathPair) iter.Seq[mesh.Path] {
	return func(yield func(mesh.Path) bool) {
		for _, path := range [...]mesh.Path{p.first, p.second.Path} {
			if path.Site != 0 && path != other.first && path != other.second.Path && !yield(path) {
				return
			}
		}
	}
}

// addsOnly reports whether added is the one path of p that other lacks.
func (p pathPair) addsOnly(added mesh.Path, other pathPair) (isAdded bool) {
	for path := range p.listPathsNotIn(other) {
		if path != added {
			return false
		}
		isAdded = true
	}
	return isAdded
}

func (f *Flow) getSecondPath() mesh.SecondPath {
	return mesh.SecondPath{Path: f.secondPath, IsPaused: f.isCopyingPaused}
}

// newGroupKey returns the key of the group to which f belongs with paths.
func (f *Flow) newGroupKey(paths pathPair) groupKey {
	return groupKey{paths: paths, policy: f.policy, service: f.service, mayHaveSecondPath: f.mayHaveSecondPath}
}

// updateEligibility sets mayHaveSecondPath. A flow that was too fast must slow to half the limit, so that a rate near it causes no churn.
func (f *Flow) updateEligibility() {
	limit := mesh.MaxCopiedRate
	if f.group != nil && f.isTooFastToCopy {
		limit /= 2
	}
	f.isTooFastToCopy = f.rate > limit
	f.mayHaveSecondPath = f.supportsSecondPath && !f.isTooFastToCopy
}

// SetSecondPathSupport sets Request.SupportsSecondPath of the owned flow with id, if there is one, for the data plane that has claimed it.
func (t *Table) SetSecondPathSupport(now mesh.Time, id ID, isSupported bool) {
	if flow := t.owned[id]; flow != nil {
		flow.supportsSecondPath = isSupported
		t.reviewEligibility(now, flow)
	}
}

// reviewEligibility must follow a change of the rate or the data plane of an owned flow.
func (t *Table) reviewEligibility(now mesh.Time, flow *Flow) {
	flow.updateEligibility()
	if group := flow.group; group != nil && group.MayHaveSecondPath() != flow.mayHaveSecondPath {
		t.regroupFlow(now, flow, group.key.paths)
	}
}

// regroupFlow puts flow, with its offer, in the group for its eligibility and paths, which differ at most in a pause.
func (t *Table) regroupFlow(now mesh.Time, flow *Flow, paths pathPair) {
	source, key := flow.group, flow.newGroupKey(paths)
	key.offered = source.key.offered
	target := t.getGroup(now, key)
	if source.Offer != nil {
		target.Offer = cmp.Or(target.Offer, new(*source.Offer))
		target.Offer.hasStoredFlows = true
	}
	t.changeGroup(now, flow, target)
}

// setCopyingPaused takes effect at once, because a crash may undo it.
func (t *Table) setCopyingPaused(now mesh.Time, flow *Flow, isPaused bool) {
	previous := flow.getSecondPath()
	t.regroupFlow(now, flow, pathPair{flow.path, mesh.SecondPath{Path: previous.Path, IsPaused: isPaused}})
	t.enqueueDecision(now, t.getRecordPeer(now, flow), flow, mesh.Urgent)
	t.emitEvent(now, flow, Event{Kind: EventSecondPathChanged, PreviousPath: flow.path, PreviousSecond: previous})
}

// UplinkCopyRate returns the summed rate, in each direction, of the copies on a local uplink.
func (t *Table) UplinkCopyRate(uplink mesh.UplinkIndex) units.Rate { return t.uplinks[uplink].copyRate }
