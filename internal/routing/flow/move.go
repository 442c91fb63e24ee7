package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxMoveDelay is the age at which the decision of an unfinished MoveGroup is discarded.
	maxMoveDelay = time.Second
	// prefetchLength is the number of flows that MoveGroup loads into the cache at a time.
	prefetchLength = 64
	// minImmediateFlushLength is the number of queued moves above which it is cheaper
	// to encode them while they are cached than to share a message with later ones.
	minImmediateFlushLength = 32
)

// groupMove is the remainder of a MoveGroup call.
type groupMove struct {
	decision       Decision
	overridesDwell bool
	cursor         int // the flows at lower indexes remain
}

// Move applies decision to an owned flow and reports whether the flow changed groups. EventMoved follows the acknowledgement.
// It refuses a path change within the dwell time unless the reason is ReasonPathFailed.
func (t *Table) Move(now mesh.Time, flow *Flow, decision mesh.Decision) bool {
	if flow.group == nil || !isNewDecision(flow.group, decision) || (now < flow.dwellEnd && !overridesDwell(flow.group, decision)) {
		return false
	}
	stampedDecision := t.stampDecision(now, decision)
	t.moveFlow(now, flow, t.getGroup(now, flow.newGroupKey(getPathPair(&decision))), &stampedDecision)
	return true
}

// MoveGroup is Move for every flow of group. Beyond workLimit flows per wake-up, the
// following calls of Advance continue it, critical policies first. Another call replaces
// the decision. If the decision becomes stale, the move stops and IsMoving becomes false.
func (t *Table) MoveGroup(now mesh.Time, group *Group, decision mesh.Decision) {
	t.startGroupMove(now, group, decision, overridesDwell(group, decision))
}

// MoveMovable is MoveGroup restricted to the flows whose dwell time has expired, whatever the reason.
func (t *Table) MoveMovable(now mesh.Time, group *Group, decision mesh.Decision) {
	t.startGroupMove(now, group, decision, false)
}

func (t *Table) startGroupMove(now mesh.Time, group *Group, decision mesh.Decision, overridesDwell bool) {
	if group.Len() == 0 || !isNewDecision(group, decision) || (!overridesDwell && !group.HasMovableFlow(now)) {
		return
	}
	wasQueued := group.IsMoving()
	group.move = &groupMove{decision: t.stampDecision(now, decision), overridesDwell: overridesDwell, cursor: group.Len()}
	if group.Policy.IsCritical() || len(t.criticalMoves) == 0 {
		t.continueGroupMove(now, group)
	}
	if wasQueued || !group.IsMoving() {
		return
	}
	switch {
	case group.Policy.IsCritical():
		t.criticalMoves, t.deadline = append(t.criticalMoves, group), now
	default:
		t.otherMoves, t.deadline = append(t.otherMoves, group), now
	}
}

func isNewDecision(group *Group, decision mesh.Decision) bool {
	return decision.Path.Site != 0 && getPathPair(&decision) != group.key.paths
}

func overridesDwell(group *Group, decision mesh.Decision) bool {
	return decision.Reason == mesh.ReasonPathFailed || !group.key.paths.isPathChange(getPathPair(&decision))
}

// continueGroupMoves spends the rest of this wake-up's budget and then renews it.
func (t *Table) continueGroupMoves(now mesh.Time) {
	for _, queue := range [...]*[]*Group{&t.criticalMoves, &t.otherMoves} {
		for len(*queue) > 0 && t.moveBudget > 0 {
			if group := (*queue)[0]; group.IsMoving() {
				t.continueGroupMove(now, group)
			} else {
				popFront(queue)
			}
		}
	}
	t.moveBudget = workLimit
}

func (t *Table) continueGroupMove(now mesh.Time, group *Group) {
	if t.moveBudget == 0 {
		return
	}
	move, decision := group.move, group.move.decision
	delay := now.Sub(decision.Time)
	decision.Time = now
	if decision.MeasurementAge > 0 {
		decision.MeasurementAge += delay
	}
	if delay > maxMoveDelay || decision.MeasurementAge > mesh.MaxMeasurementAge || decision.Version != t.config.Version {
		group.move = nil
		return
	}

	key := group.key
	key.paths = getPathPair(&decision.Decision)
	target := t.getGroup(now, key)
	move.cursor = min(move.cursor, group.Len())
	flowCount := min(move.cursor, t.moveBudget)
	t.moveBudget -= flowCount
	if decision.Reason == mesh.ReasonPathFailed {
		target.flows = slices.Grow(target.flows, flowCount)
		target.peer.urgentQueue = slices.Grow(target.peer.urgentQueue, flowCount)
	}
	for index := range flowCount {
		if index%prefetchLength == 0 {
			prefetchFlows(group.flows[max(move.cursor-prefetchLength, 0):move.cursor])
		}
		move.cursor--
		if flow := group.flows[move.cursor]; move.overridesDwell || now >= flow.dwellEnd {
			t.moveFlow(now, flow, target, &decision)
		}
	}
	if move.cursor == 0 {
		group.move = nil
	}
	if len(target.peer.urgentQueue) >= minImmediateFlushLength {
		t.flushPeer(now, target.peer, 2*flowCount)
	}
}

func (t *Table) moveFlow(now mesh.Time, flow *Flow, target *Group, decision *Decision) {
	if flow.group.key.paths.hasSamePaths(target.key.paths) {
		t.setCopyingPaused(now, flow, target)
		return
	}
	previous, previousPeer := flow.getEffectiveDecision(), flow.group.peer
	if previousPeer != target.peer {
		t.recordSiteChange(now, previousPeer.site)
	}
	if target.key.paths.hasSamePaths(getPathPair(&previous.Decision)) {
		flow.move = nil
	} else {
		flow.move = t.newPendingMove(now, flow, decision)
	}
	if flow.move == nil || flow.move.keepsVersion {
		// The flow takes no new path, so it stays under the version that chose those that it has.
		unchanged := *decision
		unchanged.Version, unchanged.Provisional = previous.Version, previous.Provisional
		decision = &unchanged
	}
	if previousPeer != target.peer {
		// The site that carries the flow keeps its binding until the move takes effect: see closeAtPreviousSite.
		if previousPeer.site != previous.Path.Site && flow.hasFlag(flagPeerMayKnow) {
			t.enqueueCloseOfID(now, previousPeer, flow.id)
		}
		flow.flags = 0
		if target.peer.site == previous.Path.Site {
			flow.flags = flagPeerMayKnow
		}
		flow.siteEpoch++
	}
	t.leaveGroup(now, flow)
	flow.setDecision(decision)
	flow.dwellEnd = mesh.Never
	t.joinGroup(now, flow, target)
	t.enqueueDecision(now, target.peer, flow, mesh.Urgent)
	if flow.move == nil && previous.Second != target.Second {
		t.emitEvent(now, flow, Event{Kind: EventSecondPathChanged, PreviousPath: flow.path, PreviousSecond: previous.Second})
	}
}

// prefetchFlows loads flows into the processor's cache. The cache misses of this short loop
// overlap, whereas those of moveFlow would occur one at a time (journal/flow-table-speed.md).
//
//go:noinline
func prefetchFlows(flows []*Flow) (checksum uint64) {
	for _, flow := range flows {
		checksum += uint64(flow.id) + flow.version + uint64(flow.reason)
		if flow.tuple != nil {
			checksum += uint64(flow.tuple.key.Source[0] + flow.tuple.key.Protocol)
		}
	}
	return checksum
}
