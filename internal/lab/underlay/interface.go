package underlay

import (
	"maps"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// natTimeout is how long a NAT admits packets from an endpoint after the uplink sent to it.
const natTimeout = 30 * time.Second

// Interface is where one uplink meets the network: its public endpoint, its NAT
// mappings and its byte counters. It is not safe for concurrent use.
type Interface struct {
	// SentBytes and ReceivedBytes are totals that include HeaderSize for each packet.
	SentBytes, ReceivedBytes int64

	plan        AddressPlan
	uplink      scenario.UplinkID
	endpoint    netip.AddrPort
	rebindCount int
	sendTimes   map[netip.AddrPort]time.Duration // the last packet to each endpoint; nil without NAT
	pruneTime   time.Duration                    // when expired sendTimes were last deleted
}

// NewInterfaces returns the interfaces of a site, by uplink index.
func (p AddressPlan) NewInterfaces(site mesh.SiteID) []Interface {
	uplinks := p.Topology.Site(site).Uplinks
	interfaces := make([]Interface, len(uplinks))
	for index, uplink := range uplinks {
		id := scenario.UplinkID{Site: site, Index: mesh.UplinkIndex(index)}
		interfaces[index] = Interface{plan: p, uplink: id, endpoint: p.getPublicEndpoint(id, 0)}
		if uplink.NAT {
			interfaces[index].sendTimes = map[netip.AddrPort]time.Duration{}
		}
	}
	return interfaces
}

// SendPacket counts an outbound packet, refreshes its NAT mapping and returns the source endpoint that the receiver sees.
func (i *Interface) SendPacket(now time.Duration, destination netip.AddrPort, payloadSize int) netip.AddrPort {
	i.SentBytes += int64(payloadSize + HeaderSize)
	if i.sendTimes != nil {
		i.sendTimes[destination] = now
		if now-i.pruneTime > natTimeout {
			i.pruneTime = now
			maps.DeleteFunc(i.sendTimes, func(_ netip.AddrPort, sendTime time.Duration) bool { return now-sendTime > natTimeout })
		}
	}
	return i.endpoint
}

// AdmitPacket reports whether a packet that arrives at time now reaches the gateway, and counts it if so.
func (i *Interface) AdmitPacket(now time.Duration, source, destination netip.AddrPort, payloadSize int) bool {
	if destination != i.endpoint {
		return false
	}
	if i.sendTimes != nil {
		if sendTime, found := i.sendTimes[source]; !found || now-sendTime > natTimeout {
			return false
		}
	}
	i.ReceivedBytes += int64(payloadSize + HeaderSize)
	return true
}

// Rebind gives the NAT a new public address and port and clears its mappings. It has no effect without NAT.
func (i *Interface) Rebind() {
	i.rebindCount++
	i.endpoint = i.plan.getPublicEndpoint(i.uplink, i.rebindCount)
	clear(i.sendTimes)
}
