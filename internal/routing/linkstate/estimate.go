package linkstate

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// Estimate is the quality of one path, from samples younger than mesh.MaxMeasurementAge.
type Estimate struct {
	// Metrics is the best estimate. It ranks paths.
	Metrics policy.Metrics
	// LowerBound holds lower confidence bounds. If they break an SLA, the path does.
	LowerBound policy.Metrics
	// Latest holds the latency, jitter and loss of the newest few samples. If they break an SLA, more samples are needed.
	Latest policy.Metrics
	// MeasuredLossPercent is the share of the path's own packets that were lost, in the worse direction.
	MeasuredLossPercent float64
	// QueueDelayMs is the recent growth of the round-trip time on the links that the path shares with others.
	QueueDelayMs float64
	// SampleCount is the number of round trips. If it is 0, the estimate is void.
	SampleCount int
	OldestTime  mesh.Time
}

// EstimatePath returns the estimate of the path of monitor. It is valid until the next call for that monitor.
func (d *Database) EstimatePath(now mesh.Time, monitor *probe.Monitor) *Estimate {
	state := getPathState(monitor)
	if now < state.estimateExpiryTime && state.estimateGeneration == d.generation {
		return &state.estimate
	}
	estimate := &state.estimate
	*estimate = Estimate{OldestTime: now, Metrics: policy.Metrics{MeteredCount: float64(monitor.MeteredCount)}}
	if monitor.Path.IsRelayed() {
		estimate.Metrics.RelayCount = 1
	}
	delays := monitor.Delay.Entries(now)
	estimate.addDelayMeans(delays)
	if d.options.Conventional {
		estimate.addLoss(now, monitor.Loss.Entries(now), 0)
		estimate.LowerBound = estimate.Metrics
	} else {
		estimate.addDelayTrends(delays)
		// One lost probe in a window is no evidence against a path.
		estimate.addLoss(now, monitor.Loss.Entries(now), 1)
		local := state.collectFindings(now)
		local.trunkLoss = lossAssessment{}
		estimate.addFindings(now, &local)
		estimate.addFindings(now, &state.received)
		estimate.completeLowerBound()
	}
	state.estimateExpiryTime, state.estimateGeneration = estimate.OldestTime.Add(probe.WindowDuration), d.generation
	return estimate
}

// completeLowerBound derives the bounds of the fluctuation variables from those of jitter and loss, which one outlier does not raise.
func (e *Estimate) completeLowerBound() {
	bound := &e.LowerBound
	bound.LatencyStddevMs = min(e.Metrics.LatencyStddevMs, bound.JitterMs)
	bound.LatencyMaxMs = min(e.Metrics.LatencyMaxMs, bound.LatencyMs+2*bound.LatencyStddevMs)
	bound.LossStddevPercent = min(e.Metrics.LossStddevPercent, bound.LossPercent)
	bound.RelayCount, bound.MeteredCount = e.Metrics.RelayCount, e.Metrics.MeteredCount
}

// recentLossSpan is the trailing period in which a path's loss is tested besides the whole window.
const recentLossSpan = 1500 * time.Millisecond

// addLoss sets the loss variables from the path's own samples. ignoredCount losses per direction do not enter Metrics.
func (e *Estimate) addLoss(now mesh.Time, entries []probe.Entry[probe.LossSample], ignoredCount uint32) {
	if len(entries) == 0 {
		return
	}
	e.OldestTime = min(e.OldestTime, entries[0].Time)
	whole := sumLoss(entries, 0)
	toPercent := func(lostCount float64, counts probe.LossCount) float64 {
		return 100 * max(lostCount, 0) / float64(max(counts.Sent, 1))
	}
	e.MeasuredLossPercent = max(toPercent(float64(whole[0].Lost), whole[0]), toPercent(float64(whole[1].Lost), whole[1]))
	if whole[2].Lost <= ignoredCount {
		return
	}
	for direction, recent := range sumLoss(entries, now.Add(-recentLossSpan)) {
		counts := whole[direction]
		e.Metrics.LossPercent = max(e.Metrics.LossPercent, toPercent(float64(counts.Lost)-float64(ignoredCount), counts))
		e.Latest.LossPercent = max(e.Latest.LossPercent, toPercent(float64(counts.Lost), counts))
		e.LowerBound.LossPercent = max(e.LowerBound.LossPercent,
			toPercent(boundPoissonMean(float64(counts.Lost), singlePathScore), counts),
			toPercent(boundPoissonMean(float64(recent.Lost), singlePathScore), recent))
	}
	e.Metrics.LossStddevPercent = computeLossStddev(now, entries)
}

// computeLossStddev returns the standard deviation of the worse direction's loss over one-second buckets.
func computeLossStddev(now mesh.Time, entries []probe.Entry[probe.LossSample]) float64 {
	var buckets [mesh.MaxMeasurementAge / time.Second]probe.LossSample
	for _, entry := range entries {
		buckets[now.Sub(entry.Sample.DetectionTime)/time.Second].Add(entry.Sample)
	}
	var inbound, outbound moments
	for _, bucket := range buckets {
		inbound.addLossPercent(bucket.Inbound)
		outbound.addLossPercent(bucket.Outbound)
	}
	return max(inbound.stddev(), outbound.stddev())
}

// addFindings raises the estimate to what a pool, local or the peer's, shows about the links of the path.
func (e *Estimate) addFindings(now mesh.Time, shared *findings) {
	if shared.loss.isValid(now) {
		e.Metrics.LossPercent = max(e.Metrics.LossPercent, float64(shared.loss.Percent))
		e.LowerBound.LossPercent = max(e.LowerBound.LossPercent, float64(shared.loss.MinPercent))
	}
	if shared.queue.isValid(now) {
		e.QueueDelayMs = max(e.QueueDelayMs, float64(shared.queue.delayMs))
	}
	e.OldestTime = min(e.OldestTime, shared.getOldestTime(now))
}

// moments accumulates a mean and a standard deviation.
type moments struct {
	count, sum, squareSum float64
}

func (m *moments) add(value float64) {
	m.count++
	m.sum += value
	m.squareSum += value * value
}

func (m *moments) addLossPercent(counts probe.LossCount) {
	if counts.Sent > 0 {
		m.add(100 * float64(counts.Lost) / float64(counts.Sent))
	}
}

func (m *moments) mean() float64 { return m.sum / max(m.count, 1) }

func (m *moments) stddev() float64 {
	return math.Sqrt(max(0, m.squareSum-m.sum*m.mean()) / max(m.count-1, 1))
}
