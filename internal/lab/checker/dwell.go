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

// minDelayStep is the smallest step in round-trip time that counts as a failure.
// A gateway must tolerate smaller ones, which are latency spikes.
const minDelayStep = 1100 * time.Millisecond

// checkDwell checks P5 on every path change that the source or a destination saw.
func (c *checker) checkDwell(flow *history.FlowLog) {
	changes := flow.ListPathChanges()
	for index, change := range changes {
		c.Dwell.Checked++
		previous, found := findDwellStart(changes[:index], change)
		if !found || change.Time-c.getEarliestTime(previous.Site, previous.Time) >= mesh.MinDwellTime {
			continue
		}
		move := change
		if change.Site != flow.Source {
			// A destination only mirrors, so the source's move decides whether the path had failed.
			if sourceMove, found := findLastChange(changes, func(other history.PathChange) bool {
				return other.Site == flow.Source && other.To == change.To && c.getEffectWindow(flow, other.SiteFlowEvent).Start <= change.Time
			}); found {
				move = sourceMove
			}
		}
		if HadPathFailed(c.model, flow, move) {
			continue
		}
		delivery := c.model.MeasureRoute(groundtruth.NewSymmetricRoute(flow.Source, move.From), move.Time).RoundTripDelivery()
		c.addFlowViolation(&c.Dwell, change.Time, change.Site, flow, fmt.Sprintf(
			"%s from [%s] to [%s] with reason %v, %v after its previous change; the old path had not failed (round-trip delivery %.1f%%)",
			change.Kind, c.model.FormatPath(flow.Source, move.From), c.model.FormatPath(flow.Source, move.To),
			move.Reason, change.Time-previous.Time, 100*delivery))
	}
}

// findDwellStart returns the change from which the dwell time of change counts. A restarted source gets back
// the last binding that arrived at the destination. That is no move, and it cancels the moves that never arrived.
func findDwellStart(earlierChanges []history.PathChange, change history.PathChange) (history.PathChange, bool) {
	isRestoration := func(other history.PathChange) bool {
		return other.Kind == history.FlowBound && other.Site == other.Source
	}
	if isRestoration(change) {
		return history.PathChange{}, false
	}
	return findLastChange(earlierChanges, func(other history.PathChange) bool {
		return other.Site == change.Site && other.To == change.From && !isRestoration(other)
	})
}

func findLastChange(changes []history.PathChange, matches func(history.PathChange) bool) (history.PathChange, bool) {
	for _, change := range slices.Backward(changes) {
		if matches(change) {
			return change, true
		}
	}
	return history.PathChange{}, false
}

// HadPathFailed reports whether the path that move left had failed, as P5 defines it.
func HadPathFailed(model *groundtruth.Model, flow *history.FlowLog, move history.PathChange) bool {
	c := checker{model: model}
	window := c.getEffectWindow(flow, move.SiteFlowEvent)
	lookback := history.Interval{Start: window.Start - failureLookback, End: window.End}
	isFailed := func(quality underlay.Quality) bool { return quality.RoundTripDelivery() < groundtruth.MinDelivery }
	route := groundtruth.NewSymmetricRoute(flow.Source, move.From)
	var failureTime time.Duration
	for _, span := range groundtruth.Trace(model, route, lookback, isFailed) {
		if !span.Class {
			continue
		}
		if failureTime += span.Length(); failureTime >= minFailureTime || span.Overlaps(window) {
			return true
		}
	}
	return slices.ContainsFunc(model.ListDelayGaps(route, minDelayStep), func(gap history.Interval) bool {
		return gap.Intersect(lookback).Length() >= minFailureTime
	})
}
