package pathgroup

import (
	"iter"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// Group is an owned group or a mirror. Only the core's goroutine may use it, and only the table modifies it.
type Group struct {
	*Route
	// Attachment belongs to the table's user.
	Attachment any
	delivery

	isTracked, isClosed bool
	members             []*Member
	declaredRate        units.Rate // the sum over members
	measuredRate        units.Rate
	readings            rateReadings
	activeFlowCount     int
	load                UplinkLoad // its share of the table's sums
	reviewTime          mesh.Time
	activityTime        mesh.Time // of the last packet, placement or, at a mirror, record
	siteIndex           int       // in siteState.groups

	// A mirror's state.
	recordSequence uint64 // of the last update that had its record

	// An owned group's state.
	class                 Class
	rateCap               units.Rate
	dwellEnd              mesh.Time // mesh.Never until the remote site acknowledges the last move
	hold                  hold
	forbiddenTime         mesh.Time // since when the policy forbids the primary path, or 0
	refreshTime           mesh.Time // when the record is sent again without a change
	epochRevision         uint32    // the first revision with Epoch
	hasUnconfirmedMembers bool
	isJoinable            bool      // the directory may give it to new flows
	isAdopted             bool      // a remote site returned it, and it has not moved since
	mayBeMove             bool      // see Placement
	isSplit               bool      // it has one flow
	parent                *Group    // see split.go
	pendingMembers        []*Member // likewise
}

// Class returns the class of an owned group's flows.
func (g *Group) Class() Class { return g.class }

// Rate returns the sum of the members' rates, or the rate of the packets in the busier direction if that is higher.
func (g *Group) Rate() units.Rate { return max(g.declaredRate, g.measuredRate) }

// FlowCount returns the number of members, or that of the connections with packets in the last second if that is higher.
func (g *Group) FlowCount() int { return max(len(g.members), g.activeFlowCount) }

// Members iterates over the members. The table must not change during the iteration.
func (g *Group) Members() iter.Seq[*Member] { return slices.Values(g.members) }

// CountMembers returns the number of members.
func (g *Group) CountMembers() int { return len(g.members) }

// GetMember returns the member at index. The end of a member gives its index to the last one, so a visit in descending order misses none.
func (g *Group) GetMember(index int) *Member { return g.members[index] }

// IsClosed reports whether the group or mirror has ended.
func (g *Group) IsClosed() bool { return g.isClosed }

// DwellEnd returns the end of an owned group's dwell time. It is 0 before the first move, and mesh.Never until a move is acknowledged.
func (g *Group) DwellEnd() mesh.Time { return g.dwellEnd }

// IsDwelling reports whether only a failure permits a path change of an owned group at now.
func (g *Group) IsDwelling(now mesh.Time) bool { return now < g.dwellEnd }

// fillRecord implements item.
func (g *Group) fillRecord(site mesh.SiteID, record *wire.GroupRecord) bool {
	record.Kind, record.Label, record.State = wire.RecordReturn, g.Label, g.GroupState
	if g.IsOwned {
		record.Kind = wire.RecordGroup
	}
	return !g.isClosed && g.Site() == site
}

func (t *Table) describeDecision(reason mesh.Reason, paths mesh.PathSet) wire.GroupDecision {
	return wire.GroupDecision{Paths: paths, Version: t.options.Config.Version, Reason: reason, IsProvisional: t.isProvisional}
}

func (t *Table) allocateLabel() mesh.GroupLabel {
	for t.lastLabel++; t.lastLabel == 0 || t.groups[t.lastLabel] != nil; {
		t.lastLabel++
	}
	return t.lastLabel
}

// createGroup gives group a route with label and state, stores it and sends its record.
func (t *Table) createGroup(now mesh.Time, label mesh.GroupLabel, group *Group, state *wire.GroupState, urgency mesh.Urgency) *Group {
	route := &Route{GroupState: *state, Handle: t.directory.allocateHandle(), Label: label, IsOwned: true, usage: new(usage)}
	route.isEpochUnconfirmed = true
	group.Route, t.groups[label] = route, group
	t.trackGroup(now, group)
	t.storeGroup(group)
	t.announceEpoch(now, group, urgency)
	return group
}

// trackGroup starts the reviews of a group or mirror.
func (t *Table) trackGroup(now mesh.Time, group *Group) {
	group.isTracked, group.reviewTime, group.activityTime = true, now, now
	t.reviews.pushGroup(group)
	t.getSiteState(group.Site()).addGroup(group)
}

// storeGroup writes the state of an owned group, and then lets the data plane see its route.
func (t *Table) storeGroup(group *Group) {
	content := slotContent{
		handle: group.Handle, site: group.Site(), dwellEnd: group.dwellEnd, mayHaveSecondPath: group.class.MayHaveSecondPath, isAdopted: group.isAdopted,
	}
	group.fillRecord(content.site, &content.record)
	t.directory.storeSlot(&content, group.Route)
}

// setRoute replaces the core's view of group, and returns the previous one.
func (t *Table) setRoute(group *Group, next *Route) (previous *Route) {
	t.addLoad(group, -1)
	defer t.addLoad(group, 1)
	if next.Site() != group.Site() {
		t.getSiteState(group.Site()).removeGroup(group)
		t.getSiteState(next.Site()).addGroup(group)
	}
	previous, group.Route = group.Route, next
	return previous
}

// sendGroup sends the current record of an owned group until the remote site acknowledges it.
func (t *Table) sendGroup(now mesh.Time, group *Group, urgency mesh.Urgency) {
	group.refreshTime = now.Add(refreshInterval)
	t.outbox.enqueueChange(now, group.Site(), group, urgency)
}

// announceEpoch is sendGroup after a change of the epoch. The record takes the group's own path first, which has just answered.
func (t *Table) announceEpoch(now mesh.Time, group *Group, urgency mesh.Urgency) {
	t.sendGroup(now, group, urgency)
	t.outbox.preferPath(group.Paths.Primary)
	group.epochRevision = group.revision
}

// resendEpoch treats the epoch of an owned group as unconfirmed again, so that packets too can rebuild a complete mirror.
func (t *Table) resendEpoch(now mesh.Time, group *Group) {
	next := *group.Route
	next.isEpochUnconfirmed = true
	t.setRoute(group, &next)
	t.storeGroup(group)
	t.announceEpoch(now, group, mesh.Urgent)
}

// SetService gives an owned group another ID of its service, or 0 if only its site remains. It then takes no new flows.
func (t *Table) SetService(now mesh.Time, group *Group, service mesh.ServiceID) {
	t.endJoins(group)
	next := *group.Route
	next.Service = service
	t.setRoute(group, &next)
	group.class = newClass(&next.GroupState, group.class.MayHaveSecondPath)
	t.storeGroup(group)
	t.sendGroup(now, group, mesh.Routine)
}

// confirmGroup follows an acknowledgement of an owned group's record. The dwell time starts only now, so that it holds at the remote site too.
func (t *Table) confirmGroup(now mesh.Time, group *Group) {
	if group.isClosed || !group.isEpochUnconfirmed || group.ackedRevision < group.epochRevision {
		return
	}
	if group.dwellEnd == mesh.Never {
		group.dwellEnd = now.Add(dwellTime)
	}
	next := *group.Route
	next.isEpochUnconfirmed = false
	t.setRoute(group, &next)
	t.storeGroup(group)
	if group.hasUnconfirmedMembers {
		group.hasUnconfirmedMembers = false
		for _, member := range group.members {
			t.confirmMember(now, member)
		}
	}
}

// closeGroup ends a group or mirror with its members.
func (t *Table) closeGroup(now mesh.Time, group *Group, cause Cause) {
	if group.isClosed {
		return
	}
	for _, member := range slices.Clone(group.pendingMembers) {
		t.cancelSplit(now, member)
	}
	for len(group.members) > 0 {
		t.dropMember(now, group.members[len(group.members)-1], cause)
	}
	group.activeFlowCount, group.readings = 0, rateReadings{}
	t.setRates(group, 0, 0)
	group.isClosed = true
	t.getSiteState(group.Site()).removeGroup(group)
	if group.IsOwned {
		t.endJoins(group)
		delete(t.groups, group.Label)
		t.sendClose(now, group.Site(), group.Label)
	}
	t.directory.freeSlot(group.Handle)
	if group.parent == nil {
		t.emitEvent(now, Event{Kind: EventClosed, Group: group, Cause: cause})
	}
}

// sendClose removes the mirror of label at site, unless the group is back at that site by the time of a transmission.
func (t *Table) sendClose(now mesh.Time, site mesh.SiteID, label mesh.GroupLabel) {
	isObsolete := func() bool { return t.groups[label] != nil && t.groups[label].Site() == site }
	t.outbox.enqueueChange(now, site, &notice{kind: wire.RecordClose, label: label, isObsolete: isObsolete}, mesh.Routine)
}
