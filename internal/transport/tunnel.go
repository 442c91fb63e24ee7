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
	receiveTime mesh.Time      // arrival of the last authenticated packet
	mapping     *mapping       // nil if the remote uplink is publicly reachable
}

// mapping is the state of hole punching on one tunnel. Every received packet resets all fields but punchTime.
type mapping struct {
	punchTime           mesh.Time // when the peer last reported, by a signal, that it sent on this tunnel
	unansweredCount     int
	firstUnansweredTime mesh.Time
	firstSignalTime     mesh.Time
	backupRound         int // counts the signals that used backup relays
	signalBackoff       backoff

	answerTime   mesh.Time // when the peer last showed that it has opened its NAT
	hopLimitTime mesh.Time // when the first hop-limited packet was sent
	isHopLimited bool
}

const maxTunnelCount = mesh.MaxUplinks * mesh.MaxUplinks

// tunnelSet has the bit getTunnelIndex(path) for each of its tunnels.
type tunnelSet uint16

func (s tunnelSet) contains(path mesh.Path) bool { return s&(1<<getTunnelIndex(path)) != 0 }

func (s tunnelSet) with(path mesh.Path) tunnelSet { return s | 1<<getTunnelIndex(path) }

func (s tunnelSet) without(path mesh.Path) tunnelSet { return s &^ (1 << getTunnelIndex(path)) }

func getTunnelIndex(path mesh.Path) int { return int(path.Local)*mesh.MaxUplinks + int(path.Remote) }

// isTunnel reports whether path is direct and well-formed.
func isTunnel(path mesh.Path) bool {
	return path == mesh.Path{Site: path.Site, Local: path.Local % mesh.MaxUplinks, Remote: path.Remote % mesh.MaxUplinks}
}

// isPublic reports whether any site can send to uplink at its inventory endpoint.
func isPublic(uplink *config.Uplink) bool { return !uplink.NAT && uplink.Endpoint.IsValid() }

// isDynamic reports whether the remote uplink is not publicly reachable.
func (n *tunnel) isDynamic() bool { return n.mapping != nil }

// isOpen reports whether a packet sent to the tunnel's endpoint can be expected to pass the remote NAT, if there is one.
func (n *tunnel) isOpen(now mesh.Time) bool {
	return !n.isDynamic() || isRecent(now, max(n.receiveTime, n.mapping.punchTime), mappingLifetime)
}

// isLive reports whether the tunnel delivered a packet recently.
func (n *tunnel) isLive(now mesh.Time) bool { return isRecent(now, n.receiveTime, livenessWindow) }

// configureTunnels creates the tunnels from local that the configuration permits and p lacks.
func (p *peer) configureTunnels(local *config.Site) {
	p.meteredTunnels = 0
	for path := range allTunnelsBetween(local, p.site) {
		remote := p.site.Uplink(path.Remote)
		if local.Uplink(path.Local).Metered || remote.Metered {
			p.meteredTunnels = p.meteredTunnels.with(path)
		}
		if p.validTunnels.contains(path) {
			continue
		}
		p.validTunnels = p.validTunnels.with(path)
		tunnel := p.getTunnel(path)
		tunnel.endpoint = remote.Endpoint
		if !isPublic(remote) {
			tunnel.mapping = new(mapping)
		}
	}
}

// reconfigure applies a new version of the local site's and the peer's inventory entries.
func (p *peer) reconfigure(previousLocal, local, site *config.Site) {
	previousSite, previousTunnels := p.site, p.tunnels
	for path, state := range p.allTunnels() {
		if !isSameAttachment(previousLocal.Uplink(path.Local), local.Uplink(path.Local)) ||
			!isSameAttachment(p.site.Uplink(path.Remote), site.Uplink(path.Remote)) {
			p.validTunnels, *state = p.validTunnels.without(path), tunnel{}
		}
	}
	p.site = site
	p.configureTunnels(local)
	// An endpoint that has authenticated stays until another does (former.go).
	for path, state := range p.allTunnels() {
		previous := &previousTunnels[getTunnelIndex(path)]
		if previous.receiveTime > state.receiveTime && canJoin(previousSite.Uplink(path.Remote), site.Uplink(path.Remote)) {
			state.endpoint, state.receiveTime = previous.endpoint, previous.receiveTime
			p.enableCandidates()
		}
	}
}

// hasTunnel reports whether path, which leads to p, is direct and valid.
func (p *peer) hasTunnel(path mesh.Path) bool { return isTunnel(path) && p.validTunnels.contains(path) }

// getTunnel returns the state of path, which must be valid and direct.
func (p *peer) getTunnel(path mesh.Path) *tunnel { return &p.tunnels[getTunnelIndex(path)] }

// getEndpoint returns the remote endpoint of path, which must be valid and direct.
func (p *peer) getEndpoint(path mesh.Path) netip.AddrPort { return p.getTunnel(path).endpoint }

// allTunnels iterates over the valid tunnels.
func (p *peer) allTunnels() iter.Seq2[mesh.Path, *tunnel] {
	return func(yield func(mesh.Path, *tunnel) bool) {
		for index := range mesh.UplinkIndex(maxTunnelCount) {
			path := mesh.Path{Site: p.site.ID, Local: index / mesh.MaxUplinks, Remote: index % mesh.MaxUplinks}
			if p.validTunnels.contains(path) && !yield(path, p.getTunnel(path)) {
				return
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
		if !isRecent(now, p.route.receiveTime, livenessWindow) {
			p.expediteSignals()
		}
		return false
	}
	tunnel := p.getTunnel(from.path)
	if from.isSignalled {
		if !tunnel.isDynamic() || !from.source.IsValid() {
			return false
		}
		// A signal may have been delayed, so it does not redirect a tunnel that is delivering.
		if !tunnel.isLive(now) {
			hasOpened = tunnel.endpoint != from.source || !isRecent(now, tunnel.mapping.punchTime, maxSilence)
			t.setEndpoint(p, from.path, from.source)
		}
		if !isRecent(now, tunnel.mapping.punchTime, mappingLifetime) {
			tunnel.mapping.hopLimitTime = 0 // a relay now works, so an answer can be expected
		}
		tunnel.mapping.punchTime = from.time
		t.updateHopLimit(now, p, from.path)
		return hasOpened
	}
	wasOpen := tunnel.isOpen(now)
	if m := tunnel.mapping; m != nil {
		hasOpened = !wasOpen || m.signalBackoff.attemptCount > 0
		*m = mapping{punchTime: m.punchTime}
	}
	if !tunnel.isLive(now) {
		if _, latest := p.findLatestTunnel(func(mesh.Path) bool { return true }); latest != nil && !latest.isLive(now) {
			p.expediteSignals()
		}
	}
	tunnel.receiveTime, t.uplinks[from.path.Local].receiveTime = from.time, from.time
	if tunnel.endpoint == from.source {
		return hasOpened
	}
	t.setEndpoint(p, from.path, from.source)
	if wasOpen && p.current != nil {
		t.sendDirect(p, from.path, mesh.Urgent, wire.AppendEndpointChange(nil, from.source))
	}
	return true
}

// expediteSignals ends the backoff of the signals to p, which has become reachable, so that one may now succeed.
func (p *peer) expediteSignals() {
	for _, tunnel := range p.allTunnels() {
		if tunnel.isDynamic() {
			tunnel.mapping.signalBackoff.attemptCount = 0
		}
	}
}

func (t *Transport) setEndpoint(p *peer, path mesh.Path, endpoint netip.AddrPort) {
	if tunnel := p.getTunnel(path); tunnel.endpoint != endpoint {
		tunnel.endpoint = endpoint
		p.hasMovedEndpoint = p.hasMovedEndpoint || !tunnel.isDynamic()
		t.publishPeer(p)
	}
}

// expireEndpoints returns silent tunnels to public uplinks to their inventory endpoints.
// Those of a peer with candidates try the inventory's endpoint anyway.
func (t *Transport) expireEndpoints(now mesh.Time, p *peer) {
	if !p.hasMovedEndpoint || p.candidateTimes != nil {
		return
	}
	for path, tunnel := range p.allTunnels() {
		if !tunnel.isDynamic() && !tunnel.isLive(now) {
			t.setEndpoint(p, path, p.site.Uplink(path.Remote).Endpoint)
		}
	}
}
