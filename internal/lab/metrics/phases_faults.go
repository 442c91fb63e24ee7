package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// evacuation is what the flows on the paths of one fault did about it.
type evacuation struct {
	critical, other flowMoves
	bindings        []completion // at the far ends of the flows that moved
}

type flowMoves struct {
	completions  []completion
	unmovedCount int
}

func (m *flowMoves) add(other flowMoves) {
	m.completions, m.unmovedCount = append(m.completions, other.completions...), m.unmovedCount+other.unmovedCount
}

// computeFaultPhases returns the phases of one event, with all its flaps pooled.
func (a *analysis) computeFaultPhases(eventIndex int) []Phase {
	var total evacuation
	for index := range a.Activations {
		fault := &a.Activations[index]
		if fault.Event.Index != eventIndex || fault.Event.Action == scenario.ActionRebind { // A rebind needs no move.
			continue
		}
		for _, part := range parallel.MapChunks(a.flows, flowsPerChunk, func(flows []evaluatedFlow) (part evacuation) {
			for flowIndex := range flows {
				a.addEvacuation(&part, &flows[flowIndex], fault)
			}
			return part
		}) {
			total.critical.add(part.critical)
			total.other.add(part.other)
			total.bindings = append(total.bindings, part.bindings...)
		}
	}
	phases := []Phase{
		a.summarizeGatewayPhase("first flow moved", slices.Concat(total.critical.completions, total.other.completions), true),
		a.summarizeGatewayPhase("critical flows moved", total.critical.completions, false),
		a.summarizeGatewayPhase("other flows moved", total.other.completions, false),
		a.summarizeGatewayPhase("far ends followed", total.bindings, false),
	}
	phases[1].UnmovedFlowCount, phases[2].UnmovedFlowCount = total.critical.unmovedCount, total.other.unmovedCount
	for index := range phases {
		phases[index].Event = &eventIndex
	}
	return phases
}

// addEvacuation adds when flow first got a path that fault does not act on, if it had none. A flow whose copies avoid the fault suffers nothing.
func (a *analysis) addEvacuation(result *evacuation, flow *evaluatedFlow, fault *groundtruth.Activation) {
	period := fault.Intersect(flow.counted)
	if period.IsEmpty() || fault.StopsGateway(flow.Source) || fault.StopsGateway(flow.Destination.Site) {
		return
	}
	moves := &result.other
	if flow.isCritical() {
		moves = &result.critical
	}
	var previous history.FlowState
	wasAffected := false
	for interval, state := range flow.States() {
		if !interval.Overlaps(period) || state.Phase != history.PhaseRouted {
			continue
		}
		path := a.findUnaffectedPath(fault, flow.Source, state.Owner, max(interval.Start, fault.Start))
		isAffected := path.Site == 0
		if wasAffected && !isAffected {
			move := a.describeMove(flow, fault, previous.Owner, path, interval.Start)
			moves.completions = append(moves.completions, move)
			if binding, exists := a.findBinding(flow, path, move); exists {
				result.bindings = append(result.bindings, binding)
			}
			return
		}
		previous, wasAffected = state, isAffected
	}
	if wasAffected {
		moves.unmovedCount++
	}
}

// findUnaffectedPath returns the first path of binding that carries packets and that fault does not act on, or the zero Path.
func (a *analysis) findUnaffectedPath(fault *groundtruth.Activation, source mesh.SiteID, binding history.Binding, instant time.Duration) mesh.Path {
	for _, path := range [...]mesh.Path{binding.Path, history.GetCopyPath(binding.Second)} {
		if path.Site != 0 && !a.ActsOnPath(fault, source, path, instant) {
			return path
		}
	}
	return mesh.Path{}
}

// describeMove has the limit of one one-way delay, in which a silence shows, plus the failover delay of a change of site.
func (a *analysis) describeMove(
	flow *evaluatedFlow, fault *groundtruth.Activation, from history.Binding, to mesh.Path, moveTime time.Duration,
) completion {
	move := completion{
		Interval: history.Interval{Start: fault.Start, End: moveTime}, site: flow.Source,
		limit: a.HealthyNetwork.MeasurePath(flow.Source, from.Path, underlay.EmptyQueues).Reverse.Delay,
	}
	changesSite := !a.Topology.IsSameSite(from.Path.Site, to.Site) && flow.Destination.Service != 0
	if changesSite {
		move.limit += a.Topology.Service(flow.Destination.Service).FailoverDelay
	}
	move.addTrait(TraitOtherSite, changesSite)
	move.addTrait(TraitDwellTime, flow.hasMovedIn(history.Interval{Start: moveTime - mesh.MinDwellTime, End: moveTime}))
	move.addTrait(TraitSecondPath, from.Second.IsActive())
	move.addTrait(TraitLatePlacement, flow.RequestTime > fault.Start)
	move.addTrait(TraitRelay, to.IsRelayed())
	move.addTrait(TraitMetered, a.countMeteredUplinks(flow.Source, to) > 0)
	return move
}

func (f *evaluatedFlow) hasMovedIn(interval history.Interval) bool {
	for attempt := range f.Attempts() {
		if slices.ContainsFunc(attempt.Events, func(event history.SiteFlowEvent) bool {
			return event.Kind == history.FlowMoved && interval.Contains(event.Time)
		}) {
			return true
		}
	}
	return false
}

// findBinding returns when the far end took path after the fault of move began, which may precede the owner's record.
func (a *analysis) findBinding(flow *evaluatedFlow, path mesh.Path, move completion) (binding completion, exists bool) {
	for attempt := range flow.Attempts() {
		for _, event := range attempt.Events {
			if event.Site != path.Site || event.Time < move.Start || !event.HasPath() {
				continue
			}
			if bound := event.GetBinding(); bound.Path != path && history.GetCopyPath(bound.Second) != path {
				continue
			}
			binding = move
			binding.site, binding.End = path.Site, event.Time
			binding.limit += a.HealthyNetwork.MeasureOneWay(flow.Source, path, underlay.EmptyQueues).Delay
			binding.addTrait(TraitSlowBinding, binding.End-move.End > move.Length())
			return binding, true
		}
	}
	return completion{}, false
}
