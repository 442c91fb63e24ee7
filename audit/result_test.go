package main

import (
	"testing"
	"time"
)

// buildEarlyMoveRecord returns a record of 115 s whose only defect is a move at 60 s, 10 s after the previous one.
func buildEarlyMoveRecord() *record {
	r := &record{Load: interval{End: 115 * time.Second}}
	r.FaultPhase = r.Load
	for _, name := range []string{"owner", "peer"} {
		r.Sites = append(r.Sites,
			&site{Name: name, Uplinks: []uplink{{"isp-a", "broadband"}, {"isp-b", "broadband"}}, Sessions: []interval{r.Load}})
	}
	paths := r.listDirectPaths(0, 1)
	r.Sites[0].Events = []flowEvent{
		{Kind: eventMoved, Time: 50 * time.Second, PreviousPath: paths[0], Path: paths[1]},
		{Kind: eventMoved, Time: 60 * time.Second, PreviousPath: paths[1], Path: paths[0]},
	}
	for _, move := range r.Sites[0].Events {
		r.Sites[1].Events = append(r.Sites[1].Events, flowEvent{Kind: eventExisting, IsInbound: true, Time: move.Time, Path: move.Path.reverse()})
	}
	return r
}

func TestResultAccountsForStalls(t *testing.T) {
	shortStall, longStall := lookBack(59*time.Second, time.Second), lookBack(100*time.Second, 30*time.Second)
	for name, testCase := range map[string]struct {
		hostStalls, peerStalls                         []interval
		isPaused                                       bool // during each of peerStalls
		expectedViolationCount, expectedUndecidedCount int
		expectsFailure                                 bool
	}{
		"no stall":         {expectedViolationCount: 1, expectsFailure: true},
		"short host stall": {hostStalls: []interval{shortStall}, expectedUndecidedCount: 1, expectsFailure: true},
		"short peer stall": {peerStalls: []interval{shortStall}, expectedUndecidedCount: 1, expectsFailure: true},
		"pauses":           {peerStalls: []interval{shortStall, longStall}, isPaused: true},
		"pause and short host stall": {
			hostStalls: []interval{shortStall}, peerStalls: []interval{longStall}, isPaused: true, expectedUndecidedCount: 1, expectsFailure: true,
		},
		"stall in which no check fails": {hostStalls: []interval{longStall}, peerStalls: []interval{shortStall}, isPaused: true},
	} {
		r := buildEarlyMoveRecord()
		r.HostStalls, r.Sites[1].Stalls = testCase.hostStalls, testCase.peerStalls
		if testCase.isPaused {
			for _, stall := range testCase.peerStalls {
				r.Faults = append(r.Faults, &fault{Action: actionPause, Target: targetSites, Sites: map[int32]bool{1: true}, Inject: lookBack(
					stall.Start, 0), Heal: lookBack(stall.End, 0)})
			}
		}
		result := checkRecord(r)
		if err := result.getFailure(); result.ViolationCount != testCase.expectedViolationCount ||
			result.Checks[checkOwnerDwell].UndecidedCount != testCase.expectedUndecidedCount || (err != nil) != testCase.expectsFailure {
			t.Errorf("%s: failure %v, expected %+v; result:\n%v", name, err, testCase, result)
		}
	}
}

func TestBacklogIsNoStallOfTheHost(t *testing.T) {
	l := &lab{bootTime: time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC)}
	for cause, expected := range map[string]int{"backlog": 1, "late_wakeup": 0} {
		r := buildEarlyMoveRecord()
		r.Sites[0].Events[0].Reason = reasonPathFailed
		r.Sites[1].LoggedStalls = l.parseLoggedStalls(
			[]byte("time=2027-01-08T00:00:49.900Z level=WARN msg=stall seconds=0.15 cause=" + cause + "\n"))
		if count := checkRecord(r).FalseFailureCount; count != expected {
			t.Errorf("cause %s: %d false failures, expected %d", cause, count, expected)
		}
	}
}

func TestIsolatedGatewayMayRefuseOnlyAfterAStall(t *testing.T) {
	for name, testCase := range map[string]struct {
		stallEnd float64
		waitTime time.Duration
		expected tally
	}{
		"an old stall":           {38, time.Second, tally{ViolationCount: 1}},
		"a wait for a CPU":       {45, 100 * time.Millisecond, tally{UndecidedCount: 1}},
		"only the gateway's log": {45, 10 * time.Millisecond, tally{ViolationCount: 1}},
	} {
		stall, expected := lookBack(convertSeconds(testCase.stallEnd), 150*time.Millisecond), testCase.expected
		b := newRecordBuilder()
		b.addFault(20, 60, branchIndex, fault{Action: actionFail, Target: targetUplinks})
		b.addEvent(50, eventDecided, path{}, 1)
		b.Sites[branchIndex].LoggedStalls, b.Sites[branchIndex].CPUWaits = []interval{stall}, []cpuWait{{stall, testCase.waitTime}}
		counts := checkRecord(b.record).Checks[checkDefaultPath]
		if counts.ViolationCount != expected.ViolationCount || counts.UndecidedCount != expected.UndecidedCount {
			t.Errorf("%s: %+v, expected %+v", name, counts, expected)
		}
	}
}

func TestFailureOfEitherPathExplainsAFailover(t *testing.T) {
	for secondPath, expectedCount := range map[path]int{{}: 1, ispPath: 0} {
		b := newRecordBuilder()
		b.addFault(49, 60, branchIndex, fault{Action: actionFail, Target: targetUplinks, Carrier: "isp-a"})
		move := b.addEvent(50, eventMoved, farPath, 1)
		move.Reason, move.PreviousPath, move.PreviousSecondPath = reasonPathFailed, mplsPath, secondPath
		if count := checkRecord(b.record).FalseFailureCount; count != expectedCount {
			t.Errorf("second path %+v: %d false failures, expected %d", secondPath, count, expectedCount)
		}
	}
}
