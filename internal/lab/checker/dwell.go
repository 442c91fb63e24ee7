package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A path has failed (P5) if its round-trip delivery is under groundtruth.MinDelivery
// at the time of the move, or was for minFailureTime within the failureLookback before it.
const (
	minFailureTime  = 100 * time.Millisecond
	failureLookback = 3 * time.Second
)

// checkDwell checks P5 on every path change that the source or a destination saw, a restoration after a crash included.
// Adding or replacing either path of a pair is a change. Dropping, pausing and resuming one are not.
func (c *checker) checkDwell(flow *history.FlowLog) {
	changes := slices.DeleteFunc(flow.ListPathEvents(), func(event history.PathChange) bool {
		return event.From.Site == 0 || !event.AddsPath()
	})
	for index, change := range changes {
		c.Dwell.Checked++
		previous, found := findLastChange(changes[:index], change.Site)
		if !found || change.Time-c.getEarliestTime(previous.Site, previous.Time) >= mesh.MinDwellTime {
			continue
		}
		change.From = findVacatedPath(flow, change)
		if c.hadEitherPathFailed(flow, change) {
			continue
		}
		delivery := c.model.MeasureRoute(groundtruth.NewSymmetricRoute(flow.Source, change.From), change.Time).RoundTripDelivery()
		c.addFlowViolation(&c.Dwell, change.Time, change.Site, flow, fmt.Sprintf(
			"%s from [%s] to [%s] with reason %v, %v after its previous change; the old path had not failed (round-trip delivery %.1f%%)",
			change.Kind, c.model.FormatPair(flow.Source, change.From, mesh.SecondPath{Path: change.FromSecond}),
			c.model.FormatPair(flow.Source, change.To, mesh.SecondPath{Path: change.ToSecond}),
			change.Reason, change.Time-previous.Time, 100*delivery))
	}
}

// hadEitherPathFailed is HadPathFailed for both paths of a pair.
func (c *checker) hadEitherPathFailed(flow *history.FlowLog, change history.PathChange) bool {
	for _, observed := range listObservations(flow, change) {
		for _, path := range c.listReplacedPaths(flow, observed) {
			observed.From = path
			if c.hadPathFailed(flow, observed) {
				return true
			}
		}
	}
	return false
}

// listReplacedPaths returns the paths whose failure permits change. A failed path of a pair may be dropped before its
// replacement is found, so the paths that the end held within failureLookback count, unless a change has followed already.
func (c *checker) listReplacedPaths(flow *history.FlowLog, change history.PathChange) []mesh.Path {
	events := slices.DeleteFunc(flow.ListPathEvents(), func(event history.PathChange) bool { return event.Site != change.Site })
	changeIndex := slices.IndexFunc(events, func(event history.PathChange) bool { return event.FlowEvent == change.FlowEvent })
	lookbackStart := c.getEffectWindow(flow, change.SiteFlowEvent).Start - failureLookback
	paths := []mesh.Path{change.From}
	for index, event := range slices.Backward(events[:changeIndex+1]) {
		if event.Time < lookbackStart || index < changeIndex && event.AddsPath() {
			break
		}
		for _, path := range [...]mesh.Path{event.From, event.FromSecond} {
			if path.Site == change.From.Site && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// findVacatedPath returns the path that the flow left in change. A site of a service that missed a close keeps an obsolete
// binding, so if the source was last on a path to another site, that is the one.
func findVacatedPath(flow *history.FlowLog, change history.PathChange) mesh.Path {
	sourcePath := change.From
	for _, event := range flow.Events {
		if change.Site != flow.Source && event.Site == flow.Source && event.HasPath() && event.Time < change.Time {
			sourcePath = event.Path
		}
	}
	if sourcePath.Site != change.From.Site {
		return sourcePath
	}
	return change.From
}

func findLastChange(changes []history.PathChange, site mesh.SiteID) (history.PathChange, bool) {
	for _, change := range slices.Backward(changes) {
		if change.Site == site {
			return change, true
		}
	}
	return history.PathChange{}, false
}

// listObservations returns change, and the same move as the flow's other end saw it. Either end may be the first.
// The source's view of a move is the one that names the path that it left.
func listObservations(flow *history.FlowLog, change history.PathChange) []history.PathChange {
	otherEnd := flow.Source
	if change.Site == flow.Source {
		otherEnd = change.To.Site
	}
	var nearest history.PathChange
	for _, event := range flow.ListPathEvents() {
		isNearer := nearest.FlowEvent == nil || (event.Time-change.Time).Abs() < (nearest.Time-change.Time).Abs()
		if event.Site == otherEnd && event.Kind != history.FlowPlaced && isSameChange(change, event) && isNearer {
			nearest = event
			if otherEnd != flow.Source {
				nearest.From = change.From
			}
		}
	}
	if nearest.From == (mesh.Path{}) {
		return []history.PathChange{change}
	}
	return []history.PathChange{change, nearest}
}

// isSameChange reports whether event, at the flow's other end, installs the path that change installs.
func isSameChange(change, event history.PathChange) bool {
	if change.To == change.From {
		return event.ToSecond == change.ToSecond && event.IsAdded(event.ToSecond)
	}
	return event.To == change.To && event.To != event.From
}

// HadPathFailed reports whether the path that move left had failed, as P5 defines it, when either end made the move.
func HadPathFailed(model *groundtruth.Model, flow *history.FlowLog, move history.PathChange) bool {
	c := checker{model: model}
	return slices.ContainsFunc(listObservations(flow, move), func(observed history.PathChange) bool { return c.hadPathFailed(flow, observed) })
}

func (c *checker) hadPathFailed(flow *history.FlowLog, move history.PathChange) bool {
	window := c.getEffectWindow(flow, move.SiteFlowEvent)
	lookback := history.Interval{Start: window.Start - failureLookback, End: window.End}
	isFailed := func(quality underlay.Quality) bool { return quality.RoundTripDelivery() < groundtruth.MinDelivery }
	route := groundtruth.NewSymmetricRoute(flow.Source, move.From)
	var failureTime time.Duration
	for _, span := range groundtruth.Trace(c.model, route, lookback, isFailed) {
		if !span.Class {
			continue
		}
		failureTime += span.Length()
		if failureTime >= minFailureTime || span.Overlaps(window) {
			return true
		}
	}
	return c.hadSilence(route, lookback)
}
