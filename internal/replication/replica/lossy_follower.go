package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A follower that loses packets, and without which the leader has no quorum, gets copies of heartbeats and appends.
// It answers each that arrives. Another follower must be responding, or the copies might fill the leader's own uplink.

const (
	lossyCopyCount = 8
	// A follower gets copies of heartbeats from lossyResponseTimeout after its last response until maxLossySilence.
	lossyResponseTimeout = 3 * heartbeatInterval / 2
	maxLossySilence      = 5 * time.Second
)

// lossyFollower holds when one follower was last sent copies, or 0.
type lossyFollower struct {
	heartbeatTime, appendTime mesh.Time
}

// getHeartbeatCopyCount returns how often to send a heartbeat, or its response, to the replica at peerIndex.
func (m *member) getHeartbeatCopyCount(now mesh.Time, peerIndex int) int {
	respondingCount := 0
	for _, contactTime := range m.voterContactTimes {
		if now.Sub(contactTime) < lossyResponseTimeout {
			respondingCount++
		}
	}
	silence := now.Sub(m.voterContactTimes[peerIndex])
	if m.isLeader() && respondingCount == 1 && lossyResponseTimeout <= silence && silence < maxLossySilence {
		m.lossyFollowers[peerIndex].heartbeatTime = now
		return lossyCopyCount << min(silence/heartbeatInterval-1, 1) // doubled, because a second of silence costs an election
	}
	return 1
}

// sendAppendCopies sends copies of the entries of message that fit one packet, at most once per heartbeatInterval.
// Retransmissions alone let a backlog build up, whose append has several fragments and is slower still.
func (m *member) sendAppendCopies(now mesh.Time, envelope wire.RaftMessage, message *raftpb.Message) {
	const maxEntryCount = 3
	peerIndex := getReplicaIndex(message.GetTo())
	follower := &m.lossyFollowers[peerIndex]
	if message.GetType() != raftpb.MsgApp || follower.heartbeatTime == 0 || now.Sub(follower.heartbeatTime) >= contactTimeout ||
		now.Sub(follower.appendTime) < heartbeatInterval {
		return
	}
	prefix := proto.CloneOf(message)
	for entryCount := min(len(prefix.Entries), maxEntryCount); entryCount > 0; entryCount-- {
		prefix.Entries = prefix.Entries[:entryCount]
		if data, err := encodeRaftMessage(envelope, prefix); err == nil && len(data) <= wire.MaxSinglePacketMessageSize {
			follower.appendTime = now
			for range lossyCopyCount {
				m.replica.options.Network.SendToSite(now, m.replica.sites[peerIndex], mesh.Urgent, data)
			}
			return
		}
	}
}
