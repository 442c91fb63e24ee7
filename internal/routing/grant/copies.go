package grant

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// ReserveCopies admits standby copies of priority with rate, all or none, to the one of uplinks with the most room.
// The caller must include them in the loads of SetLoads while they last.
func (r *Ramp) ReserveCopies(now mesh.Time, priority int, uplinks mesh.UplinkSet, rate units.Rate) (uplink mesh.UplinkIndex, isAdmitted bool) {
	reserved := r.reserve(now, priority, wire.Demand{Uplinks: uplinks, Rate: rate, FlowCount: 1})
	return reserved.uplink, reserved.fraction > 0
}
