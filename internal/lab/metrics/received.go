package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/traffic"
)

// In a run with real packets, the endpoints judge a flow too: the links' ground truth shows nothing of what a gateway drops or delays.
// They cannot replace it, because the 50 packets of a second do not show a loss of 1%, nor when in that second an outage began.

const (
	// lossSignificance is the probability, for a flow at its limit, below which a number of losses breaks the SLA.
	lossSignificance = 0.01
	// lossWindow is how far from a second the packets are that decide whether its few losses were chance.
	lossWindow = 5 * time.Second
	// minEvaluatedPacketCount packets in a second are needed to judge its delay, its jitter or its silence.
	minEvaluatedPacketCount = 5
)

// collectEndpointSamples returns the samples of all attempts at flow, in time order.
func (a *analysis) collectEndpointSamples(flow *evaluatedFlow) []history.EndpointSample {
	var samples []history.EndpointSample
	for attempt := range flow.Attempts() {
		samples = append(samples, a.endpointSamples[history.FlowID{Source: flow.Source, Number: attempt.Number}]...)
	}
	return samples
}

// groupEndpointSamples returns the samples of a run by attempt.
func groupEndpointSamples(record *history.History) map[history.FlowID][]history.EndpointSample {
	samples := map[history.FlowID][]history.EndpointSample{}
	for _, site := range record.ListSiteIDs() {
		for _, sample := range record.Site(site).Endpoints {
			id := history.FlowID{Source: site, Number: sample.Number}
			samples[id] = append(samples[id], sample)
		}
	}
	return samples
}

// listEndpointSamples returns the samples of flow that begin in window.
func (a *analysis) listEndpointSamples(flow *evaluatedFlow, window history.Interval) []history.EndpointSample {
	return slices.DeleteFunc(a.collectEndpointSamples(flow), func(sample history.EndpointSample) bool { return !window.Contains(sample.Time) })
}

// getSettledWindow returns the whole seconds of the counted time of which every packet has arrived or is lost.
func (a *analysis) getSettledWindow() history.Interval {
	return history.Interval{
		Start: (a.window.Start + history.EndpointInterval - 1).Truncate(history.EndpointInterval),
		End:   (a.window.End - inFlightTime).Truncate(history.EndpointInterval),
	}
}

func (a *analysis) hasRealPackets() bool { return a.History.Run.DataPlane == history.DataPlanePackets }

// computeReceivedShare returns the share of a UDP flow's packets that arrived, or false if it sent none.
func computeReceivedShare(samples []history.EndpointSample) (float64, bool) {
	sentCount, receivedCount := 0, 0
	for _, sample := range samples {
		sentCount += sample.Forward.SentPackets + sample.Reverse.SentPackets
		receivedCount += sample.Forward.ReceivedPackets + sample.Reverse.ReceivedPackets
	}
	return min(float64(receivedCount)/float64(max(sentCount, 1)), 1), sentCount > 0
}

// applyReceivedVolume replaces what the paths of flow would have delivered with what its endpoints received.
func (a *analysis) applyReceivedVolume(flow *evaluatedFlow, volume *dataVolume) {
	switch {
	case flow.Elastic:
		if volume.delivered > 0 {
			volume.scale(min(1, sumReceivedBytes(a.listEndpointSamples(flow, a.window))/volume.delivered))
		}
	case flow.pattern.IsTransaction:
		if a.findCompletionTime(flow) < flow.EndTime {
			volume.delivered = volume.offered
		} else if flow.EndTime <= a.window.End {
			volume.delivered = 0
		}
	default:
		if share, hasSent := computeReceivedShare(a.listEndpointSamples(flow, a.getSettledWindow())); hasSent {
			volume.sent = 0
			for interval, state := range flow.States() {
				if state.Phase == history.PhaseRouted {
					volume.sent += 2 * getByteRate(flow) * interval.Intersect(a.window).Length().Seconds()
				}
			}
			volume.delivered = share * volume.sent
		}
	}
}

// addEndpointBreaches adds the seconds in which the endpoints of flow measured a breach that its other breaches do not explain.
func (e flowEvaluator) addEndpointBreaches(flow *evaluatedFlow) {
	samples, pathBreaches := e.listEndpointSamples(flow, e.getSettledWindow()), slices.Clip(flow.breaches)
	evaluated := flow.counted.Intersect(e.getSettledWindow())
	for start := evaluated.Start.Truncate(history.EndpointInterval); start < evaluated.End; start += history.EndpointInterval {
		second := history.Interval{Start: start, End: start + history.EndpointInterval}.Intersect(evaluated)
		flowPolicy, _ := e.GetPolicy(flow.Policy, second.Start)
		gaps := listGaps(pathBreaches, second)
		var cause Cause
		switch {
		case flow.pattern.IsTransaction:
			cause, gaps = CauseLatency, listGaps(pathBreaches, second.Intersect(e.findOverduePeriod(flow, flowPolicy.SLA)))
		case flow.Elastic:
			cause = classifyStreamSecond(flow, samples, second)
		default:
			cause = classifyDatagramSecond(flowPolicy.SLA, samples, start, 1-sumLengths(gaps).Seconds()/second.Length().Seconds())
		}
		if cause == causeNone {
			continue
		}
		for _, gap := range gaps {
			if state := flow.GetState(gap.Start); state.Phase == history.PhaseRouted {
				e.addBreach(flow, state, breach{Interval: gap, cause: cause, route: flow.getRoute(state)})
			}
		}
	}
	slices.SortFunc(flow.breaches, func(a, b breach) int { return cmp.Compare(a.Start, b.Start) })
}

// listGaps returns the parts of interval that none of breaches covers.
func listGaps(breaches []breach, interval history.Interval) (gaps []history.Interval) {
	for _, covered := range breaches {
		if overlap := covered.Intersect(interval); !overlap.IsEmpty() {
			gaps, interval.Start = append(gaps, history.Interval{Start: interval.Start, End: overlap.Start}), overlap.End
		}
	}
	return slices.DeleteFunc(append(gaps, interval), history.Interval.IsEmpty)
}

func sumLengths(intervals []history.Interval) (total time.Duration) {
	for _, interval := range intervals {
		total += interval.Length()
	}
	return total
}

// classifyStreamSecond returns CauseLoss if a TCP flow was stalled in both directions for the whole second.
func classifyStreamSecond(flow *evaluatedFlow, samples []history.EndpointSample, second history.Interval) Cause {
	hasReceived := slices.ContainsFunc(samples, func(sample history.EndpointSample) bool { return sample.Time == second.Start })
	if hasReceived || second.Length() < history.EndpointInterval || traffic.GetPacketRate(flow.Rate, true) < minEvaluatedPacketCount {
		return causeNone
	}
	return CauseLoss
}

// classifyDatagramSecond returns why the packets that a UDP flow sent in the second from start broke sla.
// explainedShare is the part of that second that is known to be out of SLA.
func classifyDatagramSecond(sla policy.SLA, samples []history.EndpointSample, start time.Duration, explainedShare float64) Cause {
	index := slices.IndexFunc(samples, func(sample history.EndpointSample) bool { return sample.Time == start })
	if index < 0 {
		return causeNone
	}
	var neighborhood [2]history.EndpointCounts
	for _, sample := range samples {
		if (sample.Time - start).Abs() <= lossWindow {
			for direction, counts := range [...]history.EndpointCounts{sample.Forward, sample.Reverse} {
				neighborhood[direction].SentPackets += counts.SentPackets
				neighborhood[direction].ReceivedPackets += counts.ReceivedPackets
			}
		}
	}
	forward, reverse := samples[index].Forward, samples[index].Reverse
	switch {
	case hasExcessLoss(sla, forward, neighborhood[0], explainedShare) || hasExcessLoss(sla, reverse, neighborhood[1], explainedShare):
		return CauseLoss
	case explainedShare > 0 || min(forward.ReceivedPackets, reverse.ReceivedPackets) < minEvaluatedPacketCount:
		return causeNone
	case forward.MeanDelay+reverse.MeanDelay > sla.Latency:
		return CauseLatency
	case max(forward.Jitter, reverse.Jitter) > sla.Jitter:
		return CauseJitter
	}
	return causeNone
}

// hasExcessLoss reports whether one direction lost, in second, more than sla, explainedShare and chance account for.
func hasExcessLoss(sla policy.SLA, second, neighborhood history.EndpointCounts, explainedShare float64) bool {
	limit, sentCount := min(sla.LossPercent/100, 1), second.SentPackets-int(math.Ceil(explainedShare*float64(second.SentPackets)))
	if second.ReceivedPackets == 0 && sentCount >= minEvaluatedPacketCount {
		return true
	}
	lostCount := sentCount - second.ReceivedPackets
	if float64(lostCount) <= limit*float64(sentCount) {
		return false
	}
	return isLossSignificant(lostCount, sentCount, limit) ||
		explainedShare == 0 && isLossSignificant(neighborhood.SentPackets-neighborhood.ReceivedPackets, neighborhood.SentPackets, limit)
}

// isLossSignificant reports whether a flow that loses the share limit would rarely lose lostCount of sentCount packets, by Poisson's law.
func isLossSignificant(lostCount, sentCount int, limit float64) bool {
	mean, lowerProbability := limit*float64(sentCount), 0.0
	logProbability := -mean
	for count := range lostCount {
		lowerProbability += math.Exp(logProbability)
		logProbability += math.Log(mean / float64(count+1))
	}
	return lowerProbability > 1-lossSignificance
}
