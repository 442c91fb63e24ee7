package groundtruth

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
)

// GetPolicy returns the named policy as of instant, and when it next changes. An edit counts from its reply,
// if it was acknowledged or is in the final configuration, whichever version a gateway has applied.
func (m *Model) GetPolicy(name string, instant time.Duration) (*policy.Policy, time.Duration) {
	versions := m.policies[name]
	current, period := versions.get(instant)
	return current, period.End
}

// IsValidEdit reports whether edit leaves its policy valid. The replicas refuse any other.
func (m *Model) IsValidEdit(edit *history.Edit) bool {
	patch := m.History.Scenario.Events[edit.Event].Edit.Policy
	current, _ := m.GetPolicy(m.initialPolicies.ByName(patch.Name).Name, edit.RequestTime)
	_, err := policy.Compile(current.ID, mergeRoutingFields(current.Spec(), patch))
	return err == nil
}

func buildPolicyTimelines(h *history.History, set *policy.Set) (map[string]timeline[*policy.Policy], error) {
	timelines := map[string]timeline[*policy.Policy]{}
	for _, initial := range set.All() {
		timelines[initial.Name] = newTimeline(initial)
	}
	finalConfig := h.FindFinalConfig()
	for _, edit := range h.ListEdits() {
		if edit.Outcome != history.EditAcknowledged && !slices.Contains(finalConfig.Labels, edit.ID) {
			continue
		}
		patch := h.Scenario.Events[edit.Event].Edit.Policy
		name := set.ByName(patch.Name).Name // the letter case of patch.Name may differ
		versions := timelines[name]
		current, _ := versions.get(edit.ReplyTime)
		spec := mergeRoutingFields(current.Spec(), patch)
		if reflect.DeepEqual(spec, current.Spec()) {
			continue
		}
		next, err := policy.Compile(current.ID, spec)
		if err != nil {
			return nil, fmt.Errorf("apply committed edit %q: %w", edit.ID, err)
		}
		versions.set(edit.ReplyTime, next)
		timelines[name] = versions
	}
	return timelines, nil
}

// mergeRoutingFields returns spec with the fields of patch that affect the judgment of a path.
// It is independent of the gateways' merge, so that an error there does not also change the ground truth.
func mergeRoutingFields(spec, patch policy.Spec) policy.Spec {
	spec.Priority = cmp.Or(patch.Priority, spec.Priority)
	spec.Cost = cmp.Or(patch.Cost, spec.Cost)
	spec.AllowRelay = cmp.Or(patch.AllowRelay, spec.AllowRelay)
	spec.AllowShed = cmp.Or(patch.AllowShed, spec.AllowShed)
	spec.Action = cmp.Or(patch.Action, spec.Action)
	if len(patch.Transports) > 0 {
		spec.Transports = patch.Transports
	}
	if len(patch.DefaultPath) > 0 {
		spec.DefaultPath = patch.DefaultPath
	}
	if patch.SLA != nil {
		current := cmp.Or(spec.SLA, &policy.SLASpec{})
		spec.SLA = &policy.SLASpec{
			Latency: cmp.Or(patch.SLA.Latency, current.Latency),
			Loss:    cmp.Or(patch.SLA.Loss, current.Loss),
			Jitter:  cmp.Or(patch.SLA.Jitter, current.Jitter),
		}
	}
	return spec
}
