package pathgroup

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// joinMargin is how long before its evidence expires a group stops taking flows. It covers a first packet's time in the forwarder.
const joinMargin = 50 * time.Millisecond

// Placement is the selector's decision for the new flows of a class. The selector has made it at the present time under the active version.
type Placement struct {
	mesh.Decision
	// RateCap is the rate at which the group stops taking flows, so that no move shifts more load at once. 0 means no limit.
	RateCap units.Rate
	// Urgency is that of a new group's record. Urgent makes it reach the remote site with the first packet.
	Urgency mesh.Urgency
	// IsForMember means that the decision applies to one member only, so that no flow of the data plane joins by it.
	IsForMember bool
	// MayBeMove means that a silent site may hold the flows on other paths, so their dwell time starts now.
	MayBeMove bool
}

// placementKey is what two placements must have in common to share a group.
type placementKey struct {
	class         Class
	primary       mesh.Path
	second        mesh.SecondPath
	reason        mesh.Reason
	isProvisional bool
	mayBeMove     bool
}

func (g *Group) getPlacementKey() placementKey {
	return placementKey{g.class, g.Paths.Primary, g.Paths.Second, g.Reason, g.IsProvisional, g.mayBeMove}
}

// OpenGroup returns the group for the flows that have waited for placement, which must have a path. It reuses a group that has
// those paths and has never moved, also one of an earlier version.
// Until the evidence expires, Directory.JoinGroup gives that group to further flows of class.
func (t *Table) OpenGroup(now mesh.Time, class Class, placement Placement) (*Group, error) {
	key := placementKey{class, placement.Path, placement.Second, placement.Reason, t.isProvisional, placement.MayBeMove}
	group := t.reusableGroups[key]
	if group == nil {
		if len(t.groups) >= t.options.MaxGroups {
			return nil, fmt.Errorf("%w: the limit is %d owned groups", ErrTableFull, t.options.MaxGroups)
		}
		state := wire.GroupState{Segment: class.Segment, Service: class.Destination.Service, Policy: uint32(class.Policy)}
		state.GroupDecision = t.describeDecision(placement.Reason, mesh.PathSet{Primary: placement.Path, Second: placement.Second})
		group = t.createGroup(now, t.allocateLabel(), &Group{class: class, mayBeMove: placement.MayBeMove}, &state, placement.Urgency)
		t.reusableGroups[key] = group
		t.emitEvent(now, Event{Kind: EventOpened, Group: group})
	}
	group.rateCap, group.activityTime = placement.RateCap, now
	if placement.MayBeMove {
		group.dwellEnd = mesh.Never
		t.resendEpoch(now, group)
	}
	if !placement.IsForMember {
		t.allowJoins(now, group, placement.MeasurementAge)
	}
	return group, nil
}

func (t *Table) allowJoins(now mesh.Time, group *Group, measurementAge time.Duration) {
	expiryTime := now.Add(mesh.MaxMeasurementAge - measurementAge)
	for path := range group.Paths.ListFlowPaths() {
		expiryTime = min(expiryTime, t.options.Prober.GetEvidence(now, path).RoundTripTime.Add(mesh.MaxRoundTripAge))
	}
	t.directory.allowJoins(group.class, openGroup{handle: group.Handle, version: t.options.Config.Version, expiryTime: expiryTime.Add(-joinMargin)})
	group.isJoinable = true
}

// SuspendJoins makes new flows of the class of an owned group wait for the next OpenGroup. It is for a suspicion or a breach of its paths.
func (t *Table) SuspendJoins(group *Group) {
	if group.isJoinable {
		group.isJoinable = false
		t.directory.suspendJoins(group.class, group.Handle)
	}
}

// SuspendAllJoins is SuspendJoins for every group. It is for a drain, a withdrawal or a resumption from a pause.
func (t *Table) SuspendAllJoins() { t.directory.suspendAllJoins() }

// endJoins closes an owned group to new flows for good. It must precede any change of the group's placementKey.
func (t *Table) endJoins(group *Group) {
	if key := group.getPlacementKey(); t.reusableGroups[key] == group {
		delete(t.reusableGroups, key)
	}
	t.SuspendJoins(group)
}
