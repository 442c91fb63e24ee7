package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// The kernel tries rules one by one. So the default segment jumps past those of the others, and a mark
// jumps to the few that share its lowest bits. The rules by interface hold if the filter, which sets the marks, is missing.
const (
	prioritySegmentTunnelPort = 50 + iota
	prioritySegmentHost
	prioritySegmentDefault
	prioritySegmentBucketChoice
	prioritySegmentBucket // the first of markBucketCount
)

const markBucketCount = 8

const (
	prioritySegmentInterface = prioritySegmentBucket + markBucketCount + iota
	prioritySegmentSkipHost
	prioritySegmentHostStart // of the rules for the host's own packets
	prioritySegmentSocket
	prioritySegmentReply
	prioritySegmentSource
	prioritySegmentEnd

	// priorityMainMask directly precedes the kernel's rule for the main table.
	priorityMainMask = 32765
)

// addRules puts the targets of jumps first, and the jumps that bypass other rules last, so that adding them in order opens no gap.
func (p *segmentPlanner) addRules(guard *Guard) {
	rules := []rtnl.Rule{
		{Priority: prioritySegmentEnd},
		{Priority: prioritySegmentHostStart},
		{Priority: priorityFromSiteUplink, Table: localMaskTable},
		{Priority: priorityMainMask, Table: mainMaskTable},
	}
	for _, rule := range guard.listLocalLookups() {
		if rule.Goto == priorityLocalRoute { // It skips the rule for localMaskTable.
			rules = append(rules, rtnl.Rule{Priority: priorityTunnelPort, InputInterface: hostInterface, To: rule.To, Table: localMaskTable})
		}
	}
	for _, name := range p.filter.ClosedInterfaces {
		rules = append(rules, rtnl.Rule{Priority: prioritySegmentInterface, InputInterface: name, Table: segmentTableBase})
	}
	var jumps []rtnl.Rule
	for _, segment := range p.segments {
		rules = append(rules, p.listSegmentRules(segment)...)
		bucket := segment.ID % markBucketCount
		jumps = append(jumps, rtnl.Rule{
			Priority: prioritySegmentBucketChoice, Goto: prioritySegmentBucket + uint32(bucket),
			Mark: kernelfilter.GetSegmentMark(bucket), MarkMask: kernelfilter.GetSegmentMark(markBucketCount - 1),
		})
	}
	for _, name := range append(slices.Clone(p.host.lanNames), p.host.deviceName) {
		jumps = append(jumps, rtnl.Rule{
			Priority: prioritySegmentDefault, InputInterface: name, MarkMask: kernelfilter.SegmentMarkMask, Goto: prioritySegmentEnd,
		})
	}
	for _, port := range guard.Underlay.TunnelPorts {
		jumps = append(jumps, rtnl.Rule{Priority: prioritySegmentTunnelPort, InputInterface: hostInterface, UDPSourcePort: port, Goto: prioritySegmentEnd})
	}
	jumps = append(jumps,
		rtnl.Rule{Priority: prioritySegmentHost, InputInterface: hostInterface, Goto: prioritySegmentHostStart},
		rtnl.Rule{Priority: prioritySegmentSkipHost, Goto: prioritySegmentEnd})
	isAdded := make(map[rtnl.Rule]bool)
	for _, family := range []rtnl.Family{rtnl.IPv4, rtnl.IPv6} {
		for _, rule := range selectFamilyRules(slices.Concat(rules, jumps), family) {
			if !isAdded[rule] {
				p.rules, isAdded[rule] = append(p.rules, rule), true
			}
		}
	}
}

func (p *segmentPlanner) listSegmentRules(segment *segmentState) (rules []rtnl.Rule) {
	table, mark := getSegmentTable(segment.ID), kernelfilter.GetSegmentMark(segment.ID)
	for _, name := range append(slices.Clone(segment.LANs), mesh.GetSegmentDeviceName(segment.ID)) {
		rules = append(rules, rtnl.Rule{Priority: prioritySegmentInterface, InputInterface: name, Table: table})
	}
	for _, name := range segment.LANs {
		rules = append(rules, rtnl.Rule{Priority: prioritySegmentSocket, InputInterface: hostInterface, OutputInterface: name, Table: rtnl.MainTable})
	}
	for _, address := range segment.Addresses {
		rule := rtnl.Rule{Priority: prioritySegmentSource, InputInterface: hostInterface, From: address, Table: table}
		if !slices.Contains(segment.ExclusiveAddresses, address) {
			// Reverse path filtering looks up the sender of an ARP request from this address, and needs some route.
			if rule.Table = rtnl.MainTable; p.host.hasAddress(address.Addr()) {
				continue
			}
		}
		rules = append(rules, rule)
	}
	// A tunnel that serves as a LAN copies the mark to its outer packets, which belong to the host.
	reply := rtnl.Rule{Priority: prioritySegmentReply, Mark: mark, MarkMask: kernelfilter.SegmentMarkMask, IsICMP: true, Table: table}
	if rules = append(rules, reply); slices.Contains(p.filter.Breakout.Segments, segment.ID) {
		reply.IsICMP, reply.IsTCP = false, true // for a reset
		rules = append(rules, reply)
	}
	return append(rules,
		rtnl.Rule{Priority: prioritySegmentBucket + uint32(segment.ID%markBucketCount), Mark: mark, MarkMask: kernelfilter.SegmentMarkMask, Table: table})
}

func (r *hostReading) hasAddress(address netip.Addr) bool {
	return slices.ContainsFunc(r.links, func(link uplink.Link) bool { return link.HasAddress(address) })
}
