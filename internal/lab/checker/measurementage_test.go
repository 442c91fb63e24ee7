package checker

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestMeasurementAge(t *testing.T) {
	// The decision is made at 30 s.
	placeFlow := func(path mesh.Path, reason mesh.Reason, statedAge time.Duration) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(30, 90).AddEvent(fixture.EastBranch, 30,
				history.FlowEvent{Kind: history.FlowPlaced, Path: path, Reason: reason, MeasurementAge: statedAge})
		}
	}
	placeAfterDeliveries := func(lastArrival float64, delay, statedAge time.Duration) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, lastArrival, delay)
			b.AddDeliveries(fixture.MPLSPath, 40, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 90, 0)
			placeFlow(fixture.MPLSPath, mesh.ReasonWithinSLA, statedAge)(b)
		}
	}
	const isolation = "{at: 10s, action: fail, uplinks: {name: east-1}}"
	placeUnchecked := func(lastArrival float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, lastArrival, 0)
			placeFlow(fixture.MPLSPath, mesh.ReasonDefaultPath, 0)(b)
		}
	}
	removeFlow := func(b *fixture.Builder) {
		b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
		b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).AddEvent(fixture.EastBranch, 20, history.FlowEvent{Kind: history.FlowRemoved})
	}
	const pause = "{at: 10s, for: 15s, action: pause, sites: {name: east-1}}"
	moveAroundPause := func(bindingTime float64) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Bind(bindingTime, fixture.ISPPath).Move(25, fixture.ISPPath, mesh.ReasonLowerCost)
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.MeasurementAge }, map[string]promiseCase{
		"stated age of 10 s":          {nil, placeAfterDeliveries(20, 0, 10*time.Second), ""},
		"stated age over 10 s":        {nil, placeAfterDeliveries(30, 0, 10*time.Second+1), "exceeds 10s"},
		"last delivery over 10 s ago": {nil, placeAfterDeliveries(19, 0, 9*time.Second), "was sent 11s earlier"},
		"packets held for 12 s":       {nil, placeAfterDeliveries(35, 12*time.Second, time.Second), "was sent 12s earlier"},
		"understated age":             {nil, placeAfterDeliveries(25, 0, time.Second), "last delivered a packet to east-1 5s earlier"},
		"no delivery":                 {nil, placeFlow(fixture.MPLSPath, mesh.ReasonBestEffort, 0), "never delivered a packet to east-1"},
		"default path":                {nil, placeFlow(fixture.MPLSPath, mesh.ReasonDefaultPath, 0), ""},
		"default path out of order":   {nil, placeFlow(fixture.ISPPath, mesh.ReasonDefaultPath, 0), "prefers [east-1/mpls > dc-west/mpls]"},
		"first default path is dead":  {[]string{failUplink}, placeFlow(fixture.ISPPath, mesh.ReasonDefaultPath, 0), ""},
		"unchecked after 10 s":        {[]string{isolation}, placeUnchecked(20), ""},
		"unchecked after 9 s":         {[]string{isolation}, placeUnchecked(21), "had heard dc-west"},
		"unchecked after a pause": {
			[]string{isolation, "{at: 20s, for: 1s, action: pause, sites: {name: east-1}}"}, placeUnchecked(10), "run for only 9s",
		},
		"flow dropped":                 {nil, removeFlow, "dropped by its gateway"},
		"flow lost in a source's kill": {[]string{"{at: 20s, action: kill, sites: {name: east-1}}"}, removeFlow, ""},
		"no delivery on the second leg": {nil, func(b *fixture.Builder) {
			b.AddDeliveries(fixture.RelayedPath.FirstLeg(), 0, 90, 0)
			placeFlow(fixture.RelayedPath, mesh.ReasonWithinSLA, time.Second)(b)
		}, "never delivered a packet to dc-north"},
		"acknowledgement read after a pause": {[]string{pause}, moveAroundPause(10.1), ""},
		"move decided after a pause":         {[]string{pause}, moveAroundPause(25), "was sent 15s earlier"},
		"move on stale measurements": {nil, func(b *fixture.Builder) {
			b.AddDeliveries(fixture.MPLSPath, 0, 90, 0)
			b.AddDeliveries(fixture.ISPPath, 0, 10, 0)
			b.OpenFlow(1, 90).Place(1, fixture.MPLSPath).Move(25, fixture.ISPPath, mesh.ReasonLowerCost)
		}, "was sent 15s earlier"},
	})
}
