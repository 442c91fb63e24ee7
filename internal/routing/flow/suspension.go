package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// An edit may forbid a flow's path while no permitted one delivers. The flow may then neither move (P3) nor end (P4).
// So it is suspended once the dwell time has passed: it keeps its ID, its site and its path, and neither end sends its packets.

// forbiddenKey identifies the groups that a policy's transports or allow_relay exclude from their first path.
type forbiddenKey struct {
	policy policy.ID
	path   mesh.Path
}

// updateSuspensionTime sets group.suspensionTime. previousTimes holds the times of the paths that were forbidden already.
func (t *Table) updateSuspensionTime(now mesh.Time, group *Group, previousTimes map[forbiddenKey]mesh.Time) {
	group.suspensionTime = mesh.Never
	if t.config.PermitsPath(t.site, group.Path, group.Policy) || !t.config.HasPath(t.site, group.Path) {
		return
	}
	key := forbiddenKey{group.key.policy, group.Path}
	if group.suspensionTime = previousTimes[key]; group.suspensionTime == 0 {
		group.suspensionTime = now.Add(dwellTime)
	}
	t.suspensionTimes[key] = group.suspensionTime
}

// reviewSuspension suspends a placed flow whose time has come, and resumes one whose path is permitted again.
func (t *Table) reviewSuspension(now mesh.Time, flow *Flow) {
	isSuspended, suspensionTime := flow.hasFlag(flagSuspended), flow.group.suspensionTime
	if isSuspended && flow.tuple != nil && !flow.hasClientLease && (t.hasForwarder || uint32(flow.id>>32) == t.bootNonce) {
		// Its site drops the replies, so it only seems idle. Without the flow, they would open one under another policy.
		flow.expirySecond = max(flow.expirySecond, toSecond(now.Add(OrphanTimeout))+1)
	}
	if suspensionTime != mesh.Never && flow.dwellEnd > suspensionTime.Add(-mesh.MaxFailoverTime) {
		suspensionTime = suspensionTime.Add(mesh.MaxFailoverTime) // A flow that moved just before the edit needs time for its next move.
	}
	if t.isCatchingUp || isSuspended && suspensionTime != mesh.Never || !isSuspended && now < suspensionTime {
		return
	}
	flow.flags ^= flagSuspended
	t.enqueueRecord(now, t.getRecordPeer(now, flow), flow, mesh.Urgent)
	t.emitEvent(now, flow, Event{Kind: EventSuspensionChanged})
}

// setSuspended reports whether it changed the flow.
func (f *Flow) setSuspended(isSuspended bool) (hasChanged bool) {
	if hasChanged = isSuspended != f.hasFlag(flagSuspended); hasChanged {
		f.flags ^= flagSuspended
	}
	return hasChanged
}

// isReturnedSuspended reports whether a flow that is restored on path was suspended on it.
func isReturnedSuspended(record *wire.FlowRecord, path mesh.Path) bool {
	return record.Dwell.IsSuspended && record.Decision.Path.Reverse(path.Site) == path
}
