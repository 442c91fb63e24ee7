package ratecontrol

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// usage measures what the local site sends on a path.
type usage struct {
	bytes     mesh.SentBytes
	readTime  mesh.Time
	rates     priorityRates
	peakTimes [mesh.PriorityCount]mesh.Time // when each rate last rose
	// recentRates holds those of the latest readings, which span more than the pause of TCP after a loss.
	recentRates [mesh.PriorityCount][3]units.Rate
}

// addReading takes the present signal of the path.
func (u *usage) addReading(readTime mesh.Time, bytes mesh.SentBytes, congestion signal) {
	duration := readTime.Sub(u.readTime)
	if duration <= 0 {
		return
	}
	for priority, byteCount := range bytes {
		var rate units.Rate
		if duration <= 2*maxPeriod && byteCount >= u.bytes[priority] {
			rate = units.Rate(min(8*float64(byteCount-u.bytes[priority])/duration.Seconds(), float64(units.Tbit)))
		}
		// A short transfer has ended when its report arrives, and the limit must start from its rate.
		// TCP also pauses for a round trip after a loss, so a rate falls gradually.
		// A stall of the link stops TCP altogether, and a report that the link has held arrives at its end.
		previous, holdDuration := u.rates[priority], 2*minFeedbackDelay
		if rate < previous/stalledRateDivisor {
			holdDuration = maxStallDuration
		}
		if rate >= previous {
			u.rates[priority], u.peakTimes[priority] = rate, readTime
		} else if float64(previous) < minIdleRate || readTime.Sub(u.peakTimes[priority]) > holdDuration {
			u.rates[priority] = (rate + previous) / 2
		}
		recent := &u.recentRates[priority]
		copy(recent[1:], recent[:])
		recent[0] = rate
		// A link whose buffer stays full has not stalled. It delivers what is sent now, and not the burst that filled the buffer.
		if congestion.isBufferFull() && rate > 0 {
			u.rates[priority] = min(u.rates[priority], slices.Max(recent[:]))
		}
	}
	u.bytes, u.readTime = bytes, readTime
}
