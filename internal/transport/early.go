package transport

import (
	"bytes"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// P6 gives a restarted gateway one second and one round trip to have its bindings again. The second can pass before
// the owner's next packet, and the handshake takes the round trip. So early messages follow the response at once,
// in the session that is still unconfirmed. If the initiation was a replay, nobody holds the keys to read them.
const (
	// Initiations can be replayed, so the early messages to each peer have a budget.
	earlyMessagesPerSecond = 1
	// MaxEarlyMessageCount is the burst of that budget.
	MaxEarlyMessageCount = 64
	// maxEarlyPackets bounds the packets of all peers that have overtaken their responses.
	maxEarlyPackets = 256
)

// earlyPacket is a control packet with the key ID of an outstanding initiation.
type earlyPacket struct {
	from   arrival
	packet []byte
}

// sendEarlyMessages follows a response on path, if the initiation came from a new process of p.
func (t *Transport) sendEarlyMessages(now mesh.Time, p *peer, path mesh.Path) {
	if !p.isRestartedIn(p.getLatestUnconfirmed().session) {
		return
	}
	t.handler.RequestEarlyMessages(now, path)
	// The new process cannot read the packets in these, but they make it start the handshakes with their senders.
	for _, forwarded := range p.forwarded.takeMessages() {
		t.SendEarlyMessage(now, forwarded.outboundLeg, forwarded.message)
	}
}

// SendEarlyMessage sends message in the latest unconfirmed session with path.Site. It returns false if there is none, if
// the peer's budget is exhausted, or if a direct path is not open: its endpoint may then be forged.
func (t *Transport) SendEarlyMessage(now mesh.Time, path mesh.Path, message []byte) bool {
	p := t.ensurePathPeer(now, path)
	if p == nil || len(p.unconfirmed) == 0 || !path.IsRelayed() && (p.current == nil || !p.getTunnel(path).isOpen(now)) {
		return false
	}
	if !p.earlyBudget.takeToken(now, earlyMessagesPerSecond, MaxEarlyMessageCount) {
		return false
	}
	packet := t.sealMessage(t.packetBuffer[:0], p.getLatestUnconfirmed().session, path, mesh.Urgent, message)
	if path.IsRelayed() {
		return t.sendThroughRelay(now, path, mesh.ClassAgreed, packet)
	}
	t.sendDatagram(p, path, p.getEndpoint(path), packet)
	return true
}

// holdEarlyPacket keeps a copy of a packet of an unknown session, if the response to the outstanding initiation may create that session.
func (t *Transport) holdEarlyPacket(p *peer, from *arrival, keyID uint8, packet []byte) {
	if outstanding := p.getInitiation(); outstanding != nil && outstanding.keyID == keyID {
		t.earlyPackets = appendBounded(t.earlyPackets, maxEarlyPackets, earlyPacket{from: *from, packet: bytes.Clone(packet)})
	}
}

// receiveEarlyPackets processes the packets of p that holdEarlyPacket kept.
func (t *Transport) receiveEarlyPackets(now mesh.Time, p *peer) {
	var packets []earlyPacket
	t.earlyPackets = slices.DeleteFunc(t.earlyPackets, func(early earlyPacket) bool {
		isExpired, isFromPeer := now.Sub(early.from.time) >= maxHoldTime, early.from.path.Site == p.site.ID
		if isFromPeer && !isExpired {
			packets = append(packets, early)
		}
		return isFromPeer || isExpired
	})
	for _, early := range packets {
		header, _ := wire.ParsePacketHeader(early.packet)
		t.receivePacket(now, &early.from, header, early.packet)
	}
}
