package pathgroup

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The sums always equal those of Group.load over all groups and mirrors, so a change of a group's load or paths subtracts it first.

// UplinkLoad sums the owned groups and the mirrors on a local uplink.
type UplinkLoad struct {
	Rate, CopyRate units.Rate
	DuplexRate     DuplexRate // Rate sums the busier direction of each group
	FlowCount      int
}

// CountFlows returns the sums of Group.FlowCount over the owned groups and over the mirrors.
func (t *Table) CountFlows() (ownedCount, inboundCount int) {
	return t.ownedFlowCount, t.inboundFlowCount
}

// GetUplinkLoad returns the load of a local uplink.
func (t *Table) GetUplinkLoad(uplink mesh.UplinkIndex) UplinkLoad { return t.loads[uplink] }

// addLoad adds the load of group to the sums, or subtracts it if sign is -1.
func (t *Table) addLoad(group *Group, sign int) {
	rate, flowCount := units.Rate(sign)*group.load.Rate, sign*group.load.FlowCount
	load := &t.loads[group.Paths.Primary.Local]
	load.Rate, load.FlowCount, load.DuplexRate = load.Rate+rate, load.FlowCount+flowCount, load.DuplexRate.Add(group.load.DuplexRate, sign)
	if group.Paths.Second.IsActive() {
		t.loads[group.Paths.Second.Path.Local].CopyRate += rate
	}
	if group.IsOwned {
		t.ownedFlowCount += flowCount
	} else {
		t.inboundFlowCount += flowCount
	}
}

// setRates changes the two inputs of Group.Rate. It must also follow a change of Group.FlowCount.
func (t *Table) setRates(group *Group, declared, measured units.Rate) {
	t.addLoad(group, -1)
	group.declaredRate, group.measuredRate = declared, measured
	group.load = UplinkLoad{Rate: group.Rate(), DuplexRate: group.DuplexRate(), FlowCount: group.FlowCount()}
	t.addLoad(group, 1)
	if group.rateCap > 0 && group.Rate() >= group.rateCap {
		group.rateCap = 0
		t.endJoins(group)
	}
}
