package metrics

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// slowFlowCount is the number of slowest flows that an event lists for each priority class.
const slowFlowCount = 3

// SlowFlow describes one of the flows that took longest to recover.
type SlowFlow struct {
	Flow       history.FlowID `json:"flow"`
	Policy     string         `json:"policy"`
	OnsetTime  time.Duration  `json:"onset_ns"` // the run time, as in the history
	RecoveryMs float64        `json:"recovery_ms"`
	Steps      []FlowStep     `json:"steps"`
}

// FlowStep is an event of a slow flow: its last decision before the onset, or any event until its recovery.
type FlowStep struct {
	OffsetMs float64               `json:"offset_ms"` // from the onset
	Site     string                `json:"site"`
	Kind     history.FlowEventKind `json:"kind"`
	Reason   mesh.Reason           `json:"reason,omitzero"`
	Path     string                `json:"path"`
}

// describeSlowFlows describes the first slowFlowCount recoveries.
func (a *analysis) describeSlowFlows(recoveries []recovery) []SlowFlow {
	slowFlows := make([]SlowFlow, min(len(recoveries), slowFlowCount))
	for index, recovery := range recoveries[:len(slowFlows)] {
		flow := recovery.flow
		slowFlows[index] = SlowFlow{
			Flow: history.FlowID{Source: flow.Source, Number: flow.Number}, Policy: flow.Policy,
			OnsetTime: recovery.Start, RecoveryMs: roundToThousandths(units.ToMilliseconds(recovery.Length())), Steps: a.listFlowSteps(recovery),
		}
	}
	return slowFlows
}

func (a *analysis) listFlowSteps(recovery recovery) []FlowStep {
	flow := recovery.flow
	var steps []FlowStep
	var events []history.SiteFlowEvent
	for attempt := range flow.Attempts() {
		events = append(events, attempt.Events...)
	}
	slices.SortStableFunc(events, func(a, b history.SiteFlowEvent) int { return cmp.Compare(a.Time, b.Time) })
	for _, event := range events {
		if event.Time > recovery.End || event.Time < recovery.Start && event.Site != flow.Source {
			continue
		}
		step := FlowStep{
			OffsetMs: roundToThousandths(units.ToMilliseconds(event.Time - recovery.Start)),
			Site:     a.Topology.Site(event.Site).Name, Kind: event.Kind, Reason: event.Reason,
		}
		if event.HasPath() {
			binding := event.GetBinding()
			step.Path = a.FormatPair(flow.Source, binding.Path, binding.Second)
		}
		if event.Time < recovery.Start {
			steps = nil
		}
		steps = append(steps, step)
	}
	return steps
}
