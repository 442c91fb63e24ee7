package linkstate

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// sustainedSpan is how long a rise in latency must last before it is a breach and not a spike.
	sustainedSpan = 240 * time.Millisecond
	// minJitterSampleCount is the shortest run of delay differences that is tested for a rise in jitter.
	minJitterSampleCount = 8
	// maxTrendSampleCount is the longest run that is tested.
	maxTrendSampleCount = 32
	// outlierFactor times the jitter is the most by which noise raises one round trip.
	outlierFactor = 4.5
	// geometricMeanFactor converts the geometric mean of half-normal values to their mean.
	geometricMeanFactor = 1.35
)

type delayEntry = probe.Entry[probe.DelaySample]

// addDelayMeans sets the latency and jitter variables to their means over the window.
func (e *Estimate) addDelayMeans(entries []delayEntry) {
	if e.SampleCount = len(entries); e.SampleCount == 0 {
		return
	}
	e.OldestTime = min(e.OldestTime, entries[0].Time)
	var latency moments
	var jitter [2]moments
	for index, entry := range entries {
		latency.add(float64(entry.Sample.RoundTripMs))
		e.Metrics.LatencyMaxMs = max(e.Metrics.LatencyMaxMs, float64(entry.Sample.RoundTripMs))
		for direction := range jitter {
			if differenceMs, ok := getDelayDifference(entries, index, direction); ok {
				jitter[direction].add(differenceMs)
			}
		}
	}
	e.Metrics.LatencyMs, e.Metrics.LatencyStddevMs = latency.mean(), latency.stddev()
	e.Metrics.JitterMs = max(jitter[0].mean(), jitter[1].mean())
}

// getDelayDifference returns by how much the inbound (direction 0) or outbound (1)
// one-way delay of entries[index] differs from the one before. ok is false if it has no new value.
func getDelayDifference(entries []delayEntry, index, direction int) (differenceMs float64, ok bool) {
	if index == 0 || entries[index-1].Sample.PrecedesRestart {
		return 0, false
	}
	current, previous := &entries[index], &entries[index-1]
	subtract := func(a, b wire.Timestamp) float64 { return math.Abs(units.ToMilliseconds(a.Sub(b))) }
	if direction == 0 {
		return subtract(current.Sample.Inbound, previous.Sample.Inbound), true
	}
	// Two probes that echo the same one repeat its outbound delay.
	return subtract(current.Sample.Outbound, previous.Sample.Outbound), current.Time != previous.Time
}

// addDelayTrends sets LowerBound and Latest, and raises Metrics where the newest samples are significantly worse than the window.
func (e *Estimate) addDelayTrends(entries []delayEntry) {
	lastIndex := len(entries) - 1
	if lastIndex < 0 {
		return
	}
	e.Latest.LatencyMs = float64(entries[lastIndex].Sample.RoundTripMs)
	e.addLatencyTrend(entries)
	for direction := range 2 {
		e.addJitterTrend(entries, direction)
	}
	e.Metrics.LatencyMs = max(e.Metrics.LatencyMs, e.LowerBound.LatencyMs, e.Latest.LatencyMs-outlierFactor*e.Metrics.JitterMs)
	e.Metrics.JitterMs = max(e.Metrics.JitterMs, e.LowerBound.JitterMs)
}

// addJitterTrend tests the newest 8, 16 and 32 delay differences of one direction.
// It takes their geometric mean, so that the few large differences of one spike weigh little.
func (e *Estimate) addJitterTrend(entries []delayEntry, direction int) {
	const offsetMs = 1 // keeps differences near 0 from dominating the product
	product, count, testCount := 1.0, 0.0, float64(minJitterSampleCount)
	for index := len(entries) - 1; index > 0 && testCount <= maxTrendSampleCount; index-- {
		differenceMs, ok := getDelayDifference(entries, index, direction)
		if !ok {
			continue
		}
		product *= differenceMs + offsetMs
		if count++; count == 1 {
			e.Latest.JitterMs = max(e.Latest.JitterMs, e.Metrics.JitterMs, differenceMs-3*e.Metrics.JitterMs)
		}
		if count == testCount {
			jitterMs := geometricMeanFactor * (math.Exp(math.Log(product)/count) - offsetMs)
			e.LowerBound.JitterMs = max(e.LowerBound.JitterMs, jitterMs/(1+1.5/math.Sqrt(count)))
			testCount *= 2
		}
	}
}

// addLatencyTrend bounds the mean of every run of newest round trips that spans at least sustainedSpan, and keeps the highest bound.
func (e *Estimate) addLatencyTrend(entries []delayEntry) {
	getReplyTime := func(entry *delayEntry) mesh.Time { return entry.Time.Add(probe.FromMilliseconds(entry.Sample.HoldMs)) }
	latestStartTime := getReplyTime(&entries[len(entries)-1]).Add(-sustainedSpan)
	var latency moments
	for index := len(entries) - 1; index >= max(0, len(entries)-maxTrendSampleCount); index-- {
		latency.add(float64(entries[index].Sample.RoundTripMs))
		if getReplyTime(&entries[index]) <= latestStartTime {
			// A few samples can agree by chance, so the window's jitter is the least deviation assumed.
			errorMs := max(latency.stddev(), e.Metrics.JitterMs) / math.Sqrt(latency.count)
			score := singlePathScore
			if getReplyTime(&entries[index]) <= latestStartTime.Add(-sustainedSpan) {
				score = confirmedScore // one spike cannot dominate a run of this length
				if latency.mean()-singlePathScore*errorMs > 1.5*float64(entries[0].Sample.RoundTripMs) {
					score = 0 // the path has changed beyond doubt, so a move is no reaction to noise
				}
			}
			e.LowerBound.LatencyMs = max(e.LowerBound.LatencyMs, latency.mean()-score*errorMs)
		}
	}
}
