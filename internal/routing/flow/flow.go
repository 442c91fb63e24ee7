package flow

import (
	"iter"
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

type flowState uint8

const (
	statePending flowState = iota // owned, without a decision
	statePlaced                   // owned, in a Group
	stateClosed                   // was owned; the peer's queue holds it until the close is acknowledged
	stateInbound
	stateUnbound // was inbound
)

type flowFlags uint16

const (
	flagProvisional     flowFlags = 1 << iota
	flagInRoutineQueue            // the peer's routine queue has a current entry
	flagInUrgentQueue             // the peer's urgent queue has a current entry
	flagPeerMayKnow               // the peer may hold a binding, so a close must be sent
	flagPeerHasTuple              // the peer acknowledged a record with the tuple
	flagPeerHasPath               // the peer acknowledged the current decision
	flagPeerHasOffer              // the peer acknowledged the current offer
	flagRateChanged               // the rate changed after an unacknowledged record was sent
	flagRestoring                 // inbound only: the restarted owner has not acknowledged the restore record
	flagMoveUnconfirmed           // inbound only: the last move may not have taken effect at the owner
	flagLogHasRecord              // the log has its logUnbound entry
	flagLogHasTuple               // the log has its logForeignTuple entry
	flagSuspended                 // see suspension.go

	// ownerFlags do not describe what a peer knows.
	ownerFlags = flagProvisional | flagLogHasRecord | flagLogHasTuple | flagSuspended
)

// Values of an owned flow's sequence field, besides a message's sequence number.
const (
	sequenceUnsent       = 0
	sequenceAcknowledged = math.MaxUint64
)

// Flow is an owned flow or an inbound binding. It fits the allocator's size class of 128 bytes.
type Flow struct {
	id           ID
	group        *Group      // nil unless statePlaced
	tuple        *tupleEntry // nil if the flow has no tuple
	rate         units.Rate
	decisionTime mesh.Time // the time of the request while statePending
	dwellEnd     mesh.Time
	version      uint64
	// sequence is, for an owned flow, that of the first message that carried its current
	// state and, for an inbound binding, that of the last message applied.
	sequence     uint64
	path         mesh.Path
	secondPath   mesh.Path
	policy       policy.ID
	service      mesh.ServiceID
	client       ClientID
	expirySecond uint32 // the clock reading in seconds at which the flow expires; 0 means never
	leaseSecond  uint32 // the end of the last lease of a unary call; no stream makes the flow expire before it
	slot         int32  // index in Table.slots
	setIndex     int32  // index in Group.flows or peer.inbound
	flags        flowFlags
	siteEpoch    uint8 // the number of moves to another site, modulo 256
	state        flowState
	reason       mesh.Reason
	activity     Activity

	hasClientLease     bool // the lease is no Lease.IsIdleTimeout, nor that of an unclaimed restoration
	isLongLived        bool // see Lease
	isCopyingPaused    bool
	supportsSecondPath bool // see Request
	mayHaveSecondPath  bool // see updateEligibility
	isTooFastToCopy    bool // likewise
}

// DwellEnd returns the earliest time of a move without a path failure. It is 0 before
// the first move, and mesh.Never while the last move of an owned flow is unacknowledged.
func (f *Flow) DwellEnd() mesh.Time { return f.dwellEnd }

// HasClientLease reports whether a client of the Flow API controls the owned flow.
func (f *Flow) HasClientLease() bool { return f.hasClientLease }

// ID returns the flow's ID.
func (f *Flow) ID() ID { return f.id }

// Rate returns the flow's rate in each direction.
func (f *Flow) Rate() units.Rate { return f.rate }

// Group returns the flow's group, or nil if the flow is pending, closed or inbound.
func (f *Flow) Group() *Group { return f.group }

// Info returns a copy of the flow's state.
func (f *Flow) Info() (info Info) {
	f.fillInfo(&info)
	return info
}

// fillInfo sets the fields of info, which must be zero but for its measurement age.
func (f *Flow) fillInfo(info *Info) {
	info.ID, info.Inbound, info.Client, info.Rate = f.id, f.state >= stateInbound, f.client, f.rate
	info.Policy, info.Service, info.IsSuspended = f.policy, f.service, f.hasFlag(flagSuspended)
	if f.group != nil {
		info.Policy, info.Service = f.group.Policy.ID, f.group.Destination.Service
	}
	if f.tuple != nil && !f.tuple.isUnverified {
		info.Tuple = f.tuple.key
	}
	measurementAge := info.Decision.MeasurementAge
	info.Decision = f.getDecision()
	info.Decision.MeasurementAge = measurementAge
}

func (f *Flow) getDecision() Decision {
	return Decision{
		Decision: mesh.Decision{Path: f.path, Second: f.getSecondPath(), Reason: f.reason},
		Version:  f.version, Provisional: f.hasFlag(flagProvisional), Time: f.decisionTime,
	}
}

// hasFlag reports whether any bit of flags is set.
func (f *Flow) hasFlag(flags flowFlags) bool { return f.flags&flags != 0 }

func (f *Flow) setDecision(decision *Decision) {
	if f.state == statePlaced && decision.Path != f.path {
		f.flags &^= flagSuspended
	}
	f.path, f.reason, f.version, f.decisionTime = decision.Path, decision.Reason, decision.Version, decision.Time
	f.secondPath, f.isCopyingPaused = decision.Second.Path, decision.Second.IsPaused
	f.flags &^= flagProvisional
	if decision.Provisional {
		f.flags |= flagProvisional
	}
}

// flowSet is a set with O(1) removal and a deterministic order. A flow is in at most one.
type flowSet []*Flow

func (s *flowSet) add(flow *Flow) {
	flow.setIndex = int32(len(*s))
	*s = append(*s, flow)
}

func (s *flowSet) remove(flow *Flow) {
	flows, lastIndex := *s, len(*s)-1
	flows[lastIndex].setIndex = flow.setIndex
	flows[flow.setIndex], flows[lastIndex] = flows[lastIndex], nil
	*s = flows[:lastIndex]
}

// all iterates in descending index order, so the current flow may be removed.
func (s *flowSet) all() iter.Seq[*Flow] {
	return func(yield func(*Flow) bool) {
		for index := len(*s) - 1; index >= 0; index = min(index, len(*s)) - 1 {
			if !yield((*s)[index]) {
				return
			}
		}
	}
}

// slotArray gives every flow an index that is stable for its lifetime, for scans that span wake-ups.
type slotArray struct {
	flows     []*Flow
	freeSlots []int32
}

func (a *slotArray) add(flow *Flow) {
	if lastIndex := len(a.freeSlots) - 1; lastIndex >= 0 {
		flow.slot, a.freeSlots = a.freeSlots[lastIndex], a.freeSlots[:lastIndex]
		a.flows[flow.slot] = flow
		return
	}
	flow.slot = int32(len(a.flows))
	a.flows = append(a.flows, flow)
}

func (a *slotArray) remove(flow *Flow) {
	a.flows[flow.slot] = nil
	a.freeSlots = append(a.freeSlots, flow.slot)
}
