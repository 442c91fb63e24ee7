package announce

import (
	"iter"
	"math"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Flap damping follows RFC 2439, but only at the origin, so that all gateways agree. Each withdrawal adds 1 to the route's
// penalty, which decays exponentially. A withdrawal is never delayed; only the return of a suppressed route is.
const (
	penaltyHalfLife = 30 * time.Second
	// suppressPenalty lets a route return at once from three quick withdrawals.
	suppressPenalty = 3
	reusePenalty    = 1.5
	// maxPenalty ends a suppression two half-lives after the last flap.
	maxPenalty = 4 * reusePenalty
	// minPenalty is the penalty below which a route is forgotten.
	minPenalty = 0.125
	// minScanInterval bounds the cost of many suppressions that end at different times.
	minScanInterval = 500 * time.Millisecond
)

// damper tracks the local routes that were withdrawn lately. The zero value has none.
type damper struct {
	penalties map[rib.Route]penalty
	scanTime  mesh.Time // when expirePenalties next has work
}

type penalty struct {
	value      float64 // at updateTime
	updateTime mesh.Time
	reuseTime  mesh.Time // the route is suppressed until then
}

// findDecayTime returns when p will have decayed to threshold.
func (p penalty) findDecayTime(threshold float64) mesh.Time {
	return p.updateTime.Add(time.Duration(math.Log2(p.value/threshold) * float64(penaltyHalfLife)))
}

func (d *damper) recordWithdrawal(now mesh.Time, route rib.Route) {
	p := d.penalties[route]
	p.value, p.updateTime = min(1+p.value*math.Exp2(-float64(now.Sub(p.updateTime))/float64(penaltyHalfLife)), maxPenalty), now
	if p.value > suppressPenalty || now < p.reuseTime {
		p.reuseTime = p.findDecayTime(reusePenalty)
		d.scanTime = min(d.scanTime, p.reuseTime)
	}
	if d.penalties == nil {
		d.penalties = make(map[rib.Route]penalty)
	}
	d.penalties[route] = p
}

func (d *damper) isSuppressed(now mesh.Time, route rib.Route) bool {
	return now < d.penalties[route].reuseTime
}

// expirePenalties forgets the decayed penalties, and returns when it must be called again: at the end of a suppression, or in a half-life.
func (d *damper) expirePenalties(now mesh.Time) mesh.Time {
	if now < d.scanTime {
		return d.scanTime
	}
	nextTime := now.Add(penaltyHalfLife)
	for route, p := range d.penalties {
		if now < p.reuseTime {
			nextTime = min(nextTime, p.reuseTime)
		} else if now >= p.findDecayTime(minPenalty) {
			delete(d.penalties, route)
		}
	}
	if len(d.penalties) == 0 {
		d.penalties = nil // A map never shrinks.
		return mesh.Never
	}
	d.scanTime = max(nextTime, now.Add(minScanInterval))
	return d.scanTime
}

// iterateWithdrawals yields the routes in segment that contain address and still have a penalty.
func (d *damper) iterateWithdrawals(segment mesh.SegmentID, address netip.Addr) iter.Seq[rib.Route] {
	return func(yield func(rib.Route) bool) {
		for length := address.BitLen(); length >= 0 && len(d.penalties) > 0; length-- {
			route := rib.Route{Prefix: netip.PrefixFrom(address, length).Masked(), Segment: segment}
			if _, exists := d.penalties[route]; exists && !yield(route) {
				return
			}
		}
	}
}
