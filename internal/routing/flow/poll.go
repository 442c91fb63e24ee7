package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// pollInterval leaves time within P6's second for the handshake with a restarted peer. The probe interval of a failed path does not.
	pollInterval = 290 * time.Millisecond
	// ackPathLifetime is how long an acknowledgement counts as evidence that its path delivers.
	ackPathLifetime = 2 * pollInterval
)

// pollPeers polls each peer that has owned flows and no live path, and resolves the moves that remain unacknowledged.
func (t *Table) pollPeers(now mesh.Time) {
	t.pollTime = now.Add(pollInterval)
	for _, peer := range t.peers {
		if len(peer.groups) == 0 {
			continue
		}
		_, roundTrip, isLive := t.router.SelectControlPath(now, peer.site, 0)
		if !isLive {
			roundTrip = 0
			t.pollFlowPaths(now, peer)
		}
		t.resolveUnacknowledgedMoves(now, peer, roundTrip, isLive)
	}
	t.completeJournaledMoves(now)
	t.pruneJournal(now)
}

// pollFlowPaths sends one empty update on each path that carries an owned flow to peer. The update
// is not retransmitted. Its acknowledgement reveals a restart of peer and a path for retransmissions.
func (t *Table) pollFlowPaths(now mesh.Time, peer *peer) {
	header := t.newUntrackedHeader(now, peer)
	t.writer.Reset(header)
	polledPaths := make([]mesh.Path, 0, mesh.MaxUplinks*mesh.MaxUplinks)
	for _, group := range peer.groups {
		if !slices.Contains(polledPaths, group.Path) {
			polledPaths = append(polledPaths, group.Path)
			t.sender.Send(now, group.Path, header.AckUrgency, t.writer.Bytes())
		}
	}
}
