package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"
)

// measureHostStalls returns, when ctx ends, the periods in which this process was not scheduled.
func measureHostStalls(ctx context.Context) (stalls []interval) {
	for previous := readClock(); sleep(ctx, timingTolerance/10); {
		now := readClock()
		if now-previous > timingTolerance {
			stalls = append(stalls, interval{previous, now})
		}
		previous = now
	}
	return stalls
}

// parseLoggedStalls returns the periods for which a gateway logged that it was not scheduled. A backlog of its
// own work is not the host's stall, and neither is a line that cannot be parsed.
func (l *lab) parseLoggedStalls(log []byte) (stalls []interval) {
	for line := range bytes.Lines(log) {
		if !bytes.Contains(line, []byte(" msg=stall ")) {
			continue
		}
		var timeText, cause string
		var seconds float64
		_, scanErr := fmt.Sscanf(string(line), "time=%s level=WARN msg=stall seconds=%g cause=%s", &timeText, &seconds, &cause)
		if endTime, err := time.Parse(time.RFC3339, timeText); scanErr == nil && err == nil && cause != "backlog" {
			stalls = append(stalls, lookBack(endTime.Sub(l.bootTime), time.Duration(seconds*float64(time.Second))))
		}
	}
	return stalls
}

// getLongestLoggedStall returns 0 if no stall that the gateway logged overlaps period.
func (s *site) getLongestLoggedStall(period interval) (longest time.Duration) {
	for _, stall := range s.LoggedStalls {
		if stall.overlaps(period) {
			longest = max(longest, stall.length())
		}
	}
	return longest
}

// isWithinLimit reports whether period lasted at most limit, besides the longest stall that the gateway logged in it.
func (s *site) isWithinLimit(period interval, limit time.Duration) bool {
	return period.length() <= limit || period.length() <= limit+s.getLongestLoggedStall(period)
}

// splitStalls separates the stalls of a gateway that a pause fault explains from the others.
func (r *record) splitStalls(siteIndex int, stalls []interval) (pauses, unplanned []interval) {
	for _, stall := range stalls {
		if slices.ContainsFunc(r.Faults, func(f *fault) bool {
			return f.Action == actionPause && stall.overlaps(interval{f.Inject.Start, f.Heal.End}) && f.Sites[int32(siteIndex)]
		}) {
			pauses = append(pauses, stall)
		} else {
			unplanned = append(unplanned, stall)
		}
	}
	return pauses, unplanned
}

// copyWithoutStalls returns a shallow copy of r in which a gateway stops only for an injected fault.
func (r *record) copyWithoutStalls() *record {
	strict := *r
	strict.HostStalls, strict.Sites = nil, nil
	for index, s := range r.Sites {
		copied := *s
		copied.Stalls, _ = r.splitStalls(index, s.Stalls)
		copied.LoggedStalls = nil
		strict.Sites = append(strict.Sites, &copied)
	}
	return &strict
}

// computeStallPercents returns the shares of the time at full load in which the host was stalled,
// and in which the mean gateway or the host was. Injected pauses do not count.
func (r *record) computeStallPercents() (host, gateway float64) {
	period := interval{r.Load.Start + rampDuration, r.Load.End}
	for index, s := range r.Sites {
		_, unplanned := r.splitStalls(index, slices.Concat(s.Stalls, s.LoggedStalls))
		gateway += computeCoveredPercent(append(unplanned, r.HostStalls...), period) / float64(len(r.Sites))
	}
	return computeCoveredPercent(r.HostStalls, period), gateway
}

func computeCoveredPercent(intervals []interval, period interval) float64 {
	var covered time.Duration
	for _, i := range mergeIntervals(intervals) {
		covered += max(0, min(i.End, period.End)-max(i.Start, period.Start))
	}
	return 100 * float64(covered) / float64(period.length())
}
