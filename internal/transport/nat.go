package transport

import (
	"bytes"
	"fmt"
	"math"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A NAT admits packets only from endpoints to which it has recently sent. To open a tunnel to
// a NATed uplink, a site sends one packet of that tunnel, an initiation or a ping, as a signal:
// over another path to the peer and through the peer's home relays. The peer answers on
// the tunnel itself, which creates the mapping. If the requester is behind a NAT too, the
// answer is also signalled, and the relays tell each side the other's public endpoint.

const (
	// An open tunnel is signalled again when a packet has had no answer for minSilence, and
	// either maxUnansweredCount packets have had none or the tunnel has been silent for maxSilence.
	minSilence         = 250 * time.Millisecond
	maxSilence         = 1250 * time.Millisecond
	maxUnansweredCount = 4

	// A relay forwards a signal on a single tunnel only if that delivered within freshMappingAge.
	freshMappingAge = time.Second

	// minRebindInterval limits how often reports of a new public endpoint cause packets to all peers.
	minRebindInterval = time.Second
	// rebindActivityWindow selects the tunnels to repair after a rebind: those that delivered within it.
	rebindActivityWindow = 10 * time.Second
)

var (
	pingMessage = []byte{byte(wire.MessagePing)}
	pongMessage = []byte{byte(wire.MessagePong)}
)

// localUplink is the state of one of the local site's uplinks.
type localUplink struct {
	receiveTime    mesh.Time      // arrival of the last authenticated packet
	publicEndpoint netip.AddrPort // after the last rebind, as a peer reported it
	rebindTime     mesh.Time
}

// getSignalPath returns the path whose stream and nonces the signalled packets of tunnel use.
// They differ from the tunnel's own, so that a relay cannot pass a signal off as a direct packet.
func getSignalPath(tunnel mesh.Path) mesh.Path {
	tunnel.Relay = math.MaxUint32
	return tunnel
}

// maintainMapping accounts for a Send on a dynamic tunnel, and punches a hole if the tunnel is closed or silent.
func (t *Transport) maintainMapping(now mesh.Time, p *peer, path mesh.Path, tunnel *tunnel) {
	m := tunnel.mapping
	if m.unansweredCount == 0 {
		// A packet that closely follows a received one is probably the reply to it, and expects no answer.
		if isRecent(now, tunnel.receiveTime, minSilence/2) {
			return
		}
		m.firstUnansweredTime = now
	}
	isSilent := now.Sub(m.firstUnansweredTime) >= minSilence &&
		(m.unansweredCount >= maxUnansweredCount || !isRecent(now, max(tunnel.receiveTime, m.punchTime), maxSilence))
	m.unansweredCount++
	m.signalBackoff.requestCount++
	if !isSilent && tunnel.isOpen(now) {
		return
	}
	if t.router.ServesFlows(path) {
		m.signalBackoff.flowRequestTime = now
	}
	if m.signalBackoff.servesFlows(now) {
		setup := t.ensureSetup(now, p)
		setup.blockedTunnels = setup.blockedTunnels.with(path)
	}
	if m.signalBackoff.tryAttempt(now, t.durations.getRetryInterval(now)) {
		t.punchHole(now, p, path)
	}
}

// repeatSignals punches holes for the blocked tunnels that flows use. Their next Send may be a second away.
func (t *Transport) repeatSignals(now mesh.Time, p *peer) {
	if p.setup.blockedTunnels == 0 {
		return
	}
	for path, tunnel := range p.allTunnels() {
		m := tunnel.mapping
		if !p.setup.blockedTunnels.contains(path) {
			continue
		}
		switch {
		case m == nil || p.current == nil || !m.signalBackoff.servesFlows(now):
			p.setup.blockedTunnels = p.setup.blockedTunnels.without(path)
		case m.signalBackoff.tryAttempt(now, t.durations.getRetryInterval(now)):
			t.punchHole(now, p, path)
		}
	}
}

// punchHole sends a ping on the dynamic tunnel path, which opens a local NAT, and as a signal. p must have a session.
func (t *Transport) punchHole(now mesh.Time, p *peer, path mesh.Path) {
	// Most NATs use one public endpoint for all destinations, so another tunnel to the same uplink may know it better.
	_, sibling := p.findLatestTunnel(func(other mesh.Path) bool { return other.Remote == path.Remote })
	if sibling != nil && !p.getTunnel(path).isOpen(now) {
		t.setEndpoint(p, path, sibling.endpoint)
	}
	urgency := p.getTunnel(path).mapping.signalBackoff.getUrgency(now)
	t.updateHopLimit(now, p, path)
	t.sendWithCandidates(now, p, path, urgency, pingMessage)
	t.signalMessage(now, p, path, urgency, p.classifySignal(now, path), pingMessage)
}

// classifySignal returns the class of a request for the dynamic tunnel path. A further tunnel to p is optional until flows need it.
func (p *peer) classifySignal(now mesh.Time, path mesh.Path) mesh.MessageClass {
	_, latest := p.findLatestTunnel(func(mesh.Path) bool { return true })
	if latest != nil && latest.isLive(now) && !p.getTunnel(path).mapping.signalBackoff.servesFlows(now) {
		return mesh.ClassSample
	}
	return mesh.ClassSetup
}

// classifyAnswer returns the class of a signal that answers from. Refusing it would waste the work of the relay that forwarded from.
func (p *peer) classifyAnswer(now mesh.Time, from *arrival) mesh.MessageClass {
	if from.signalRelay != 0 {
		return mesh.ClassAgreed
	}
	return p.classifySignal(now, from.path)
}

// answerPing sends a pong back the way that from came.
func (t *Transport) answerPing(now mesh.Time, p *peer, from *arrival) {
	if from.isSignalled && p.current != nil && p.getTunnel(from.path).isDynamic() {
		reply := pongMessage
		if p.getReplyEndpoint(from) != p.getEndpoint(from.path) {
			reply = pingMessage // Its answer proves the new endpoint.
		}
		t.sendToSource(p, from, reply)
		t.signalMessage(now, p, from.path, mesh.Urgent, p.classifyAnswer(now, from), pongMessage)
	} else {
		t.Send(now, from.path, mesh.Urgent, pongMessage)
	}
}

// handleSignalledPong sends on the tunnel, because the signal may have revealed an endpoint that the local NAT does not admit yet.
func (t *Transport) handleSignalledPong(now mesh.Time, p *peer, from *arrival) {
	wasLimited := t.liftHopLimit(now, p, from.path)
	t.sendToSource(p, from, pongMessage)
	if wasLimited && p.current != nil { // The peer's limited packets may have expired before its NAT.
		t.signalMessage(now, p, from.path, mesh.Urgent, p.classifyAnswer(now, from), pongMessage)
	}
}

// sendToSource sends message on the tunnel of a signal, to the endpoint that the signal states if it does.
func (t *Transport) sendToSource(p *peer, from *arrival, message []byte) {
	if p.current != nil {
		t.sendDatagram(p, from.path, p.getReplyEndpoint(from), t.sealMessage(t.datagramBuffer[:0], p.current, from.path, mesh.Urgent, message))
	}
}

func (p *peer) getReplyEndpoint(from *arrival) netip.AddrPort {
	if from.source.IsValid() {
		return from.source
	}
	return p.getEndpoint(from.path)
}

// signalMessage is sendSignal for a message. p must have a session.
func (t *Transport) signalMessage(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, class mesh.MessageClass, message []byte) {
	t.sendSignal(now, p, path, class, t.sealMessage(nil, p.current, getSignalPath(path), urgency, message))
}

// sendSignal sends packet, which belongs to the dynamic tunnel path, to p by other paths, with its own urgency.
// It is charged to the relays that answer as class, and to the others as mesh.ClassSetup.
func (t *Transport) sendSignal(now mesh.Time, p *peer, path mesh.Path, class mesh.MessageClass, packet []byte) {
	t.counters.Signals++
	hasRelay := false
	request := t.encodeRelayMessage(wire.MessageSignalRequest, mesh.Path{Site: path.Site, Remote: path.Remote}, packet)
	relays := t.listSignalRelays(now, p, p.getTunnel(path).mapping)
	for _, relay := range t.omitBusyRelays(now, relays, class) {
		if relay != t.site && t.sendSignalRequest(now, relay, path.Local, wire.GetUrgency(packet), class, request) {
			hasRelay = true
		}
	}
	// Only a relay's copy states a local NAT's public endpoint. A copy without it must not arrive first, because the peer drops duplicates.
	if p.current != nil && (!hasRelay || isPublic(t.local.Uplink(path.Local))) {
		if otherPath, other := p.findLatestTunnel(func(other mesh.Path) bool { return other != path }); other != nil && other.isOpen(now) {
			message := wire.AppendSignalDelivery(t.carrierBuffer[:0], wire.SignalDelivery{Packet: packet})
			t.sendOnLiveTunnelIfDown(now, p, otherPath, wire.GetUrgency(packet), message)
			t.sendDirect(p, otherPath, wire.GetUrgency(packet), message)
		}
	}
}

// sendSignalRequest sends request to the relay site from uplink, so that the relay sees that uplink's public endpoint.
// It uses a tunnel that is known to work, or else all of them, or a random one for a routine request. It reports whether there is any.
func (t *Transport) sendSignalRequest(
	now mesh.Time, site mesh.SiteID, uplink mesh.UplinkIndex, urgency mesh.Urgency, class mesh.MessageClass, request []byte,
) (isSent bool) {
	isFromUplink := func(path mesh.Path) bool { return path.Local == uplink }
	paths := make([]mesh.Path, 0, mesh.MaxUplinks)
	for path := range allTunnelsBetween(t.local, t.config.Site(site)) {
		if isFromUplink(path) {
			paths = append(paths, path)
		}
	}
	if t.isForeign(site) {
		request := bytes.Clone(request)
		t.handOff(now, site, func(now mesh.Time, owner *Transport) {
			owner.sendSignalRequest(now, site, uplink, urgency, class, request)
		})
		return len(paths) > 0
	}
	relay := t.ensurePeer(now, site)
	if latestPath, latest := relay.findLatestTunnel(isFromUplink); latest != nil && latest.isLive(now) {
		paths = append(paths[:0], latestPath)
	} else if urgency == mesh.Routine && len(paths) > 1 {
		paths = append(paths[:0], paths[t.random.IntN(len(paths))])
	}
	if !t.isRelayAnswering(now, site) {
		class = mesh.ClassSetup
	}
	for _, path := range paths {
		if t.chargeRelay(now, relay, class) {
			t.sendSetupMessage(now, relay, path, urgency, request)
		}
	}
	return len(paths) > 0
}

// forwardSignal passes a signal to a site that keeps tunnels to this relay open. It uses the uplink that the signal
// concerns, and also the one that delivered last if that differs: an idle uplink may have been rebound unnoticed.
func (t *Transport) forwardSignal(now mesh.Time, site mesh.SiteID, uplink mesh.UplinkIndex, delivery wire.SignalDelivery) {
	if t.isForeign(site) {
		delivery := wire.SignalDelivery{Source: delivery.Source, Packet: bytes.Clone(delivery.Packet)}
		t.handOff(now, site, func(now mesh.Time, owner *Transport) { owner.forwardSignal(now, site, uplink, delivery) })
		return
	}
	target := t.ensurePeer(now, site)
	if target.current == nil {
		return
	}
	message := wire.AppendSignalDelivery(t.carrierBuffer[:0], delivery)
	path, preferred := target.findLatestTunnel(func(path mesh.Path) bool { return path.Remote == uplink })
	if preferred != nil {
		t.sendOnLiveTunnelIfDown(now, target, path, wire.GetUrgency(delivery.Packet), message)
	}
	if preferred != nil && preferred.isOpen(now) {
		t.sendDirect(target, path, wire.GetUrgency(delivery.Packet), message)
		if isRecent(now, preferred.receiveTime, freshMappingAge) {
			return
		}
	}
	if path, latest := target.findLatestTunnel(func(mesh.Path) bool { return true }); latest != preferred && latest.isOpen(now) {
		t.sendDirect(target, path, wire.GetUrgency(delivery.Packet), message)
	}
}

// sendOnLiveTunnelIfDown sends message on the best live tunnel to p if the tunnel path is down.
// A tunnel on which the packets of p arrive may deliver nothing in the other direction.
func (t *Transport) sendOnLiveTunnelIfDown(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) {
	if !t.router.IsDown(path) {
		return
	}
	if livePath, _, ok := t.router.SelectControlPath(now, path.Site, 0); ok && !livePath.IsRelayed() {
		t.sendDirect(p, livePath, urgency, message)
	}
}

// handleSignalDelivery processes a signal that p sent itself or forwarded as a relay.
func (t *Transport) handleSignalDelivery(now mesh.Time, p *peer, from *arrival, message []byte) error {
	delivery, err := wire.ParseSignalDelivery(message)
	if err != nil {
		return err
	}
	header, ok := wire.ParsePacketHeader(delivery.Packet)
	if !ok || !from.isDirect() || (header.Sender != p.site.ID && !p.site.Relay) {
		return fmt.Errorf("%w: site %d cannot deliver a signal of site %d on path %+v", wire.ErrMalformed, p.site.ID, header.Sender, from.path)
	}
	signalled := arrival{path: header.Tunnel(), source: delivery.Source, time: from.time, isSignalled: true}
	if header.Sender != p.site.ID {
		signalled.signalRelay = p.site.ID
	}
	t.receivePacket(now, &signalled, header, delivery.Packet)
	return nil
}

// handleEndpointChange repairs all tunnels of a local uplink as soon as one peer
// reports that the uplink's public endpoint changed. The others have not noticed yet.
func (t *Transport) handleEndpointChange(now mesh.Time, from *arrival, message []byte) error {
	endpoint, err := wire.ParseEndpointChange(message)
	if err != nil {
		return err
	}
	uplink := &t.uplinks[from.path.Local]
	if isPublic(t.local.Uplink(from.path.Local)) {
		t.reports.recordEndpoint(now, from.path, endpoint)
		return nil
	}
	if endpoint == uplink.publicEndpoint || isRecent(now, uplink.rebindTime, minRebindInterval) {
		return nil
	}
	uplink.publicEndpoint, uplink.rebindTime = endpoint, now
	for _, p := range t.peers.ListValues() {
		for path, tunnel := range p.allTunnels() {
			if path.Local != from.path.Local || path == from.path || p.current == nil || !isRecent(now, tunnel.receiveTime, rebindActivityWindow) {
				continue
			}
			switch {
			case tunnel.isDynamic():
				t.punchHole(now, p, path)
			default:
				t.sendDirect(p, path, mesh.Urgent, pongMessage)
			}
		}
	}
	return nil
}
