package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxOwnerSilence is how long a silent peer may still own flows to the local site. The bindings expire then.
const maxOwnerSilence = 5 * time.Minute

// ownerTestTimeout is the time in which an owner whose path has failed tests its other tunnels, and so completes a round trip on any that delivers.
const ownerTestTimeout = 700 * time.Millisecond

// isOwnerUnreachable reports whether the peer owns flows on the path, and no path to it answers. An idle one may only seem alive.
func (m *Monitor) isOwnerUnreachable(now mesh.Time) bool {
	isSilent := !m.Peer.IsReachable() || now.Sub(m.Peer.lastRoundTripTime) > 2*MaxIdleProbeInterval ||
		m.Peer.lastRoundTripTime < m.suspicionTime && now.Sub(m.suspicionTime) > ownerTestTimeout
	return m.demand.isInUseByPeer && isSilent && m.state >= StateDown && now.Sub(m.inbound.arrivalTime) < maxOwnerSilence
}

// openLocalNATs sends on each tunnel from a local NAT to a public uplink of peer. The peer
// needs those for its failover, and without a relay that both reach it cannot ask for them.
func (p *Shard) openLocalNATs(now mesh.Time, peer *Peer) {
	for path := range p.Tunnels(peer.Site) {
		if p.site.Uplinks[path.Local].NAT && !peer.Site.Uplinks[path.Remote].NAT {
			p.Test(now, p.MonitorPath(path))
		}
	}
}

// IsDown implements transport.Router.
func (p *Shard) IsDown(path mesh.Path) bool {
	monitor := p.FindPeer(path.Site).findMonitor(path)
	return monitor != nil && monitor.state >= StateDown
}
