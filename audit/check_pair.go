package main

import "slices"

// addsPath reports whether p is a path that the flow did not have before e.
func (e *flowEvent) addsPath(p path) bool {
	return !p.isZero() && p != e.PreviousPath && p != e.PreviousSecondPath
}

// addsAnyPath is false if e only drops, pauses or resumes a path of a pair, which is no path change (P5).
func (e *flowEvent) addsAnyPath() bool { return e.addsPath(e.Path) || e.addsPath(e.SecondPath) }

// mirrorsPaths reports whether e has both paths of other, an event at the flow's other end.
func (e *flowEvent) mirrorsPaths(other *flowEvent) bool {
	return e.Path == other.Path.reverse() && e.SecondPath == other.SecondPath.reverse()
}

// listActivePaths returns the paths that carry the flow's packets after e.
func (e *flowEvent) listActivePaths() []path {
	if e.SecondPath.isZero() || e.IsSecondPathPaused {
		return []path{e.Path}
	}
	return []path{e.Path, e.SecondPath}
}

// limitToUse returns the part of period, which starts at f.ownerEvents[index], for which p carried the flow without a break.
// It is empty if that event only continues the use of p, so that each use counts once.
func (f *flowHistory) limitToUse(index int, p path, period interval) interval {
	kind := f.ownerEvents[index].Kind
	if index > 0 && (kind == eventMoved || kind == eventSecondPathChanged) && slices.Contains(f.ownerEvents[index-1].listActivePaths(), p) {
		return interval{}
	}
	for _, event := range f.ownerEvents[index+1:] {
		if !slices.Contains(event.listActivePaths(), p) {
			return interval{period.Start, min(period.End, event.Time)}
		}
	}
	return period
}

// checkSecondPath checks P3 and P4 on a second path that event chose, and that it is another path to the same site.
func (a auditor) checkSecondPath(f *flowHistory, event *flowEvent) {
	second := event.SecondPath
	if !event.isDecision() || !event.addsPath(second) {
		return
	}
	expect := func(name check, holds bool) {
		a.expect(name, holds, f.owner, event.Time, func() string { return a.formatEvent(event) })
	}
	expect(checkSecondPathLink, !a.getNetwork(lookBack(event.Time, maxDetectionTime)).isDead(second))
	expect(checkSecondPathAge, !a.getNetwork(lookBack(event.Time, maxMeasurementAge)).isDead(second))
	expect(checkSecondPathSite, second != event.Path && second.Remote.Site == event.Path.Remote.Site)
}
