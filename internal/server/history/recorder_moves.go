package history

import (
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// HandleFlowEvent records moves, new second paths and refusals.
func (r *Recorder) HandleFlowEvent(event flow.Event) {
	isMove := event.Kind == flow.EventMoved || event.Kind == flow.EventRebound && event.PreviousPath != event.Decision.Path
	isRefusal := (event.Kind == flow.EventOpened || event.Kind == flow.EventDecided) &&
		event.Decision.Path.Site == 0 && event.Decision.Reason != mesh.ReasonPending
	second := event.Decision.Second.Path
	hasNewSecond := event.Kind == flow.EventSecondPathChanged && second.Site != 0 && second != event.PreviousSecond.Path
	if !isMove && !isRefusal && !hasNewSecond {
		return
	}
	flowPolicy := r.resolvePolicy(event.Policy)
	limit := &r.current.moveQuota
	if isRefusal {
		limit = &r.current.refusalQuota
	}
	if r.current.admitRecord(KindMoves, limit, flowPolicy.IsCritical()) {
		r.current.Moves = append(r.current.Moves, MoveRecord{
			Time: r.current.getOffset(event.Time), Flow: newFlowKey(&event.Info),
			Usage: Usage{Path: newPathKey(event.Decision.Path), Policy: flowPolicy.ID, IsInbound: event.Inbound, Second: newPathKey(second)},
			From:  newPathKey(event.PreviousPath), Reason: event.Decision.Reason, isCritical: flowPolicy.IsCritical(),
		})
	}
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
