package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// When a hub stalls, all of its peers start checks, and answering them would cause the next stall.
// So the peers extend their timeouts, and the hub answers only the first queued requests of a path.
const (
	// minPeerStall is by how much a probe must be sent later than announced to show that its sender stalled.
	minPeerStall = 30 * time.Millisecond
	// maxStallMargin bounds what the stalls of a peer add to the timeouts of its paths.
	maxStallMargin = 500 * time.Millisecond
	// maxQueuedReplies exceeds one, so that a single lost reply gives no verdict.
	maxQueuedReplies = 2
)

// stallMargin is the largest addition to timeouts that a peer's recent stalls justify. The zero value adds nothing.
type stallMargin struct {
	duration   time.Duration
	expiryTime mesh.Time
}

func (s *stallMargin) getDuration(now mesh.Time) time.Duration {
	if now >= s.expiryTime {
		return 0
	}
	return s.duration
}

// detectPeerStall must precede inboundState.recordProbe. It compares only readings of the peer's clock, so network delay has no effect.
func (m *Monitor) detectPeerStall(now mesh.Time, probe *wire.Probe) {
	if m.inbound.arrivalTime == 0 || m.announcedInterval == 0 || probe.SequenceNumber != m.inbound.sequenceNumber+1 {
		return
	}
	lateness := probe.SendTime.Sub(m.inbound.sendTime) - m.announcedInterval
	if lateness <= minPeerStall || lateness >= maxBufferedStall {
		return
	}
	if margin := min(lateness*3/2, maxStallMargin); margin >= m.Peer.stallMargin.getDuration(now) {
		m.Peer.stallMargin = stallMargin{duration: margin, expiryTime: now.Add(WindowDuration)}
	}
}

// claimReply reports whether to answer a request, and counts the reply. Requests that were queued
// together for longer than schedulingMargin share maxQueuedReplies.
func (m *Monitor) claimReply(now, arrivalTime mesh.Time) bool {
	if now.Sub(arrivalTime) <= schedulingMargin || m.lastReplyTime < arrivalTime {
		m.replyCount = 0
	}
	if m.replyCount == maxQueuedReplies {
		return false
	}
	m.lastReplyTime = now
	m.replyCount++
	return true
}
