package selector_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

var otherSite = mesh.Path{Site: 5}

// step is the part of a plan and its decision that TestStep states. The zero value moves no flow.
type step struct {
	reason                   mesh.Reason
	first                    mesh.Path
	second                   mesh.SecondPath
	isTentative, cancelsMove bool
	effectTime               mesh.Time
}

func drawStep(planner *selector.Planner, group *selector.Group) step {
	_, plan := planner.Step(now, *group)
	if plan.Reason == mesh.ReasonPending || plan.CancelsMove {
		return step{cancelsMove: plan.CancelsMove}
	}
	decision, ok := planner.DrawMove(now, group, plan)
	if !ok {
		return step{}
	}
	return step{reason: decision.Reason, first: decision.Path, second: decision.Second, isTentative: plan.IsTentative, effectTime: plan.EffectTime}
}

func withService(g *selector.Group) {
	g.Service = &selector.Service{FailoverDelay: 3 * time.Second, OtherPaths: paths{newPath(otherSite, 50)}}
	g.ReachableTime = g.StartTime
}

func withDwell(g *selector.Group)       { g.IsDwelling = true }
func withDefaultPath(g *selector.Group) { g.Site.DefaultPath = isp }
func withRedundancy(g *selector.Group)  { g.MayHaveSecondPath, g.IsReviewDue = true, true }

func withSecondPath(path mesh.Path, isPaused bool) func(*selector.Group) {
	return func(g *selector.Group) {
		g.MayHaveSecondPath, g.Second = true, mesh.SecondPath{Path: path, IsPaused: isPaused}
	}
}

func withPendingMove(path mesh.Path) func(*selector.Group) {
	return func(g *selector.Group) { g.PendingMove = mesh.Decision{Path: path, Reason: mesh.ReasonPathFailed} }
}

func withStall(g *selector.Group) { g.ProbingDuration = time.Second }

func withRestart(g *selector.Group) { g.Service.RestartTime = subtractAge(time.Second) }

func TestStep(t *testing.T) {
	const suspect, down, failed = selector.LivenessSuspect, selector.LivenessDown, selector.LivenessFailed
	type modifiers = []func(*selector.Group)
	good, slower := newPath(isp, 40), newPath(isp2, 60)
	failover, prepared := step{reason: mesh.ReasonPathFailed, first: isp}, step{reason: mesh.ReasonPathFailed, first: isp, isTentative: true}
	for name, testCase := range map[string]struct {
		group     *selector.Group
		modifiers modifiers
		expected  step
	}{
		"healthy":                      {newGroup(voice, 0, paths{newPath(mpls, 30), good}), nil, step{}},
		"suspect, critical":            {newFailingGroup(voice, suspect, 100*time.Millisecond, good), nil, prepared},
		"suspect, not critical":        {newFailingGroup(bulk, suspect, 100*time.Millisecond, good), nil, step{}},
		"down":                         {newFailingGroup(voice, down, time.Second, good, slower), nil, failover},
		"down within the dwell time":   {newFailingGroup(bulk, down, time.Second, good), modifiers{withDwell}, prepared},
		"failed within the dwell time": {newFailingGroup(bulk, failed, 2*time.Second, good), modifiers{withDwell}, failover},
		"pending target is kept": {
			newFailingGroup(voice, down, time.Second, good, slower), modifiers{withPendingMove(isp2)}, step{reason: mesh.ReasonPathFailed, first: isp2},
		},
		"pending target has died": {
			newFailingGroup(voice, down, time.Second, good, newPath(isp2, 10, withDown)), modifiers{withPendingMove(isp2)}, failover,
		},
		"before the failover delay": {
			newFailingGroup(voice, failed, 2999*time.Millisecond), modifiers{withService},
			step{reason: mesh.ReasonPathFailed, first: otherSite, effectTime: now.Add(time.Millisecond)},
		},
		"over a round trip before the failover delay": {newFailingGroup(voice, failed, 2500*time.Millisecond), modifiers{withService}, step{}},
		"the failover delay restarts during a change of site": {
			newFailingGroup(voice, failed, time.Minute), modifiers{withService, withStall, withPendingMove(otherSite)}, step{cancelsMove: true},
		},
		"at the failover delay": {
			newFailingGroup(voice, failed, 3*time.Second), modifiers{withService}, step{reason: mesh.ReasonPathFailed, first: otherSite},
		},
		"a stall restarts the failover delay":    {newFailingGroup(voice, failed, time.Minute), modifiers{withService, withStall}, step{}},
		"the site or a relay has just restarted": {newFailingGroup(voice, failed, 3*time.Second), modifiers{withService, withRestart}, step{}},
		"site returns during a change of site": {
			newFailingGroup(voice, failed, 4*time.Second, good), modifiers{withService, withPendingMove(otherSite)}, step{cancelsMove: true},
		},
		"path returns during a change of site": {
			newGroup(voice, 0, paths{newPath(mpls, 30)}), modifiers{withService, withPendingMove(otherSite)}, step{cancelsMove: true},
		},
		"silent for under a window": {newFailingGroup(voice, failed, 9999*time.Millisecond), modifiers{withDefaultPath}, step{}},
		"silent for a window": {
			newFailingGroup(voice, failed, 10*time.Second), modifiers{withDefaultPath}, step{reason: mesh.ReasonDefaultPath, first: isp},
		},
		"a stall restarts the window": {newFailingGroup(voice, failed, time.Minute), modifiers{withDefaultPath, withStall}, step{}},
		"second path is added": {
			newGroup(voice, 0, paths{newPath(mpls, 30), good}), modifiers{withRedundancy},
			step{reason: mesh.ReasonWithinSLA, first: mpls, second: mesh.SecondPath{Path: isp}},
		},
		"second path waits for the dwell time": {newGroup(voice, 0, paths{newPath(mpls, 30), good}), modifiers{withRedundancy, withDwell}, step{}},
		"second path covers a short outage": {
			newFailingGroup(voice, down, 500*time.Millisecond, good), modifiers{withSecondPath(isp, false)}, step{},
		},
		"copies hide the loss of a path of similar delay": {
			newGroup(voice, 0, paths{newPath(mpls, 120, withLoss(40, 50)), newPath(isp, 140)}),
			modifiers{withSecondPath(isp, false), withDwell}, step{},
		},
		"a much faster path turns its loss into jitter": {
			newGroup(voice, 0, paths{newPath(mpls, 5, withLoss(40, 50)), newPath(isp, 140)}),
			modifiers{withSecondPath(isp, false), withDwell}, step{reason: mesh.ReasonSLABreach, first: isp},
		},
		"second path whose test has stalled covers nothing": {
			newFailingGroup(voice, failed, 2*time.Second, newPath(isp, 30, withLiveness(selector.LivenessSuspect)), slower),
			modifiers{withSecondPath(isp, false)},
			step{reason: mesh.ReasonPathFailed, first: isp2, second: mesh.SecondPath{Path: mpls, IsPaused: true}},
		},
		"failed first path is replaced": {
			newFailingGroup(voice, failed, 2*time.Second, good, slower), modifiers{withSecondPath(isp, false), withDwell},
			step{reason: mesh.ReasonPathFailed, first: isp, second: mesh.SecondPath{Path: isp2}},
		},
	} {
		for _, modify := range testCase.modifiers {
			modify(testCase.group)
		}
		if actual := drawStep(newPlanner(), testCase.group); actual != testCase.expected {
			t.Errorf("%s: %+v, expected %+v", name, actual, testCase.expected)
		}
	}
}

func drawGroup(random *rand.Rand) *selector.Group {
	group := newGroup([]*policy.Policy{voice, bulk, direct, broadbandOnly}[random.IntN(4)],
		time.Duration(random.IntN(2)*random.IntN(12000))*time.Millisecond, drawPaths(random))
	group.FirstAnswerTime, group.SearchTime = group.StartTime, group.StartTime
	for _, modify := range []func(*selector.Group){
		withService, withDwell, withDefaultPath, withRedundancy, withStall, withPendingMove(isp2), withSecondPath(isp, random.IntN(2) == 0),
		func(g *selector.Group) { withLiveness(selector.Liveness(2 + random.IntN(3)))(&g.Paths[0]) },
	} {
		if random.IntN(3) == 0 {
			modify(group)
		}
	}
	return group
}

func TestStepProperties(t *testing.T) {
	random, reasons := rand.New(rand.NewPCG(1, 1)), map[mesh.Reason]bool{}
	for trial := range 20000 {
		planner, group := newPlanner(), drawGroup(random)
		original, isSettled := slices.Clone(group.Paths), planner.IsSettled(now, group)
		if first, second := drawStep(newPlanner(), group), drawStep(newPlanner(), group); first != second || !slices.Equal(original, group.Paths) {
			t.Fatalf("trial %d: steps %+v and %+v, expected equal ones and unchanged input", trial, first, second)
		}
		_, plan := planner.Step(now, *group)
		if plan.Reason == mesh.ReasonPending {
			continue
		}
		// The caller sets BreachTime for these.
		hasCause := slices.Contains([]mesh.Reason{mesh.ReasonSLABreach, mesh.ReasonDrain, mesh.ReasonPolicyChange}, plan.Reason)
		if isSettled && !hasCause {
			t.Fatalf("trial %d: a settled group moves for %v", trial, plan.Reason)
		}
		if decision, ok := planner.DrawMove(now, group, plan); ok {
			reasons[decision.Reason] = true
			if problem := findProblem(group, decision, plan.IsUrgent); problem != "" {
				t.Fatalf("trial %d: %+v %s", trial, decision, problem)
			}
		}
	}
	if len(reasons) < 7 {
		t.Errorf("the trials had only the reasons %v", reasons)
	}
}

// findProblem returns why the guard of a move would refuse decision whatever the dwell time, or "".
func findProblem(group *selector.Group, decision mesh.Decision, isUrgent bool) string {
	if decision.Second.Exists() && (decision.Second.Path == decision.Path || decision.Second.Path.Site != decision.Path.Site) {
		return "is no pair"
	}
	for _, state := range group.Paths[1:] {
		isLastResort := isUrgent && decision.Reason == mesh.ReasonPathFailed && state.Liveness != selector.LivenessFailed &&
			state.LastRoundTripTime > group.StartTime
		switch {
		case state.Path != decision.Path && state.Path != decision.Second.Path, state.Path == group.Second.Path:
		case decision.Reason == mesh.ReasonDefaultPath:
		case now.Sub(state.LastRoundTripTime) >= mesh.MaxRoundTripAge, !state.IsReady(now) && !isLastResort, !state.IsPermittedBy(group.Policy):
			return "adds a path that is forbidden or lacks a round trip (P3)"
		case decision.MeasurementAge < now.Sub(state.Estimate.OldestTime):
			return "understates its age (P4)"
		}
	}
	return ""
}

// One test of the path followed another, so no step saw it up, although it completed a round trip 0.5 s after the first miss.
func TestFailoverDelayCountsFromTheLastRoundTripOfASuspectPath(t *testing.T) {
	expectedByAge := map[time.Duration]mesh.Reason{3200 * time.Millisecond: mesh.ReasonPending, 3700 * time.Millisecond: mesh.ReasonPathFailed}
	for age, expected := range expectedByAge {
		current := newPath(mpls, 30, withLiveness(selector.LivenessFailed), withRoundTripAge(age-500*time.Millisecond))
		group := newGroup(bulk, age, paths{current})
		withService(group)
		group.FirstAnswerTime = subtractAge(time.Second) // of the other site
		if _, plan := newPlanner().Step(now, *group); plan.Reason != expected {
			t.Errorf("reason %v %v after the first miss, expected %v", plan.Reason, age, expected)
		}
	}
}
