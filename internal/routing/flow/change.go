package flow

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// A group changes at once, and the events of its flows follow in bounded steps. Until its event, a flow shows the previous route.

// changeQueue holds the groups whose last change has not been reported for every member.
type changeQueue struct {
	groups         []*Group      // those with a critical policy first
	budget         int           // the flows that may still be reported before the end of the next Advance
	measurementAge time.Duration // of the running MoveGroup
}

// startChange reports a change of group for as many of its members as this wake-up has time for, and queues it for the others.
func (t *Table) startChange(now mesh.Time, group *Group, previous *pathgroup.Route) {
	if group.changeTime, group.changeAge = now, t.changes.measurementAge; previous.GroupDecision == group.GroupDecision {
		return
	}
	isQueued := group.reportIndex > 0
	if group.reportIndex = group.CountMembers(); isQueued {
		return
	}
	if len(t.changes.groups) == 0 || group.Policy.IsCritical() { // Otherwise the budget belongs to the earlier changes.
		t.continueChange(group)
	}
	switch {
	case group.reportIndex == 0:
	case group.Policy.IsCritical():
		t.changes.groups, t.deadline = slices.Insert(t.changes.groups, 0, group), now
	default:
		t.changes.groups, t.deadline = append(t.changes.groups, group), now
	}
}

// continueChanges spends the rest of this wake-up's budget and then renews it.
func (t *Table) continueChanges() {
	for len(t.changes.groups) > 0 && t.changes.budget > 0 {
		if t.continueChange(t.changes.groups[0]); t.changes.groups[0].reportIndex == 0 {
			popFront(&t.changes.groups)
		}
	}
	t.changes.budget = workLimit
}

// finishOwnedChanges exceeds the budget, so that no decision is reported after a newer version (P2).
func (t *Table) finishOwnedChanges() {
	budget := t.changes.budget
	t.changes.budget = math.MaxInt
	t.changes.groups = slices.DeleteFunc(t.changes.groups, func(group *Group) bool {
		if group.IsOwned {
			t.continueChange(group)
		}
		return group.IsOwned
	})
	t.changes.budget = budget
}

func (t *Table) continueChange(group *Group) {
	for group.reportIndex = min(group.reportIndex, group.CountMembers()); group.reportIndex > 0 && t.changes.budget > 0; t.changes.budget-- {
		group.reportIndex--
		prefetchMembers(group)
		if flow := getFlow(group.GetMember(group.reportIndex)); flow != nil && !flow.member.IsOrphan() {
			t.reportChange(flow)
		}
	}
}

// prefetchMembers loads the members and flows that continueChange visits next. Their cache misses would take half of its time.
func prefetchMembers(group *Group) {
	const distance = 4
	if index := group.reportIndex - distance; index >= 0 {
		prefetch.Value(getFlow(group.GetMember(index)))
		prefetch.Value(group.GetMember(max(index-distance, 0)))
	}
}

// reportRestoration reports a flow of the previous process, once the remote site has its paths or a decision has replaced them.
// The crash may have kept its last decision from that site, and the evidence of that decision has expired since.
func (t *Table) reportRestoration(now mesh.Time, flow *Flow, measurementAge time.Duration) {
	if !flow.isUnreported {
		return
	}
	flow.isUnreported, flow.route, flow.version, flow.decisionTime = false, flow.group.Route, max(flow.version, flow.group.Version), now
	if flow.client == 0 && flow.leaseSecond == 0 {
		flow.limitLifetime(now.Add(OrphanTimeout))
	}
	t.emitEvent(now, flow, Event{Kind: EventRestored}, measurementAge)
}

// reportChange emits the event, if any, that takes flow from its last reported route to that of its group.
func (t *Table) reportChange(flow *Flow) {
	group := flow.group
	if flow.isUnreported {
		if flow.route.Paths.IsChangedBy(group.Paths) {
			t.reportRestoration(group.changeTime, flow, group.changeAge)
		}
		flow.route = group.Route
		return
	}
	previous, next, previousVersion := flow.route, group.Route, flow.version
	flow.route, flow.version = next, max(flow.version, next.Version)
	if !next.IsOwned && previous.Epoch == 0 && next.Epoch != 0 { // See mustYield.
		t.checkOwnership(group.changeTime, flow)
	}
	event := Event{PreviousPath: previous.Paths.Primary, PreviousSecond: previous.Paths.Second}
	switch {
	case !next.IsOwned && (next.Paths.Primary != previous.Paths.Primary || flow.version != previousVersion):
		event.Kind = EventRebound
	case next.Paths.Primary != previous.Paths.Primary:
		event.Kind = EventMoved
	case next.Paths.Second != previous.Paths.Second:
		event.Kind = EventSecondPathChanged
	case next.IsSuspended != previous.IsSuspended:
		event = Event{Kind: EventSuspensionChanged}
	default:
		return
	}
	if event.Kind == EventRebound || !previous.Paths.HasSameFlowPaths(next.Paths) {
		flow.decisionTime = group.changeTime
	}
	t.emitEvent(group.changeTime, flow, event, group.changeAge)
}
