package metrics

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// resendQueueDuration is how long after a resend the link model may show the queue that it builds.
const resendQueueDuration = 2 * underlay.SampleInterval

// deliveryPeriod is a groundtruth.StandbyPeriod that starts with the first packet whose copy can arrive within the flow's latency limit.
type deliveryPeriod struct {
	groundtruth.StandbyPeriod
	// lateDuration is the part of ResendDuration whose copies were load, but came too late.
	lateDuration time.Duration
}

// listDeliveryPeriods returns the periods in which the packets of the attempts of flow had a useful copy on a standby.
func (a *analysis) listDeliveryPeriods(flow *history.FlowLog) (periods []deliveryPeriod) {
	for attempt := range flow.Attempts() {
		for _, period := range a.ListStandbyPeriods(history.FlowID{Source: attempt.Source, Number: attempt.Number}) {
			timelyDuration := min(period.ResendDuration, a.measureResendSlack(flow, period))
			period.Start -= timelyDuration
			periods = append(periods, deliveryPeriod{StandbyPeriod: period, lateDuration: period.ResendDuration - timelyDuration})
		}
	}
	return periods
}

// measureResendSlack returns by how much the resend of period may delay a packet of flow within its SLA.
// A resend compresses the gaps between packets, so it never counts for a flow with a jitter limit.
func (a *analysis) measureResendSlack(flow *history.FlowLog, period groundtruth.StandbyPeriod) time.Duration {
	flowPolicy, _ := a.GetPolicy(flow.Policy, period.Start)
	route := groundtruth.NewSymmetricRoute(flow.Source, period.Path)
	if period.ResendDuration == 0 || flowPolicy.SLA.Jitter != policy.NoDurationLimit {
		return 0
	}
	burst := history.Interval{Start: period.Start, End: period.Start + resendQueueDuration}
	spans := groundtruth.Trace(a.Model, route, burst, func(quality underlay.Quality) Cause { return classifyQuality(flowPolicy.SLA, quality) })
	if len(spans) != 1 || spans[0].Class != causeNone {
		return 0
	}
	return max(flowPolicy.SLA.Latency-a.FindMaxLatency(route, burst), 0)
}

// splitByStandby yields consecutive parts of interval, each with state and the standbys that it has there.
func (f *evaluatedFlow) splitByStandby(interval history.Interval, state history.FlowState) iter.Seq2[history.Interval, history.FlowState] {
	return func(yield func(history.Interval, history.FlowState) bool) {
		for !interval.IsEmpty() {
			part := interval
			for _, period := range f.standbyPeriods {
				for _, boundary := range [...]time.Duration{period.Start, period.End} {
					if boundary > part.Start {
						part.End = min(part.End, boundary)
					}
				}
			}
			if !yield(part, f.addStandbys(state, part.Start)) {
				return
			}
			interval.Start = part.End
		}
	}
}

// addStandbys returns state with the standbys at instant. Where a resend overlaps the previous standby's period, the later one counts.
func (f *evaluatedFlow) addStandbys(state history.FlowState, instant time.Duration) history.FlowState {
	for _, period := range f.standbyPeriods {
		switch {
		case !period.Contains(instant) || state.Phase != history.PhaseRouted:
		case !period.IsReturn && period.Path.Site == state.Owner.Path.Site:
			state.Standby = period.Path
		case period.IsReturn && period.Path.Site == state.ReturnPath.Site:
			state.ReturnStandby = period.Path
		}
	}
	return state
}

// measureLateResends returns the volume of the copies of flow that no state shows, because they came too late.
func (a *analysis) measureLateResends(flow *evaluatedFlow) (volume dataVolume) {
	for _, period := range flow.standbyPeriods {
		if a.window.Contains(period.Start) {
			byteCount := getByteRate(flow) * period.lateDuration.Seconds()
			meteredCount := byteCount * float64(a.countMeteredUplinks(flow.Source, period.Path))
			volume.add(dataVolume{copies: byteCount, metered: meteredCount, meteredCopies: meteredCount})
		}
	}
	return volume
}

// getThrottledRoute returns the route whose rate limits hold flow back in state. A standby stands in for a path that may deliver nothing.
func (f *evaluatedFlow) getThrottledRoute(state history.FlowState) groundtruth.Route {
	route := f.getRoute(state)
	if state.Standby != (mesh.Path{}) {
		route.Forward = state.Standby
	}
	if state.ReturnStandby != (mesh.Path{}) {
		route.Return = state.ReturnStandby
	}
	return route
}
