package grant

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// claimDuration is how long refused copies keep lower priorities off their uplinks. They ask again in every tick.
const claimDuration = 75 * time.Millisecond

// ReserveCopies admits standby copies of priority with rate, all or none, to the one of uplinks with the most room.
// The caller must include them in the loads of SetLoads while they last.
func (r *Ramp) ReserveCopies(now mesh.Time, priority int, uplinks mesh.UplinkSet, rate units.Rate) (uplink mesh.UplinkIndex, isAdmitted bool) {
	if r.isClaimedByCopies(now, priority, uplinks) {
		return 0, false
	}
	reserved := r.reserve(now, priority, wire.Demand{Uplinks: uplinks, Rate: rate, FlowCount: 1})
	if reserved.fraction == 0 {
		r.recordRefusal(now, priority, uplinks)
	}
	return reserved.uplink, reserved.fraction > 0
}

// isClaimedByCopies reports whether the copies of a higher priority wait for one of uplinks, in any shard.
func (r *Ramp) isClaimedByCopies(now mesh.Time, priority int, uplinks mesh.UplinkSet) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, refusalTimes := range r.refusalTimes[:priority] {
		for index, refusalTime := range refusalTimes {
			if uplinks.Contains(mesh.UplinkIndex(index)) && refusalTime != 0 && now.Sub(refusalTime) < claimDuration {
				return true
			}
		}
	}
	return false
}

func (r *Ramp) recordRefusal(now mesh.Time, priority int, uplinks mesh.UplinkSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if uplinks.Contains(index) {
			r.refusalTimes[priority][index] = now
		}
	}
}
