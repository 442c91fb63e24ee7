package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// publishedResolution is the relative change of a limit that the data plane is told.
const publishedResolution = 0.01

// maxGain keeps the control loop stable if the local site's traffic is unlike that of the other senders.
const maxGain = 3

// limiter holds the limits of the outbound direction of a path. The zero value has none.
type limiter struct {
	reported   signal    // by the latest report
	reportTime mesh.Time // when that arrived
	expiryTime mesh.Time // when the next is overdue

	classes   [mesh.PriorityCount]classLimit
	published mesh.RateLimits
}

func (l *limiter) hasLimits() bool { return l.published != mesh.RateLimits{} }

// hasOwnReports reports whether the receiver is reporting the path, at however low a rate.
func (l *limiter) hasOwnReports(now mesh.Time) bool {
	return l.reportTime != 0 && now.Sub(l.reportTime) <= maxPeriod+controlInterval
}

func (l *limiter) addReport(now mesh.Time, report wire.CongestionReport) {
	period := min(max(report.Period, controlInterval/2), maxPeriod)
	l.reportTime, l.expiryTime = now, now.Add(period+controlInterval/2)
	l.reported = signal{
		queueDelay: report.QueueDelay, loss: report.Loss,
		growth: (report.QueueDelay - report.PreviousQueueDelay).Seconds() / period.Seconds(),
	}
}

// getSignal returns the latest report, unless the next is overdue.
func (l *limiter) getSignal(now mesh.Time) signal {
	if now > l.expiryTime {
		return signal{}
	}
	return l.reported
}

// adjustLimits reports whether l.published has changed.
func (l *limiter) adjustLimits(now mesh.Time, elapsedTime time.Duration, congestion signal, demand, load *priorityRates) bool {
	hasChanged := false
	for priority := firstLimitedPriority; priority < mesh.PriorityCount; priority++ {
		class, published := &l.classes[priority], float64(l.published[priority])
		class.adjust(now, elapsedTime, priority, congestion, float64(demand[priority]), computeGain(load, priority))
		if math.Abs(class.rate-published) > publishedResolution*published {
			l.published[priority], hasChanged = units.Rate(class.rate), true
		}
	}
	return hasChanged
}

// computeGain returns by how much more than the link's overload a priority must cut, because the
// higher priorities of load do not yield. The local site's traffic stands for that of all senders.
func computeGain(load *priorityRates, priority int) float64 {
	var total, yielding units.Rate
	for index, rate := range load {
		total += rate
		if index >= priority {
			yielding += rate
		}
	}
	return min(float64(total+1)/float64(yielding+1), maxGain)
}

type priorityRates = [mesh.PriorityCount]units.Rate

// usage measures what the local site sends on a path.
type usage struct {
	bytes    mesh.SentBytes
	readTime mesh.Time
	rates    priorityRates
}

func (u *usage) addReading(readTime mesh.Time, bytes mesh.SentBytes) {
	duration := readTime.Sub(u.readTime)
	if duration <= 0 {
		return
	}
	for priority, byteCount := range bytes {
		var rate units.Rate
		if duration <= 2*maxPeriod && byteCount >= u.bytes[priority] {
			rate = units.Rate(min(8*float64(byteCount-u.bytes[priority])/duration.Seconds(), float64(units.Tbit)))
		}
		// TCP pauses for a round trip after a loss, so a rate falls gradually.
		u.rates[priority] = max(rate, (rate+u.rates[priority])/2)
	}
	u.bytes, u.readTime = bytes, readTime
}
