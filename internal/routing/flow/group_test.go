package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
)

// openIdleFlows opens flows without a tuple or a rate to remote, which share one group.
func (f *fixture) openIdleFlows(count int) (ids []flow.ID) {
	request := f.newRequest(0)
	request.Tuple, request.Rate = policy.FiveTuple{}, 0
	ids = append(ids, f.openFlow(request).ID)
	f.RunFor(3 * time.Second)
	for range count - 1 {
		ids = append(ids, f.startOpen(f.owner, request))
	}
	f.RunFor(2 * time.Second)
	return ids
}

func TestMoveOfAGroupIsReportedOnceForEachFlowWithItsTime(t *testing.T) {
	t.Parallel()
	const flowCount, maxEventsPerWakeup = 20_000, 8192
	f := newFixture(t)
	ids := f.openIdleFlows(flowCount)
	var reportedCount int
	f.events[f.owner], f.owner.IsUplinkFailed[0] = nil, true
	f.owner.OnWakeup = func(time.Duration) {
		if count := len(f.events[f.owner]); count-reportedCount > maxEventsPerWakeup+2 {
			t.Errorf("%d events in one wake-up, expected at most %d", count-reportedCount, maxEventsPerWakeup)
		} else if reportedCount == 0 && count > 0 { // This flow's move has not been reported yet.
			f.expectNoError(f.owner.Flows().Close(f.Now, ids[0]))
		}
		reportedCount = len(f.events[f.owner])
	}
	f.RunFor(mesh.MaxFailoverTime)
	moves, isMoved := f.listEvents(f.owner, flow.EventMoved), make(map[flow.ID]bool)
	for _, move := range moves {
		if isMoved[move.ID] = true; move.Decision != moves[0].Decision || move.Decision.MeasurementAge == 0 {
			t.Fatalf("decision %+v, expected %+v with the age of its measurements", move.Decision, moves[0].Decision)
		}
	}
	expectEqual(t, "moves and moved flows", [2]int{len(moves), len(isMoved)}, [2]int{flowCount, flowCount})
	expectEqual(t, "moves at the remote site", len(f.listEvents(f.remote, flow.EventRebound)), flowCount)
}

// At a hub, each wake-up's new moves used up its budget, so the flows that had moved first were reported last (P6).
func TestLaterMoveDoesNotOvertakeTheEventsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	const flowCount = 20_000
	f := newFixture(t)
	first := f.openIdleFlows(flowCount)[flowCount-1]
	second := f.openFlow(newRequest(f.owner, getHostAddress(f.Nodes[0]), 1)).ID
	f.RunFor(time.Second)
	f.events[f.owner] = nil
	memberCount := f.owner.Flows().Find(first).Group().CountMembers()
	for _, id := range []flow.ID{first, second} {
		group := f.owner.Flows().Find(id).Group()
		next := mesh.Decision{Path: mesh.Path{Site: group.Path.Site, Local: 1, Remote: 1}, Reason: mesh.ReasonLowerCost}
		f.expectNoError(f.owner.Flows().MoveGroup(f.Now, group, pathgroup.Decision{Decision: next, Version: 1, Time: f.Now, IsUrgent: true}))
		f.owner.Advance(f.Now)
	}
	f.RunFor(100 * time.Millisecond)
	index := slices.IndexFunc(f.listEvents(f.owner, flow.EventMoved), func(move flow.Event) bool { return move.ID == second })
	expectEqual(t, "index of the later move", index, memberCount)
}

func TestMovesAreReportedBeforeANewerVersion(t *testing.T) {
	t.Parallel()
	const flowCount = 20_000
	f := newFixture(t)
	f.openIdleFlows(flowCount)
	movedCount := 0
	f.owner.OnFlowEvent = func(event flow.Event) {
		if event.Kind != flow.EventMoved {
			return
		}
		if movedCount++; movedCount == 1 {
			f.owner.IsCoreHung = true // The events that exceed the budget of this wake-up wait for the edit.
		}
		for _, earlier := range f.owner.Events {
			if earlier.Version > event.Decision.Version {
				t.Fatalf("a move under version %d follows the event %+v", event.Decision.Version, earlier)
			}
		}
	}
	f.owner.IsUplinkFailed[0] = true
	for movedCount == 0 {
		f.RunFor(gatewaytest.StepDuration)
	}
	f.applyEdit("update policy voice priority=2")
	f.owner.IsCoreHung = false
	f.RunFor(gatewaytest.StepDuration)
	expectEqual(t, "version", f.owner.Config().Version, 2)
	expectEqual(t, "moves", movedCount, flowCount)
}

func TestGroupTakesNoFlowBeyondATenthOfItsPathsCapacity(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for port := range uint16(30) {
		request := f.newRequest(port)
		request.Rate = units.Mbit
		f.startOpen(f.owner, request)
	}
	f.RunFor(time.Second)
	expectEqual(t, "flows", f.owner.Flows().OwnedCount(), 30)
	for group := range f.owner.Flows().Groups() {
		if group.Rate() > 10*units.Mbit {
			t.Errorf("a group has %v, expected at most 10 Mbit/s", group.Rate())
		}
	}
}

func TestSecondPathFollowsTheDataPlaneAndTheRateOfEachFlow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyEdit("update policy voice redundancy=always")
	for _, node := range []*gatewaytest.Node{f.owner, f.remote} {
		node.SetAcceptsCopies(true)
	}
	f.openFlow(f.newRequest(0))
	var ids []flow.ID
	for port := range uint16(3) {
		request := f.newRequest(1 + port)
		request.Policy, request.SupportsSecondPath = f.owner.Config().Policies.ByName("voice"), true
		ids = append(ids, f.openFlow(request).ID)
	}
	expectSecondPaths := func(expected [3]bool) {
		t.Helper()
		f.RunFor(3 * time.Second)
		for index, id := range ids {
			expectEqual(t, fmt.Sprint("the second path of flow ", index), f.getInfo(id).Decision.Second.Exists(), expected[index])
			f.expectSymmetry(id)
		}
	}
	f.startOpen(f.owner, f.newRequest(1)) // A unary open does not replace the data plane.
	expectSecondPaths([3]bool{true, true, true})
	f.expectNoError(f.owner.Flows().SetRate(f.Now, ids[0], 2*mesh.MaxCopiedRate))
	expectSecondPaths([3]bool{false, true, true})
	f.owner.Flows().SetSecondPathSupport(f.Now, ids[1], false)
	expectSecondPaths([3]bool{false, false, true})
	expectEqual(t, "moves", len(f.listEvents(f.owner, flow.EventMoved)), 0)
}

// BenchmarkFailover reports the owner's processing time from the move of a group to the event of its last flow.
func BenchmarkFailover(b *testing.B) {
	for _, flowCount := range []int{100, 1_000_000} {
		b.Run(fmt.Sprint(flowCount), func(b *testing.B) {
			var total time.Duration
			for range b.N {
				f, movedCount, timedCount := newFixture(b), 0, 0
				f.owner.OnFlowEvent, f.remote.OnFlowEvent = func(flow.Event) {}, func(flow.Event) {}
				f.openIdleFlows(flowCount)
				f.owner.OnFlowEvent, f.owner.IsUplinkFailed[0] = func(flow.Event) { movedCount++ }, true
				f.owner.OnWakeup = func(elapsedTime time.Duration) {
					if movedCount > timedCount {
						total, timedCount = total+elapsedTime, movedCount
					}
				}
				f.RunFor(mesh.MaxFailoverTime)
				expectEqual(b, "moves", movedCount, flowCount)
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}
