package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// timeline is a piecewise constant function of run time: values[i] holds from starts[i] until starts[i+1].
type timeline[Value comparable] struct {
	starts []time.Duration // strictly ascending; starts[0] precedes every run time
	values []Value
}

func newTimeline[Value comparable](initial Value) timeline[Value] {
	return timeline[Value]{starts: []time.Duration{-scenario.Forever}, values: []Value{initial}}
}

// set changes the value from start on. start must not precede that of an earlier call.
func (t *timeline[Value]) set(start time.Duration, value Value) {
	switch last := len(t.starts) - 1; {
	case t.starts[last] == start:
		t.values[last] = value
	case t.values[last] != value:
		t.starts, t.values = append(t.starts, start), append(t.values, value)
	}
}

// findIndex returns the index of the value that holds at instant.
func (t *timeline[Value]) findIndex(instant time.Duration) int {
	index, isStart := slices.BinarySearch(t.starts, instant)
	if isStart {
		return index
	}
	return index - 1
}

// get returns the value at instant and the period for which it holds.
func (t *timeline[Value]) get(instant time.Duration) (Value, history.Interval) {
	index := t.findIndex(instant)
	period := history.Interval{Start: t.starts[index], End: scenario.Forever}
	if index+1 < len(t.starts) {
		period.End = t.starts[index+1]
	}
	return t.values[index], period
}

// findOnset returns since when the value has satisfied predicate, or scenario.Forever if it does not at instant.
func (t *timeline[Value]) findOnset(instant time.Duration, predicate func(Value) bool) time.Duration {
	onset := scenario.Forever
	for index := t.findIndex(instant); index >= 0 && predicate(t.values[index]); index-- {
		onset = t.starts[index]
	}
	return onset
}
