package transport

import (
	"iter"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// mappingLifetime is how long a NAT is assumed to admit packets after it passed one in the other direction.
	mappingLifetime = 28 * time.Second
	// livenessWindow is how long a received packet counts as evidence that its path works.
	livenessWindow = 2 * time.Second
)

// tunnel is the state of one direct path.
type tunnel struct {
	endpoint    netip.AddrPort // learned, or else from the inventory; invalid if unknown
	isDynamic   bool           // the remote uplink is not publicly reachable
	receiveTime mesh.Time      // arrival of the last authenticated packet
	punchTime   mesh.Time      // when the peer last reported, by a signal, that it sent on this tunnel

	// These fields are reset by every received packet.
	unansweredCount     int
	firstUnansweredTime mesh.Time
	firstSignalTime     mesh.Time
	signalBackoff       backoff
}

// isPublic reports whether any site can send to uplink at its inventory endpoint.
func isPublic(uplink *config.Uplink) bool { return !uplink.NAT && uplink.Endpoint.IsValid() }

// isOpen reports whether a packet sent to the tunnel's endpoint can be expected to pass the remote NAT, if there is one.
func (n *tunnel) isOpen(now mesh.Time) bool {
	return !n.isDynamic || isRecent(now, max(n.receiveTime, n.punchTime), mappingLifetime)
}

// isLive reports whether the tunnel delivered a packet recently.
func (n *tunnel) isLive(now mesh.Time) bool { return isRecent(now, n.receiveTime, livenessWindow) }

// ensureTunnel returns the state of path, which must be valid and direct.
func (p *peer) ensureTunnel(path mesh.Path) *tunnel {
	entry := &p.tunnels[path.Local][path.Remote]
	if *entry == nil {
		remote := p.site.Uplink(path.Remote)
		*entry = &tunnel{endpoint: remote.Endpoint, isDynamic: !isPublic(remote)}
	}
	return *entry
}

// getEndpoint returns the remote endpoint of path, which must be valid and direct.
func (p *peer) getEndpoint(path mesh.Path) netip.AddrPort {
	if tunnel := p.tunnels[path.Local][path.Remote]; tunnel != nil {
		return tunnel.endpoint
	}
	return p.site.Uplink(path.Remote).Endpoint
}

// allTunnels iterates over the tunnels that have state.
func (p *peer) allTunnels() iter.Seq2[mesh.Path, *tunnel] {
	return func(yield func(mesh.Path, *tunnel) bool) {
		for local := range p.tunnels {
			for remote, tunnel := range p.tunnels[local] {
				if tunnel != nil && !yield(mesh.Path{Site: p.site.ID, Local: mesh.UplinkIndex(local), Remote: mesh.UplinkIndex(remote)}, tunnel) {
					return
				}
			}
		}
	}
}

// findLatestTunnel returns the matching tunnel that delivered a packet last, or nil if none ever did.
func (p *peer) findLatestTunnel(matches func(mesh.Path) bool) (latestPath mesh.Path, latest *tunnel) {
	var latestTime mesh.Time
	for path, tunnel := range p.allTunnels() {
		if tunnel.receiveTime > latestTime && matches(path) {
			latestPath, latest, latestTime = path, tunnel, tunnel.receiveTime
		}
	}
	return latestPath, latest
}

// recordArrival updates the tunnel on which an authenticated packet arrived that is neither replayed nor overtaken.
// It reports whether a Send on the tunnel that failed or was filtered may now succeed.
func (t *Transport) recordArrival(now mesh.Time, p *peer, from *arrival) (hasOpened bool) {
	if from.path.IsRelayed() {
		return false
	}
	tunnel := p.ensureTunnel(from.path)
	if from.isSignalled {
		if !tunnel.isDynamic || !from.source.IsValid() {
			return false
		}
		// A signal may have been delayed, so it does not redirect a tunnel that is delivering.
		if tunnel.punchTime = from.time; !tunnel.isLive(now) {
			t.setEndpoint(p, tunnel, from.source)
		}
		return true
	}
	wasOpen := tunnel.isOpen(now)
	hasOpened = !wasOpen || tunnel.signalBackoff.attemptCount > 0
	tunnel.receiveTime, tunnel.unansweredCount, tunnel.firstSignalTime, tunnel.signalBackoff = from.time, 0, 0, backoff{}
	t.uplinks[from.path.Local].receiveTime = from.time
	if tunnel.endpoint == from.source {
		return hasOpened
	}
	t.setEndpoint(p, tunnel, from.source)
	if wasOpen && p.current != nil {
		t.sendDirect(p, from.path, mesh.Urgent, wire.AppendEndpointChange(nil, from.source))
	}
	return true
}

func (t *Transport) setEndpoint(p *peer, tunnel *tunnel, endpoint netip.AddrPort) {
	if tunnel.endpoint != endpoint {
		tunnel.endpoint = endpoint
		t.publishPeer(p)
	}
}

// expireEndpoints returns silent tunnels to public uplinks to their inventory endpoints.
func (t *Transport) expireEndpoints(now mesh.Time, p *peer) {
	for path, tunnel := range p.allTunnels() {
		if !tunnel.isDynamic && !tunnel.isLive(now) {
			t.setEndpoint(p, tunnel, p.site.Uplink(path.Remote).Endpoint)
		}
	}
}
