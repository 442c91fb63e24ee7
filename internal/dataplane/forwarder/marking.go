package forwarder

import (
	"hash/maphash"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

// DSCPRule replaces the outer DSCP, which is otherwise that of the inner packet, on the uplinks of one carrier.
type DSCPRule struct {
	Carrier    string
	Priorities []int // empty for all
	DSCP       policy.DSCP
}

// dscpTable holds the outer DSCP of each priority on one uplink. An element is nil if the DSCP is copied.
type dscpTable [mesh.PriorityCount]*policy.DSCP

// newDSCPTable gives each priority the first rule that matches it.
func newDSCPTable(rules []DSCPRule, carrier string) *dscpTable {
	table := new(dscpTable)
	for priority := range table {
		index := slices.IndexFunc(rules, func(rule DSCPRule) bool {
			return strings.EqualFold(rule.Carrier, carrier) && (len(rule.Priorities) == 0 || slices.Contains(rule.Priorities, priority))
		})
		if index >= 0 {
			table[priority] = &rules[index].DSCP
		}
	}
	return table
}

// reportUnusedDSCPRules only warns, because a later version of the inventory may add the carrier.
func (f *Forwarder) reportUnusedDSCPRules() {
	uplinks := listUplinks(f.options.Config, f.options.Site)
	for _, rule := range f.options.DSCPRules {
		if !slices.ContainsFunc(uplinks[:], func(uplink config.Uplink) bool { return strings.EqualFold(uplink.Carrier, rule.Carrier) }) {
			f.options.Logger.Warn("no uplink of this site in the genesis file has the carrier of a DSCP rule", "carrier", rule.Carrier)
		}
	}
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
		ippacket.SetECN(trimDuplicateHeader(packet.Payload), ippacket.CE)
	}
}

// labelSeed keeps a sender from choosing addresses or ports that share another's queue.
var labelSeed = maphash.MakeSeed()

// flowLabel is the part of a scheduler.Label that a flow's packets share.
type flowLabel struct {
	hostID, flowID uint64
	priority       uint8
}

// newFlowLabel takes a tuple with the local address as its source.
func newFlowLabel(tuple policy.FiveTuple, priority int) flowLabel {
	hostID, flowID := maphash.Comparable(labelSeed, tuple.Source.Addr()), maphash.Comparable(labelSeed, tuple)
	return flowLabel{hostID: hostID, flowID: flowID, priority: uint8(priority)}
}

func (l flowLabel) newPacketLabel(path mesh.Path, packet []byte) scheduler.Label {
	return scheduler.Label{
		Route: datapath.Route{Path: path, Priority: l.priority}, HostID: l.hostID, FlowID: l.flowID,
		TrafficClass: ippacket.ReadTrafficClass(packet),
	}
}

// sendPacket schedules an IP packet of a local flow.
func (t *transmitter) sendPacket(path mesh.Path, label flowLabel, packet []byte) {
	packetLabel := label.newPacketLabel(path, packet)
	t.schedulePayload(&packetLabel, packet)
}

// addTransit adds a relayed packet. A relay cannot see hosts or flows, so it is fair between senders and their destinations.
func (r *packetRun) addTransit(route datapath.Route, outer ippacket.TrafficClass, payload []byte) {
	r.addPayload(scheduler.Label{
		Route: route, HostID: uint64(route.InboundLeg.Site), FlowID: uint64(route.Path.Site), TrafficClass: outer,
	}, payload)
}
