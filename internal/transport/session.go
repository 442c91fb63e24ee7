package transport

import (
	"math"
	"slices"
	"time"

	"github.com/flynn/noise"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// A session that is in use is replaced at a random age between minRekeyAge and twice that.
	minRekeyAge = 5 * time.Minute
	// firstPacketTimeout repeats a handshake whose session receives nothing. The responder may have discarded it.
	firstPacketTimeout = time.Second
	// maxSessionAge ends a session that could not be replaced.
	maxSessionAge = 30 * time.Minute
	// idleTimeout ends a session that receives nothing, and removes a peer that is not used.
	idleTimeout = 6 * time.Minute
	// standbyTimeout is the idleTimeout of a replaced or unconfirmed session.
	standbyTimeout = time.Minute
	// maxReplacedSessions bounds the sessions with one peer that only receive.
	maxReplacedSessions = 2
)

// SessionKeys is the immutable part of a session. It is safe for concurrent use.
type SessionKeys struct {
	SendCipher, ReceiveCipher *PacketCipher
	SendKeyID, ReceiveKeyID   uint8
	WireVersion               uint8               // the highest that both ends speak
	PeerFeatureLevel          config.FeatureLevel // the highest that the peer supports
	PeerBootNonce             uint64              // identifies the peer's process
	IsInherited               bool                // from the previous local process; see handover.go
}

// NewSessionKeys returns the ciphers, on AES-GCM, for the keys of the two directions.
func NewSessionKeys(sendKey, receiveKey [32]byte, sendKeyID, receiveKeyID uint8) SessionKeys {
	sendCipher, receiveCipher := newPacketCiphers(newAESGCM, wire.MaxVersion, sendKey, receiveKey)
	return SessionKeys{SendCipher: sendCipher, ReceiveCipher: receiveCipher, SendKeyID: sendKeyID, ReceiveKeyID: receiveKeyID}
}

// session is the result of one handshake. The fields that every packet reads come first.
type session struct {
	rekeyTime     mesh.Time
	activityTime  mesh.Time // of the creation, the last received packet or the replacement
	hasReceived   bool
	keys          SessionKeys
	tunnelStreams [maxTunnelCount]stream // by getTunnelIndex
	otherStreams  []pathStream           // of relayed paths and signals
	handshakeID   wire.HandshakeID
	creationTime  mesh.Time
	secret        *SessionSecret
}

// GetSessionCreationTime returns when the current session with site was created, or 0 if there is none.
func (t *Transport) GetSessionCreationTime(site mesh.SiteID) mesh.Time {
	if p := t.peers.Get(site); p != nil && p.current != nil {
		return p.current.creationTime
	}
	return 0
}

func (t *Transport) newSession(
	now mesh.Time, id wire.HandshakeID, keyID uint8, remote wire.SessionParameters, sendState, receiveState *noise.CipherState,
) *session {
	secret := &SessionSecret{
		SendKey: sendState.UnsafeKey(), ReceiveKey: receiveState.UnsafeKey(), UsesAES: t.hasAESInstructions && remote.HasAESInstructions,
	}
	keys := SessionKeys{
		SendKeyID: remote.KeyID, ReceiveKeyID: keyID,
		PeerBootNonce: remote.BootNonce, WireVersion: min(t.versions.Highest, remote.MaxVersion),
		PeerFeatureLevel: config.FeatureLevel(remote.MaxFeatureLevel),
	}
	keys.SendCipher, keys.ReceiveCipher = secret.newCiphers(keys.WireVersion)
	return &session{
		secret:       secret,
		keys:         keys,
		handshakeID:  id,
		creationTime: now,
		activityTime: now,
		rekeyTime:    now.Add(firstPacketTimeout),
	}
}

// stream numbers a session's control packets on one path. With one sequence for
// all paths, a burst on a fast path would push a slow path's packets out of the replay window.
type stream struct {
	sendCounter uint32
	received    replayWindow
}

type pathStream struct {
	path   mesh.Path
	stream stream
}

// ensureStream returns the stream of path. The pointer is valid until the next call.
func (s *session) ensureStream(path mesh.Path) *stream {
	if !path.IsRelayed() {
		return &s.tunnelStreams[getTunnelIndex(path)]
	}
	index := slices.IndexFunc(s.otherStreams, func(entry pathStream) bool { return entry.path == path })
	if index < 0 {
		index, s.otherStreams = len(s.otherStreams), append(s.otherStreams, pathStream{path: path})
	}
	return &s.otherStreams[index].stream
}

// sealMessage appends a control packet with message for path to buffer. It returns nil if the path's counter is exhausted.
func (t *Transport) sealMessage(buffer []byte, s *session, path mesh.Path, urgency mesh.Urgency, message []byte) []byte {
	stream := s.ensureStream(path)
	if stream.sendCounter > math.MaxUint32/2 {
		s.rekeyTime = 0
		if stream.sendCounter == math.MaxUint32 {
			return nil
		}
	}
	header := wire.AppendSessionHeader(buffer, wire.SessionHeader{
		PacketHeader: wire.NewPacketHeader(wire.PacketControl, t.site, path, urgency),
		KeyID:        s.keys.SendKeyID,
		Counter:      stream.sendCounter,
	})
	nonce := wire.NewNonce(wire.PacketControl, path, stream.sendCounter)
	stream.sendCounter++
	if len(message) > 0 && wire.MessageType(message[0]).CarriesRate() {
		message = append(append(header[len(header):], message...), byte(t.capacity.advertised)) // encrypted in place
	}
	return s.keys.SendCipher.Seal(&t.cipherScratch, header, nonce, message, header)
}

// openMessage decrypts a control packet in place. isNewest is false if a later packet of path overtook it.
func (t *Transport) openMessage(s *session, path mesh.Path, counter uint32, packet []byte) (message []byte, isNewest, ok bool) {
	nonce := wire.NewNonce(wire.PacketControl, path.Reverse(t.site), counter)
	header, ciphertext := packet[:wire.SessionHeaderSize], packet[wire.SessionHeaderSize:]
	message, err := s.keys.ReceiveCipher.Open(&t.cipherScratch, ciphertext[:0], nonce, ciphertext, header)
	if err != nil {
		t.counters.Rejected[RejectUnauthenticated]++
		return nil, false, false
	}
	window := &s.ensureStream(path).received
	if !window.acceptCounter(uint64(counter)) {
		t.counters.Rejected[RejectReplayed]++
		return nil, false, false
	}
	return message, window.next == uint64(counter)+1, true
}

// findSession returns the session that receives packets with keyID, or nil.
func (p *peer) findSession(keyID uint8) *session {
	if p.current != nil && p.current.keys.ReceiveKeyID == keyID {
		return p.current
	}
	for _, s := range p.unconfirmed {
		if s.keys.ReceiveKeyID == keyID {
			return s.session
		}
	}
	for _, s := range p.replaced {
		if s.keys.ReceiveKeyID == keyID {
			return s
		}
	}
	return nil
}

// isSessionLive reports whether p has recently shown that it holds the current session.
func (p *peer) isSessionLive(now mesh.Time) bool {
	return p.current != nil && p.current.hasReceived && isRecent(now, p.current.activityTime, livenessWindow)
}

// isAbandoned reports whether s has received nothing but early messages, although the peer has had time to use it.
// A late initiation of an earlier process may have replaced it there before its confirmation.
func (s *session) isAbandoned(now mesh.Time) bool {
	return s.activityTime.Sub(s.creationTime) < minRetryInterval && !isRecent(now, s.activityTime, flowRetryInterval)
}

// isRestartedIn reports whether s belongs to another process of p than the last confirmed session did.
func (p *peer) isRestartedIn(s *session) bool {
	return p.bootNonce != 0 && p.bootNonce != s.keys.PeerBootNonce
}

// allocateKeyID returns a key ID that no session or initiation of p uses. It is
// random, so that it rarely matches a session from before a restart.
func (t *Transport) allocateKeyID(p *peer) uint8 {
	keyID := uint8(t.random.Uint32())
	for p.findSession(keyID) != nil || p.hasDataOnlySession(keyID) || (p.getInitiation() != nil && p.getInitiation().keyID == keyID) {
		keyID++
	}
	return keyID
}

// activateSession makes s, which the peer has proven to hold, the session for sending.
// Replaced sessions still receive, so a key rotation loses no packet.
// It reports whether the peer has restarted since its previous session.
func (t *Transport) activateSession(now mesh.Time, p *peer, s *session) (hasRestarted bool) {
	hasRestarted = p.isRestartedIn(s)
	isNewProcess := p.bootNonce != s.keys.PeerBootNonce
	if hasRestarted {
		p.replaced = nil
		p.supersedeProcess(now)
		t.restartTransfers(now, p)
	} else if p.current != nil {
		p.retireSession(now, p.current)
	}
	p.discardOtherProcesses(s)
	p.cancelHandshake()
	t.expediteHandshakesAfterOutage(now)
	p.expediteSignals()
	p.current, p.bootNonce, p.hasVersionMismatch = s, s.keys.PeerBootNonce, false
	if isNewProcess {
		t.resetAdvertisedRate(p)
	}
	t.counters.Handshakes++
	t.publishPeer(p)
	return hasRestarted
}

// confirmSession processes the first packet of s, which proves that the peer uses s. It reports whether the peer has restarted.
func (t *Transport) confirmSession(now mesh.Time, p *peer, s *session) (hasRestarted bool) {
	s.hasReceived = true
	wasUnconfirmed := p.isUnconfirmed(s)
	p.removeUnconfirmed(s)
	s.rekeyTime = now.Add(minRekeyAge + time.Duration(t.random.Int64N(int64(minRekeyAge))))
	switch {
	case s == p.current:
		p.cancelHandshake()
	case !wasUnconfirmed:
		return false
	case p.current != nil && p.current.creationTime > s.creationTime && p.bootNonce == s.keys.PeerBootNonce:
		// The packet was delayed past a later handshake.
		p.retireSession(now, s)
		t.publishPeer(p)
	default:
		return t.activateSession(now, p, s)
	}
	return false
}

// retireSession keeps s for receiving only.
func (p *peer) retireSession(now mesh.Time, s *session) {
	s.activityTime = now
	p.replaced = appendBounded(p.replaced, maxReplacedSessions, s)
}

// expireSessions discards the sessions of p that are idle or too old.
func (t *Transport) expireSessions(now mesh.Time, p *peer) {
	hasChanged := false
	isExpired := func(s *session, timeout time.Duration) bool {
		expired := s != nil && (now.Sub(s.activityTime) >= timeout || now.Sub(s.creationTime) >= maxSessionAge)
		hasChanged = hasChanged || expired
		return expired
	}
	if isExpired(p.current, idleTimeout) {
		p.current = nil
	}
	p.unconfirmed = slices.DeleteFunc(p.unconfirmed, func(s *unconfirmedSession) bool { return isExpired(s.session, standbyTimeout) })
	if p.predecessor != nil && isExpired(p.predecessor.session, standbyTimeout) {
		p.predecessor = nil
	}
	if p.predecessor != nil && p.predecessor.receivesData && now >= p.predecessor.dataEndTime {
		p.predecessor.receivesData, hasChanged = false, true
	}
	if isExpired(p.inherited, standbyTimeout) {
		p.inherited = nil
	}
	p.replaced = slices.DeleteFunc(p.replaced, func(s *session) bool { return isExpired(s, standbyTimeout) })
	if hasChanged {
		t.publishPeer(p)
	}
}
