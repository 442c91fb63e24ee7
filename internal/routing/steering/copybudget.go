package steering

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// meteredCapPeriod is the period of Options.MeteredCopyBytesPerDay. Each begins when the previous one ends, and the first at the start.
const meteredCapPeriod = 24 * time.Hour

// copyBudget limits the copies on the local uplinks. It counts them from the flows' rates, so it works with any data plane.
type copyBudget struct {
	acceptsCopies   bool
	meteredCapBytes int64
	periodEndTime   mesh.Time
	periodBytes     [mesh.MaxUplinks]float64 // sent and received
}

// SetAcceptsCopies sets whether the local data plane can send and discard copies.
func (s *Steering) SetAcceptsCopies(acceptsCopies bool) {
	s.copyBudget.acceptsCopies = acceptsCopies
	s.announceCopyStates()
}

// updateCopyBudget charges the copies since the previous tick.
func (s *Steering) updateCopyBudget(now mesh.Time) {
	const directionCount, bitsPerByte = 2, 8
	budget := &s.copyBudget
	if now >= budget.periodEndTime {
		budget.periodEndTime = now.Add(meteredCapPeriod)
		clear(budget.periodBytes[:])
	}
	for uplink := range mesh.UplinkIndex(mesh.MaxUplinks) {
		budget.periodBytes[uplink] += directionCount * float64(s.table.UplinkCopyRate(uplink)) / bitsPerByte * s.elapsed.Seconds()
	}
	s.announceCopyStates()
}

func (s *Steering) announceCopyStates() {
	var states mesh.CopyStates
	for uplink := range s.prober.Site().Uplinks {
		states[uplink] = s.getLocalCopyState(mesh.UplinkIndex(uplink))
	}
	s.prober.SetCopyStates(states)
}

func (s *Steering) getLocalCopyState(index mesh.UplinkIndex) mesh.CopyState {
	uplink, budget := &s.prober.Site().Uplinks[index], &s.copyBudget
	switch {
	case !budget.acceptsCopies:
		return mesh.CopiesRefused
	case uplink.Metered && budget.periodBytes[index] >= float64(budget.meteredCapBytes):
		return mesh.CopiesCapped
	case uplink.Capacity > 0 && s.table.UplinkCopyRate(index) >= units.Rate(lightLoadShare*float64(uplink.Capacity)):
		return mesh.CopiesFull
	}
	return mesh.CopiesAccepted
}
