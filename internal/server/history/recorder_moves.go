package history

import (
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// HandleFlowEvent records moves, new second paths, refusals, and the flows that a denial ends.
func (r *Recorder) HandleFlowEvent(event flow.Event) {
	isMove := event.Kind == flow.EventMoved || event.Kind == flow.EventRebound && event.PreviousPath != event.Decision.Path
	isRefusal := (event.Kind == flow.EventOpened || event.Kind == flow.EventDecided) &&
		event.Decision.Path.Site == 0 && event.Decision.Reason != mesh.ReasonPending
	isCutOff := (event.Kind == flow.EventClosed || event.Kind == flow.EventUnbound) && event.Cause == flow.CauseDenied
	second := event.Decision.Second.Path
	hasNewSecond := event.Kind == flow.EventSecondPathChanged && second.Site != 0 && second != event.PreviousSecond.Path
	switch {
	case isCutOff:
		event.PreviousPath, event.Decision.Decision = event.Decision.Path, mesh.Decision{Reason: mesh.ReasonDenied}
		r.recordDenial(&event, &r.current.cutOffQuota, r.resolvePolicy(event.Policy).IsCritical())
	case isRefusal && event.Decision.Reason == mesh.ReasonDenied: // Any host can cause these, so none is critical.
		r.recordDenial(&event, &r.current.denialQuota, false)
	case isRefusal:
		r.recordMove(&event, &r.current.refusalQuota, r.resolvePolicy(event.Policy).IsCritical())
	case isMove || hasNewSecond:
		r.recordMove(&event, &r.current.moveQuota, r.resolvePolicy(event.Policy).IsCritical())
	}
}

// recordDenial records a flow once in an interval, because each of its later packets may be refused again.
func (r *Recorder) recordDenial(event *flow.Event, limit *quota, isCritical bool) {
	current, key := &r.current, newFlowKey(&event.Info)
	if !current.deniedFlows[key] && r.recordMove(event, limit, isCritical) {
		if current.deniedFlows == nil {
			current.deniedFlows = make(map[FlowKey]bool)
		}
		current.deniedFlows[key] = true
	}
}

// recordMove returns false if limit has no room.
func (r *Recorder) recordMove(event *flow.Event, limit *quota, isCritical bool) bool {
	if !r.current.admitRecord(KindMoves, limit, isCritical) {
		return false
	}
	r.current.Moves = append(r.current.Moves, MoveRecord{
		Time: r.current.getOffset(event.Time), Flow: newFlowKey(&event.Info),
		Usage: Usage{
			Path: newPathKey(event.Decision.Path), Policy: r.resolvePolicy(event.Policy).ID, IsInbound: event.Inbound,
			Second: newPathKey(event.Decision.Second.Path),
		},
		From: newPathKey(event.PreviousPath), Reason: event.Decision.Reason, isCritical: isCritical,
	})
	return true
}

// describeMoves adds the paths' samples to the new moves. HandleFlowEvent cannot, because it runs inside the core.
func (r *Recorder) describeMoves(now mesh.Time, g *gateway.Gateway) {
	pending := r.current.Moves[r.current.describedMoveCount:]
	for index := range min(len(pending), movesPerWakeup) {
		move := &pending[index]
		move.FromSample = newSample(new(g.GetPathQuality(now, move.From.Path())))
		move.ToSample = newSample(new(g.GetPathQuality(now, move.Usage.Path.Path())))
		r.current.describedMoveCount++
	}
}
