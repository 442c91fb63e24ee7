package gatewaytest

import (
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// natTimeout is how long a NAT admits datagrams from an endpoint after its uplink sent to that endpoint.
const natTimeout = 30 * time.Second

// port is the public side of an uplink.
type port struct {
	endpoint  netip.AddrPort
	sendTimes map[netip.AddrPort]mesh.Time // by destination; nil without a NAT
}

// recordSend refreshes the NAT mapping for destination, and returns the source endpoint that the receiver sees.
func (p port) recordSend(now mesh.Time, destination netip.AddrPort) netip.AddrPort {
	if p.sendTimes != nil {
		p.sendTimes[destination] = now
	}
	return p.endpoint
}

func (p port) admits(now mesh.Time, source netip.AddrPort) bool {
	return p.sendTimes == nil || now.Sub(p.sendTimes[source]) < natTimeout
}

func (n *Node) attachPort(uplink mesh.UplinkIndex, next port) {
	delete(n.mesh.uplinks, n.ports[uplink].endpoint)
	n.ports[uplink], n.mesh.uplinks[next.endpoint] = next, nodeUplink{n, uplink}
}

// RebindNATs gives each of the node's uplinks behind a NAT a new public endpoint, with no mappings.
func (n *Node) RebindNATs() {
	for index, uplink := range n.Site.Uplinks {
		if uplink.NAT {
			n.mesh.rebindCount++
			endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 200, 0, 1}), n.mesh.rebindCount)
			n.attachPort(mesh.UplinkIndex(index), port{endpoint: endpoint, sendTimes: make(map[netip.AddrPort]mesh.Time)})
		}
	}
}

// PassesNAT reports whether the node knows the current remote endpoint of tunnel, and the NAT there, if any, admits the node's datagrams.
func (n *Node) PassesNAT(tunnel mesh.Path) bool {
	target, exists := n.mesh.uplinks[n.Transport().GetEndpoint(tunnel)]
	return exists && target.node.ports[target.uplink].admits(n.mesh.Now, n.ports[tunnel.Local].endpoint)
}
