package pathgroup

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func newMove(reason mesh.Reason) *Decision {
	return &Decision{Decision: mesh.Decision{Reason: reason}, IsOptional: reason == mesh.ReasonLowerCost}
}

func TestEachUndoneMoveDoublesTheHold(t *testing.T) {
	h, now := hold{}, mesh.Time(time.Hour)
	for _, expected := range []time.Duration{3 * time.Minute, 6 * time.Minute, 12 * time.Minute, 12 * time.Minute} {
		h.recordMove(now, newMove(mesh.ReasonLowerCost), 0)
		now = now.Add(10 * time.Second)
		if h.recordMove(now, newMove(mesh.ReasonPathFailed), 0); h.endTime.Sub(now) != expected {
			t.Errorf("hold of %v, expected %v", h.endTime.Sub(now), expected)
		}
		now = h.endTime
	}
}

func TestHoldFollowsOnlyAnUndoneMoveOrAHigherRate(t *testing.T) {
	const start = mesh.Time(time.Hour)
	for name, testCase := range map[string]struct {
		run      func(h *hold)
		expected bool
	}{
		"failure long after the move": {func(h *hold) { h.recordMove(start.Add(undoWindow), newMove(mesh.ReasonPathFailed), 0) }, false},
		"drain":                       {func(h *hold) { h.recordMove(start.Add(time.Minute), newMove(mesh.ReasonDrain), 0) }, false},
		"same rate":                   {func(h *hold) { h.recordRate(start.Add(time.Second), units.Mbit, units.Mbit) }, false},
		"higher rate":                 {func(h *hold) { h.recordRate(start.Add(time.Second), 5*units.Mbit, 5*units.Mbit) }, true},
		"higher rate, much later":     {func(h *hold) { h.recordRate(start.Add(mesh.MaxMeasurementAge), 5*units.Mbit, 5*units.Mbit) }, false},
		"higher rate that falls again": {func(h *hold) {
			h.recordRate(start.Add(time.Second), 5*units.Mbit, 5*units.Mbit)
			h.recordRate(start.Add(time.Minute), units.Mbit, units.Mbit)
		}, false},
	} {
		var h hold
		h.recordMove(start, newMove(mesh.ReasonLowerCost), units.Mbit)
		if testCase.run(&h); h.endTime > start.Add(undoWindow) != testCase.expected {
			t.Errorf("%s: the hold ends after %v, expected one: %t", name, h.endTime.Sub(start), testCase.expected)
		}
	}
}
