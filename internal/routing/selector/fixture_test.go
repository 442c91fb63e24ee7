package selector_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	now          = mesh.Time(time.Hour)
	tickInterval = 50 * time.Millisecond
)

// The paths to the remote site. Both sites have a private line, two broadband lines and a metered cellular one.
var (
	mpls    = mesh.Path{Site: 2}
	isp     = mesh.Path{Site: 2, Local: 1, Remote: 1}
	isp2    = mesh.Path{Site: 2, Local: 2, Remote: 2}
	lte     = mesh.Path{Site: 2, Local: 3, Remote: 1}
	relayed = mesh.Path{Site: 2, Relay: 3}

	uplinkTransports = [...]policy.Transport{
		policy.TransportPrivate, policy.TransportBroadband, policy.TransportBroadband, policy.TransportCellular,
	}
)

// All policies have the default cost, and an SLA of 150 ms, 30 ms of jitter and 1% loss.
var (
	voice          = newPolicy(policy.Spec{Priority: new(1)})
	bulk           = newPolicy(policy.Spec{Priority: new(policy.LowestPriority)})
	sheddable      = newPolicy(policy.Spec{Priority: new(policy.LowestPriority), AllowShed: new(true)})
	direct         = newPolicy(policy.Spec{AllowRelay: new(false)})
	broadbandOnly  = newPolicy(policy.Spec{Priority: new(1), Transports: []policy.Transport{policy.TransportBroadband}})
	broadbandFirst = newPolicy(policy.Spec{DefaultPath: []policy.Transport{policy.TransportBroadband}})
)

func newPolicy(spec policy.Spec) *policy.Policy {
	spec.Name = "test"
	spec.SLA = &policy.SLASpec{
		Latency: new(units.Duration(150 * time.Millisecond)), Jitter: new(units.Duration(30 * time.Millisecond)), Loss: new(units.Percent(1)),
	}
	compiled, err := policy.Compile(1, spec)
	if err != nil {
		panic(err)
	}
	return compiled
}

func newPlanner() *selector.Planner {
	return selector.NewPlanner(selector.StrategyDefault, 1, rand.New(rand.NewPCG(1, 1)))
}

func subtractAge(age time.Duration) mesh.Time { return now.Add(-age) }

type (
	paths  = []selector.PathState
	option func(state *selector.PathState)
)

// newPath returns a path that has just answered, and whose latency is known exactly.
func newPath(path mesh.Path, latencyMs float64, options ...option) selector.PathState {
	state := selector.PathState{
		Path: path, Transports: policy.NewTransportSet(uplinkTransports[path.Local], uplinkTransports[path.Remote]),
		Liveness: selector.LivenessUp, Timeout: 60 * time.Millisecond, DownTimeout: 120 * time.Millisecond,
		Comparison: estimator.ComparisonUnaffected,
	}
	if path == lte {
		state.MeteredCount = 1
	}
	metrics := policy.Metrics{LatencyMs: latencyMs, MeteredCount: float64(state.MeteredCount)}
	state.Estimate = &estimator.Estimate{
		Lower: metrics, Mean: metrics, Upper: metrics, SampleCount: 50, OldestTime: subtractAge(5 * time.Second),
	}
	withRoundTripAge(time.Millisecond)(&state)
	for _, apply := range options {
		apply(&state)
	}
	return state
}

func withRoundTripAge(age time.Duration) option {
	return func(s *selector.PathState) {
		s.LastRoundTripTime, s.AnswerTime, s.LastArrivalTime = subtractAge(age), subtractAge(age), subtractAge(age)
		s.FailureDeadline = subtractAge(age).Add(mesh.FailureTimeout)
	}
}

func withLoss(lowerPercent, meanPercent float64) option {
	return func(s *selector.PathState) {
		s.Estimate.Lower.LossPercent, s.Estimate.Mean.LossPercent, s.Estimate.Upper.LossPercent = lowerPercent, meanPercent, meanPercent
	}
}

func withLatencyBounds(lowerMs, upperMs float64) option {
	return func(s *selector.PathState) { s.Estimate.Lower.LatencyMs, s.Estimate.Upper.LatencyMs = lowerMs, upperMs }
}

func withQueue(delayMs float64) option {
	return func(s *selector.PathState) { s.Estimate.QueueDelayMs = delayMs }
}

func withSampleCount(count int) option {
	return func(s *selector.PathState) { s.Estimate.SampleCount = count }
}

func withComparison(comparison estimator.Comparison) option {
	return func(s *selector.PathState) { s.Comparison = comparison }
}

// withLiveness sets a liveness other than LivenessUp. The path's last round trip has expired.
func withLiveness(liveness selector.Liveness) option {
	return func(s *selector.PathState) {
		withRoundTripAge(time.Minute)(s)
		s.Liveness, s.IsOverdue, s.HasFailed = liveness, liveness >= selector.LivenessDown, liveness == selector.LivenessFailed
	}
}

func withOutage(s *selector.PathState) { s.HadOutage = true }
func withDrain(s *selector.PathState)  { s.IsDrained = true }

var (
	withHeavyLoss        = withLoss(3, 5)
	withExpiredRoundTrip = withRoundTripAge(mesh.MaxRoundTripAge)
	withDown             = withLiveness(selector.LivenessDown)
)

// outcome is the part of a plan that the tables state. The zero value is a plan that does nothing.
type outcome struct {
	reason         mesh.Reason
	target         mesh.Path // the best one, if there is a reason
	overridesDwell bool
	search         selector.Search
	tests, boosts  []mesh.Path
}

func listPaths(states []*selector.PathState) (listed []mesh.Path) {
	for _, state := range states {
		if !slices.Contains(listed, state.Path) {
			listed = append(listed, state.Path)
		}
	}
	return listed
}

func expectOutcome(t *testing.T, name string, plan *selector.Plan, expected outcome) {
	t.Helper()
	actual := outcome{
		reason: plan.Reason, overridesDwell: plan.OverridesDwell, search: plan.Search,
		tests: listPaths(plan.Tests), boosts: listPaths(plan.Boosts),
	}
	if plan.Reason != mesh.ReasonPending && plan.Reason != mesh.ReasonShed {
		actual.target = plan.Targets[0].Path
	}
	if actual.reason != expected.reason || actual.target != expected.target || actual.overridesDwell != expected.overridesDwell ||
		actual.search != expected.search || !slices.Equal(actual.tests, expected.tests) || !slices.Equal(actual.boosts, expected.boosts) {
		t.Errorf("%s: %+v, expected %+v", name, actual, expected)
	}
}

// newGroup returns a group on the first of states, whose fault began age ago.
func newGroup(flowPolicy *policy.Policy, age time.Duration, states paths) *selector.Group {
	group := &selector.Group{
		Policy: flowPolicy, Paths: states, ProbingDuration: time.Hour, Elapsed: tickInterval, PathRate: units.Mbit * 50,
	}
	if age != 0 {
		group.StartTime, group.BreachTime = subtractAge(age), subtractAge(age)
	}
	return group
}
