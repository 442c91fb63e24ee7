package flow

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Load describes the owned and the inbound flows on one path.
type Load struct {
	Rates [mesh.PriorityCount]units.Rate // in each direction, by priority
	// UncopiedRates omits the flows with copies on a second path. It is positive for each priority that has another.
	UncopiedRates       [mesh.PriorityCount]units.Rate
	HasFlows            bool
	HasNonCriticalFlows bool
}

// MeasureLoad returns the load of path.
func (t *Table) MeasureLoad(path mesh.Path) (load Load) {
	active := mesh.SecondPath{Path: path}
	for _, base := range t.groups.ListSiteGroups(path.Site) {
		if group := getGroup(base); group != nil && (group.Path == path || group.Second == active) && t.mayHaveFlows(base) {
			load.Rates[group.Policy.Priority] += group.Rate()
			if !group.Second.IsActive() {
				load.UncopiedRates[group.Policy.Priority] += max(group.Rate(), 1)
			}
			load.HasFlows, load.HasNonCriticalFlows = true, load.HasNonCriticalFlows || !group.Policy.IsCritical()
		}
	}
	return load
}

// PeerFlowCount returns the number of owned flows on paths to site, and that of its inbound flows.
func (t *Table) PeerFlowCount(site mesh.SiteID) (ownedCount, inboundCount int) {
	for _, group := range t.groups.ListSiteGroups(site) {
		if group.IsOwned {
			ownedCount += group.FlowCount()
		} else {
			inboundCount += group.FlowCount()
		}
	}
	return ownedCount, inboundCount
}

// UplinkRate returns the summed rate of the owned and the inbound flows on a local uplink.
func (t *Table) UplinkRate(uplink mesh.UplinkIndex) units.Rate {
	return t.groups.GetUplinkLoad(uplink).Rate
}

// UplinkCopyRate returns the summed rate, in each direction, of the copies on a local uplink.
func (t *Table) UplinkCopyRate(uplink mesh.UplinkIndex) units.Rate {
	return t.groups.GetUplinkLoad(uplink).CopyRate
}

// UplinkFlowCount returns the number of owned and inbound flows on a local uplink.
func (t *Table) UplinkFlowCount(uplink mesh.UplinkIndex) int {
	return t.groups.GetUplinkLoad(uplink).FlowCount
}
