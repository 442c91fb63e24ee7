package flow

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// changeQueue holds the groups whose last change has not been reported for every member.
type changeQueue struct {
	groups         []*Group      // those with a critical policy first
	budget         int           // the flows that may still be reported before the end of the next Advance
	measurementAge time.Duration // of the running MoveGroup
}

// arrival is work that an event of the group table causes, and that has to wait until that table may be modified.
type arrival struct {
	kind   arrivalKind
	flow   *Flow
	member *pathgroup.Member // arrivalDenied only
	group  *Group            // arrivalAnswer only
}

type arrivalKind uint8

const (
	arrivalDenied   arrivalKind = iota // an inbound member that the active version denies
	arrivalConflict                    // an inbound flow with the tuple of an owned one
	arrivalAnswer                      // the group of a pending flow, from a query
	arrivalSplit                       // an owned flow in a group of its own
)

func (t *Table) addArrival(now mesh.Time, added arrival) {
	t.arrivals, t.deadline = append(t.arrivals, added), now
}

func (t *Table) handleArrivals(now mesh.Time) {
	for count := 0; count < workLimit && len(t.arrivals) > 0; count++ {
		switch next := popFront(&t.arrivals); next.kind {
		case arrivalDenied:
			t.groups.RemoveMember(now, next.member, pathgroup.CauseDenied)
		case arrivalConflict:
			t.resolveOwnership(now, next.flow)
		case arrivalAnswer:
			t.restoreFlow(now, next.flow, next.group)
		case arrivalSplit:
			t.reviewMembership(now, next.flow)
		}
	}
}

// popFront removes and returns the first element of queue, which must not be empty.
func popFront[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}

func (t *Table) handleGroupEvent(event pathgroup.Event) {
	now, group := event.Time, getGroup(event.Group)
	switch event.Kind {
	case pathgroup.EventOpened, pathgroup.EventRestored:
		group = &Group{Group: event.Group, changeTime: now, isRestored: event.Kind == pathgroup.EventRestored}
		event.Group.Attachment = group
		t.resolveGroup(now, group)
		if group.isRestored && !group.IsOwned {
			t.contacts.addFormerOwner(group.Path)
		}
	case pathgroup.EventChanged:
		t.resolveGroup(now, group)
		t.startChange(now, group, event.Previous)
	case pathgroup.EventClosed:
		t.updateSelection(now, group)
	case pathgroup.EventJoined:
		t.handleJoin(now, group, event.Member)
	case pathgroup.EventLeft:
		if flow := getFlow(event.Member); flow != nil {
			t.endFlow(now, flow, Event{Cause: convertCause(event.Cause)})
		}
		t.updateSelection(now, group)
	case pathgroup.EventSplit:
		if flow := getFlow(event.Member); flow != nil {
			t.handleSplit(now, flow, group)
		}
	case pathgroup.EventConfirmed:
		if flow := getFlow(event.Member); group.IsOwned {
			t.reportRestoration(now, flow, 0)
		} else if flow != nil {
			group.changeTime = now
			t.reportChange(flow)
		}
	case pathgroup.EventAnswered:
		t.handleAnswer(now, event.Answer, group)
	case pathgroup.EventNamed: // The test of the holder's paths then runs during the wait for the other sites, and not after it.
		if flow := t.pending.byTuple[TupleKey(event.Answer.Key)]; flow != nil && flow.pending.isQuerying {
			t.setHolder(now, flow, group)
		}
	}
	if group != nil && t.mayHaveFlows(event.Group) && (event.Member == nil || group.CountMembers() == 1) {
		t.options.OnPathUse(now, &group.Paths)
	}
	if t.forwarder != nil {
		t.forwarder.HandleGroupEvent(new(event))
	}
}

func convertCause(cause pathgroup.Cause) CloseCause {
	return [...]CloseCause{
		pathgroup.CauseClosed: CauseClosed, pathgroup.CauseExpired: CauseExpired,
		pathgroup.CauseSiteRevoked: CauseSiteRevoked, pathgroup.CauseDenied: CauseDenied, pathgroup.CausePeerTableFull: CausePeerTableFull,
	}[cause]
}

// handleJoin completes a flow that is being placed, or creates one for a restored or an inbound member.
func (t *Table) handleJoin(now mesh.Time, group *Group, member *pathgroup.Member) {
	flow := getFlow(member)
	isNew := flow == nil
	if isNew {
		flow = &Flow{id: ID(member.ID), tuple: TupleKey(member.Key), isRemoteInitiator: !group.IsOwned}
	}
	flow.member, flow.route, flow.version, flow.decisionTime = member, group.Route, member.Version(), now
	switch {
	case !isNew:
	case group.IsOwned:
		flow.supportsSecondPath, flow.mayHaveSecondPath, flow.isUnreported = group.MayHaveSecondPath(), group.MayHaveSecondPath(), true
		flow.limitLifetime(now.Add(unconfirmedTimeout))
	case t.findActiveDenial(flow) != nil:
		t.addArrival(now, arrival{kind: arrivalDenied, member: member})
		return
	}
	t.linkFlow(now, flow, group)
	if isNew {
		member.Attachment = flow
		t.slots.addFlow(flow)
	}
	if !group.IsOwned {
		t.reportInboundFlow(flow)
		t.emitEvent(now, flow, Event{Kind: EventBound}, 0)
		t.checkOwnership(now, flow)
	}
}

func (t *Table) checkOwnership(now mesh.Time, inbound *Flow) {
	if t.pending.byTuple[inbound.tuple] != nil || t.groups.HasOwnedTuple(mesh.ConnectionKey(inbound.tuple)) {
		t.addArrival(now, arrival{kind: arrivalConflict, flow: inbound})
	}
}

func (t *Table) linkFlow(now mesh.Time, flow *Flow, group *Group) {
	flow.group = group
	flow.countEligibility(1)
	t.updateSelection(now, group)
}

func (t *Table) handleSplit(now mesh.Time, flow *Flow, child *Group) {
	parent := flow.group
	t.reportChange(flow)
	flow.countEligibility(-1)
	t.updateSelection(now, parent)
	t.linkFlow(now, flow, child)
	if child.IsOwned {
		t.addArrival(now, arrival{kind: arrivalSplit, flow: flow})
	} else {
		child.changeTime = now // The child may have moved while the flow's record was in flight.
	}
	t.reportChange(flow)
}

// endFlow removes a flow that has a path, and emits event, of which it sets the kind.
func (t *Table) endFlow(now mesh.Time, flow *Flow, event Event) {
	if event.Kind = EventUnbound; !flow.isInbound() {
		event.Kind = EventClosed
		t.reportChange(flow)
	}
	flow.countEligibility(-1)
	t.slots.removeFlow(flow)
	flow.member.Attachment = nil
	t.emitEvent(now, flow, event, 0)
	flow.rate, flow.member, flow.group = flow.member.Rate, nil, nil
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
	switch t.continueChange(group); {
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
