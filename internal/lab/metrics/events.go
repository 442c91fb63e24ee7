package metrics

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// costSettlingTime is the time from an event's onset after which its affected flows' cost ratio counts.
const costSettlingTime = 35 * time.Second

// Event holds the figures of one scenario event. Those of an edit are zero.
type Event struct {
	Description      string                 `json:"description"`
	StartSeconds     float64                `json:"start_s"` // from the end of warmup
	EndSeconds       float64                `json:"end_s"`
	Action           scenario.Action        `json:"action"`
	Regions          []string               `json:"regions,omitempty"`
	RecoveryMs       ByPriority[Recovery]   `json:"recovery_ms"`
	WorstSite        string                 `json:"worst_site"`
	OverloadMs       float64                `json:"overload_ms"`
	LoadSwingPercent float64                `json:"load_swing_percent"`
	SettledCostRatio float64                `json:"settled_cost_ratio"`
	MeteredExit      MeteredExit            `json:"metered_exit,omitzero"`
	MeteredUse       MeteredUse             `json:"metered_use,omitzero"`
	ReconnectMs      Distribution           `json:"reconnect_ms,omitzero"`
	SlowestFlows     ByPriority[[]SlowFlow] `json:"slowest_flows,omitzero"`
}

// HasLoadSwing reports whether LoadSwingPercent was measured: the event acts on a region for longer than its load may settle.
func (e *Event) HasLoadSwing() bool {
	return len(e.Regions) > 0 && e.EndSeconds-e.StartSeconds > loadSettlingTime.Seconds()
}

// FindWorstRecovery returns the recovery of critical flows in the event in which its p99 is highest.
func (m *Metrics) FindWorstRecovery() (worst Recovery) {
	for _, event := range m.Events {
		if event.RecoveryMs.Critical.P99 > worst.P99 || worst.Count == 0 {
			worst = event.RecoveryMs.Critical
		}
	}
	return worst
}

// computeEvents returns the figures of each event in scenario order, and the values of Series.Recoveries and Series.Recovered.
func (a *analysis) computeEvents() (events []Event, times, recoveredTimes []ByPriority[[]float64]) {
	scenarioEvents := a.History.Scenario.Events
	recoveriesByEvent := make([][]recovery, len(scenarioEvents))
	for _, next := range slices.Concat(parallel.MapChunks(a.flows, flowsPerChunk, a.findRecoveries)...) {
		recoveriesByEvent[next.fault.Event.Index] = append(recoveriesByEvent[next.fault.Event.Index], next)
	}
	times = make([]ByPriority[[]float64], len(scenarioEvents))
	events = parallel.Map(scenarioEvents, func(event scenario.Event) Event {
		result := Event{
			Description:  a.History.Scenario.DescribeEvent(event),
			StartSeconds: (event.Start - a.window.Start).Seconds(),
			EndSeconds:   (min(event.End, a.window.End) - a.window.Start).Seconds(),
			Action:       event.Action,
		}
		times[event.Index] = a.addRecoveries(&result, recoveriesByEvent[event.Index])
		a.addEffects(&result, event, recoveriesByEvent[event.Index])
		return result
	})
	return events, times, parallel.Map(recoveriesByEvent, listRecoveredTimes)
}

func (a *analysis) addRecoveries(result *Event, recoveries []recovery) ByPriority[[]float64] {
	slices.SortStableFunc(recoveries, func(a, b recovery) int { return cmp.Compare(b.Length(), a.Length()) })
	byClass := groupRecoveriesByClass(recoveries)
	result.RecoveryMs = mapClasses(byClass, summarizeRecoveries)
	if len(recoveries) > 0 {
		result.WorstSite = a.Topology.Site(recoveries[0].flow.Source).Name
		result.SlowestFlows = mapClasses(byClass, a.describeSlowFlows)
	}
	return mapClasses(byClass, listRecoveryTimes)
}

// addEffects adds the figures that depend on when the event actually began and ended, all its flaps taken together.
func (a *analysis) addEffects(result *Event, event scenario.Event, recoveries []recovery) {
	activations := slices.DeleteFunc(slices.Clone(a.Activations), func(fault groundtruth.Activation) bool {
		return fault.Event.Index != event.Index
	})
	if len(activations) == 0 {
		return
	}
	event = activations[0].Event
	period := history.Interval{Start: activations[0].Start, End: min(activations[len(activations)-1].End, a.window.End)}
	result.OverloadMs = roundToThousandths(units.ToMilliseconds(a.measureOverload(history.Interval{
		Start: period.Start, End: a.findNextLinkEvent(event),
	})))
	if event.Action == scenario.ActionRebind {
		return
	}
	for _, region := range a.listAffectedRegions(event) {
		result.Regions = append(result.Regions, a.Topology.Regions[region].Name)
	}
	result.LoadSwingPercent = roundToThousandths(a.measureLoadSwing(a.listAffectedRegions(event), period))
	settled := newPopulation(a.listAffectedFlows(recoveries), history.Interval{Start: period.Start + costSettlingTime, End: period.End})
	result.SettledCostRatio = a.estimateCostRatios([]population{settled})[0].getMean()
	if period.End == a.window.End {
		return
	}
	result.MeteredExit, result.MeteredUse = a.measureMeteredExit(period.End), a.measureMeteredUse(period.End)
	if event.Action == scenario.ActionKill {
		result.ReconnectMs = a.measureReconnection(event.Sites, period)
	}
}

// findNextLinkEvent returns the start of the first link fault that the scenario starts after event, or the end of the run.
func (a *analysis) findNextLinkEvent(event scenario.Event) time.Duration {
	next := a.window.End
	for _, other := range a.History.Scenario.Events {
		if other.Action.IsLinkFault() && other.Start > event.Start {
			next = min(next, other.Start)
		}
	}
	return next
}

// listAffectedRegions returns the indexes of the regions that contain event's targets, in ascending order.
func (a *analysis) listAffectedRegions(event scenario.Event) []int {
	var regions []int
	for _, site := range event.Sites {
		regions = append(regions, a.Topology.Site(site).Region)
	}
	for _, uplink := range event.Uplinks {
		regions = append(regions, a.Topology.Site(uplink.Site).Region)
	}
	if event.Trunk != nil {
		regions = append(regions, event.Trunk.Region)
	}
	if event.Core != nil {
		regions = append(regions, event.Core.Regions[:]...)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// listAffectedFlows returns the flows that share source, destination and policy with a flow
// of recoveries. Most flows are short, so few of the original ones remain after costSettlingTime.
func (a *analysis) listAffectedFlows(recoveries []recovery) []*evaluatedFlow {
	type flowClass struct {
		source      mesh.SiteID
		destination mesh.Destination
		policy      string
	}
	isAffected := map[flowClass]bool{}
	for _, recovery := range recoveries {
		isAffected[flowClass{recovery.flow.Source, recovery.flow.Destination, recovery.flow.Policy}] = true
	}
	var flows []*evaluatedFlow
	for index := range a.flows {
		if flow := &a.flows[index]; isAffected[flowClass{flow.Source, flow.Destination, flow.Policy}] {
			flows = append(flows, flow)
		}
	}
	return flows
}
