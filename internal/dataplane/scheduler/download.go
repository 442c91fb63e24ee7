package scheduler

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// DownloadInterval is how often DownloadRate.Advance must be called while packets arrive.
	DownloadInterval = 100 * time.Millisecond
	// downloadShare is lower than capacityShare, because a sender's bursts reach the line before they reach the shaper.
	downloadShare = 0.9
	// minBreakoutShare remains beside a download from the mesh, which then yields by its own rate control.
	minBreakoutShare = 0.125
	// The line has a queue if the last delaySampleCount round trips were all longer than the shortest by over maxDownloadDelay.
	maxDownloadDelay, delaySampleCount = 8 * time.Millisecond, 2
	// minDownloadGrowth is the first rise of the rate in one DownloadInterval.
	minDownloadGrowth, maxDownloadGrowth = 0.005, 0.1
	// arrivalIntervalCount intervals give the arrival rate, because TCP's bursts distort a single one.
	arrivalIntervalCount = 3
)

// DownloadRate finds the rate at which an uplink's downloads from the Internet may pass, so that their queue forms in a Scheduler
// and not at the carrier. While the carrier has a queue, the packets arrive at exactly the rate of the line.
//
// The zero value knows no capacity. It is not safe for concurrent use.
type DownloadRate struct {
	minRate float64 // in bytes per second, as are all rates here
	rate    float64 // of the mesh and breakout together; 0 while there is no limit

	intervalTime mesh.Time
	arrivalRates [arrivalIntervalCount]float64 // newest first
	meshRate     float64
	delays       [delaySampleCount]time.Duration // newest first
	cutDelay     time.Duration                   // at the last cut, or 0 if the queue has drained since

	growth, startRate float64 // of the current search; growth is 0 between searches
	pause             time.Duration
	resumeTime        mesh.Time
}

// SetCapacity starts over if capacity has changed. If that is only a lower bound, there is no limit until a queue has shown the true rate.
func (d *DownloadRate) SetCapacity(capacity PathCapacity) {
	if minRate := downloadShare * float64(capacity.Rate) / 8; minRate != d.minRate {
		if *d = (DownloadRate{minRate: minRate}); !capacity.IsLowerBound {
			d.rate = minRate
		}
	}
}

// HandleDelay takes the time by which a round trip across the uplink exceeded the shortest.
func (d *DownloadRate) HandleDelay(delay time.Duration) {
	copy(d.delays[1:], d.delays[:])
	d.delays[0] = delay
}

// Advance takes the wire bytes that have arrived since the last call. It returns the argument for Scheduler.SetCapacity.
func (d *DownloadRate) Advance(now mesh.Time, meshSize, breakoutSize int) units.Rate {
	seconds := now.Sub(d.intervalTime).Seconds()
	copy(d.arrivalRates[1:], d.arrivalRates[:])
	d.intervalTime, d.arrivalRates[0], d.meshRate = now, float64(meshSize+breakoutSize)/seconds, (d.meshRate+float64(meshSize)/seconds)/2
	arrivalRate := slices.Sorted(slices.Values(d.arrivalRates[:]))[arrivalIntervalCount/2]
	switch delay := slices.Min(d.delays[:]); {
	case delay <= maxDownloadDelay:
		d.cutDelay = 0
		d.raiseRate(now, arrivalRate)
	// A delay that stays as it was after a cut is that of a longer route, and one beside little traffic has another cause.
	case delay > d.cutDelay+maxDownloadDelay && arrivalRate > max(d.minRate, d.rate/2):
		// The queue may have begun only in the latest interval.
		if lineRate := slices.Max(d.arrivalRates[:]); d.isTooHigh(lineRate, delay) {
			d.cutDelay = delay
			d.cutRate(now, lineRate)
		}
	}
	return units.Rate(8 * max(d.rate-d.meshRate, minBreakoutShare*d.rate) / capacityShare)
}

// isTooHigh reports whether the rate can be the cause of delay. On a line that delivers it, the cause is jitter, or a sender's slow start.
func (d *DownloadRate) isTooHigh(lineRate float64, delay time.Duration) bool {
	const tolerance, maxJitter = 0.03, 50 * time.Millisecond
	return d.rate == 0 || lineRate < (1-tolerance)*d.rate || lineRate < (1+tolerance)*d.rate && (d.growth != 0 || delay > maxJitter)
}

// cutRate ends a search no lower than it began if the line has delivered that, so that jitter cannot lower the rate step by step.
func (d *DownloadRate) cutRate(now mesh.Time, lineRate float64) {
	if d.rate = max(downloadShare*lineRate, d.minRate); d.growth != 0 && lineRate >= d.startRate {
		d.rate = max(d.rate, d.startRate)
	}
	if d.growth != 0 && d.rate > (1+cautiousRange)*d.startRate {
		d.pause = 0
	}
	d.pause = min(max(2*d.pause, 4*minPause), maxPause)
	d.growth, d.resumeTime = 0, now.Add(d.pause)
}

func (d *DownloadRate) raiseRate(now mesh.Time, arrivalRate float64) {
	if d.rate == 0 || now < d.resumeTime || arrivalRate < (1-cautiousRange/2)*d.rate {
		d.growth = min(d.growth, minDownloadGrowth)
		return
	}
	if d.growth == 0 {
		d.growth, d.startRate = minDownloadGrowth, d.rate
	}
	if d.rate *= 1 + d.growth; d.rate > (1+2*cautiousRange)*d.startRate {
		d.growth = min(d.growth*growthFactor, maxDownloadGrowth)
	}
}
