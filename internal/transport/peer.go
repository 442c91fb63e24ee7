package transport

import (
	"iter"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// peer is the state for one remote site.
//
// A packet on an established tunnel reads the first group of fields, its tunnel, the current session and
// one cipher, and nothing of the configuration. Each further object would be a cache and TLB miss.
type peer struct {
	current            *session  // sends and receives; nil before the first handshake
	useTime            mesh.Time // of the last attempt to send or the last authenticated packet
	validTunnels       tunnelSet // those that the configuration permits
	meteredTunnels     tunnelSet // those with a metered end
	hasMovedEndpoint   bool      // a tunnel to a public uplink has at some time left its inventory endpoint
	hasVersionMismatch bool      // has been logged
	advertisedRate     wire.MessageRate
	route              learnedRoute
	candidateTimes     *[maxTunnelCount]mesh.Time // of the last sendWithCandidates; nil unless an endpoint was edited

	tunnels [maxTunnelCount]tunnel // by getTunnelIndex; zero unless valid

	site        *config.Site
	inherited   *session              // carries only data, and sends it only while current is nil
	replaced    []*session            // receive only; oldest first
	unconfirmed []*unconfirmedSession // the latest answer last

	bootNonce        uint64           // of the last confirmed session; 0 if there was none
	lastInitiationID wire.HandshakeID // of the last initiation that was answered
	signalRelay      mesh.SiteID      // forwarded the last signal of the peer; 0 if none
	secret           *staticSecret    // nil until used
	budget           *budget          // nil until a message is charged
	envelopeBudget   tokenBucket      // for handleEnvelope
	earlyBudget      tokenBucket      // for sendEarlyMessage
	forwarded        forwardedSet     // empty unless the local site is a relay
	predecessor      *predecessor     // nil unless the peer has restarted recently
	setup            *setup           // nil unless a session, a tunnel or a route is being set up
	transfers        *peerTransfers   // nil until a reliable message is exchanged
}

// ensurePeer returns the state for site, which must be in the configuration.
func (t *Transport) ensurePeer(now mesh.Time, site mesh.SiteID) *peer {
	p := t.peers.Get(site)
	if p == nil {
		p = &peer{site: t.config.Site(site), useTime: now}
		p.configureTunnels(t.local)
		t.trackCandidates(p)
		t.peers.Set(site, p)
	}
	return p
}

// ensurePathPeer is ensurePeer for the remote site of path. It returns nil if path is not valid.
func (t *Transport) ensurePathPeer(now mesh.Time, path mesh.Path) *peer {
	if p := t.peers.Get(path.Site); p != nil && p.hasTunnel(path) {
		return p
	}
	if !t.isValidPath(path) {
		return nil
	}
	return t.ensurePeer(now, path.Site)
}

// ensureSecret reports whether p.secret is available. It is not if the peer's public key is invalid.
func (t *Transport) ensureSecret(p *peer) bool {
	if p.secret == nil {
		secret, err := t.identity.deriveStaticSecret(p.site.PublicKey.Exchange)
		if err != nil {
			secret = new(staticSecret) // prevents a second scalar multiplication
		}
		p.secret = secret
	}
	return p.secret.setupKey != nil
}

// removePeer discards p. The lists that still refer to p drop it when they find it empty.
func (t *Transport) removePeer(p *peer) {
	t.discardTransfers(p)
	*p = peer{site: p.site}
	t.peers.Delete(p.site.ID)
	t.publishPeer(p)
}

func (t *Transport) expirePeers(now mesh.Time) {
	for _, p := range t.peers.ListValues() {
		if now.Sub(p.useTime) >= idleTimeout {
			t.removePeer(p)
			continue
		}
		t.expireSessions(now, p)
		t.expireEndpoints(now, p)
		t.reportMovedEndpoints(now, p)
		t.expireReassemblies(now, p)
		p.forwarded.expireMessages(now)
	}
}

// isRemoteSite reports whether site is another installed site of the configuration.
func (t *Transport) isRemoteSite(site mesh.SiteID) bool {
	return site != t.site && t.config.Site(site).IsInstalled()
}

// isValidPath reports whether the configuration has the sites and uplinks of path, and each leg stays within a network.
func (t *Transport) isValidPath(path mesh.Path) bool {
	if !t.isRemoteSite(path.Site) {
		return false
	}
	local, remote := t.local.Uplink(path.Local), t.config.Site(path.Site).Uplink(path.Remote)
	if !path.IsRelayed() {
		return path.RelayIn == 0 && path.RelayOut == 0 && canJoin(local, remote)
	}
	relay := t.config.Site(path.Relay)
	return relay.IsInstalled() && relay.Relay && path.Relay != t.site && path.Relay != path.Site &&
		canJoin(local, relay.Uplink(path.RelayIn)) && canJoin(relay.Uplink(path.RelayOut), remote)
}

// canJoin reports whether both uplinks exist and a tunnel can join them.
func canJoin(first, second *config.Uplink) bool {
	return first != nil && second != nil && first.CanReach(second)
}

// isSameAttachment reports whether an uplink exists in two versions and is reached in the same way in both.
func isSameAttachment(previous, next *config.Uplink) bool {
	return canJoin(previous, next) && previous.Endpoint == next.Endpoint && previous.NAT == next.NAT
}

// allTunnelsBetween iterates over the direct paths from local to remote that the inventory permits.
func allTunnelsBetween(local, remote *config.Site) iter.Seq[mesh.Path] {
	return func(yield func(mesh.Path) bool) {
		for localIndex := range local.Uplinks {
			for remoteIndex := range remote.Uplinks {
				path := mesh.Path{Site: remote.ID, Local: mesh.UplinkIndex(localIndex), Remote: mesh.UplinkIndex(remoteIndex)}
				if local.Uplinks[localIndex].CanReach(&remote.Uplinks[remoteIndex]) && !yield(path) {
					return
				}
			}
		}
	}
}

// GetEndpoint returns the remote endpoint of the first leg of path. It is invalid if unknown.
func (t *Transport) GetEndpoint(path mesh.Path) netip.AddrPort {
	leg := path.FirstLeg()
	if p := t.peers.Get(leg.Site); p != nil && p.hasTunnel(leg) {
		return p.getEndpoint(leg)
	}
	return netip.AddrPort{}
}
