package flow

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// dwellTime exceeds the promised minimum by more than two machines' clocks drift apart in that time.
const dwellTime = mesh.MinDwellTime + 100*time.Millisecond

// setDwellEnd sets when the dwell time of a placed flow expires.
func (f *Flow) setDwellEnd(dwellEnd mesh.Time) {
	f.dwellEnd = dwellEnd
	f.group.extendDwellBounds(dwellEnd)
}

// encodeDwell returns the dwell state of a binding or a restore record. It never understates the remaining time.
func (f *Flow) encodeDwell(now mesh.Time) wire.FlowDwell {
	remainingTime := max(min(f.dwellEnd, now.Add(dwellTime)).Sub(now), 0)
	return wire.FlowDwell{
		RemainingTime: (remainingTime + wire.FlowDwellUnit - 1).Truncate(wire.FlowDwellUnit),
		IsUnconfirmed: f.hasFlag(flagMoveUnconfirmed), IsLongLived: f.isLongLived, IsSuspended: f.hasFlag(flagSuspended),
	}
}

// applyDwell copies the owner's dwell state to an inbound binding.
func (f *Flow) applyDwell(now mesh.Time, dwell wire.FlowDwell) {
	f.dwellEnd, f.isLongLived = now.Add(min(dwell.RemainingTime, dwellTime)), dwell.IsLongLived
	f.flags &^= flagMoveUnconfirmed
	if dwell.IsUnconfirmed {
		f.flags |= flagMoveUnconfirmed
	}
}

// decodeDwellEnd returns the end of a restored flow's dwell time. An unconfirmed move may take effect, or be undone, only with the restoration.
func decodeDwellEnd(now mesh.Time, dwell wire.FlowDwell) mesh.Time {
	if dwell.IsUnconfirmed || dwell.HasOffer {
		return now.Add(dwellTime)
	}
	return now.Add(min(dwell.RemainingTime, dwellTime))
}
