package metrics

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/mesh"
)

// FlowMetrics describes a set of flows: all of them, or those of one policy.
type FlowMetrics struct {
	FlowCount    int                     `json:"flow_count"`
	RefusedCount int                     `json:"refused_flow_count"`
	FlowSeconds  ByPriority[FlowSeconds] `json:"flow_seconds"`
	CostRatio    float64                 `json:"cost_ratio"`
	Moves        Moves                   `json:"moves"`
}

// FlowSeconds is the time for which flows were alive, and the parts of it that were out of SLA.
type FlowSeconds struct {
	Total            float64           `json:"total"`
	OutOfSLA         float64           `json:"out_of_sla"`
	Avoidable        float64           `json:"avoidable"`
	AvoidablePercent float64           `json:"avoidable_percent"` // of Total
	AvoidableByCause map[Cause]float64 `json:"avoidable_by_cause"`
	// The waits are parts of OutOfSLA that would be avoidable if no promise demanded them.
	FailoverWait float64 `json:"failover_wait"`
	QuorumWait   float64 `json:"quorum_wait"`
}

// GetOutOfSLAPercent returns OutOfSLA as a share of Total. Unlike the avoidable share, it shows a gain where no other path exists.
func (s FlowSeconds) GetOutOfSLAPercent() float64 { return computePercent(s.OutOfSLA, s.Total) }

// Moves counts path changes at the flows' sources.
type Moves struct {
	Total             int                 `json:"total"`
	OnFailure         int                 `json:"on_failure"`
	FalseFailures     int                 `json:"false_failures"` // of OnFailure, those whose old path had not failed
	ByReason          map[mesh.Reason]int `json:"by_reason"`
	MovedFlowsPercent float64             `json:"moved_flows_percent"` // the share of flows that moved at least once
}

// computeFlowMetrics returns the metrics of all counted flows, and those of each policy by name.
func (a *analysis) computeFlowMetrics() (FlowMetrics, map[string]FlowMetrics) {
	flowsByPolicy := map[string][]*evaluatedFlow{}
	for _, spec := range a.History.Scenario.Policies {
		flowsByPolicy[spec.Name] = nil
	}
	delete(flowsByPolicy, policy.DefaultName)
	for index := range a.flows {
		flow := &a.flows[index]
		flowsByPolicy[flow.Policy] = append(flowsByPolicy[flow.Policy], flow)
	}
	names := slices.Sorted(maps.Keys(flowsByPolicy))
	groups, populations := make([][]*evaluatedFlow, len(names)), make([]population, len(names))
	for index, name := range names {
		groups[index], populations[index] = flowsByPolicy[name], newPopulation(flowsByPolicy[name], a.window)
	}
	results := parallel.Map(append(groups, slices.Concat(groups...)), a.summarizeFlows)
	total, byPolicy := results[len(names)], map[string]FlowMetrics{}
	var totalCost costEstimate
	for index, estimate := range a.estimateCostRatios(populations) {
		results[index].CostRatio = estimate.getMean()
		byPolicy[names[index]] = results[index]
		totalCost.add(estimate)
	}
	total.CostRatio = totalCost.getMean()
	return total, byPolicy
}

// summarizeFlows returns the metrics of flows, except the cost ratio.
func (a *analysis) summarizeFlows(flows []*evaluatedFlow) FlowMetrics {
	metrics := FlowMetrics{FlowCount: len(flows), Moves: countMoves(flows)}
	for _, flow := range flows {
		if slices.ContainsFunc(flow.breaches, func(b breach) bool { return b.cause == CauseRefused }) {
			metrics.RefusedCount++
		}
	}
	metrics.FlowSeconds = mapClasses(groupFlowsByClass(flows), sumFlowSeconds)
	return metrics
}

func sumFlowSeconds(flows []*evaluatedFlow) FlowSeconds {
	var total, outOfSLA time.Duration
	var byAvoidability [quorumWait + 1]time.Duration
	byCause := map[Cause]time.Duration{}
	for _, flow := range flows {
		total += flow.counted.Length()
		for _, breach := range flow.breaches {
			outOfSLA += breach.Length()
			byAvoidability[breach.avoidability] += breach.Length()
			if breach.avoidability == avoidable {
				byCause[breach.cause] += breach.Length()
			}
		}
	}
	seconds := FlowSeconds{
		Total:            roundToThousandths(total.Seconds()),
		OutOfSLA:         roundToThousandths(outOfSLA.Seconds()),
		Avoidable:        roundToThousandths(byAvoidability[avoidable].Seconds()),
		AvoidablePercent: computePercent(byAvoidability[avoidable], total),
		FailoverWait:     roundToThousandths(byAvoidability[failoverWait].Seconds()),
		QuorumWait:       roundToThousandths(byAvoidability[quorumWait].Seconds()),
		AvoidableByCause: map[Cause]float64{},
	}
	for _, cause := range AvoidableCauses {
		seconds.AvoidableByCause[cause] = roundToThousandths(byCause[cause].Seconds())
	}
	return seconds
}

func countMoves(flows []*evaluatedFlow) Moves {
	moves, movedFlowCount := Moves{ByReason: map[mesh.Reason]int{}}, 0
	for _, flow := range flows {
		for _, move := range flow.moves {
			moves.ByReason[move.reason]++
			if move.isFalseFailure {
				moves.FalseFailures++
			}
		}
		moves.Total += len(flow.moves)
		movedFlowCount += min(len(flow.moves), 1)
	}
	moves.OnFailure = moves.ByReason[mesh.ReasonPathFailed]
	moves.MovedFlowsPercent = roundToThousandths(computePercent(movedFlowCount, len(flows)))
	return moves
}

// evaluatedMove is a change of a flow's first path at its source.
type evaluatedMove struct {
	reason         mesh.Reason
	isFalseFailure bool
}

// listMoves returns the counted moves of all attempts at flow.
func (a *analysis) listMoves(flow *evaluatedFlow) (moves []evaluatedMove) {
	for attempt := range flow.Attempts() {
		for _, change := range attempt.ListPathChanges() {
			if change.Kind == history.FlowMoved && flow.counted.Contains(change.Time) {
				isFalseFailure := change.Reason == mesh.ReasonPathFailed && !checker.HadPathFailed(a.Model, attempt, change)
				moves = append(moves, evaluatedMove{reason: change.Reason, isFalseFailure: isFalseFailure})
			}
		}
	}
	return moves
}
