package checker

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

const (
	// minFailureSilence is the time without any possible round trip from which a path has failed, although it loses no packet.
	minFailureSilence = 1100 * time.Millisecond
	// queueSampleInterval is the step in which the lab advances its queues.
	queueSampleInterval = 10 * time.Millisecond
)

// hadSilence reports whether interval overlaps a period of minFailureSilence in which route could complete no round trip.
func (c *checker) hadSilence(route groundtruth.Route, interval history.Interval) bool {
	return slices.ContainsFunc(c.model.ListDelayGaps(route, minFailureSilence), func(gap history.Interval) bool {
		return gap.Length() >= minFailureSilence && gap.Overlaps(interval)
	}) || c.hadQueueSilence(route, interval) || c.hadSilenceAfterOutage(route, interval) || c.hadSilenceAfterRestart(route, interval)
}

// hadSilenceAfterRestart is hadSilence for the first round trip of a restarted source. Its downtime
// does not count, or any move that closely follows a restart would pass.
func (c *checker) hadSilenceAfterRestart(route groundtruth.Route, interval history.Interval) bool {
	_, uptime := c.model.GetProcessState(route.Source, interval.End-1)
	if uptime.Start == -scenario.Forever {
		return false
	}
	previous, _ := c.model.GetProcessState(route.Source, uptime.Start-1)
	gap := history.Interval{Start: uptime.Start, End: uptime.Start + c.model.MeasureRoute(route, uptime.Start).Latency()}
	return previous == history.ProcessStopped && gap.Length() >= minFailureSilence && gap.Overlaps(interval)
}

// hadSilenceAfterOutage is hadSilence for an outage that ended before interval. No answer arrives for another round trip.
func (c *checker) hadSilenceAfterOutage(route groundtruth.Route, interval history.Interval) bool {
	latency := c.model.MeasureRoute(route, interval.Start).Latency()
	sendTimes := history.Interval{Start: interval.Start - latency - minFailureSilence, End: interval.Start}
	return slices.ContainsFunc(groundtruth.Trace(c.model, route, sendTimes, deliversNothing), func(span groundtruth.Span[bool]) bool {
		return span.Class && span.Length() >= minFailureSilence && span.End+latency >= interval.Start+minFailureTime
	})
}

func deliversNothing(quality underlay.Quality) bool { return quality.RoundTripDelivery() == 0 }

// hadQueueSilence is hadSilence for delay that queues add. A queue fills gradually, so a probe that is sent at just the right
// instant completes at any time. A rise of minFailureSilence therefore counts if it takes no longer than minFailureTime.
func (c *checker) hadQueueSilence(route groundtruth.Route, interval history.Interval) bool {
	sendTimes := history.Interval{
		Start: interval.Start - c.model.MeasureRoute(route, interval.Start).Latency() - minFailureSilence,
		End:   interval.End + minFailureSilence,
	}
	if slices.ContainsFunc(c.model.Activations, func(activation groundtruth.Activation) bool {
		return activation.Event.Degradation.Reorder > 0 && activation.Overlaps(sendTimes)
	}) {
		return false // The mean delay includes the packets that are held, although the others arrive.
	}
	var completionTimes []time.Duration // by send time
	for sendTime := sendTimes.Start; sendTime < sendTimes.End; sendTime += queueSampleInterval {
		arrivalTime := sendTime + c.model.MeasureRoute(route, sendTime).Forward.Delay
		completionTimes = append(completionTimes, arrivalTime+c.model.MeasureRoute(route, arrivalTime).Reverse.Delay)
	}
	const riseSampleCount = int(minFailureTime / queueSampleInterval)
	for index := range len(completionTimes) - riseSampleCount {
		gap := history.Interval{
			Start: slices.Max(completionTimes[:index+1]) + minFailureTime,
			End:   slices.Min(completionTimes[index+riseSampleCount:]),
		}
		if gap.Length() >= minFailureSilence && gap.Overlaps(interval) {
			return true
		}
	}
	return false
}
