package main

import (
	"fmt"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// The sites of a recordBuilder are one branch and then five data centers.
const (
	branchIndex = iota
	nearIndex
	farIndex
)

// Paths of the branch.
var (
	mplsPath = path{Local: endpoint{branchIndex, 0}, Remote: endpoint{nearIndex, 0}}
	ispPath  = path{Local: endpoint{branchIndex, 1}, Remote: endpoint{nearIndex, 1}}
	farPath  = path{Local: endpoint{branchIndex, 0}, Remote: endpoint{farIndex, 0}}
)

// recordBuilder builds a record of 100 s, in which the branch has at most one flow. Its methods take times in seconds.
type recordBuilder struct{ *record }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

func newRecordBuilder() recordBuilder {
	r := &record{Load: interval{End: 100 * time.Second}, FaultPhase: interval{End: 100 * time.Second}}
	for index := range 6 {
		r.Sites = append(r.Sites, &site{
			Name: fmt.Sprint("site-", index), Region: fmt.Sprint("region-", index), IsRelay: index > 0, IsReplica: index > 0,
			Uplinks: []uplink{{"mpls", "private"}, {"isp-a", "broadband"}}, Sessions: []interval{r.Load},
		})
	}
	return recordBuilder{r}
}

func (b recordBuilder) addFault(start, end float64, siteIndex int32, f fault) {
	f.Sites, f.Inject, f.Heal = map[int32]bool{siteIndex: true}, lookBack(convertSeconds(start), 0), lookBack(convertSeconds(end), 0)
	b.Faults = append(b.Faults, &f)
}

func (b recordBuilder) addEvent(seconds float64, kind pathmeshv1.FlowEventKind, p path, version uint64) *flowEvent {
	s, t := b.Sites[branchIndex], convertSeconds(seconds)
	s.Events = append(s.Events, flowEvent{
		Kind: kind, Time: t, ReceiveTime: t, Path: p, Version: version, Request: openRequest{Time: t, Destination: nearIndex},
	})
	return &s.Events[len(s.Events)-1]
}

// addBinding records that the far end of the branch's path p follows it.
func (b recordBuilder) addBinding(seconds float64, p path) {
	s := b.Sites[p.Remote.Site]
	s.Events = append(s.Events, flowEvent{Kind: eventRebound, IsInbound: true, Time: convertSeconds(seconds), Version: 1, Path: p.reverse()})
}

func (b recordBuilder) addEdit(seconds float64, outcome pathmeshv1.EditOutcome, version uint64) {
	call := interval{convertSeconds(seconds), convertSeconds(seconds + 1)}
	b.Edits = append(b.Edits, &edit{Attempts: []editAttempt{{Via: branchIndex, Call: call, Outcome: outcome, Version: version}}})
}

// setSecondPath changes the second path of the branch's last event.
func (b recordBuilder) setSecondPath(seconds float64, p path) {
	events := b.Sites[branchIndex].Events
	last := events[len(events)-1]
	event := b.addEvent(seconds, eventSecondPathChanged, last.Path, last.Version)
	event.SecondPath, event.PreviousPath, event.PreviousSecondPath = p, last.Path, last.SecondPath
}

func addSecondPathAfterFailure(b recordBuilder, seconds float64) {
	b.addFault(10, 50, branchIndex, failMPLS)
	b.addEvent(5, eventDecided, ispPath, 1)
	b.setSecondPath(seconds, mplsPath)
}

// ruleCase builds records that differ in one value: the first keeps the rule, and the second breaks it.
type ruleCase struct {
	name                   check
	keptValue, brokenValue float64
	build                  func(b recordBuilder, value float64)
}

var (
	failMPLS = fault{Action: actionFail, Target: targetUplinks, Carrier: "mpls"}
	failAll  = fault{Action: actionFail, Target: targetUplinks}
	split    = fault{Action: actionPartition, Target: targetSide, Direction: "out"}
	reboot   = fault{Action: actionKill, Target: targetSites, Reboot: true}
	loseDisk = fault{Action: actionKill, Target: targetSites, Disk: "old"}
)

var ruleCases = map[string]ruleCase{
	"unknown edit after a one-way split": {checkMinorityRefusal, 10.9, 11, func(b recordBuilder, seconds float64) {
		b.addFault(10, 30, branchIndex, split)
		b.addEdit(20, outcomeRefused, 0)
		b.addEdit(seconds, outcomeUnknown, 0)
	}},
	"provisional decision under an older version": {checkVersionOrder, 2, 1, func(b recordBuilder, version float64) {
		b.Sites[branchIndex].Versions = []appliedVersion{{Time: time.Second, Version: 2}}
		b.addEvent(20, eventDecided, mplsPath, uint64(version)).IsProvisional = true
	}},
	"lost disk and a version that it never applied": {checkLostDisk, 2, 1, func(b recordBuilder, version float64) {
		b.addEdit(5, outcomeAcknowledged, 2)
		b.addFault(10, 11, branchIndex, loseDisk)
		b.addEvent(20, eventDecided, mplsPath, uint64(version))
	}},
	"lost disk and no quorum": {checkLostDisk, 31, 29, func(b recordBuilder, seconds float64) {
		b.addFault(5, 30, branchIndex, split)
		b.addFault(10, 11, branchIndex, loseDisk)
		b.addEvent(seconds, eventDecided, mplsPath, 1)
	}},
	"provisional within reach of the replicas": {checkProvisional, 37, 39, func(b recordBuilder, seconds float64) {
		b.addFault(5, 30, branchIndex, split)
		b.addEvent(seconds, eventDecided, mplsPath, 1).IsProvisional = true
	}},
	"default path after an isolation": {checkFailedLink, 29.9, 30.2, func(b recordBuilder, seconds float64) {
		b.addFault(10, 30, branchIndex, failAll)
		b.addFault(10, 40, branchIndex, failMPLS)
		b.addEvent(seconds, eventDecided, mplsPath, 1).Reason = reasonDefaultPath
	}},
	"unchecked default early in an isolation": {checkUncheckedDefault, 20, 16, func(b recordBuilder, seconds float64) {
		b.addFault(10, 30, branchIndex, failAll)
		b.addEvent(seconds, eventDecided, mplsPath, 1).Reason = reasonDefaultPath
	}},
	"restoration on the earlier path": {checkOwnerDwell, 40, 39, func(b recordBuilder, seconds float64) {
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(10, eventMoved, ispPath, 1)
		b.addEvent(seconds, eventRestored, mplsPath, 1)
	}},
	"move that a reboot undoes": {checkOwnerDwell, 60, 10.5, func(b recordBuilder, bindingSeconds float64) {
		b.addFault(11, 12, branchIndex, reboot)
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addBinding(5, mplsPath)
		b.addEvent(10, eventMoved, ispPath, 1)
		b.addBinding(bindingSeconds, ispPath)
		b.addEvent(20, eventDecided, mplsPath, 1).Request.IsReopening = true
	}},
	"flow ID that a restart loses": {checkFlowRetention, 1, 0, func(b recordBuilder, rebootCount float64) {
		b.addFault(11, 12, branchIndex, fault{Action: actionKill, Target: targetSites, Reboot: rebootCount > 0})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(13, eventIDLost, path{}, 0)
	}},
	"move from a path that is only slow": {checkOwnerDwell, 20, 30, func(b recordBuilder, seconds float64) {
		b.addFault(15, 50, branchIndex, fault{Action: actionDegrade, Target: targetUplinks, Carrier: "isp-a", Delay: 2 * time.Second})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(10, eventMoved, ispPath, 1)
		b.addEvent(seconds, eventMoved, mplsPath, 1)
	}},
	"move after an outage of a slow path": {checkOwnerDwell, 31, 33, func(b recordBuilder, seconds float64) {
		b.addFault(1, 50, branchIndex, fault{Action: actionDegrade, Target: targetUplinks, Carrier: "isp-a", Delay: 2 * time.Second})
		b.addFault(20, 25, branchIndex, failAll)
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(10, eventMoved, ispPath, 1)
		b.addEvent(seconds, eventMoved, mplsPath, 1)
	}},
	"restoration at the earlier site": {checkServiceAffinity, 20, 60, func(b recordBuilder, closeSeconds float64) {
		b.addFault(10, 30, nearIndex, fault{Action: actionPause, Target: targetSites})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(14, eventMoved, farPath, 1)
		b.addEvent(50, eventRestored, mplsPath, 1)
		b.addEvent(closeSeconds, eventCloseSent, path{}, 0)
	}},
	"low priority on a dead path": {checkFailover, 13, 13.1, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addFault(9, 50, branchIndex, fault{Action: actionDegrade, Target: targetUplinks, Carrier: "isp-a", Delay: 20 * time.Millisecond})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(seconds, eventMoved, ispPath, 1)
	}},
	"second path on a failed link":            {checkSecondPathLink, 12.9, 13, addSecondPathAfterFailure},
	"second path without a fresh measurement": {checkSecondPathAge, 19.9, 20, addSecondPathAfterFailure},
	"second path to another site": {checkSecondPathSite, nearIndex, farIndex, func(b recordBuilder, siteIndex float64) {
		b.addEvent(5, eventDecided, ispPath, 1).SecondPath = path{Remote: endpoint{Site: int32(siteIndex)}}
	}},
	"second path that is dropped and added again": {checkOwnerDwell, 40, 39, func(b recordBuilder, seconds float64) {
		b.addEvent(5, eventDecided, ispPath, 1)
		b.setSecondPath(10, mplsPath)
		b.setSecondPath(15, path{})
		b.setSecondPath(seconds, mplsPath)
	}},
	"change after a failure of the second path": {checkOwnerDwell, 17, 20, func(b recordBuilder, seconds float64) {
		b.addFault(14, 16, branchIndex, failMPLS)
		b.addEvent(5, eventDecided, ispPath, 1)
		b.setSecondPath(10, mplsPath)
		b.setSecondPath(seconds, farPath)
	}},
	"change after a failure of a dropped path": {checkOwnerDwell, 40, 17, func(b recordBuilder, seconds float64) {
		b.addFault(14, 16, branchIndex, failMPLS)
		b.addEvent(5, eventDecided, ispPath, 1)
		b.setSecondPath(10, mplsPath)
		b.setSecondPath(15, path{})
		b.setSecondPath(seconds, mplsPath)
	}},
	"peer's change long after a failure": {checkPeerDwell, 19, 20, func(b recordBuilder, seconds float64) {
		b.addFault(14, 16, branchIndex, failMPLS)
		b.addBinding(5, ispPath)
		b.addBinding(10, mplsPath)
		b.addBinding(seconds, ispPath)
	}},
	"move on to a failed link": {checkFailedLink, 12.9, 13, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addEvent(5, eventDecided, ispPath, 1)
		b.addBinding(9, mplsPath)
		b.addEvent(seconds, eventMoved, mplsPath, 1)
	}},
	"restoration on a path that the peer lacks": {checkFailedLink, 9, 60, func(b recordBuilder, bindingSeconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addEvent(5, eventDecided, ispPath, 1)
		b.addBinding(5, ispPath)
		b.addBinding(bindingSeconds, mplsPath)
		b.addEvent(20, eventRestored, mplsPath, 1)
	}},
	"flow that is new again, on a dead path": {checkFailedLink, 18, 16, func(b recordBuilder, failureSeconds float64) {
		b.addFault(failureSeconds, 50, branchIndex, failMPLS)
		b.addFault(12, 13, branchIndex, reboot)
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addBinding(5, mplsPath)
		b.addEvent(10, eventMoved, farPath, 1)
		b.addEvent(20, eventRestored, mplsPath, 1)
	}},
	"move that only the peer applied": {checkOwnerDwell, 40, 39, func(b recordBuilder, seconds float64) {
		b.addEvent(5, eventDecided, ispPath, 1)
		b.addBinding(5, ispPath)
		b.addBinding(10, mplsPath)
		b.addEvent(20, eventRestored, mplsPath, 1)
		b.addEvent(seconds, eventMoved, ispPath, 1)
	}},
	"dead path across a short pause": {checkFailover, 13.5, 13.8, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addFault(12, 12.5, branchIndex, fault{Action: actionPause, Target: targetSites})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(seconds, eventMoved, ispPath, 1)
	}},
	"dead path beside a slow one": {checkFailover, 14.2, 14.3, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addFault(1, 50, branchIndex, fault{Action: actionDegrade, Target: targetUplinks, Carrier: "isp-a", Delay: 850 * time.Millisecond})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(seconds, eventMoved, ispPath, 1)
	}},
	"dead path that was slow": {checkFailover, 15.3, 15.4, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addFault(1, 50, branchIndex, fault{Action: actionDegrade, Target: targetUplinks, Carrier: "mpls", Delay: time.Second})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(seconds, eventMoved, ispPath, 1)
	}},
	"change of site after a return": {checkServiceAffinity, 11.9, 12.3, func(b recordBuilder, seconds float64) {
		b.addFault(10, 11, nearIndex, fault{Action: actionPause, Target: targetSites})
		b.addFault(seconds, 50, nearIndex, fault{Action: actionPause, Target: targetSites})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(13, eventMoved, farPath, 1)
	}},
	"copies on a dead path": {checkFailover, 13, 13.1, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, branchIndex, failMPLS)
		b.addEvent(5, eventDecided, ispPath, 1).SecondPath = mplsPath
		b.setSecondPath(seconds, path{})
	}},
	"peer without the second path": {checkSymmetry, 6.2, 6.5, func(b recordBuilder, seconds float64) {
		b.addEvent(5, eventDecided, ispPath, 1).SecondPath = mplsPath
		b.Sites[nearIndex].Events = []flowEvent{
			{Kind: eventExisting, IsInbound: true, Time: 5 * time.Second, Version: 1, Path: ispPath.reverse()},
			{
				Kind: eventRebound, IsInbound: true, Time: convertSeconds(seconds), Version: 1, Path: ispPath.reverse(), SecondPath: mplsPath.reverse(),
			},
		}
	}},
	"change of site in a pause": {checkServiceAffinity, 13, 12.8, func(b recordBuilder, seconds float64) {
		b.addFault(10, 50, nearIndex, fault{Action: actionPause, Target: targetSites})
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(seconds, eventMoved, farPath, 1)
	}},
}

func TestChecksFailOnRecordsThatBreakThem(t *testing.T) {
	for name, testCase := range ruleCases {
		for value, expectedCount := range map[float64]int{testCase.keptValue: 0, testCase.brokenValue: 1} {
			b := newRecordBuilder()
			testCase.build(b, value)
			if counts := checkRecord(b.record).getTally(testCase.name); counts.CheckCount == 0 || counts.ViolationCount != expectedCount {
				t.Errorf("%s, value %v: %s gave %+v, expected %d violations", name, value, testCase.name, counts, expectedCount)
			}
		}
	}
}

func TestMoveOnSuspicionIsCountedAndViolatesOnlyTheDwellTime(t *testing.T) {
	for seconds, expectedViolationCount := range map[float64]int{40: 0, 39: 1} {
		b := newRecordBuilder()
		b.addEvent(5, eventDecided, mplsPath, 1)
		b.addEvent(10, eventMoved, ispPath, 1)
		move := b.addEvent(seconds, eventMoved, mplsPath, 1)
		move.Reason, move.PreviousPath = reasonPathFailed, ispPath
		result := checkRecord(b.record)
		if count := result.getTally(checkOwnerDwell).ViolationCount; count != expectedViolationCount || result.FalseFailureCount != 1 {
			t.Errorf("move at %v s: %d violations of the dwell time and %d false failures, expected %d and 1",
				seconds, count, result.FalseFailureCount, expectedViolationCount)
		}
	}
}
