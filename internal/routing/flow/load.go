package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// maxLoadSampleCount bounds the inbound bindings that MeasureLoad visits. It estimates a larger set from a sample.
const maxLoadSampleCount = 2048

// Load describes the owned flows and inbound bindings on one path.
type Load struct {
	Rates               [mesh.PriorityCount]units.Rate // in each direction, by priority
	HasFlows            bool
	HasNonCriticalFlows bool
}

// MeasureLoad returns the load of path.
func (t *Table) MeasureLoad(path mesh.Path) (load Load) {
	peer := t.peerBySite[path.Site]
	if peer == nil {
		return load
	}
	active := mesh.SecondPath{Path: path}
	for _, group := range peer.groups {
		if group.Path == path || group.Second == active {
			load.addFlows(group.Policy, group.rate)
		}
	}
	stride := 1 + len(peer.inbound)/maxLoadSampleCount
	for index := 0; index < len(peer.inbound); index += stride {
		if flow := peer.inbound[index]; flow.path == path || flow.getSecondPath() == active {
			load.addFlows(t.resolvePolicy(flow.policy), flow.rate*units.Rate(stride))
		}
	}
	return load
}

func (l *Load) addFlows(flowPolicy *policy.Policy, rate units.Rate) {
	l.Rates[flowPolicy.Priority] += rate
	l.HasFlows, l.HasNonCriticalFlows = true, l.HasNonCriticalFlows || !flowPolicy.IsCritical()
}

// uplinkLoads sums the owned flows and the inbound bindings on each local uplink.
type uplinkLoads [mesh.MaxUplinks]struct {
	rate, copyRate units.Rate
	flowCount      int
}

func (l *uplinkLoads) add(flow *Flow)    { l.addMultiple(flow, 1) }
func (l *uplinkLoads) remove(flow *Flow) { l.addMultiple(flow, -1) }

func (l *uplinkLoads) addMultiple(flow *Flow, factor int) {
	rate := flow.rate * units.Rate(factor)
	l[flow.path.Local].rate += rate
	l[flow.path.Local].flowCount += factor
	if flow.getSecondPath().IsActive() {
		l[flow.secondPath.Local].copyRate += rate
	} else if flow.group != nil && flow.group.key.offered.second.IsActive() { // so that many offers cannot exceed a budget together
		l[flow.group.key.offered.second.Path.Local].copyRate += rate
	}
}
