package history

import "time"

// Interval is the run times from Start, inclusive, to End, exclusive.
type Interval struct {
	Start, End time.Duration
}

// NewClosedInterval returns the interval that includes both first and last.
func NewClosedInterval(first, last time.Duration) Interval {
	return Interval{Start: first, End: last + 1}
}

// IsEmpty reports whether i contains no time.
func (i Interval) IsEmpty() bool { return i.End <= i.Start }

// Length returns the duration of i, which is 0 if i is empty.
func (i Interval) Length() time.Duration { return max(i.End-i.Start, 0) }

// Contains reports whether instant is in i.
func (i Interval) Contains(instant time.Duration) bool { return i.Start <= instant && instant < i.End }

// Intersect returns the times that are in both i and other.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{Start: max(i.Start, other.Start), End: min(i.End, other.End)}
}

// Overlaps reports whether i and other share a time.
func (i Interval) Overlaps(other Interval) bool { return !i.Intersect(other).IsEmpty() }
