package standby

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// policyIndex tells which policies may use the standby of a priority.
//
// An edit of a policy's priority gives its flows the standby of another priority. That replaces one that works, which P5 permits
// once in a dwell time. So a policy whose priority changes again sooner gets no standby until it has been stable for a dwell time.
type policyIndex struct {
	lists   map[policyKey][]uint32 // the results of list
	changes map[policy.ID]priorityChange
}

type policyKey struct {
	priority   int
	transports policy.TransportSet
	isRelayed  bool
}

// priorityChange is the latest edit of a policy's priority.
type priorityChange struct {
	time       mesh.Time
	isRepeated bool
}

func newPolicyIndex() policyIndex {
	return policyIndex{lists: map[policyKey][]uint32{}, changes: map[policy.ID]priorityChange{}}
}

// handleEdit must be called when next replaces previous.
func (x policyIndex) handleEdit(now mesh.Time, previous, next *config.Config) {
	clear(x.lists)
	for _, edited := range next.Policies.All() {
		if old := previous.Policies.ByID(edited.ID); old != nil && old.Priority != edited.Priority {
			_, isRepeated := x.changes[edited.ID]
			x.changes[edited.ID] = priorityChange{time: now, isRepeated: isRepeated}
		}
	}
}

// expireChanges forgets the edits that are older than the dwell time.
func (x policyIndex) expireChanges(now mesh.Time) {
	clear(x.lists)
	maps.DeleteFunc(x.changes, func(_ policy.ID, change priorityChange) bool { return now.Sub(change.time) >= mesh.MinDwellTime })
}

// list returns the IDs of the policies with priority whose flows may be copied to the path of monitor, in ascending order.
func (x policyIndex) list(active *config.Config, priority int, monitor *probe.Monitor) []uint32 {
	if monitor.MeteredCount > 0 && priority > policy.LowestInteractivePriority {
		return nil
	}
	key := policyKey{priority, monitor.Transports, monitor.Path.IsRelayed()}
	ids, exists := x.lists[key]
	if !exists {
		for _, flowPolicy := range active.Policies.All() {
			isPermitted := flowPolicy.Transports.ContainsAll(key.transports) && (flowPolicy.AllowRelay || !key.isRelayed)
			if flowPolicy.Priority == priority && isPermitted && !x.changes[flowPolicy.ID].isRepeated {
				ids = append(ids, uint32(flowPolicy.ID))
			}
		}
		slices.Sort(ids)
		x.lists[key] = ids
	}
	return ids
}
