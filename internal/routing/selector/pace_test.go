package selector_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// measureExit returns the time until no flow is left on a path in breach, and the largest share of them that moves in one tick.
func measureExit(planner *selector.Planner, priority int, pathRate units.Rate) (duration time.Duration, maxShare float64) {
	flowPolicy := newPolicy(policy.Spec{Priority: &priority})
	for remainingShare := 1.0; remainingShare > 0.01 && duration < time.Minute; duration += tickInterval {
		group := newGroup(flowPolicy, duration+time.Second, paths{newPath(mpls, 400), newPath(isp, 40)})
		group.ExitTime, group.PathRate = subtractAge(duration), pathRate
		movedShare := remainingShare * planner.Review(now, group).Share
		remainingShare, maxShare = remainingShare-movedShare, max(maxShare, movedShare)
	}
	return duration, maxShare
}

func TestFlowsLeaveInPriorityOrderAndNotAtOnce(t *testing.T) {
	previousDuration := tickInterval
	for priority := range policy.LowestPriority + 1 {
		duration, maxShare := measureExit(newPlanner(), priority, 50*units.Mbit)
		if priority <= policy.LowestCriticalPriority && duration != tickInterval {
			t.Errorf("priority %d leaves in %v, expected one tick", priority, duration)
		}
		if priority > policy.LowestCriticalPriority && (duration <= previousDuration || duration > 10*time.Second || maxShare > 0.5) {
			t.Errorf("priority %d leaves in %v, up to %v in one tick, expected a paced exit of over %v",
				priority, duration, maxShare, previousDuration)
		}
		previousDuration = duration
	}
}

func TestPathWithLittleTrafficIsLeftSooner(t *testing.T) {
	lightDuration, _ := measureExit(newPlanner(), policy.LowestPriority, 16*units.Kbit)
	if heavyDuration, _ := measureExit(newPlanner(), policy.LowestPriority, 50*units.Mbit); 2*lightDuration > heavyDuration {
		t.Errorf("16 kbit/s leave in %v and 50 Mbit/s in %v, expected under half the time", lightDuration, heavyDuration)
	}
}

func TestFlowsThatWaitedLongForAGoodPathStillLeavePaced(t *testing.T) {
	group := newGroup(bulk, time.Minute, paths{newPath(mpls, 400), newPath(isp, 40)})
	group.ExitTime = group.StartTime
	if share := newPlanner().Review(now, group).Share; share <= 0 || share > 0.1 {
		t.Errorf("share %v, expected a paced move", share)
	}
}

func TestLowerPriorityYieldsToASmallerQueue(t *testing.T) {
	previousDelayMs := 0.0
	for priority := policy.LowestPriority; priority > policy.LowestCriticalPriority; priority-- {
		flowPolicy, delayMs := newPolicy(policy.Spec{Priority: &priority}), 0.0
		for ; delayMs < 1000; delayMs++ {
			group := newGroup(flowPolicy, 0, paths{newPath(mpls, 30, withQueue(delayMs)), newPath(isp, 40)})
			if newPlanner().Review(now, group).Reason == mesh.ReasonCongestion && selector.MayCongest(&group.Paths[0]) {
				break
			}
		}
		if delayMs <= previousDelayMs || delayMs == 1000 {
			t.Errorf("priority %d yields at %v ms, expected over %v ms", priority, delayMs, previousDelayMs)
		}
		previousDelayMs = delayMs
	}
}

func TestMovesSpreadOverComparablePaths(t *testing.T) {
	const drawCount = 1000
	equalPaths := paths{newPath(isp, 40), newPath(isp2, 60)}
	for name, testCase := range map[string]struct {
		strategy           selector.Strategy
		policy             *policy.Policy
		alternatives       paths
		minCount, maxCount int // of the moves to isp, which has the lowest cost
	}{
		"low priority avoids the path of critical flows": {selector.StrategyDefault, bulk, equalPaths, 50, 450},
		"critical flows take the lowest cost":            {selector.StrategyDefault, voice, equalPaths, drawCount, drawCount},
		"growing queue": {
			selector.StrategyDefault, bulk, paths{newPath(isp, 40), newPath(isp2, 60, withQueue(8))}, 950, drawCount,
		},
		"critical, long queue": {
			selector.StrategyDefault, voice, paths{newPath(isp, 40, withQueue(60)), newPath(isp2, 60)}, 0, 50,
		},
		"no fallback or worse tier": {
			selector.StrategyDefault, bulk, paths{
				newPath(isp, 40), newPath(lte, 40), newPath(relayed, 50), newPath(isp2, 200),
			}, drawCount, drawCount,
		},
		"tuned":        {selector.StrategyTuned, bulk, equalPaths, 400, 600},
		"conventional": {selector.StrategyConventional, bulk, equalPaths, drawCount, drawCount},
	} {
		planner, count := selector.NewPlanner(testCase.strategy, 1, rand.New(rand.NewPCG(1, 1))), 0
		plan := planner.Review(now, newGroup(testCase.policy, time.Second, append(paths{newPath(mpls, 400)}, testCase.alternatives...)))
		for range drawCount {
			if target, _ := planner.ChooseTarget(plan, testCase.policy); target.Path == isp {
				count++
			}
		}
		if count < testCase.minCount || count > testCase.maxCount {
			t.Errorf("%s: %d of %d moves to the lowest cost, expected %d to %d", name, count, drawCount, testCase.minCount, testCase.maxCount)
		}
	}
}
