package transport

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// Copies of one signal arrive through several relays. One reply per minReplyInterval answers them all.
	minReplyInterval = minRetryInterval / 2
	maxRecentReplies = 16
)

// deferredInitiation is an authenticated initiation that arrived while the handshake budget was exhausted.
type deferredInitiation struct {
	from arrival
	body []byte
}

// handshakeReply records that a packet was answered.
type handshakeReply struct {
	path       mesh.Path
	source     netip.AddrPort
	packetType wire.PacketType
	body       []byte
	time       mesh.Time
}

// handleInitiation answers an initiation whose tag is valid.
//
// No clock tells whether it is a replay from an earlier run of either process.
// It therefore only adds to p.unconfirmed: the session in use, the endpoints and
// the boot nonce change only when a packet proves that the peer holds the new keys.
func (t *Transport) handleInitiation(now mesh.Time, p *peer, from *arrival, body []byte) error {
	received, err := wire.ParseHandshake(body)
	if err != nil {
		return err
	}
	answered := p.findUnconfirmed(received.ID.BootNonce)
	switch id := received.ID; {
	case answered != nil && answered.handshakeID == id:
		// A retry, or a copy on another path.
		t.storeUnconfirmed(p, answered)
	case answered != nil && id.Sequence < answered.handshakeID.Sequence,
		id.BootNonce == p.lastInitiationID.BootNonce && id.Sequence <= p.lastInitiationID.Sequence && !p.mayBeRolledBack(now):
		t.counters.Rejected[RejectReplayed]++
		return nil
	case p.getInitiation() != nil && t.site < p.site.ID:
		// Of two simultaneous initiations, that of the lower site ID completes.
		// It is repeated on this path, in case its own paths do not deliver.
		p.setup.handshake.recovery = new(*from)
		t.advanceHandshake(now, p)
		return nil
	case !t.handshakeBudget.takeToken(now, handshakesPerSecond, handshakeBurst):
		t.ensureSetup(now, p).deferred = &deferredInitiation{from: *from, body: bytes.Clone(body)}
		return nil
	default:
		created, response, err := t.createResponderSession(now, p, received)
		if err != nil {
			return err
		}
		answered, p.lastInitiationID = &unconfirmedSession{created, response}, id
		t.storeUnconfirmed(p, answered)
		t.ensureSetup(now, p).replies = nil
		t.publishPeer(p)
	}
	if t.sendHandshakeReply(now, p, from, wire.PacketResponse, answered.response) {
		t.sendEarlyMessages(now, p, from.path)
	}
	return nil
}

// mayBeRolledBack reports whether an old handshake ID of p can stem from a process that was resumed from a memory snapshot.
// That process would otherwise stay on its old keys, and repeat their nonces, until its IDs have caught up.
func (p *peer) mayBeRolledBack(now mesh.Time) bool {
	return len(p.unconfirmed) == 0 && !p.isSessionLive(now) && (p.current == nil || !isRecent(now, p.current.creationTime, maxInitiationAge))
}

func (t *Transport) answerDeferredInitiation(now mesh.Time, p *peer) {
	deferred := p.setup.deferred
	if deferred == nil || !t.handshakeBudget.hasToken(now) {
		return
	}
	p.setup.deferred = nil
	if t.handleInitiation(now, p, &deferred.from, deferred.body) != nil {
		t.counters.Rejected[RejectMalformed]++
	}
}

func (t *Transport) createResponderSession(now mesh.Time, p *peer, received wire.Handshake) (created *session, response []byte, err error) {
	noiseState, err := t.identity.newNoiseState(p.secret, received.ID, false)
	if err != nil {
		return nil, nil, err
	}
	payload, _, _, err := noiseState.ReadMessage(nil, received.NoiseMessage)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(noiseState.PeerStatic(), p.site.PublicKey.Exchange[:]) {
		return nil, nil, fmt.Errorf("initiation from site %d has static key %x, expected the inventory's", p.site.ID, noiseState.PeerStatic())
	}
	parameters, err := wire.ParseSessionParameters(payload)
	if err != nil {
		return nil, nil, err
	}
	keyID := t.allocateKeyID(p)
	response, receiveState, sendState, err := noiseState.WriteMessage(wire.AppendHandshakeID(nil, received.ID),
		t.encodeSessionParameters(keyID))
	if err != nil {
		return nil, nil, err
	}
	return t.newSession(now, received.ID, keyID, parameters, sendState, receiveState), response, nil
}

// sendHandshakeReply sends a handshake packet back the way that from came, and reports whether it did.
func (t *Transport) sendHandshakeReply(now mesh.Time, p *peer, from *arrival, packetType wire.PacketType, body []byte) bool {
	setup := t.ensureSetup(now, p)
	isAnswered := slices.ContainsFunc(setup.replies, func(reply handshakeReply) bool {
		return reply.path == from.path && reply.source == from.source && reply.packetType == packetType &&
			now.Sub(reply.time) < minReplyInterval && bytes.Equal(reply.body, body)
	})
	if isAnswered || !t.isValidPath(from.path) {
		return false
	}
	setup.replies = appendBounded(setup.replies, maxRecentReplies, handshakeReply{
		path: from.path, source: from.source, packetType: packetType, body: body, time: now,
	})
	packet := t.sealSetupPacket(nil, p, from.path, packetType, mesh.Urgent, body)
	if from.path.IsRelayed() {
		t.sendThroughRelay(now, from.path, mesh.ClassAgreed, packet)
		return true
	}
	if from.isSignalled { // a packet that arrived directly has passed both NATs
		t.updateHopLimit(now, p, from.path)
	} else {
		t.liftHopLimit(now, p, from.path)
	}
	t.sendDatagram(p, from.path, p.getReplyEndpoint(from), packet)
	if from.isSignalled && p.getTunnel(from.path).isDynamic() {
		t.sendSignal(now, p, from.path, p.classifyAnswer(now, from), packet)
	}
	return true
}
