package checker

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// failUplink fails secondMPLS from 10 s on.
var (
	secondMPLS = mesh.SecondPath{Path: fixture.MPLSPath}
	pausedMPLS = mesh.SecondPath{Path: fixture.MPLSPath, IsPaused: true}
	secondISP  = mesh.SecondPath{Path: fixture.ISPPath}
	secondLTE  = mesh.SecondPath{Path: fixture.LTEPath}
	noSecond   = mesh.SecondPath{}
)

// pairStep is the paths of a flow from instant on.
type pairStep struct {
	instant float64
	path    mesh.Path
	second  mesh.SecondPath
}

// newISPStep returns a step whose first path is fixture.ISPPath.
func newISPStep(instant float64, second mesh.SecondPath) pairStep {
	return pairStep{instant, fixture.ISPPath, second}
}

// recordSteps records the source's decisions for one flow, which the first step places.
func recordSteps(steps ...pairStep) func(*fixture.Builder) {
	return func(b *fixture.Builder) {
		flow := b.OpenFlow(steps[0].instant, 90).PlacePair(steps[0].instant, steps[0].path, steps[0].second)
		for index, step := range steps[1:] {
			kind := history.FlowSecondPathChanged
			if step.path != steps[index].path {
				kind = history.FlowMoved
			}
			flow.DecidePair(step.instant, kind, step.path, step.second)
		}
	}
}

func TestFailedLinkCoversSecondPath(t *testing.T) {
	const violation = "on [east-1/mpls > dc-west/mpls], which has delivered no round trip"
	events := []string{failUplink}
	runPromiseCases(t, func(p Promises) Verdict { return p.FailedLink }, map[string]promiseCase{
		"placed within 3 s": {events, recordSteps(newISPStep(12.9, secondMPLS)), ""},
		"placed after 3 s":  {events, recordSteps(newISPStep(13, secondMPLS)), violation},
		"added after 3 s":   {events, recordSteps(newISPStep(1, noSecond), newISPStep(13, secondMPLS)), violation},
		"added paused":      {events, recordSteps(newISPStep(1, noSecond), newISPStep(13, pausedMPLS)), violation},
	})
}

func TestMeasurementAgeCoversSecondPath(t *testing.T) {
	addSecondPath := func(instant float64, second mesh.SecondPath) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.AddDeliveries(fixture.ISPPath, 0, 90, 0)
			b.AddDeliveries(fixture.MPLSPath, 0, 5, 0)
			recordSteps(newISPStep(1, noSecond), newISPStep(instant, second))(b)
		}
	}
	runPromiseCases(t, func(p Promises) Verdict { return p.MeasurementAge }, map[string]promiseCase{
		"fresh":           {nil, addSecondPath(5, secondMPLS), ""},
		"understated age": {nil, addSecondPath(8, secondMPLS), "last delivered a packet to east-1 3s earlier"},
		"over 10 s old":   {nil, addSecondPath(15.1, secondMPLS), "was sent 10.1s earlier"},
		"never measured":  {nil, addSecondPath(2, secondLTE), "never delivered a packet"},
	})
}

func TestDwellCoversBothPaths(t *testing.T) {
	const violation = "after its previous change"
	// The flow's first change adds secondMPLS at 2 s.
	continueWith := func(steps ...pairStep) func(*fixture.Builder) {
		return recordSteps(append([]pairStep{newISPStep(1, noSecond), newISPStep(2, secondMPLS)}, steps...)...)
	}
	failSecond, failFirst := []string{failUplink}, []string{"{at: 10s, action: fail, uplinks: {name: east-1, carrier: isp}}"}
	relayed := mesh.SecondPath{Path: fixture.RelayedPath}
	runPromiseCases(t, func(p Promises) Verdict { return p.Dwell }, map[string]promiseCase{
		"second replaced after 30 s":   {nil, continueWith(newISPStep(32, secondLTE)), ""},
		"second replaced before 30 s":  {nil, continueWith(newISPStep(31.9, secondLTE)), violation},
		"first replaced before 30 s":   {nil, continueWith(pairStep{31.9, fixture.LTEPath, secondMPLS}), violation},
		"placement is not a change":    {nil, recordSteps(newISPStep(1, secondMPLS), newISPStep(2, secondLTE)), ""},
		"paused and resumed":           {nil, continueWith(newISPStep(3, pausedMPLS), newISPStep(4, secondMPLS)), ""},
		"first dropped":                {nil, continueWith(pairStep{3, fixture.MPLSPath, noSecond}), ""},
		"drop starts no dwell":         {nil, continueWith(newISPStep(20, noSecond), newISPStep(32, secondLTE)), ""},
		"second dropped and added":     {nil, continueWith(newISPStep(3, noSecond), newISPStep(4, secondMPLS)), violation},
		"failed second replaced":       {failSecond, continueWith(newISPStep(11, secondLTE)), ""},
		"failed second permits a move": {failSecond, continueWith(pairStep{11, fixture.LTEPath, noSecond}), ""},
		"failed first replaced":        {failFirst, continueWith(pairStep{11, fixture.MPLSPath, secondLTE}), ""},
		"replaced after a pause":       {failSecond, continueWith(newISPStep(11, pausedMPLS), newISPStep(15, secondLTE)), ""},
		"replaced after the drop":      {failSecond, continueWith(newISPStep(11, noSecond), newISPStep(12, secondLTE)), violation},
		"first dropped and added": {
			nil, continueWith(pairStep{3, fixture.MPLSPath, noSecond}, pairStep{4, fixture.MPLSPath, secondISP}), violation,
		},
		"two changes for one failure": {
			failSecond, continueWith(newISPStep(12, secondLTE), newISPStep(13, relayed)), violation,
		},
		"replaced at the destination": {nil, func(b *fixture.Builder) {
			b.OpenFlow(1, 90).PlacePair(1, fixture.ISPPath, noSecond).
				BindPair(2, fixture.ISPPath, secondMPLS).BindPair(3, fixture.ISPPath, secondLTE)
		}, violation},
	})
}

func TestSymmetryCoversSecondPath(t *testing.T) {
	mirrorAt := func(instant float64, second mesh.SecondPath) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlow(1, 90).PlacePair(1, fixture.ISPPath, secondMPLS).
				DecidePair(5, history.FlowSecondPathChanged, fixture.ISPPath, second).BindPair(instant, fixture.ISPPath, second)
		}
	}
	const violation = "the destination followed [east-1/isp > dc-west/isp and east-1/mpls > dc-west/mpls]"
	runPromiseCases(t, func(p Promises) Verdict { return p.Symmetry }, map[string]promiseCase{
		"replaced in time": {nil, mirrorAt(6, secondLTE), ""},
		"replaced late":    {nil, mirrorAt(7, secondLTE), violation},
		"dropped late":     {nil, mirrorAt(7, noSecond), violation},
		"paused late":      {nil, mirrorAt(7, pausedMPLS), violation},
	})
}

func TestFailoverCoversBothPaths(t *testing.T) {
	const violation = "stayed on [east-1/mpls > dc-west/mpls]"
	events := []string{failUplink}
	runPromiseCases(t, func(p Promises) Verdict { return p.Failover }, map[string]promiseCase{
		"second dropped after 3 s": {events, recordSteps(newISPStep(1, secondMPLS), newISPStep(13, noSecond)), ""},
		"second paused after 3 s":  {events, recordSteps(newISPStep(1, secondMPLS), newISPStep(13, pausedMPLS)), ""},
		"second dropped late":      {events, recordSteps(newISPStep(1, secondMPLS), newISPStep(13.1, noSecond)), violation},
		"first dropped late":       {events, recordSteps(pairStep{1, fixture.MPLSPath, secondISP}, newISPStep(13.1, noSecond)), violation},
	})
}

func TestPermittedPathCoversBothPaths(t *testing.T) {
	placeBackup := func(path mesh.Path, second mesh.SecondPath) func(*fixture.Builder) {
		return func(b *fixture.Builder) {
			b.OpenFlowTo(mesh.Destination{Site: fixture.DCWest}, "backup", 1, 90).PlacePair(1, path, second)
		}
	}
	const violation = "[east-1/lte > dc-west/isp], which its policy does not permit"
	runPromiseCases(t, func(p Promises) Verdict { return p.PermittedPath }, map[string]promiseCase{
		"permitted":             {nil, placeBackup(fixture.MPLSPath, noSecond), ""},
		"permitted pair":        {nil, recordSteps(newISPStep(1, secondLTE)), ""},
		"forbidden first path":  {nil, placeBackup(fixture.LTEPath, noSecond), violation},
		"forbidden second path": {nil, placeBackup(fixture.MPLSPath, secondLTE), violation},
	})
}
