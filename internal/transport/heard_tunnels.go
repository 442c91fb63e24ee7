package transport

import (
	"iter"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

// ListHeardTunnels yields each direct path on which an authenticated packet of site arrived after startTime, and its remote endpoint.
func (t *Transport) ListHeardTunnels(site mesh.SiteID, startTime mesh.Time) iter.Seq2[mesh.Path, netip.AddrPort] {
	return func(yield func(mesh.Path, netip.AddrPort) bool) {
		p := t.peers.Get(site)
		if p == nil {
			return
		}
		for path, tunnel := range p.allTunnels() {
			if tunnel.receiveTime > startTime && !yield(path, tunnel.endpoint) {
				return
			}
		}
	}
}
