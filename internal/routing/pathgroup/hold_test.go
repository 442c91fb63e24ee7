package pathgroup

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// holdFixture is the hold of a group that starts on uplink 0, at a rate of 1 Mbit/s.
type holdFixture struct {
	hold
	now  mesh.Time
	path mesh.Path
}

func newHoldFixture() *holdFixture {
	return &holdFixture{now: mesh.Time(time.Hour), path: mesh.Path{Site: 2}}
}

func (f *holdFixture) moveAfter(delay time.Duration, uplink mesh.UplinkIndex, reason mesh.Reason) {
	decision := Decision{IsOptional: reason == mesh.ReasonLowerCost}
	f.now, decision.Path, decision.Reason = f.now.Add(delay), mesh.Path{Site: 2, Local: uplink}, reason
	f.recordMove(f.now, &decision, f.path, units.Mbit)
	f.path = decision.Path
}

func (f *holdFixture) measureAfter(delay time.Duration, rate units.Rate) {
	f.now = f.now.Add(delay)
	f.recordRate(f.now, rate, rate)
}

func TestEachUndoneMoveDoublesTheHold(t *testing.T) {
	f, duration := newHoldFixture(), time.Duration(0)
	for _, expected := range []time.Duration{3 * time.Minute, 6 * time.Minute, 12 * time.Minute, 12 * time.Minute} {
		f.moveAfter(duration, 1, mesh.ReasonLowerCost)
		f.moveAfter(10*time.Second, 0, mesh.ReasonPathFailed)
		if duration = f.endTime.Sub(f.now); duration != expected {
			t.Errorf("hold of %v, expected %v", duration, expected)
		}
	}
}

func TestHoldFollowsOnlyAMoveThatHadToBeUndone(t *testing.T) {
	moveAndMeasure := func(uplink mesh.UplinkIndex, delay time.Duration, rates ...units.Rate) func(*holdFixture) {
		return func(f *holdFixture) {
			f.moveAfter(time.Minute, uplink, mesh.ReasonLowerCost)
			for _, rate := range rates {
				f.measureAfter(delay, rate)
			}
		}
	}
	for name, testCase := range map[string]struct {
		run      func(*holdFixture) // after an optional move to uplink 1
		expected bool
	}{
		"failure long after the move":   {func(f *holdFixture) { f.moveAfter(undoWindow, 0, mesh.ReasonPathFailed) }, false},
		"drain":                         {func(f *holdFixture) { f.moveAfter(time.Minute, 0, mesh.ReasonDrain) }, false},
		"higher rate without a return":  {func(f *holdFixture) { f.measureAfter(time.Second, 5*units.Mbit) }, false},
		"higher rate on a third path":   {moveAndMeasure(2, time.Second, 5*units.Mbit), false},
		"return to the same rate":       {moveAndMeasure(0, time.Second, units.Mbit), false},
		"return to a higher rate":       {moveAndMeasure(0, time.Second, 5*units.Mbit), true},
		"higher rate long after return": {moveAndMeasure(0, mesh.MaxMeasurementAge, 5*units.Mbit), false},
		"higher rate that falls again":  {moveAndMeasure(0, time.Second, 5*units.Mbit, units.Mbit), false},
	} {
		f := newHoldFixture()
		f.moveAfter(0, 1, mesh.ReasonLowerCost)
		if testCase.run(f); f.endTime > f.now != testCase.expected {
			t.Errorf("%s: the hold ends in %v, expected one: %t", name, f.endTime.Sub(f.now), testCase.expected)
		}
	}
}
