package metrics

import (
	"iter"
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// routeRepair is the parity and the retransmissions of the forward and the return direction of a flow.
type routeRepair [2]underlay.RepairedFlow

func (r *routeRepair) isZero() bool { return r[0].Method.IsZero() && r[1].Method.IsZero() }

// evaluate returns the results of both directions on a route with quality.
func (r *routeRepair) evaluate(quality underlay.Quality) [2]underlay.RepairResult {
	return [2]underlay.RepairResult{r[0].Evaluate(quality), r[1].Evaluate(underlay.Quality{Forward: quality.Reverse, Reverse: quality.Forward})}
}

// classifyQuality is the function of that name for the packets that arrive within the latency limit. Repair revives no dead path.
func (r *routeRepair) classifyQuality(sla policy.SLA, quality underlay.Quality) Cause {
	if r.isZero() || !groundtruth.Delivers(quality) {
		return classifyQuality(sla, quality)
	}
	results := r.evaluate(quality)
	return classifyQuality(sla, underlay.Quality{Forward: results[0].Quality, Reverse: results[1].Quality})
}

func (a *analysis) listRepairPeriods(flow *history.FlowLog) (periods []groundtruth.RepairPeriod) {
	for attempt := range flow.Attempts() {
		periods = append(periods, a.ListRepairPeriods(history.FlowID{Source: attempt.Source, Number: attempt.Number})...)
	}
	return periods
}

// splitByRepair yields consecutive parts of interval, each with the repair that flow has on the first paths of route.
// The repair of a direction counts only while both directions take its path, because requests return on it.
func (a *analysis) splitByRepair(flow *evaluatedFlow, route groundtruth.Route, interval history.Interval) iter.Seq2[history.Interval, *routeRepair] {
	return func(yield func(history.Interval, *routeRepair) bool) {
		for !interval.IsEmpty() {
			part, repair := interval, routeRepair{}
			for _, period := range flow.repairPeriods {
				direction := 0
				if period.IsReturn {
					direction = 1
				}
				switch {
				case period.Path != route.Forward || period.Path != route.Return || period.End <= part.Start:
				case period.Start > part.Start:
					part.End = min(part.End, period.Start)
				default:
					part.End = min(part.End, period.End)
					repair[direction] = a.describeRepair(flow, period, &part)
				}
			}
			if !yield(part, &repair) {
				return
			}
			interval.Start = part.End
		}
	}
}

// describeRepair returns the repair of period at the start of part, which it shortens to the time for which that holds.
func (a *analysis) describeRepair(flow *evaluatedFlow, period groundtruth.RepairPeriod, part *history.Interval) underlay.RepairedFlow {
	flowPolicy, policyEnd := a.GetPolicy(flow.Policy, part.Start)
	bursts, reverseBursts, burstsEnd := a.MeasureBursts(flow.Source, period.Path, part.Start)
	if part.End = min(part.End, policyEnd, burstsEnd); period.IsReturn {
		bursts, reverseBursts = reverseBursts, bursts
	}
	return underlay.RepairedFlow{
		Method: period.Method, RetryInterval: period.RetryInterval, Bursts: bursts, ReverseBursts: reverseBursts,
		OtherPacketRate: period.OtherPacketRate,
		PacketInterval:  traffic.GetSteadyInterval(flow.Rate, flow.Elastic, flow.pattern), PacketSize: traffic.GetPacketSize(flow.Rate, flow.Elastic),
		LatencyLimit: flowPolicy.SLA.Latency, HasJitterLimit: flowPolicy.SLA.Jitter != policy.NoDurationLimit,
	}
}

// traceCauses divides interval into the spans in which flow breaks sla on route for one cause, or for none.
// Copies and repair are not combined: where the copies leave too much loss, the repair of the first path must meet the SLA by itself.
func (a *analysis) traceCauses(
	flow *evaluatedFlow, route groundtruth.Route, sla policy.SLA, interval history.Interval,
) (spans []groundtruth.Span[Cause]) {
	if len(flow.repairPeriods) > 0 && !route.HasCopies() {
		return a.traceRepairedCauses(flow, route, sla, interval)
	}
	unrepaired := groundtruth.Trace(a.Model, route, interval, func(quality underlay.Quality) Cause { return classifyQuality(sla, quality) })
	if len(flow.repairPeriods) == 0 {
		return unrepaired
	}
	for _, span := range unrepaired {
		if span.Class != CauseLoss {
			spans = appendSpan(spans, span)
			continue
		}
		for _, part := range a.traceRepairedCauses(flow, route.WithoutCopies(), sla, span.Interval) {
			if part.Class != causeNone {
				part.Class = CauseLoss
			}
			spans = appendSpan(spans, part)
		}
	}
	return spans
}

// traceRepairedCauses is traceCauses for a route without copies.
func (a *analysis) traceRepairedCauses(
	flow *evaluatedFlow, route groundtruth.Route, sla policy.SLA, interval history.Interval,
) (spans []groundtruth.Span[Cause]) {
	for part, repair := range a.splitByRepair(flow, route, interval) {
		classify := func(quality underlay.Quality) Cause { return repair.classifyQuality(sla, quality) }
		for _, span := range groundtruth.Trace(a.Model, route, part, classify) {
			spans = appendSpan(spans, span)
		}
	}
	return spans
}

// appendSpan appends next, which starts at the end of spans, or extends the last one.
func appendSpan(spans []groundtruth.Span[Cause], next groundtruth.Span[Cause]) []groundtruth.Span[Cause] {
	if last := len(spans) - 1; last >= 0 && spans[last].Class == next.Class {
		spans[last].End = next.End
		return spans
	}
	return append(spans, next)
}

// measureRepairVolume returns what repair sent and restored for flow on route during interval.
func (a *analysis) measureRepairVolume(flow *evaluatedFlow, route groundtruth.Route, interval history.Interval) (volume dataVolume) {
	if len(flow.repairPeriods) == 0 {
		return volume
	}
	hasCopies := route.HasCopies() // The repair beside copies counts only as load.
	route = route.WithoutCopies()
	getDeliveries := func(quality underlay.Quality) [2]float64 {
		return [2]float64{math.Round(quality.Forward.MeanDelivery * deliverySteps), math.Round(quality.Reverse.MeanDelivery * deliverySteps)}
	}
	meteredCount := float64(a.countMeteredUplinks(flow.Source, route.Forward))
	for part, repair := range a.splitByRepair(flow, route, interval) {
		if repair.isZero() {
			continue
		}
		for _, span := range groundtruth.Trace(a.Model, route, part, getDeliveries) {
			for direction, result := range repair.evaluate(a.MeasureRoute(route, span.Start)) {
				original := a.measureDirections(flow, route, span.Interval, [2]bool{direction == 0, direction == 1})
				added, restored := original.sent*result.Overhead, 0.0
				if !repair[direction].Method.IsZero() && !hasCopies {
					restored = max(original.sent*result.Quality.MeanDelivery-original.delivered, 0)
				}
				volume.add(dataVolume{
					delivered: restored, copies: added, metered: added * meteredCount, meteredCopies: added * meteredCount,
					savedPacketCount: restored / float64(traffic.GetPacketSize(flow.Rate, flow.Elastic)),
				})
			}
		}
	}
	return volume
}
