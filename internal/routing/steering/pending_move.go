package steering

import (
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// A move needs an answer on each path that it adds, from just before it. A plan draws its turn and its target at random, so a
// decision that lacks only that answer stays pending until the answer arrives. No other site learns of it.
const (
	// pendingMoveLifetime is how long a pending move outlasts the last decision for it.
	pendingMoveLifetime = mesh.MaxRoundTripAge
	// tentativeMoveTimeout replaces it for a tentative move once the group's paths deliver again.
	tentativeMoveTimeout = 250 * time.Millisecond
	// tentativeProbeAge is the age of an answer at which the target of a tentative move is probed again, so that no round trip follows the verdict.
	tentativeProbeAge = 150 * time.Millisecond
)

type pendingMove struct {
	pathgroup.Decision
	group       *flow.Group // nil once the move has ended
	startTime   mesh.Time   // of the first decision for its path
	effectTime  mesh.Time   // see selector.Plan.EffectTime
	isTentative bool        // it waits for a plan that makes it final
}

// pendingMoves holds at most one move for each group. An ended move has left byGroup, and stays in list until deleteEnded.
type pendingMoves struct {
	list    []*pendingMove // in the order of their first decisions, which keeps simulations repeatable
	byGroup map[*flow.Group]*pendingMove
}

// find returns nil if group has no move.
func (p *pendingMoves) find(group *flow.Group) *pendingMove {
	if len(p.list) == 0 {
		return nil
	}
	return p.byGroup[group]
}

// add takes the move of a group that has none.
func (p *pendingMoves) add(move *pendingMove) {
	p.byGroup[move.group], p.list = move, append(p.list, move)
}

// end reports whether group had a move. It may be called during an iteration over list.
func (p *pendingMoves) end(group *flow.Group) bool {
	move := p.find(group)
	if move != nil {
		move.group = nil
		delete(p.byGroup, group)
	}
	return move != nil
}

func (p *pendingMoves) deleteEnded() {
	p.list = slices.DeleteFunc(p.list, func(move *pendingMove) bool { return move.group == nil })
}

// isOtherGroupLeaving reports whether another group on the path of group only waits for the answer of its target.
func (p *pendingMoves) isOtherGroupLeaving(group *flow.Group) bool {
	return slices.ContainsFunc(p.list, func(move *pendingMove) bool {
		return move.group != nil && move.group != group && move.group.Path == group.Path && !move.isTentative
	})
}

// GetPendingMove returns the decision that waits to take effect for group, or the zero value.
func (s *Steering) GetPendingMove(group *flow.Group) (decision mesh.Decision, isTentative bool) {
	if move := s.pendingMoves.find(group); move != nil {
		return move.Decision.Decision, move.isTentative
	}
	return mesh.Decision{}, false
}

// requestMove moves group at once if the guard permits that, and otherwise keeps the decision of plan if it may soon do so.
func (s *Steering) requestMove(now mesh.Time, group *flow.Group, decision mesh.Decision, plan *selector.Plan) {
	next, current := pendingMove{group: group, startTime: now, effectTime: plan.EffectTime, isTentative: plan.IsTentative}, s.pendingMoves.find(group)
	if current != nil && current.Path == decision.Path {
		next.startTime = current.startTime
	}
	next.Decision = pathgroup.Decision{Decision: decision, Version: s.config.Version, Time: now, IsUrgent: plan.IsUrgent, IsOptional: plan.IsOptional}
	if next.isTentative && s.config.IsSameSite(decision.Path.Site, group.Path.Site) {
		s.probeAddedPaths(now, &next)
	} else if next.isTentative || !s.tryMove(now, &next) {
		return
	}
	if current != nil {
		*current = next
		return
	}
	s.pendingMoves.add(new(next))
	s.inUseByPath[group.Path].isStale = true
}

// tryMove passes move to the guard, and reports whether it must wait for its effectTime or for a probe that is in flight.
func (s *Steering) tryMove(now mesh.Time, move *pendingMove) (mustWait bool) {
	startsCopies := move.Reason == mesh.ReasonWithinSLA && move.Second.IsActive()
	if startsCopies && s.getLocalCopyState(move.Second.Path.Local) == mesh.CopiesFull {
		return false
	}
	group := move.group
	// The guard would ask for the answer on the second path only once the move is due.
	if second := move.Second.Path; now < move.effectTime && second.Site != 0 && s.GetEvidence(now, second).RoundTripTime < move.startTime {
		s.RequestRoundTrip(now, second)
	}
	// A change of site resets connections and may have no way back, so it needs a round trip that began after the decision.
	if !s.config.IsSameSite(move.Path.Site, group.Path.Site) && s.GetEvidence(now, move.Path).RoundTripTime < move.startTime {
		s.RequestRoundTrip(now, move.Path)
		return true
	}
	if now < move.effectTime {
		return true
	}
	err := s.table.MoveGroup(now, group, move.Decision)
	if err == nil {
		s.cancelMove(group)
	}
	return errors.Is(err, pathgroup.ErrTargetUnconfirmed) || errors.Is(err, pathgroup.ErrNoRoundTrip)
}

// cancelMove ends the pending move of group, if it has one.
func (s *Steering) cancelMove(group *flow.Group) {
	if s.pendingMoves.end(group) {
		s.inUseByPath[group.Path].isStale = true
	}
}

// probeAddedPaths keeps the answers for a tentative move fresh, once a path of its group is more than suspect.
func (s *Steering) probeAddedPaths(now mesh.Time, move *pendingMove) {
	if !s.isOverdue(now, move.group.Path) && (!move.group.Second.Exists() || !s.isOverdue(now, move.group.Second.Path)) {
		return
	}
	for _, path := range [...]mesh.Path{move.Path, move.Second.Path} {
		if path.Site == 0 || path == move.group.Path || path == move.group.Second.Path {
			continue
		}
		if monitor := s.getMonitor(path); monitor != nil && now.Sub(monitor.EchoArrivalTime()) >= tentativeProbeAge {
			s.prober.Test(now, monitor)
		}
	}
}

func (s *Steering) isOverdue(now mesh.Time, path mesh.Path) bool {
	monitor := s.getMonitor(path)
	return monitor == nil || monitor.State() >= probe.StateDown || monitor.IsOverdue(now)
}

// retryMoves makes the pending moves that the guard permits by now, and ends those that have expired.
func (s *Steering) retryMoves(now mesh.Time) {
	for _, move := range s.pendingMoves.list {
		switch group, age := move.group, now.Sub(move.Time); {
		case group == nil:
		case age >= pendingMoveLifetime, move.isTentative && age >= tentativeMoveTimeout && s.hasRecovered(now, group):
			s.cancelMove(group)
		case move.isTentative:
			s.probeAddedPaths(now, move)
		case !s.tryMove(now, move):
			s.cancelMove(group)
		}
	}
	s.pendingMoves.deleteEnded()
}

// hasRecovered reports whether all paths of group deliver.
func (s *Steering) hasRecovered(now mesh.Time, group *flow.Group) bool {
	for path := range group.Paths.ListFlowPaths() {
		if s.GetEvidence(now, path).IsMissing {
			return false
		}
	}
	return true
}
