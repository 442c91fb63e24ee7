package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
)

var pathlessReasons = []mesh.Reason{mesh.ReasonPending, mesh.ReasonUnreachable, mesh.ReasonShed, mesh.ReasonDenied}

// Flow is an owned or an inbound flow.
type Flow struct {
	id      ID
	tuple   TupleKey
	rate    units.Rate        // of a flow without a member
	pending *pendingOpen      // nil unless it awaits a decision
	member  *pathgroup.Member // nil unless it has a path, and for the forwarder's flows
	group   *Group            // nil unless it has a path
	// route is that of the group at the flow's last event, so that Info agrees with the events. It is nil until the flow has a path.
	route        *pathgroup.Route
	decisionTime mesh.Time // the time of the request while it is pending
	version      uint64

	client       ClientID
	expirySecond uint32 // the clock reading in seconds at which the flow expires; 0 means never
	leaseSecond  uint32 // the end of the last lease of a unary call; no stream makes the flow expire before it
	slot         int32  // index in Table.slots

	activity           Activity
	isRemoteInitiator  bool
	isUnreported       bool // it has been restored, and its EventRestored is still to come
	followsRoute       bool // see Request
	supportsSecondPath bool // likewise
	mayHaveSecondPath  bool // see updateEligibility
	isTooFastToCopy    bool // likewise
}

// getFlow returns nil if member is nil, or is about to be denied.
func getFlow(member *pathgroup.Member) (flow *Flow) {
	if member != nil {
		flow, _ = member.Attachment.(*Flow)
	}
	return flow
}

// ID returns the flow's ID.
func (f *Flow) ID() ID { return f.id }

// Rate returns the flow's rate in each direction.
func (f *Flow) Rate() units.Rate {
	if f.member != nil {
		return f.member.Rate
	}
	return f.rate
}

// Group returns the flow's group, or nil if the flow is pending, closed or inbound.
func (f *Flow) Group() *Group {
	if f.isInbound() {
		return nil
	}
	return f.group
}

// DwellEnd returns the earliest time of an owned flow's move without a path failure. It is 0 before
// the first move, and mesh.Never while the last move is unacknowledged.
func (f *Flow) DwellEnd() mesh.Time {
	if f.Group() == nil {
		return 0
	}
	return f.group.DwellEnd()
}

func (f *Flow) isInbound() bool { return f.route != nil && !f.route.IsOwned }

func (f *Flow) getPolicyID() policy.ID {
	if f.pending != nil {
		return f.pending.key.class.Policy
	}
	return f.route.PolicyID()
}

// Info returns a copy of the flow's state.
func (f *Flow) Info() (info Info) {
	f.fillInfo(&info)
	return info
}

func (f *Flow) fillInfo(info *Info) {
	info.ID, info.Tuple, info.Client, info.Rate, info.Decision.Time = f.id, f.tuple, f.client, f.Rate(), f.decisionTime
	if f.pending != nil {
		class := &f.pending.key.class
		info.Segment, info.Policy, info.Service = class.Segment, class.Policy, class.Destination.Service
		return
	}
	route := f.route
	if route == nil {
		return
	}
	info.Inbound, info.IsSuspended = !route.IsOwned, route.IsSuspended
	info.Segment, info.Policy, info.Service = route.Segment, route.PolicyID(), route.Service
	if group := f.Group(); group != nil {
		info.Policy, info.Service = group.Policy.ID, group.Destination.Service
	}
	info.Decision.Decision = mesh.Decision{Path: route.Paths.Primary, Second: route.Paths.Second, Reason: route.Reason}
	if slices.Contains(pathlessReasons, route.Reason) { // Packets show no reason, and a remote site may send any.
		info.Decision.Reason = mesh.ReasonBestEffort
	}
	info.Decision.Version, info.Decision.Provisional = f.version, route.IsProvisional
}

// slotArray gives every flow an index that is stable for its lifetime, for scans that span wake-ups.
type slotArray struct {
	flows     []*Flow
	freeSlots []int32
}

func (a *slotArray) addFlow(flow *Flow) {
	if lastIndex := len(a.freeSlots) - 1; lastIndex >= 0 {
		flow.slot, a.freeSlots = a.freeSlots[lastIndex], a.freeSlots[:lastIndex]
		a.flows[flow.slot] = flow
		return
	}
	flow.slot = int32(len(a.flows))
	a.flows = append(a.flows, flow)
}

func (a *slotArray) removeFlow(flow *Flow) {
	a.flows[flow.slot] = nil
	a.freeSlots = append(a.freeSlots, flow.slot)
}

// scanFlows is Table.Scan without the forwarder's flows.
func (a *slotArray) scanFlows(cursor int, visit func(*Flow) bool) int {
	for end := min(cursor+workLimit, len(a.flows)); cursor < end; {
		flow := a.flows[cursor]
		cursor++
		if flow != nil && !visit(flow) {
			break
		}
	}
	if cursor >= len(a.flows) {
		return 0
	}
	return cursor
}
