package forwarder

import (
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

// dscpTable holds the outer DSCP of each priority on one uplink. An element is nil if the DSCP is copied.
type dscpTable [mesh.PriorityCount]*policy.DSCP

// newDSCPTable gives each priority the first rule that matches it.
func newDSCPTable(rules []config.DSCPRule, carrier string) *dscpTable {
	table := new(dscpTable)
	for priority := range table {
		index := slices.IndexFunc(rules, func(rule config.DSCPRule) bool {
			return strings.EqualFold(rule.Carrier, carrier) && (len(rule.Priorities) == 0 || slices.Contains(rule.Priorities, priority))
		})
		if index >= 0 {
			table[priority] = rules[index].Value
		}
	}
	return table
}

// getOuterClass keeps the ECN field, as the normal mode of RFC 6040 does.
func (t *dscpTable) getOuterClass(priority uint8, inner ippacket.TrafficClass) ippacket.TrafficClass {
	if dscp := t[priority]; dscp != nil {
		return ippacket.NewTrafficClass(*dscp, inner.ECN())
	}
	return inner
}

// markCongestion marks the inner header if it can, because a carrier may clear the outer one.
func markCongestion(packet *scheduler.Packet) {
	if packet.Route.IsTransit() {
		packet.TrafficClass = ippacket.NewTrafficClass(packet.TrafficClass.DSCP(), ippacket.CE)
	} else {
		ippacket.SetECN(packet.Payload[packet.HeaderSize:], ippacket.CE)
	}
}

// addTransit adds a relayed packet. A relay cannot see hosts or flows, so it is fair between senders and their destinations.
func (r *packetRun) addTransit(route datapath.Route, outer ippacket.TrafficClass, payload []byte) {
	r.addPayload(scheduler.Label{
		Route: route, HostID: uint64(route.InboundLeg.Site), FlowID: uint64(route.Path.Site), TrafficClass: outer,
	}, payload)
}
