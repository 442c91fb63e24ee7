package flow

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// MaxCopiedRate is the rate above which a flow has no second path. It admits a video call, and no transfer.
const MaxCopiedRate = 2 * units.Mbit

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

func (f *Flow) getSecondPath() mesh.SecondPath {
	return mesh.SecondPath{Path: f.secondPath, IsPaused: f.isCopyingPaused}
}

// newGroupKey returns the key of the group to which f belongs with paths.
func (f *Flow) newGroupKey(paths pathPair) groupKey {
	return groupKey{paths, f.policy, f.service, f.mayHaveSecondPath}
}

// updateEligibility sets mayHaveSecondPath. A flow that was too fast must slow to half the limit, so that a rate near it causes no churn.
func (f *Flow) updateEligibility() {
	limit := MaxCopiedRate
	if f.group != nil && !f.mayHaveSecondPath {
		limit /= 2
	}
	f.mayHaveSecondPath = f.supportsSecondPath && f.rate <= limit
}

// reviewEligibility must follow a change of the rate or the data plane of an owned flow.
func (t *Table) reviewEligibility(now mesh.Time, flow *Flow) {
	flow.updateEligibility()
	group := flow.group
	if group == nil {
		return
	}
	if group.Second.Exists() && !flow.mayHaveSecondPath {
		t.Move(now, flow, mesh.Decision{Path: flow.path, Reason: flow.reason})
	} else if group.MayHaveSecondPath() != flow.mayHaveSecondPath {
		t.leaveGroup(now, flow)
		t.joinGroup(now, flow, t.getGroup(now, flow.newGroupKey(group.key.paths)))
	}
}

// setCopyingPaused moves flow to a group with the same paths. That takes effect at once, because a crash may undo it.
func (t *Table) setCopyingPaused(now mesh.Time, flow *Flow, target *Group) {
	previous := flow.getSecondPath()
	t.leaveGroup(now, flow)
	flow.isCopyingPaused = target.Second.IsPaused
	t.joinGroup(now, flow, target)
	t.enqueueDecision(now, target.peer, flow, mesh.Urgent)
	if flow.move == nil {
		t.emitEvent(now, flow, Event{Kind: EventSecondPathChanged, PreviousPath: flow.path, PreviousSecond: previous})
	}
}

// UplinkCopyRate returns the summed rate, in each direction, of the copies on a local uplink.
func (t *Table) UplinkCopyRate(uplink mesh.UplinkIndex) units.Rate { return t.uplinks[uplink].copyRate }
