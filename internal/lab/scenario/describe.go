package scenario

import (
	"fmt"
	"strings"
)

// DescribeEvent returns a one-line description, such as "degrade trunk east/mpls, delay 30ms".
func (s *Scenario) DescribeEvent(event Event) string {
	parts := []string{string(event.Action) + " " + s.describeTarget(event)}
	addDetail := func(isSet bool, detail string) {
		if isSet {
			parts = append(parts, detail)
		}
	}
	added := event.Degradation
	addDetail(event.Direction == DirectionIn || event.Direction == DirectionOut, "direction "+string(event.Direction))
	addDetail(added.Delay != 0, "delay "+added.Delay.String())
	addDetail(added.Jitter != 0, "jitter "+added.Jitter.String())
	addDetail(added.Loss != 0, fmt.Sprintf("loss %.4g%%", 100*added.Loss))
	addDetail(added.LossBurst != 0, "in bursts of "+added.LossBurst.String())
	addDetail(added.Capacity != 0, "capacity replaced")
	addDetail(added.Duplicate != 0, fmt.Sprintf("duplicate %.4g%%", 100*added.Duplicate))
	addDetail(added.Reorder != 0, fmt.Sprintf("hold %.4g%% for %v", 100*added.Reorder, added.ReorderDelay))
	addDetail(added.ForeignLoad != 0, fmt.Sprintf("foreign load %.4g%%", 100*added.ForeignLoad))
	addDetail(event.Ramp != 0, "ramp of "+event.Ramp.String())
	addDetail(event.Routes != "", fmt.Sprintf("%d routes", event.Routes.Len()))
	addDetail(event.Flap != Flap{}, "flapping")
	addDetail(event.Disk == DiskOld || event.Disk == DiskEmpty, string(event.Disk)+" disk")
	return strings.Join(parts, ", ")
}

func (s *Scenario) describeTarget(event Event) string {
	topology := s.Topology
	switch {
	case event.TargetsLeader:
		return "the leader"
	case event.Edit != nil && event.Edit.SiteChanges != nil:
		return fmt.Sprintf("the inventory of %d sites via %s", len(event.Edit.ChangedSites), topology.Site(event.Sites[0]).Name)
	case event.Edit != nil:
		return fmt.Sprintf("policy %s via %s", event.Edit.Policy.Name, topology.Site(event.Sites[0]).Name)
	case event.Trunk != nil:
		return fmt.Sprintf("trunk %s/%s", topology.Regions[event.Trunk.Region].Name, topology.Carriers[event.Trunk.Carrier].Name)
	case event.Core != nil:
		return fmt.Sprintf("core between %s and %s", topology.Regions[event.Core.Regions[0]].Name, topology.Regions[event.Core.Regions[1]].Name)
	case event.Peering != nil:
		carriers := event.Peering.Carriers
		return fmt.Sprintf("peering between %s and %s", topology.Carriers[carriers[0]].Name, topology.Carriers[carriers[1]].Name)
	case len(event.Uplinks) == 1:
		return "uplink " + topology.FormatUplink(event.Uplinks[0])
	case len(event.Uplinks) > 1:
		return fmt.Sprintf("%d uplinks", len(event.Uplinks))
	case len(event.Sites) == 1:
		return topology.Site(event.Sites[0]).Name
	}
	return fmt.Sprintf("%d sites", len(event.Sites))
}
