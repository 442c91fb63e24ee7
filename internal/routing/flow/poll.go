package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// pollInterval leaves time within P6's second for the handshake with a restarted peer. The probe interval of a failed path does not.
const pollInterval = 290 * time.Millisecond

// pollPeers sends an update to each silent peer. Its acknowledgement reveals a restart.
func (t *Table) pollPeers(now mesh.Time) {
	t.pollTime = now.Add(pollInterval)
	t.destinationPeers = slices.DeleteFunc(t.destinationPeers, func(peer *peer) bool {
		if peer.inFlightCount == 0 && t.isSilent(now, peer) {
			t.enqueueKeepalive(now, peer, mesh.Routine)
		}
		peer.isDestination = len(peer.groups) > 0
		return !peer.isDestination
	})
	t.pruneJournal(now)
}

// isSilent reports whether peer has owned flows and no live path. Once a message has timed
// out, such a peer gets one message per pollInterval, however many flows have changed.
func (t *Table) isSilent(now mesh.Time, peer *peer) bool {
	if len(peer.groups) == 0 {
		return false
	}
	_, _, isLive := t.router.SelectControlPath(now, peer.site, 0)
	return !isLive
}

// sendOnFlowPaths transmits the message in t.writer on each path but excluded that carries an
// owned flow to peer. P6's second runs from the recovery of any of them.
func (t *Table) sendOnFlowPaths(now mesh.Time, peer *peer, excluded mesh.Path, urgency mesh.Urgency) {
	paths := append(make([]mesh.Path, 0, mesh.MaxUplinks*mesh.MaxUplinks), excluded)
	for _, group := range peer.groups {
		if !slices.Contains(paths, group.Path) {
			paths = append(paths, group.Path)
			t.sender.Send(now, group.Path, urgency, t.writer.Bytes())
		}
	}
}

// HandlePeerReady retransmits the messages to site, which the transport may have dropped until now.
func (t *Table) HandlePeerReady(now mesh.Time, site mesh.SiteID) {
	peer := t.peerBySite[site]
	if peer == nil || peer.inFlightCount == 0 || peer.attempt == 0 {
		return
	}
	for index := range peer.sentMessages {
		if message := &peer.sentMessages[index]; message.deadline != mesh.Never {
			message.deadline = now
		}
	}
	t.sendTime, t.deadline = now, now
}
