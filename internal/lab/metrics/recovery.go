package metrics

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// stableTime is how long a flow must stay on an adequate path to have recovered.
	stableTime = 2 * time.Second
	// maxRecoveryTime is the time above which a flow that ends first, or that the end of the event restores, is unrecovered.
	maxRecoveryTime = 5 * time.Second
)

// Recovery is the distribution of recovery times, in milliseconds.
type Recovery struct {
	Distribution
	Unrecovered int `json:"unrecovered"`
	// StillOutOfSLA counts the other flows whose time ended on a path that only delivers, because none could meet the SLA.
	StillOutOfSLA int `json:"still_out_of_sla"`
}

// recovery is the period for which one activation of an event kept one flow out of SLA.
type recovery struct {
	history.Interval
	flow                           *evaluatedFlow
	fault                          *groundtruth.Activation
	isUnrecovered, isStillOutOfSLA bool
}

// findRecoveries returns at most one recovery for each flow and activation.
func (a *analysis) findRecoveries(flows []evaluatedFlow) []recovery {
	var recoveries []recovery
	for flowIndex := range flows {
		flow, firstIndex := &flows[flowIndex], len(recoveries)
		for index, breach := range flow.breaches {
			if !breach.isReachable || !flow.isOnset(index) {
				continue
			}
			fault := a.findResponsibleFault(flow, breach)
			if fault == nil || !flow.isReachableUntil(index, fault.FullEffectTime) ||
				slices.ContainsFunc(recoveries[firstIndex:], func(r recovery) bool { return r.fault == fault }) {
				continue
			}
			// A flow that started during the event, on the best remaining path, had nothing to recover from.
			if next := flow.measureRecovery(index, fault); !next.IsEmpty() || flow.RequestTime < fault.Start {
				recoveries = append(recoveries, next)
			}
		}
	}
	return recoveries
}

// isOnset reports whether the breach with the given index is a path's, and follows a time within SLA or the wait for a decision.
func (f *evaluatedFlow) isOnset(index int) bool {
	if f.breaches[index].route.Source == 0 {
		return false
	}
	return index == 0 || f.breaches[index-1].End < f.breaches[index].Start || f.breaches[index-1].cause == CauseWaiting
}

// isReachableUntil reports whether some permitted path delivers in every breach from onsetIndex on that starts by instant.
func (f *evaluatedFlow) isReachableUntil(onsetIndex int, instant time.Duration) bool {
	for _, breach := range f.breaches[onsetIndex:] {
		if breach.Start > instant {
			break
		}
		if !breach.isReachable {
			return false
		}
	}
	return true
}

// findResponsibleFault returns the most recent active fault on the route of onset,
// or nil if there is none or the route breaks the SLA on a healthy network too.
func (a *analysis) findResponsibleFault(flow *evaluatedFlow, onset breach) *groundtruth.Activation {
	route := onset.route
	flowPolicy, _ := a.GetPolicy(flow.Policy, onset.Start)
	if !a.meetsSLAWhenHealthy(route, flowPolicy.SLA) {
		return nil
	}
	if fault := a.findEarlyProcessFault(route, onset.Start); fault != nil {
		return fault
	}
	return a.FindLatestActivation(route, onset.Start)
}

// meetsSLAWhenHealthy reports whether the first or the second paths of route meet sla without faults and load.
func (a *analysis) meetsSLAWhenHealthy(route groundtruth.Route, sla policy.SLA) bool {
	quality := underlay.Quality{
		Forward: a.HealthyNetwork.MeasurePath(route.Source, route.Forward, underlay.EmptyQueues).Forward,
		Reverse: a.HealthyNetwork.MeasurePath(route.Source, route.Return, underlay.EmptyQueues).Reverse,
	}
	return classifyQuality(sla, quality) == causeNone || route.HasCopies() && a.meetsSLAWhenHealthy(route.GetSecondRoute(), sla)
}

// findEarlyProcessFault returns the kill or pause that had stopped a gateway on route at instant although its
// recorded start is later, or nil. One host records the start and the gateway's own host records the process change,
// so clock error and timer latency can put the two in either order.
func (a *analysis) findEarlyProcessFault(route groundtruth.Route, instant time.Duration) *groundtruth.Activation {
	tunnels, _ := route.AppendTunnels(nil)
	for _, tunnel := range tunnels {
		state, period := a.GetProcessState(tunnel.To.Site, instant)
		if state == history.ProcessRunning {
			continue
		}
		index := slices.IndexFunc(a.Activations, func(fault groundtruth.Activation) bool {
			return fault.StopsGateway(tunnel.To.Site) && fault.End > instant && fault.Start < period.End
		})
		if index >= 0 && a.Activations[index].Start > instant {
			return &a.Activations[index]
		}
	}
	return nil
}

// measureRecovery returns the recovery that starts with the breach at onsetIndex. A path is
// adequate if it meets the SLA, or if it delivers while no path could meet the SLA.
func (f *evaluatedFlow) measureRecovery(onsetIndex int, fault *groundtruth.Activation) recovery {
	onset := f.breaches[onsetIndex].Start
	result := recovery{Interval: history.Interval{Start: onset, End: onset}, flow: f, fault: fault}
	for _, breach := range f.breaches[onsetIndex:] {
		if breach.Start-result.End >= stableTime || breach.cause == causeSourceDown {
			break
		}
		if breach.avoidability != unavoidable || breach.cause == CauseDeadPath || breach.cause == CauseRefused {
			result.End = breach.End
		}
	}
	endedFirst := result.End+stableTime > f.counted.End
	result.isUnrecovered = result.Length() > maxRecoveryTime && (endedFirst || result.End >= fault.End)
	result.isStillOutOfSLA = !result.isUnrecovered && f.staysOutOfSLA(onsetIndex, result.End)
	return result
}

// staysOutOfSLA reports whether the breaches from onsetIndex on cover the stableTime after start, or the rest of the flow.
func (f *evaluatedFlow) staysOutOfSLA(onsetIndex int, start time.Duration) bool {
	end := start
	for _, breach := range f.breaches[onsetIndex:] {
		if breach.Start > end || breach.cause == causeSourceDown {
			break
		}
		end = max(end, breach.End)
	}
	return end > start && end >= min(start+stableTime, f.counted.End)
}

// listRecoveredTimes returns the sorted times, in milliseconds, of the recoveries that ended within the SLA.
func listRecoveredTimes(recoveries []recovery) ByPriority[[]float64] {
	recovered := slices.DeleteFunc(slices.Clone(recoveries), func(r recovery) bool { return r.isUnrecovered || r.isStillOutOfSLA })
	return mapClasses(groupRecoveriesByClass(recovered), listRecoveryTimes)
}

// listRecoveryTimes returns the sorted times of recoveries in milliseconds.
func listRecoveryTimes(recoveries []recovery) []float64 {
	times := make([]float64, len(recoveries))
	for index, recovery := range recoveries {
		times[index] = units.ToMilliseconds(recovery.Length().Round(100 * time.Microsecond))
	}
	slices.Sort(times)
	return times
}

func summarizeRecoveries(recoveries []recovery) Recovery {
	summary := Recovery{Distribution: NewDistribution(listRecoveryTimes(recoveries))}
	for _, recovery := range recoveries {
		if recovery.isUnrecovered {
			summary.Unrecovered++
		} else if recovery.isStillOutOfSLA {
			summary.StillOutOfSLA++
		}
	}
	return summary
}
