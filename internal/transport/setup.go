package transport

import (
	"bytes"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// setupLifetime is how long the unfinished setup state of a peer outlives its last use.
	setupLifetime = 5 * time.Second
	// A message waits for a session, a tunnel or a route for at most maxHoldTime, among at most maxHeldMessages.
	maxHoldTime     = time.Second
	maxHeldMessages = 16
)

// setup is the temporary state of a peer while a session, a tunnel or a route to it is missing.
type setup struct {
	useTime        mesh.Time
	handshake      handshake
	recoveryRetry  recoveryRetry
	deferred       *deferredInitiation // the peer's initiation, waiting for the handshake budget
	replies        []handshakeReply    // the latest
	discovery      discovery
	blockedTunnels tunnelSet // see repeatSignals
	heldMessages   []heldMessage
	relayedSites   []mesh.SiteID // sites to which a Send through this peer failed
}

type heldMessage struct {
	path     mesh.Path // zero for the best route
	urgency  mesh.Urgency
	message  []byte
	holdTime mesh.Time
}

// ensureSetup returns p.setup and extends its lifetime.
func (t *Transport) ensureSetup(now mesh.Time, p *peer) *setup {
	if p.setup == nil {
		p.setup = new(setup)
		t.setupPeers = append(t.setupPeers, p)
	}
	p.setup.useTime = now
	return p.setup
}

// isFinished reports whether s can be discarded. Every tick visits it until then.
func (s *setup) isFinished(now mesh.Time) bool {
	hasHandshake := len(s.handshake.requests) > 0 || s.handshake.recovery != nil || s.handshake.initiation != nil ||
		s.deferred != nil || s.recoveryRetry.remainingCount > 0
	isWaiting := s.discovery != discovery{} || s.blockedTunnels != 0 || len(s.heldMessages) > 0 || len(s.relayedSites) > 0
	if hasHandshake || isWaiting {
		return now.Sub(s.useTime) >= setupLifetime
	}
	return now.Sub(s.useTime) >= minReplyInterval
}

// advanceSetups serves the peers in order of arrival, so that the handshake budget starves none.
func (t *Transport) advanceSetups(now mesh.Time) {
	for _, p := range t.setupPeers {
		if p.setup != nil {
			t.advanceDiscovery(now, p)
			t.answerDeferredInitiation(now, p)
			t.retryRecovery(now, p)
			t.advanceHandshake(now, p)
			t.repeatSignals(now, p)
		}
	}
	t.setupPeers = slices.DeleteFunc(t.setupPeers, func(p *peer) bool {
		if p.setup != nil && p.setup.isFinished(now) {
			p.setup = nil
		}
		return p.setup == nil
	})
}

// holdMessage keeps a copy of message until releaseMessages can send it. It drops the oldest message if there are too many.
func (t *Transport) holdMessage(now mesh.Time, p *peer, path mesh.Path, urgency mesh.Urgency, message []byte) {
	setup := t.ensureSetup(now, p)
	setup.heldMessages = appendBounded(setup.heldMessages, maxHeldMessages,
		heldMessage{path: path, urgency: urgency, message: bytes.Clone(message), holdTime: now})
}

// releaseMessages sends the held messages of p that can be sent now.
func (t *Transport) releaseMessages(now mesh.Time, p *peer) {
	if p.setup == nil {
		return
	}
	p.setup.heldMessages = slices.DeleteFunc(p.setup.heldMessages, func(held heldMessage) bool {
		if held.path == (mesh.Path{}) {
			held.path = p.route.path
		}
		class := classifyMessage(wire.MessageType(held.message[0]))
		return now.Sub(held.holdTime) >= maxHoldTime || t.sendMessage(now, held.path, held.urgency, class, held.message)
	})
}

// announcePeer resumes everything that waited for a session with p or a tunnel to it.
func (t *Transport) announcePeer(now mesh.Time, p *peer, hasRestarted bool) {
	var relayedSites []mesh.SiteID
	if p.setup != nil {
		relayedSites, p.setup.relayedSites = p.setup.relayedSites, nil
	}
	if hasRestarted {
		t.handler.HandlePeerRestart(now, p.site.ID)
	}
	for _, site := range append(relayedSites, p.site.ID) {
		t.resumePeer(now, site)
	}
}

func (t *Transport) resumePeer(now mesh.Time, site mesh.SiteID) {
	if t.isForeign(site) {
		t.handOff(now, site, func(now mesh.Time, owner *Transport) { owner.resumePeer(now, site) })
	} else if p := t.peers.Get(site); p != nil {
		if p.current == nil && p.setup != nil { // Its initiation has waited for a relay.
			p.setup.handshake.backoff.expedite()
		}
		t.releaseMessages(now, p)
		t.resumeTransfers(now, p)
		t.handler.HandlePeerReady(now, site)
	}
}

// appendBounded appends element to list, after removing the first element if list already has maxLength.
func appendBounded[T any](list []T, maxLength int, element T) []T {
	if len(list) >= maxLength {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, element)
}
