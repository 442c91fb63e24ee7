package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

func TestPendingMoveDoesNotKeepCopiesOnDeadSecondPath(t *testing.T) {
	for silence, expectedPause := range map[time.Duration]bool{2 * time.Second: false, 2100 * time.Millisecond: true} {
		group := newGroup(voice, 0, paths{newPath(mpls, 10), newPath(isp, 10, withDown, withRoundTripAge(silence))})
		group.Second.Path, group.MayHaveSecondPath, group.Site.LastRoundTripTime = isp, true, now
		group.PendingMove = mesh.Decision{Path: isp2, Reason: mesh.ReasonSLABreach}
		planner := newPlanner()
		_, plan := planner.Step(now, *group)
		if decision, _ := planner.DrawMove(now, group, plan); decision.Second.IsPaused != expectedPause {
			t.Errorf("decision %+v after a silence of %v, expected a pause: %t", decision, silence, expectedPause)
		}
	}
}

func TestPairKeepsItsOptions(t *testing.T) {
	const reviewCount = 200 // A drift happens in one review of ten.
	uncompared, sameUplink := withComparison(estimator.ComparisonUnknown), mesh.Path{Site: 2, Local: 1, Remote: 2}
	active := func(path mesh.Path) mesh.SecondPath { return mesh.SecondPath{Path: path} }
	pausedLTE, lossy := mesh.SecondPath{Path: lte, IsPaused: true}, withLoss(0.3, 2)
	for name, testCase := range map[string]struct {
		isDwelling             bool
		paths                  paths
		second, expectedSecond mesh.SecondPath
	}{
		"metered first path within the dwell time": {true, paths{newPath(lte, 50), newPath(mpls, 10)}, active(mpls), active(mpls)},
		"metered first path after it":              {false, paths{newPath(lte, 50), newPath(mpls, 10)}, active(mpls), mesh.SecondPath{}},
		"paused path within the dwell time":        {true, paths{newPath(mpls, 10), newPath(lte, 50)}, pausedLTE, pausedLTE},
		"queue on the second path":                 {true, paths{newPath(mpls, 10), newPath(isp, 50, withQueue(30))}, active(isp), active(isp)},
		"latency that grows towards its limit":     {true, paths{newPath(mpls, 140, withQueue(20)), newPath(lte, 50)}, pausedLTE, active(lte)},
		"healthy pair on one uplink": {
			false, paths{newPath(isp, 10), newPath(sameUplink, 10), newPath(mpls, 10)}, active(sameUplink), active(sameUplink),
		},
		"uncompared path after loss in the core": {
			false, paths{newPath(isp, 10, lossy), newPath(isp2, 10, lossy), newPath(mpls, 10, uncompared)}, mesh.SecondPath{}, mesh.SecondPath{},
		},
		"uncompared path after other loss": {
			false, paths{newPath(isp, 10, lossy), newPath(mpls, 10, uncompared)}, mesh.SecondPath{}, active(mpls),
		},
	} {
		planner, group, second := newPlanner(), newGroup(voice, 0, testCase.paths), testCase.second
		group.Second, group.MayHaveSecondPath, group.IsReviewDue = second, true, true
		group.IsDwelling = testCase.isDwelling
		for range reviewCount {
			if _, plan := planner.Step(now, *group); plan.Reason != mesh.ReasonPending {
				decision, _ := planner.DrawMove(now, group, plan)
				second = decision.Second
			}
		}
		if second != testCase.expectedSecond {
			t.Errorf("%s: second path %+v, expected %+v", name, second, testCase.expectedSecond)
		}
	}
}

func TestSlowReturnOfASiteLeavesTimeToPauseADeadSecondPath(t *testing.T) {
	for timeout, expectedPause := range map[time.Duration]bool{100 * time.Millisecond: false, time.Second: true} {
		group := newGroup(voice, 0, paths{newPath(mpls, 10), newPath(isp, 10, withDown, withRoundTripAge(8*time.Second))})
		group.Second.Path, group.MayHaveSecondPath, group.Paths[0].Timeout = isp, true, timeout
		group.Site.LastRoundTripTime, group.Site.ReturnTime = now, now.Add(-1100*time.Millisecond)
		group.PendingMove = mesh.Decision{Path: isp2, Reason: mesh.ReasonSLABreach}
		planner := newPlanner()
		_, plan := planner.Step(now, *group)
		if decision, _ := planner.DrawMove(now, group, plan); decision.Second.IsPaused != expectedPause {
			t.Errorf("decision %+v with a timeout of %v, expected a pause: %t", decision, timeout, expectedPause)
		}
	}
}
