package main

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"golang.org/x/sys/unix"
)

// timingTolerance is the scheduling delay that the audit allows the lab without having measured a host stall.
const timingTolerance = 100 * time.Millisecond

// interval is a closed period of time.
type interval struct{ Start, End time.Duration }

func (i interval) length() time.Duration         { return i.End - i.Start }
func (i interval) overlaps(j interval) bool      { return i.Start <= j.End && j.Start <= i.End }
func (i interval) contains(j interval) bool      { return i.Start <= j.Start && j.End <= i.End }
func (i interval) includes(t time.Duration) bool { return i.Start <= t && t <= i.End }

func lookBack(end, length time.Duration) interval { return interval{end - length, end} }

// overlapsAny requires intervals whose starts and ends both ascend.
func overlapsAny(intervals []interval, period interval) bool {
	index := sort.Search(len(intervals), func(index int) bool { return intervals[index].End >= period.Start })
	return index < len(intervals) && intervals[index].overlaps(period)
}

// mergeIntervals returns the union of intervals in ascending order.
func mergeIntervals(intervals []interval) (merged []interval) {
	for _, next := range slices.SortedFunc(slices.Values(intervals), func(a, b interval) int { return cmp.Compare(a.Start, b.Start) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].overlaps(next) {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func readClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(err)
	}
	return time.Duration(reading.Nano())
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// pollUntil calls isDone until it returns true or timeout has passed.
func pollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) {
	deadline := readClock() + timeout
	for !isDone() && readClock() < deadline {
		if !sleep(ctx, 500*time.Millisecond) {
			return
		}
	}
}
