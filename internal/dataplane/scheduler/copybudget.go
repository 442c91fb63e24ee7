package scheduler

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// copyCostFactor limits copies to half of what critical originals leave of an uplink.
	copyCostFactor = 2
	// copyBurstDuration is the time over which the budget averages.
	copyBurstDuration = 250 * time.Millisecond
)

// copyBudget is a leaky bucket that critical originals and copies fill, and that drains at the uplink's rate.
type copyBudget struct{ emptyTime mesh.Time }

// addBytes takes the uplink's rate in bytes per second. The bucket has room again at most copyBurstDuration after an overload.
func (b *copyBudget) addBytes(now mesh.Time, size int, rate float64) {
	if rate != 0 {
		duration := time.Duration(float64(size) / rate * float64(time.Second))
		b.emptyTime = min(max(b.emptyTime, now).Add(duration), now.Add(2*copyBurstDuration))
	}
}

// ReserveCopy reports whether the uplink's budget has room for a copy of wireSize bytes, and if so charges it.
// The caller then passes the copy to Admit or Enqueue like any packet.
func (s *Scheduler) ReserveCopy(now mesh.Time, wireSize int) bool {
	if s.copyBudget.emptyTime.Sub(now) >= copyBurstDuration {
		return false
	}
	s.copyBudget.addBytes(now, copyCostFactor*wireSize, s.uplink.shaper.rate)
	return true
}

func (s *Scheduler) chargeCopyBudget(now mesh.Time, label *Label) {
	if label.Route.Priority <= policy.LowestCriticalPriority {
		s.copyBudget.addBytes(now, label.WireSize, s.uplink.shaper.rate)
	}
}
