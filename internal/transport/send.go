package transport

import (
	"fmt"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Send transmits message once, in one packet, on exactly path. It does not retain
// message, whose length must be between 1 and MaxMessageSize.
//
// It returns false if the configuration does not permit path, or if a session is
// missing or a NAT blocks the first leg. It then starts the handshake or the hole
// punching, and Handler.HandlePeerReady reports when to try again.
func (t *Transport) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	checkMessageSize(message)
	return t.sendMessage(now, path, urgency, message)
}

// sendMessage is Send without the size limit. A relay's delivery on a direct path may exceed it.
func (t *Transport) sendMessage(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	p := t.ensurePathPeer(now, path)
	if p == nil {
		return false
	}
	if path.IsRelayed() {
		return t.sendRelayed(now, p, path, urgency, message)
	}
	if !t.prepareTunnel(now, p, path) {
		return false
	}
	t.sendWithCandidates(now, p, path, urgency, message)
	return true
}

func checkMessageSize(message []byte) {
	if len(message) == 0 || len(message) > MaxMessageSize {
		panic(fmt.Sprintf("message length %d, expected 1 to %d", len(message), MaxMessageSize))
	}
}

// prepareSession reports whether p has a session. It requests a handshake on path if there is none or it is due for rotation.
func (t *Transport) prepareSession(now mesh.Time, p *peer, path mesh.Path) bool {
	p.useTime = now
	if p.current == nil || now >= p.current.rekeyTime {
		t.requestHandshake(now, p, path)
	}
	return p.current != nil
}

// prepareTunnel reports whether a packet can be sent on the direct path now, and starts to set up what is missing.
func (t *Transport) prepareTunnel(now mesh.Time, p *peer, path mesh.Path) bool {
	if !t.prepareSession(now, p, path) {
		return false
	}
	tunnel := p.getTunnel(path)
	if tunnel.isDynamic() {
		t.updateHopLimit(now, p, path)
		t.maintainMapping(now, p, path, tunnel)
	}
	return tunnel.isOpen(now)
}

// sendDirect sends message to the endpoint of the direct path. p must have a session.
func (t *Transport) sendDirect(p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) {
	t.sendDatagram(p, path, p.getEndpoint(path), t.sealMessage(t.datagramBuffer[:0], p.current, path, urgency, message))
}

// sendDatagram sends a packet of the direct path to p. It drops a packet that could not be sealed or has no known endpoint.
func (t *Transport) sendDatagram(p *peer, path mesh.Path, endpoint netip.AddrPort, packet []byte) {
	if packet == nil || !endpoint.IsValid() {
		return
	}
	t.counters.SentPackets++
	t.sender.SendDatagram(mesh.Datagram{Uplink: path.Local, HopLimit: p.getHopLimit(path), Remote: endpoint, Payload: packet})
}

// sealSetupPacket appends a setup packet for path to buffer. p must have its static secret.
func (t *Transport) sealSetupPacket(
	buffer []byte, p *peer, path mesh.Path, packetType wire.PacketType, urgency mesh.Urgency, body []byte,
) []byte {
	packet := wire.AppendSetupPacket(buffer, wire.NewPacketHeader(packetType, t.site, path, urgency), t.versions, body)
	return append(packet, p.secret.computeTag(packet)...)
}
