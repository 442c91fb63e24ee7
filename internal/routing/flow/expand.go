package flow

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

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
