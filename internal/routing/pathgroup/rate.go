package pathgroup

import (
	"slices"

	"pathmesh.example/pathmesh/internal/units"
)

// rateReadingCount reviews outlast a stall of a radio link and the retransmission timeout that follows it.
const rateReadingCount = 4

// DuplexRate is a rate in each direction, as the local site sees them.
type DuplexRate struct{ Sent, Received units.Rate }

// Max returns the rate of the busier direction.
func (r DuplexRate) Max() units.Rate { return max(r.Sent, r.Received) }

// Add returns r plus factor times other.
func (r DuplexRate) Add(other DuplexRate, factor int) DuplexRate {
	return DuplexRate{r.Sent + units.Rate(factor)*other.Sent, r.Received + units.Rate(factor)*other.Received}
}

// rateReadings holds what the data plane counted of a group in its latest reviews.
type rateReadings struct {
	latest DuplexRate
	maxima [rateReadingCount]units.Rate // newest first
}

func (r *rateReadings) addReading(rate DuplexRate) {
	copy(r.maxima[1:], r.maxima[:])
	r.latest, r.maxima[0] = rate, rate.Max()
}

// takeRate moves rate from the maxima of r to those of the result, for a flow that splits off.
func (r *rateReadings) takeRate(rate units.Rate) (taken rateReadings) {
	for index := range r.maxima {
		r.maxima[index] = max(r.maxima[index]-rate, 0)
	}
	taken.maxima[0] = rate
	return taken
}

// DuplexRate is Rate for each direction. The members' rates apply to both.
func (g *Group) DuplexRate() DuplexRate {
	return DuplexRate{max(g.declaredRate, g.readings.latest.Sent), max(g.declaredRate, g.readings.latest.Received)}
}

// PeakRate returns the highest rate that the packets of the group have had in one of the last few seconds.
func (g *Group) PeakRate() units.Rate { return slices.Max(g.readings.maxima[:]) }

// RequestSplit makes the data plane split off the next connection of an owned group that it finds at minRate or faster.
func (g *Group) RequestSplit(minRate units.Rate) { g.usage.splitRate.Store(int64(minRate)) }

// ClaimSplit reports whether a connection with rate is the one that Group.RequestSplit has asked for.
func (r *Route) ClaimSplit(rate units.Rate) bool {
	minRate := r.usage.splitRate.Load()
	return minRate != 0 && int64(rate) >= minRate && r.usage.splitRate.CompareAndSwap(minRate, 0)
}
