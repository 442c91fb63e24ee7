package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// newMovingFixture returns a flow whose owner has just decided to move it from mpls to isp.
func newMovingFixture(t *testing.T) (*fixture, flow.ID) {
	t.Helper()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "direct")
	f.source.SetUplinkDrained(f.Now, mpls, true)
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.getChosenPath(f.source.Flows().Find(id)).Local == isp })
	return f, id
}

func TestMoveThatPauseDelaysTakesNoDeadPath(t *testing.T) {
	f, _ := newMovingFixture(t)
	f.source.IsPaused = true
	f.RunFor(200 * time.Millisecond) // The acknowledgement is in the socket buffer.
	failUplinks(f.source, isp, lte)
	f.RunFor(12 * time.Second)
	f.source.IsPaused = false
	f.RunFor(5 * time.Second)
	f.expectMoveCount(0)
}

func TestMoveThatPauseDelaysStatesItsTrueAge(t *testing.T) {
	f, _ := newMovingFixture(t)
	f.source.IsPaused = true
	f.RunFor(time.Minute)
	f.source.IsPaused = false
	resumeTime := f.Now
	f.waitUntil(5*time.Second, "the move", func() bool { return len(f.moves) > 0 })
	const roundTrip = 4 * gatewaytest.StepDuration
	if move := f.moves[0]; move.Time.Sub(resumeTime) < roundTrip || move.Decision.MeasurementAge >= mesh.MaxMeasurementAge {
		t.Errorf("move %v after the pause with age %v, expected one on new samples", move.Time.Sub(resumeTime), move.Decision.MeasurementAge)
	}
}

func TestVerdictFromBeforePauseDoesNotOverrideDwellTime(t *testing.T) {
	f, id := newMovingFixture(t)
	f.RunFor(time.Second)
	f.source.SetUplinkDrained(f.Now, mpls, false)
	failUplinks(f.source, isp)
	f.waitUntil(3*time.Second, "a decision", func() bool { return f.getChosenPath(f.source.Flows().Find(id)).Local == mpls })
	moveCount := len(f.moves)
	f.source.IsPaused = true
	failUplinks(f.source)
	f.RunFor(4 * time.Second)
	f.source.IsPaused = false
	f.RunFor(5 * time.Second)
	f.expectMoveCount(moveCount)
}

func TestTargetThatDiesDuringFailoverNeedsNoSecondVerdict(t *testing.T) {
	const delay = 150 * time.Millisecond
	f := newFixture(t)
	f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(delay), addDelay(delay), addDelay(delay)}
	id := f.openSettledFlow(toTarget, "direct")
	f.startDwellTime(id) // The failover then waits for its verdict, after it has chosen its target.
	f.RunFor(3 * time.Second)
	owned, moveCount := f.source.Flows().Find(id), len(f.moves)
	f.source.Impairments[owned.Group().Path.Local] = func(isOutbound bool) (time.Duration, bool) { return delay, isOutbound }
	deadline := f.Now.Add(3 * time.Second)
	var chosen mesh.Decision
	f.waitUntil(3*time.Second, "a decision", func() bool {
		chosen, _ = f.source.Steering().GetPendingMove(owned.Group())
		return chosen.Path.Site != 0 && chosen.Path.Local != lte
	})
	f.source.Impairments[chosen.Path.Local] = func(bool) (time.Duration, bool) { return 0, true }
	f.waitUntil(deadline.Sub(f.Now), "the move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
	f.expectMoveCount(moveCount + 1)
}

// lossyStream is a data plane whose paths each receive 1,000 packets a second, less a fifth of those in the second before lossEndTime.
// Rate control would take a longer loss that does not respond for a fault of the line, and forget it.
type lossyStream struct {
	*gatewaytest.Mesh
	lossEndTime mesh.Time
}

func (s *lossyStream) ReadCounters(mesh.Path) mesh.DataCounters {
	const interval, lossDuration = mesh.Time(time.Millisecond), mesh.Time(time.Second)
	lossyTime := max(0, min(lossDuration, s.Now-s.lossEndTime+lossDuration))
	return mesh.DataCounters{Expected: uint32(s.Now / interval), Received: uint32((s.Now - lossyTime/5) / interval)}
}

func (*lossyStream) SendPadding(mesh.Path, int)               {}
func (*lossyStream) SetRateLimits(mesh.Path, mesh.RateLimits) {}

// Rate control remembers congestion for 15 s, which P4 forbids a failover to read.
func TestExpiredCongestionDoesNotDelayFailover(t *testing.T) {
	measureFailover := func(congestionAge time.Duration) time.Duration {
		f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[mpls].Metered = true }),
			policy.Spec{Name: "call", Priority: new(1), Cost: "latency_ms", DefaultPath: []policy.Transport{policy.TransportPrivate}})
		f.source.Impairments[isp] = addDelay(100 * time.Millisecond)
		failUplinks(f.source, lte)
		id := f.openSettledFlow(toTarget, "call")
		const duration = 20 * time.Second
		f.source.SetDataPlane(&lossyStream{f.Mesh, f.Now.Add(duration - congestionAge)})
		f.RunFor(duration)
		f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
		failUplinks(f.source, mpls, lte)
		failureTime := f.Now
		f.expectFailover(id)
		return f.Now.Sub(failureTime)
	}
	if actual, expected := measureFailover(12*time.Second), measureFailover(18*time.Second); actual != expected {
		t.Errorf("failover in %v after congestion that ended 12 s before, expected %v as after 18 s", actual, expected)
	}
}

// A queue that grows by 1.8 s within 200 ms leaves no gap of 1.1 s between possible round trips.
func TestFillingBufferDoesNotOverrideDwellTime(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 100 * time.Millisecond {
		for _, isQueueOutbound := range []bool{false, true} {
			f, _ := newMovingFixture(t)
			f.RunFor(2*time.Second + offset)
			f.source.SetUplinkDrained(f.Now, mpls, false)
			startTime := f.Now
			f.source.Impairments[isp] = func(isOutbound bool) (delay time.Duration, isDropped bool) {
				if isOutbound == isQueueOutbound {
					delay = min(9*f.Now.Sub(startTime), 1800*time.Millisecond)
				}
				return delay, false
			}
			f.RunFor(6 * time.Second)
			f.expectMoveCount(1)
		}
	}
}

func TestBuffersThatFillAtBothEndsDoNotOverrideDwellTime(t *testing.T) {
	f := newDwellFixture(t)
	for _, node := range []*gatewaytest.Node{f.source, f.target} {
		startTime, depth := f.Now, 300*time.Millisecond
		if node == f.target {
			depth = 1500 * time.Millisecond
		}
		node.Impairments[isp] = func(isOutbound bool) (delay time.Duration, isDropped bool) {
			if isOutbound {
				delay = min(14*f.Now.Sub(startTime), depth)
			}
			return delay, false
		}
		f.RunFor(600 * time.Millisecond)
	}
	f.RunFor(6 * time.Second)
	f.expectMoveCount(1)
}

func TestFailoverToSlowPathsIsInTime(t *testing.T) {
	for name, isRelayNeeded := range map[string]bool{"direct": false, "relayed": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			delay := addDelay(550 * time.Millisecond)
			f.target.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
			id := f.openSettledFlow(toTarget, "wired")
			failUplinks(f.target, mpls)
			f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: isRelayNeeded}
			f.expectFailover(id)
		})
	}
}

// Outside the dwell time a flow moves at the first suspicion. Its dwell time then starts, so leaving the new path needs a verdict.
func TestTargetThatDiesRightAfterAFailoverIsLeftInTime(t *testing.T) {
	const delay = 150 * time.Millisecond
	f := newFixture(t)
	f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(delay), addDelay(delay), addDelay(delay)}
	id := f.openSettledFlow(toTarget, "direct")
	f.source.Impairments[mpls] = func(isOutbound bool) (time.Duration, bool) { return delay, isOutbound }
	startTime := f.Now
	f.waitUntil(mesh.MaxFailoverTime, "the first move", func() bool { return f.decisions[id].Path.Local == isp })
	f.source.Impairments[isp] = func(bool) (time.Duration, bool) { return 0, true }
	f.waitUntil(mesh.MaxFailoverTime, "the move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
	var violation error
	if duration := f.Now.Sub(startTime); duration > mesh.MaxFailoverTime {
		violation = fmt.Errorf("the flow reached cellular %v after the first failure, expected at most %v", duration, mesh.MaxFailoverTime)
	}
	knownbug.ExpectFailure(t, 800, violation)
}
