package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A line that flaps, or that is bad only under load, looks good once its evidence has expired (P4). So a group lengthens its own dwell
// time for optional moves after it had to undo one, and after a move that raised its rate. The hold names no path, and ranks none.
const (
	// A hold doubles from minHoldDuration to maxHoldDuration, unless the previous one ended over maxHoldDuration ago.
	minHoldDuration, maxHoldDuration = 3 * time.Minute, 12 * time.Minute
	// A move that a fault forces within undoWindow of an optional move undoes it.
	undoWindow = 2 * time.Minute
	// A move has raised the rate if that grows by minRateGain within mesh.MaxMeasurementAge.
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
	formerRate  units.Rate // before the move; 0 if no higher rate can start a hold
}

// IsHeld reports whether an owned group makes no optional move at now.
func (g *Group) IsHeld(now mesh.Time) bool { return now < g.hold.endTime }

// HasMoved reports whether this process has changed the primary path of an owned group.
func (g *Group) HasMoved() bool { return g.hold.moveTime != 0 }

// recordMove takes a change of the primary path, and the rate in the review before it.
func (h *hold) recordMove(now mesh.Time, decision *Decision, rate units.Rate) {
	isOrdered := decision.Reason == mesh.ReasonPolicyChange || decision.Reason == mesh.ReasonDrain
	isUndo := h.wasOptional && !decision.IsOptional && !isOrdered && now.Sub(h.moveTime) < undoWindow
	h.moveTime, h.wasOptional, h.formerRate = now, decision.IsOptional, 0
	switch {
	case isOrdered:
		h.endTime = min(h.endTime, now)
	case isUndo:
		h.start(now, 0)
	case decision.Reason != mesh.ReasonPathFailed:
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
