package groundtruth

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// VersionRange is the configuration versions from First to Last, inclusive.
type VersionRange struct {
	First, Last uint64
}

// policyRevision is a content that a policy may have in some versions, from requestTime on.
type policyRevision struct {
	VersionRange
	requestTime time.Duration
	policy      *policy.Policy
}

// ListPolicyRevisions returns the contents that the named policy may have had in versions, before endTime. Only the fields that
// permit, order or refuse paths follow the edits. An edit whose outcome is unknown has no known version, so it may be in any.
func (m *Model) ListPolicyRevisions(name string, versions VersionRange, endTime time.Duration) []*policy.Policy {
	var policies []*policy.Policy
	for _, revision := range m.policyRevisions[name] {
		if revision.First <= versions.Last && revision.Last >= versions.First && (revision.requestTime < endTime || policies == nil) {
			policies = append(policies, revision.policy)
		}
	}
	return policies
}

func (m *Model) buildPolicyRevisions() error {
	m.policyRevisions = map[string][]policyRevision{}
	for _, first := range m.initialPolicies.All() {
		m.policyRevisions[first.Name] = []policyRevision{{VersionRange{Last: math.MaxUint64}, -scenario.Forever, first}}
	}
	edits := slices.DeleteFunc(m.History.ListEdits(), func(edit history.SiteEdit) bool { return edit.Outcome == history.EditRefused })
	getSortKey := func(edit history.SiteEdit) uint64 {
		if edit.Outcome == history.EditUnknown {
			return math.MaxUint64
		}
		return edit.Version
	}
	slices.SortStableFunc(edits, func(a, b history.SiteEdit) int {
		return cmp.Or(cmp.Compare(getSortKey(a), getSortKey(b)), cmp.Compare(a.RequestTime, b.RequestTime))
	})
	for _, edit := range edits {
		patch := m.History.Scenario.Events[edit.Event].Edit.Policy
		patch.Priority, patch.Cost, patch.SLA = nil, "", nil
		name := m.initialPolicies.ByName(patch.Name).Name
		revisions, err := appendRevisions(m.policyRevisions[name], edit.Edit, patch)
		if err != nil {
			return fmt.Errorf("apply edit %q: %w", edit.ID, err)
		}
		m.policyRevisions[name] = revisions
	}
	return nil
}

// appendRevisions applies patch to the last of revisions if edit was acknowledged, and otherwise to each of them.
func appendRevisions(revisions []policyRevision, edit *history.Edit, patch policy.Spec) ([]policyRevision, error) {
	isAcknowledged, firstIndex := edit.Outcome == history.EditAcknowledged, 0
	if isAcknowledged {
		firstIndex = len(revisions) - 1
	}
	for _, revision := range revisions[firstIndex:] {
		spec := mergeRoutingFields(revision.policy.Spec(), patch)
		if slices.ContainsFunc(revisions[firstIndex:], func(other policyRevision) bool {
			return other.VersionRange == revision.VersionRange && reflect.DeepEqual(other.policy.Spec(), spec)
		}) {
			continue
		}
		next, err := policy.Compile(revision.policy.ID, spec)
		switch {
		case err != nil && isAcknowledged:
			return nil, err
		case err != nil:
			continue // The replicas refuse such an edit.
		case isAcknowledged:
			revisions[firstIndex].Last, revision.First = edit.Version-1, edit.Version
		}
		revisions = append(revisions, policyRevision{revision.VersionRange, max(revision.requestTime, edit.RequestTime), next})
	}
	return revisions, nil
}
