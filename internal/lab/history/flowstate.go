package history

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// FlowPhase is the state of a flow at its source.
type FlowPhase uint8

// The phases of a flow.
const (
	PhaseWaiting FlowPhase = iota // for its first decision, or for its binding after the source restarted
	PhaseRouted
	PhaseRefused // or aborted
)

// Binding is the decision that one end of a flow follows. The zero value means none.
type Binding struct {
	Path    mesh.Path       // as the source sees it
	Second  mesh.SecondPath // likewise
	Version uint64
}

// FlowState is the state of both ends of a flow. The fields after Phase are meaningful in PhaseRouted only.
type FlowState struct {
	Phase FlowPhase
	Owner Binding
	Peer  Binding // what the site Owner.Path.Site holds
	// ReturnPath carries the return traffic, as the source sees it. It is the most
	// recent Peer.Path, or Owner.Path until the first binding arrives.
	ReturnPath   mesh.Path
	ReturnSecond mesh.SecondPath // likewise
	// Standby and ReturnStandby carry copies in one direction each, as the source sees them. FlowLog.States leaves them zero.
	Standby, ReturnStandby mesh.Path
	// SiteChoiceTime is when the source chose the site Owner.Path.Site.
	SiteChoiceTime time.Duration
}

// States yields consecutive intervals that cover the flow's lifetime, each with its state.
func (l *FlowLog) States() iter.Seq2[Interval, FlowState] {
	return func(yield func(Interval, FlowState) bool) {
		var ends flowEnds
		start := l.Lifetime.Start
		for _, event := range l.Events {
			if event.Time >= l.Lifetime.End {
				break
			}
			previous := ends.state
			ends.applyEvent(event)
			if ends.state == previous || event.Time <= start {
				continue
			}
			if !yield(Interval{Start: start, End: event.Time}, previous) {
				return
			}
			start = event.Time
		}
		if start < l.Lifetime.End {
			yield(Interval{Start: start, End: l.Lifetime.End}, ends.state)
		}
	}
}

// GetState returns the flow's state at instant, or the zero value if instant is outside its lifetime.
func (l *FlowLog) GetState(instant time.Duration) FlowState {
	for interval, state := range l.States() {
		if interval.Contains(instant) {
			return state
		}
	}
	return FlowState{}
}

// flowEnds replays the events of one flow.
type flowEnds struct {
	state FlowState
	// peerBindings has one element for each site that holds a binding: a service has several sites.
	peerBindings []Binding
	wasBound     bool
}

func (e *flowEnds) applyEvent(event SiteFlowEvent) {
	switch {
	case event.Site != event.Source:
		e.peerBindings = slices.DeleteFunc(e.peerBindings, func(binding Binding) bool { return binding.Path.Site == event.Site })
		if event.HasPath() {
			e.peerBindings = append(e.peerBindings, event.GetBinding())
		}
	case event.HasPath():
		if event.Path.Site != e.state.Owner.Path.Site {
			e.state.SiteChoiceTime = event.Time
		}
		e.state.Phase, e.state.Owner = PhaseRouted, event.GetBinding()
	case event.Kind == FlowRemoved:
		e.state.Phase = PhaseWaiting
	default:
		e.state.Phase = PhaseRefused
	}
	e.state.Peer = Binding{}
	for _, binding := range e.peerBindings {
		if binding.Path.Site == e.state.Owner.Path.Site {
			e.state.Peer, e.wasBound = binding, true
			e.state.ReturnPath, e.state.ReturnSecond = binding.Path, binding.Second
		}
	}
	if !e.wasBound {
		e.state.ReturnPath, e.state.ReturnSecond = e.state.Owner.Path, e.state.Owner.Second
	}
}
