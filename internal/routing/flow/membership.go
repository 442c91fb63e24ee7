package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The flows of a group agree on their service and on whether they may have a second path. If that changes for all of them,
// the group follows. If it changes for some, each of those splits off into a group of its own, and keeps its paths and dwell time.

// updateEligibility sets mayHaveSecondPath. A flow that was too fast must slow to half the limit, so that a rate near it causes no churn.
func (f *Flow) updateEligibility() {
	limit := mesh.MaxCopiedRate
	if f.group != nil && f.isTooFastToCopy {
		limit /= 2
	}
	f.countEligibility(-1)
	f.isTooFastToCopy = f.Rate() > limit
	f.mayHaveSecondPath = f.supportsSecondPath && !f.isTooFastToCopy
	f.countEligibility(1)
}

// countEligibility adds f to the count of its group, or subtracts it if sign is -1.
func (f *Flow) countEligibility(sign int) {
	if f.mayHaveSecondPath && f.group != nil {
		f.group.eligibleCount += sign
	}
}

// SetSecondPathSupport sets Request.SupportsSecondPath of the owned flow with id, if there is one, for the data plane that has claimed it.
func (t *Table) SetSecondPathSupport(now mesh.Time, id ID, isSupported bool) {
	if flow := t.Find(id); flow != nil {
		flow.supportsSecondPath = isSupported
		t.reviewEligibility(now, flow)
	}
}

// reviewEligibility must follow a change of the rate or the data plane of an owned flow. A new data
// plane usually claims the other flows of the group too, so only the sweep splits a flow off for that.
func (t *Table) reviewEligibility(now mesh.Time, flow *Flow) {
	if flow.updateEligibility(); flow.group != nil && !t.followEligibility(now, flow) && flow.isTooFastToCopy && flow.group.Second.Exists() {
		t.groups.SplitMember(now, flow.member)
	}
}

// followEligibility gives the group of flow the eligibility on which its members agree, and reports whether it is that of flow.
func (t *Table) followEligibility(now mesh.Time, flow *Flow) bool {
	group := flow.group
	if isUnanimous := group.eligibleCount == 0 || group.eligibleCount == group.CountMembers(); isUnanimous &&
		flow.mayHaveSecondPath != group.MayHaveSecondPath() {
		t.setSelected(now, group, false)
		t.groups.SetSecondPathSupport(group.Group, flow.mayHaveSecondPath)
		t.updateSelection(now, group)
	}
	return flow.mayHaveSecondPath == group.MayHaveSecondPath()
}

// reviewMembership makes the group of an owned flow fit it, or splits the flow off.
func (t *Table) reviewMembership(now mesh.Time, flow *Flow) {
	group := flow.group
	if group == nil {
		return
	}
	service := t.findFlowService(flow)
	if service != group.Service && group.CountMembers() == 1 {
		t.setService(now, group, service)
	}
	isEligibilityMoot := group.Policy.Redundancy == policy.RedundancyNone && !group.Second.Exists()
	if !t.followEligibility(now, flow) && !isEligibilityMoot || service != group.Service {
		t.groups.SplitMember(now, flow.member)
	}
}
