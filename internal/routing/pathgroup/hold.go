package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A line that flaps, or that is bad only under load, looks good once its evidence has expired (P4). So a group lengthens its own dwell
// time for optional moves after it had to undo one: for a fault, or to regain its rate. The hold ranks no path.
const (
	// A hold doubles from minHoldDuration to maxHoldDuration, unless the previous one ended over maxHoldDuration ago.
	minHoldDuration, maxHoldDuration = 3 * time.Minute, 12 * time.Minute
	// Only a move within undoWindow of an optional one undoes it.
	undoWindow = 2 * time.Minute
	// A return was necessary if the rate grows by minRateGain within mesh.MaxMeasurementAge.
	minRateGain = 1.25
	// A hold for a higher rate ends once the rate has fallen by releaseRateDivisor.
	releaseRateDivisor = 2
)

// hold is the lengthened dwell time of an owned group. The zero value belongs to one that has never moved.
type hold struct {
	endTime  mesh.Time
	duration time.Duration
	heldRate units.Rate // that started it, or 0

	moveTime    mesh.Time
	wasOptional bool
	formerPath  mesh.Path
	formerRate  units.Rate // before the move; 0 unless that was a return from an optional one
}

// IsHeld reports whether an owned group makes no optional move at now.
func (g *Group) IsHeld(now mesh.Time) bool { return now < g.hold.endTime }

// HasMoved reports whether this process has changed the primary path of an owned group.
func (g *Group) HasMoved() bool { return g.hold.moveTime != 0 }

// recordMove takes a change of the primary path from formerPath, and the rate in the review before it.
func (h *hold) recordMove(now mesh.Time, decision *Decision, formerPath mesh.Path, rate units.Rate) {
	mayUndo, isReturn := h.wasOptional && now.Sub(h.moveTime) < undoWindow, decision.Path == h.formerPath
	h.moveTime, h.wasOptional, h.formerPath, h.formerRate = now, decision.IsOptional, formerPath, 0
	switch {
	case decision.Reason == mesh.ReasonPolicyChange || decision.Reason == mesh.ReasonDrain:
		h.endTime = min(h.endTime, now)
	case mayUndo && !decision.IsOptional:
		h.start(now, 0)
	case mayUndo && isReturn:
		h.formerRate = rate
	}
}

// recordRate takes the rate of each review, and Group.PeakRate, which a stall does not lower.
func (h *hold) recordRate(now mesh.Time, rate, peakRate units.Rate) {
	switch {
	case h.formerRate > 0 && now.Sub(h.moveTime) < mesh.MaxMeasurementAge && float64(rate) > minRateGain*float64(h.formerRate):
		h.formerRate = 0
		h.start(now, rate)
	case peakRate < h.heldRate/releaseRateDivisor:
		h.endTime, h.heldRate = min(h.endTime, now), 0
	}
}

func (h *hold) start(now mesh.Time, heldRate units.Rate) {
	if now.Sub(h.endTime) > maxHoldDuration {
		h.duration = 0
	}
	h.duration = min(max(2*h.duration, minHoldDuration), maxHoldDuration)
	h.endTime, h.heldRate = now.Add(h.duration), heldRate
}
