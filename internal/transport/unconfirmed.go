package transport

import (
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

// Nothing orders the processes of a peer, so an initiation of one must not displace that of another: either may be a replay.
// A peer therefore has one unconfirmed session for each boot nonce, that of the highest sequence number.

// maxUnconfirmedSessions bounds their memory, and their share of the 256 key IDs.
const maxUnconfirmedSessions = 32

// unconfirmedSession answers an initiation that may be a replay. The peer's first packet confirms it.
type unconfirmedSession struct {
	*session
	response []byte // the handshake body, which answers a repeated initiation
}

func (p *peer) isUnconfirmed(s *session) bool {
	return slices.ContainsFunc(p.unconfirmed, func(other *unconfirmedSession) bool { return other.session == s })
}

// getLatestUnconfirmed returns the unconfirmed session whose initiation was answered last, or nil.
func (p *peer) getLatestUnconfirmed() *unconfirmedSession {
	if len(p.unconfirmed) == 0 {
		return nil
	}
	return p.unconfirmed[len(p.unconfirmed)-1]
}

// findUnconfirmed returns the unconfirmed session with the process of bootNonce, or nil.
func (p *peer) findUnconfirmed(bootNonce uint64) *unconfirmedSession {
	for _, s := range p.unconfirmed {
		if s.handshakeID.BootNonce == bootNonce {
			return s
		}
	}
	return nil
}

// storeUnconfirmed makes s the latest unconfirmed session of p. It evicts at random, so that no order of replays always hits the genuine one.
func (t *Transport) storeUnconfirmed(p *peer, s *unconfirmedSession) {
	index := slices.Index(p.unconfirmed, p.findUnconfirmed(s.handshakeID.BootNonce))
	if index < 0 && len(p.unconfirmed) >= maxUnconfirmedSessions {
		index = t.random.IntN(len(p.unconfirmed))
	}
	if index >= 0 {
		p.unconfirmed = slices.Delete(p.unconfirmed, index, index+1)
	}
	p.unconfirmed = append(p.unconfirmed, s)
}

func (p *peer) removeUnconfirmed(s *session) {
	p.unconfirmed = slices.DeleteFunc(p.unconfirmed, func(other *unconfirmedSession) bool { return other.session == s })
}

// discardOtherProcesses removes the unconfirmed sessions that are no newer than active and belong to another process.
// If one of those is the newer process after all, it repeats its initiation, which must then be answered.
func (p *peer) discardOtherProcesses(active *session) {
	p.unconfirmed = slices.DeleteFunc(p.unconfirmed, func(s *unconfirmedSession) bool {
		isDiscarded := s.keys.PeerBootNonce != active.keys.PeerBootNonce && s.creationTime <= active.creationTime
		if isDiscarded && s.handshakeID == p.lastInitiationID {
			p.lastInitiationID = wire.HandshakeID{}
		}
		return isDiscarded
	})
}
