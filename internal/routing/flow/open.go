package flow

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

// Errors that the table's methods wrap.
var (
	ErrNotFound       = errors.New("flow not found")
	ErrTableFull      = errors.New("flow table is full")
	ErrInvalidRequest = errors.New("invalid flow request")
)

// Classifier returns the destination and the policy of a request under active. The destination is zero if active has none.
type Classifier func(active *rib.Table) (mesh.Destination, *policy.Policy)

// Request describes a flow to open.
type Request struct {
	Segment     mesh.SegmentID
	Destination mesh.Destination
	Policy      *policy.Policy // of the active configuration
	Rate        units.Rate
	Tuple       policy.FiveTuple // optional; its source is at the local site
	Lease       Lease
	// Urgency is that of the flow's record. Urgent makes it reach the remote site with the flow's first packet.
	Urgency mesh.Urgency
	// SupportsSecondPath means that the flow's data plane can send and receive copies.
	SupportsSecondPath bool
	// FollowsRoute means that Destination is that of the address of Tuple. The flow can then fail over to a site that later shares its prefix.
	FollowsRoute bool
	// Classify is optional. It replaces Destination and Policy if another version applies while the flow is pending.
	Classify Classifier
}

// GetKey returns the key of the request's tuple in its segment.
func (r *Request) GetKey() TupleKey { return NewTupleKey(r.Tuple).InSegment(r.Segment) }

// Open adds a flow and returns its state. If the decision's reason is ReasonPending, an
// EventDecided or EventClosed follows. A refused flow is not in the table. If the tuple is
// already open, Open returns that flow, which may be inbound, and renews it if it is owned.
func (t *Table) Open(now mesh.Time, request Request) (Info, error) {
	if err := t.validateRequest(&request); err != nil {
		return Info{}, err
	}
	tuple := request.GetKey()
	var existing *Flow
	if !tuple.IsZero() {
		existing = t.FindByKey(tuple)
	}
	if existing != nil && (existing.isInbound() || existing.member != nil || existing.pending != nil) {
		t.reopenFlow(now, existing, &request)
		return existing.Info(), nil
	}
	if ownedCount, _ := t.groups.CountMembers(); ownedCount+t.PendingCount() >= t.options.MaxFlows {
		return Info{}, fmt.Errorf("%w: the limit is %d owned flows", ErrTableFull, t.options.MaxFlows)
	}
	flow := &Flow{id: t.allocateID(), tuple: tuple, rate: request.Rate, decisionTime: now, supportsSecondPath: request.SupportsSecondPath}
	flow.followsRoute = request.FollowsRoute
	flow.updateEligibility()
	t.setLease(now, flow, request.Lease)
	t.slots.addFlow(flow)
	class := pathgroup.Class{Segment: request.Segment, Destination: request.Destination, Policy: request.Policy.ID}
	t.pending.opening = pendingOpen{key: pendingKey{class: class, urgency: request.Urgency}, classify: request.Classify}
	flow.pending = &t.pending.opening
	if existing != nil { // The client takes over a connection of the forwarder, which keeps its paths.
		return t.completeOpen(now, flow, existing.group.Group, Event{Kind: EventOpened}, 0), nil
	}
	if t.startQuery(now, flow); flow.pending.isQuerying {
		t.pending.hasBacklog, t.deadline = true, now
	} else if info, isDecided := t.decideFlow(now, flow, EventOpened); isDecided {
		return info, nil
	}
	flow.pending = new(t.pending.opening)
	t.pending.addFlow(flow)
	return flow.Info(), nil
}

func (t *Table) allocateID() ID { return ID(t.groups.AllocateMemberID()) }

func (t *Table) validateRequest(request *Request) error {
	switch destination := request.Destination; {
	case destination.Site == t.options.Site, destination == t.config.GetSiteDestination(t.options.Site):
		return fmt.Errorf("%w: the destination is the local site", ErrInvalidRequest)
	case !t.hasDestination(destination):
		return fmt.Errorf("%w: configuration version %d has no destination %+v", ErrInvalidRequest, t.config.Version, destination)
	}
	return validateRate(request.Rate)
}

func validateRate(rate units.Rate) error {
	if rate < 0 || rate > MaxRate {
		return fmt.Errorf("%w: rate %d bit/s exceeds the maximum of %v", ErrInvalidRequest, uint64(rate), MaxRate)
	}
	return nil
}

func (t *Table) hasDestination(destination mesh.Destination) bool {
	if destination.Service != 0 {
		return destination.Site == 0 && t.config.Service(destination.Service) != nil
	}
	return t.config.Site(destination.Site) != nil
}

func (t *Table) reopenFlow(now mesh.Time, flow *Flow, request *Request) {
	if flow.isInbound() {
		return
	}
	t.setLease(now, flow, request.Lease)
	if request.SupportsSecondPath || request.Lease.Client != 0 { // A unary call does not replace the flow's data plane.
		flow.supportsSecondPath = request.SupportsSecondPath
	}
	t.setOwnedRate(now, flow, cmp.Or(request.Rate, flow.Rate()))
}

// decideFlow places or refuses a pending flow, unless it has to wait. It then emits an event of kind, and returns its Info.
func (t *Table) decideFlow(now mesh.Time, flow *Flow, kind EventKind) (info Info, isDecided bool) {
	open := flow.pending
	if denial := t.findActiveDenial(flow); denial != nil {
		open.key.class.Policy = denial.ID
		return t.refuseFlow(now, flow, mesh.Decision{Reason: mesh.ReasonDenied}, kind), true
	}
	class := open.key.class
	class.MayHaveSecondPath = flow.mayHaveSecondPath
	if holder := open.key.holder; holder != nil && !holder.IsClosed() { // A site that returns a later epoch of the group takes it over.
		class.FormerSite = holder.Site()
	}
	decision := t.selectPlacement(now, class, flow.decisionTime, t.updateLiveTime(now, open.key.holder))
	if open.isQuerying && t.awaitsAnswer(now, flow, decision) {
		return Info{}, false
	}
	if open.key.holder != nil {
		if isConfirmed, mustWait := t.confirmHolder(now, open.key.holder); isConfirmed {
			open.key.urgency = mesh.Urgent
			return t.completeOpen(now, flow, open.key.holder.Group, Event{Kind: kind, IsRestored: true}, t.getRoundTripAge(now, open.key.holder)), true
		} else if mustWait {
			return Info{}, false
		}
	}
	if decision.Reason == mesh.ReasonPending {
		return Info{}, false
	}
	placement := pathgroup.Placement{Decision: decision, Urgency: open.key.urgency, IsForMember: true, MayBeMove: open.mayBeHeld}
	group, decision := t.openGroup(now, class, placement)
	if group == nil {
		return t.refuseFlow(now, flow, decision, kind), true
	}
	return t.completeOpen(now, flow, group, Event{Kind: kind}, decision.MeasurementAge), true
}

// completeOpen makes a pending flow a member of group, and emits event for it.
func (t *Table) completeOpen(now mesh.Time, flow *Flow, group *pathgroup.Group, event Event, measurementAge time.Duration) Info {
	urgency := flow.pending.key.urgency
	t.endPending(now, flow)
	description := pathgroup.Member{ID: pathgroup.MemberID(flow.id), Key: mesh.ConnectionKey(flow.tuple), Rate: flow.rate, Attachment: flow}
	if _, err := t.groups.AddMember(now, group, description, urgency); err != nil {
		panic(fmt.Sprintf("add flow %d, which Open has counted: %v", flow.id, err))
	}
	event.Time = now
	flow.fillInfo(&event.Info)
	event.Decision.MeasurementAge = measurementAge
	t.options.OnEvent(event)
	t.reviewEligibility(now, flow)
	return event.Info
}

// refuseFlow removes a pending flow, and emits an event of kind with decision.
func (t *Table) refuseFlow(now mesh.Time, flow *Flow, decision mesh.Decision, kind EventKind) Info {
	event := Event{Kind: kind, Time: now, Info: flow.Info()}
	event.Decision = t.stampDecision(now, decision)
	t.endPending(now, flow)
	t.slots.removeFlow(flow)
	t.options.OnEvent(event)
	return event.Info
}

func (t *Table) stampDecision(now mesh.Time, decision mesh.Decision) Decision {
	return Decision{Decision: decision, Version: t.config.Version, Provisional: t.isProvisional, Time: now}
}

// SetRate changes the rate of an owned flow.
func (t *Table) SetRate(now mesh.Time, id ID, rate units.Rate) error {
	if err := validateRate(rate); err != nil {
		return err
	}
	flow, err := t.getOwnedFlow(id)
	if err == nil {
		t.setOwnedRate(now, flow, rate)
	}
	return err
}

func (t *Table) setOwnedRate(now mesh.Time, flow *Flow, rate units.Rate) {
	if flow.rate = rate; flow.member != nil {
		t.groups.SetMemberRate(now, flow.member, rate)
	}
	t.reviewEligibility(now, flow)
}

// Close ends an owned flow.
func (t *Table) Close(now mesh.Time, id ID) error {
	flow, err := t.getOwnedFlow(id)
	if err == nil {
		t.closeFlow(now, flow, Event{Cause: CauseClosed})
	}
	return err
}

func (t *Table) getOwnedFlow(id ID) (*Flow, error) {
	if flow := t.Find(id); flow != nil {
		return flow, nil
	}
	return nil, fmt.Errorf("%w: this gateway owns no flow with ID %d", ErrNotFound, id)
}

// closeFlow ends an owned flow, or denies an inbound one. It emits event, of which it sets the kind.
func (t *Table) closeFlow(now mesh.Time, flow *Flow, event Event) {
	if member := flow.member; member != nil {
		t.endFlow(now, flow, event)
		t.groups.RemoveMember(now, member, pathgroup.CauseClosed)
		return
	}
	event.Kind, event.Time, event.Info = EventClosed, now, flow.Info()
	t.endPending(now, flow)
	t.slots.removeFlow(flow)
	t.options.OnEvent(event)
}

// resolveOwnership ends the owned flow with the tuple of inbound if it must yield.
func (t *Table) resolveOwnership(now mesh.Time, inbound *Flow) {
	if owned := t.findOpenFlow(inbound.tuple); inbound.member != nil && owned != nil && !owned.isInbound() && t.mustYield(owned, inbound) {
		t.closeFlow(now, owned, Event{Cause: CauseSuperseded, Successor: inbound.id})
	}
}

// mustYield reports whether inbound supersedes owned, which has the same tuple. A flow without a path always yields. One that has
// moved, as from another site, is the older and stays. Otherwise the opens were simultaneous, and the lower site ID owns the flow.
func (t *Table) mustYield(owned, inbound *Flow) bool {
	switch site := inbound.group.Site(); {
	case owned.pending != nil || owned.group.Site() != site:
		return owned.pending != nil
	case (owned.group.Epoch == 0) != (inbound.group.Epoch == 0):
		return owned.group.Epoch == 0
	default:
		return site < t.options.Site
	}
}
