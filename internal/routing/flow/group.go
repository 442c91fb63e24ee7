package flow

import (
	"iter"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Group is a non-empty set of owned flows with the same paths, destination, policy and offer. Only the table
// modifies its fields. Flows whose policy or service was deleted keep a group of their own.
type Group struct {
	Path        mesh.Path
	Second      mesh.SecondPath
	Destination mesh.Destination
	Policy      *policy.Policy
	Offer       *Offer // nil if the flows have none

	key              groupKey
	peerIndex        int32 // index in peer.groups
	peer             *peer
	flows            flowSet
	activityCounts   [ActivityCount]int32
	rate             units.Rate
	earliestDwellEnd mesh.Time // a lower bound over flows
	latestDwellEnd   mesh.Time // an upper bound over flows
	bindingSendTime  mesh.Time // when an unacknowledged binding of its flows last took Path
	suspensionTime   mesh.Time // mesh.Never unless Policy forbids Path
	move             *move     // nil unless a MoveGroup is unfinished
}

type groupKey struct {
	paths, offered    pathPair
	policy            policy.ID
	service           mesh.ServiceID
	mayHaveSecondPath bool
}

// MayHaveSecondPath reports whether the data plane and the rate of each flow allow a second path.
func (g *Group) MayHaveSecondPath() bool { return g.key.mayHaveSecondPath }

// Len returns the number of flows.
func (g *Group) Len() int { return len(g.flows) }

// Rate returns the summed rate of the flows.
func (g *Group) Rate() units.Rate { return g.rate }

// IsMoving reports whether a MoveGroup call is unfinished.
func (g *Group) IsMoving() bool { return g.move != nil }

// Flows iterates over the flows. The caller may move or close the current flow.
func (g *Group) Flows() iter.Seq[*Flow] { return g.flows.all() }

// Movable is Flows restricted to the flows whose dwell time has expired. After a
// complete iteration that leaves none in the group, it is O(1) until one expires.
func (g *Group) Movable(now mesh.Time) iter.Seq[*Flow] {
	return func(yield func(*Flow) bool) {
		if now < g.earliestDwellEnd {
			return
		}
		earliestDwellEnd := mesh.Never
		for flow := range g.flows.all() {
			if flow.dwellEnd <= now && !yield(flow) {
				return
			}
			if flow.group == g {
				earliestDwellEnd = min(earliestDwellEnd, flow.dwellEnd)
			}
		}
		g.earliestDwellEnd = earliestDwellEnd
	}
}

// HasMovableFlow reports whether the dwell time of any flow has expired.
func (g *Group) HasMovableFlow(now mesh.Time) bool {
	for range g.Movable(now) {
		return true
	}
	return false
}

// HasDwellingFlow reports whether any flow is within its dwell time. Once none is, it is O(1).
func (g *Group) HasDwellingFlow(now mesh.Time) bool {
	if now < g.latestDwellEnd && !slices.ContainsFunc(g.flows, func(flow *Flow) bool { return now < flow.dwellEnd }) {
		g.latestDwellEnd = now
	}
	return now < g.latestDwellEnd
}

// permitsAnyFlow reports whether m permits the move of at least one flow.
func (g *Group) permitsAnyFlow(now mesh.Time, m *transition) bool {
	return m.check(now, mesh.Never) == nil || m.check(now, 0) == nil && g.HasMovableFlow(now)
}

// extendDwellBounds must follow every change of a flow's dwellEnd in the group.
func (g *Group) extendDwellBounds(dwellEnd mesh.Time) {
	g.earliestDwellEnd, g.latestDwellEnd = min(g.earliestDwellEnd, dwellEnd), max(g.latestDwellEnd, dwellEnd)
}

// getGroup returns the group with key. A new group is registered when its first flow joins.
func (t *Table) getGroup(now mesh.Time, key groupKey) *Group {
	group := t.groups[key]
	if group == nil {
		group = &Group{Path: key.paths.first, Second: key.paths.second, key: key, earliestDwellEnd: mesh.Never}
		group.peer = t.getPeer(now, group.Path.Site)
		group.Destination, group.Policy = t.resolveGroupKey(key)
	}
	return group
}

func (t *Table) resolveGroupKey(key groupKey) (mesh.Destination, *policy.Policy) {
	if service := t.resolveService(key.service); service != nil {
		return mesh.Destination{Service: service.ID}, t.resolvePolicy(key.policy)
	}
	return mesh.Destination{Site: key.paths.first.Site}, t.resolvePolicy(key.policy)
}

// resolveGroup gives a registered group the destination and the policy that its key has now.
func (t *Table) resolveGroup(now mesh.Time, group *Group) {
	destination, flowPolicy := t.resolveGroupKey(group.key)
	if destination == group.Destination && flowPolicy.ID == group.Policy.ID {
		group.Policy = flowPolicy
		return
	}
	t.selector.RemoveGroup(now, group)
	group.Destination, group.Policy = destination, flowPolicy
	t.selector.AddGroup(now, group)
}

func (t *Table) resolvePolicy(id policy.ID) *policy.Policy {
	return t.config.ResolvePolicy(t.site, id)
}

// changeGroup moves flow to a group with the same paths.
func (t *Table) changeGroup(now mesh.Time, flow *Flow, target *Group) {
	t.leaveGroup(now, flow)
	flow.isCopyingPaused = target.Second.IsPaused
	t.joinGroup(now, flow, target)
}

func (t *Table) joinGroup(now mesh.Time, flow *Flow, group *Group) {
	flow.group = group
	group.flows.add(flow)
	group.activityCounts[flow.activity]++
	group.rate += flow.rate
	group.extendDwellBounds(flow.dwellEnd)
	t.uplinks.add(flow)
	if group.Len() == 1 {
		t.groups[group.key] = group
		t.updateSuspensionTime(now, group, t.suspensionTimes)
		group.peerIndex = int32(len(group.peer.groups))
		group.peer.groups = append(group.peer.groups, group)
		if !group.peer.isDestination {
			group.peer.isDestination, t.destinationPeers = true, append(t.destinationPeers, group.peer)
			t.summary.addSite(group.peer.site)
			t.log.putSite(now, group.peer.site)
		}
		if group.Offer != nil {
			t.offeringGroups = append(t.offeringGroups, group)
		}
		t.selector.AddGroup(now, group)
	}
}

func (t *Table) leaveGroup(now mesh.Time, flow *Flow) {
	group := flow.group
	t.uplinks.remove(flow)
	flow.group = nil
	group.flows.remove(flow)
	group.activityCounts[flow.activity]--
	group.rate -= flow.rate
	if group.Len() == 0 {
		delete(t.groups, group.key)
		groups, lastIndex := group.peer.groups, len(group.peer.groups)-1
		groups[lastIndex].peerIndex = group.peerIndex
		groups[group.peerIndex], groups[lastIndex] = groups[lastIndex], nil
		group.peer.groups, group.move = groups[:lastIndex], nil
		t.selector.RemoveGroup(now, group)
	}
}
