package transport

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// observePeer returns the address of the latest state of site at node.
func (node *testNode) observePeer(site mesh.SiteID) *PeerState {
	latest := new(PeerState)
	node.SetPeerObserver(func(changed mesh.SiteID, state *PeerState) {
		if changed == site {
			*latest = *state
		}
	})
	return latest
}

// canOpen reports whether receiver has a session for a data packet that is sealed with keys.
func canOpen(receiver *PeerState, keys *SessionKeys) bool {
	var scratch CipherScratch
	packet := keys.SendCipher.Seal(&scratch, nil, wire.Nonce{}, []byte("data"), nil)
	return slices.ContainsFunc(receiver.Sessions, func(s *SessionKeys) bool {
		_, err := s.ReceiveCipher.Open(&scratch, nil, wire.Nonce{}, packet, nil)
		return err == nil && s.ReceiveKeyID == keys.SendKeyID
	})
}

func TestInheritedSessionCarriesDataUntilTheNextHandshake(t *testing.T) {
	path := mesh.Path{Site: 2}
	n := newConnectedTestNetwork(t, 1, path)
	node := n.getNode(1)
	for range 2 { // The second process has had no handshake.
		sessions := node.ExportSessions()
		node.startProcess()
		for index := range sessions {
			node.AdoptSession(n.now, &sessions[index])
		}
	}
	local, remote := node.observePeer(2), n.getNode(2).observePeer(1)
	inherited, previous := local.Current, remote.Current
	for _, stage := range []string{"before", "after"} {
		if !canOpen(remote, inherited) || !canOpen(local, previous) {
			t.Fatalf("the previous process's session does not carry data both ways %s the handshake", stage)
		}
		n.measureEcho(1, path)
	}
	if local.Current == inherited || local.Current.PeerBootNonce == inherited.PeerBootNonce || remote.Current.PeerBootNonce == previous.PeerBootNonce {
		t.Error("an end has not replaced its session with one of another process")
	}
	n.runFor(standbyTimeout + 10*time.Second)
	if canOpen(remote, inherited) || canOpen(local, previous) {
		t.Error("the previous process's session has not expired")
	}
}

func TestSessionWithAnotherKeyIsNotAdopted(t *testing.T) {
	n := newConnectedTestNetwork(t, 1, mesh.Path{Site: 2})
	node := n.getNode(1)
	sessions := node.ExportSessions()
	exported := &sessions[slices.IndexFunc(sessions, func(s ExportedSession) bool { return s.Site == 2 })]
	exported.PeerKey[0]++
	node.startProcess()
	node.AdoptSession(n.now, exported)
	if state := node.observePeer(2); len(state.Sessions) > 0 {
		t.Errorf("%d sessions, expected none", len(state.Sessions))
	}
}
