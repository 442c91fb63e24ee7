package pathgroup

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A site that restarts gets its groups back from their mirrors. After a reboot it adopts them under their labels, so the remote
// site's packets find them, and a flow whose local host is silent has an owner again that can move it.

// maxAdoptedGroups bounds the groups that one site can return to a process, because the selector reviews each.
const maxAdoptedGroups = 16384

// adoptGroup handles a wire.RecordReturn.
func (t *Table) adoptGroup(now mesh.Time, record *wire.GroupRecord) {
	group, state := t.groups[record.Label], &record.State
	site := state.Paths.Primary.Site
	switch {
	case group == nil && t.getSiteState(site).adoptedCount < min(maxAdoptedGroups, siteShareFactor*(t.options.MaxGroups-len(t.groups))):
		// The last move may have been just now, so the dwell time starts again.
		adopted := &Group{class: newClass(state, state.Paths.Second.Exists()), dwellEnd: mesh.Never, isAdopted: true}
		t.createGroup(now, record.Label, adopted, state, mesh.Urgent)
		t.getSiteState(site).adoptedCount++
		t.adoptionDoubtEnd = now.Add(OrphanTimeout)
		t.getSiteState(site).doubtEnd = t.adoptionDoubtEnd
		t.emitEvent(now, Event{Kind: EventRestored, Group: adopted})
		t.reviewSuspension(now, adopted)
	case group == nil:
		t.sendClose(now, site, record.Label)
	case group.isAdopted && state.Epoch.IsAfter(group.Epoch) && (site == group.Site() || t.options.IsServiceSite(group.Service, site)):
		// A site that the group had left has returned it first, or a packet of the previous process was applied late.
		group.dwellEnd = mesh.Never
		t.commitDecision(now, group, state.GroupDecision, EventChanged)
	case site != group.Site():
		t.sendClose(now, site, record.Label)
	case state.Epoch.IsAfter(group.Epoch) && group.parent == nil:
		// The mirror belongs to a forgotten group with the same label, or has missed half of all epochs. A later epoch replaces it.
		decision := group.GroupDecision
		decision.Epoch = state.Epoch + 1
		t.commitDecision(now, group, decision, EventChanged)
	}
}

// TestPaths probes each path of an owned group that has no round trip for P3, and then returns ErrNoRoundTrip.
func (t *Table) TestPaths(now mesh.Time, group *Group) error {
	return t.checkAddedPaths(now, slices.Collect(group.Paths.ListFlowPaths()), true)
}

// ConfirmAdoption makes the paths of an adopted group a decision of the active version, if that keeps P2 and P3.
// A site that returns a later epoch of the group then no longer takes it over. The errors are those of MoveGroup.
func (t *Table) ConfirmAdoption(now mesh.Time, group *Group) error {
	if group.isClosed {
		return ErrInvalidMove
	}
	for path := range group.Paths.ListFlowPaths() {
		if !t.permitsPath(group, path) {
			return ErrNotPermitted
		}
	}
	err := t.TestPaths(now, group)
	if err == nil && group.isAdopted {
		group.isAdopted = false
		t.storeGroup(group)
	}
	return err
}

func newClass(state *wire.GroupState, mayHaveSecondPath bool) Class {
	class := Class{Segment: state.Segment, Policy: policy.ID(state.Policy), MayHaveSecondPath: mayHaveSecondPath}
	if class.Destination.Service = state.Service; state.Service == 0 {
		class.Destination.Site = state.Paths.Primary.Site
	}
	return class
}

// SetSecondPathSupport sets Class.MayHaveSecondPath of an owned group, for a data plane that has claimed its flows or a rate that has changed.
func (t *Table) SetSecondPathSupport(group *Group, isSupported bool) {
	if group.class.MayHaveSecondPath != isSupported {
		t.endJoins(group)
		group.class.MayHaveSecondPath = isSupported
		t.storeGroup(group)
	}
}
