// Package datapathtest creates sessions for data plane tests without a handshake.
package datapathtest

import (
	"crypto/rand"
	"net/netip"

	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// NewSession returns both ends of a session with random keys.
func NewSession(keyID uint8) (first, second *transport.SessionKeys) {
	var forwardKey, backwardKey [32]byte
	rand.Read(forwardKey[:])
	rand.Read(backwardKey[:])
	first = new(transport.NewSessionKeys(forwardKey, backwardKey, keyID, keyID))
	second = new(transport.NewSessionKeys(backwardKey, forwardKey, keyID, keyID))
	first.WireVersion, second.WireVersion = wire.MaxVersion, wire.MaxVersion
	return first, second
}

// NewPeerState returns the state of a peer whose uplinks have endpoints. The first of sessions sends.
func NewPeerState(endpoints []netip.AddrPort, sessions ...*transport.SessionKeys) *transport.PeerState {
	state := &transport.PeerState{Current: sessions[0], Sessions: sessions}
	for local := range state.Endpoints {
		copy(state.Endpoints[local][:], endpoints)
	}
	return state
}
