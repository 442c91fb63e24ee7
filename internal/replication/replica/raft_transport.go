package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A multi-packet message is repeated only after minTransferTimeout plus wire.EstimateTransferTime.
const minTransferTimeout = time.Second

var (
	leaderMessageTypes = []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}
	peerMessageTypes   = slices.Concat(leaderMessageTypes, []raftpb.MessageType{
		raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp,
	})
)

// appendKey identifies the contents and the receiver of a MsgApp.
type appendKey struct {
	raftID, term, previousIndex uint64
}

// largeAppend is the last multi-packet MsgApp that probed one replica.
type largeAppend struct {
	key        appendKey
	repeatTime mesh.Time
}

func getRepeatTimeout(message []byte) time.Duration {
	return minTransferTimeout + wire.EstimateTransferTime(len(message))
}

func (m *member) handleRaftMessage(now mesh.Time, peerIndex int, received *wire.RaftMessage) {
	var message raftpb.Message
	if proto.Unmarshal(received.Data, &message) != nil || !slices.Contains(peerMessageTypes, message.GetType()) ||
		message.GetTo() != m.raftID || getReplicaIndex(message.GetFrom()) != peerIndex {
		return
	}
	if m.isRolledBack(received) {
		m.replica.stopVoting("another replica knows a later state of this one, which was probably resumed from a memory snapshot")
		return
	}
	m.mergeProgress(now, received)
	isFromLeader := slices.Contains(leaderMessageTypes, message.GetType()) && message.GetTerm() >= m.getTerm()
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgPreVote:
		m.deferToCandidate(now, peerIndex, message.GetIndex())
	case messageType == raftpb.MsgPreVoteResp && m.deferral == deferralActive:
		return
	case messageType == raftpb.MsgHeartbeat && isFromLeader && message.GetCommit() > m.getLastIndex():
		m.replica.stopVoting("the log lacks entries that this replica acknowledged") // an operator vouched for an old disk
		return
	case messageType == raftpb.MsgApp && isFromLeader && slices.ContainsFunc(message.GetEntries(), m.contradictsAppliedEntry):
		m.replica.stopVoting("the leader lacks an entry that was committed") // as above, on another replica
		return
	case messageType == raftpb.MsgHeartbeat:
		m.leaderTimestamps[peerIndex] = received.LeaderTimestamp
		if isFromLeader && received.Timestamp <= now {
			m.roundTripTimes[peerIndex] = received.Timestamp
			if received.Timestamp >= m.progress.startTime && received.LeaderTimestamp != 0 {
				m.advanceProgress(message.GetTerm(), received.LeaderTimestamp)
			}
		}
	case messageType == raftpb.MsgHeartbeatResp:
		m.followerTimestamps[peerIndex] = received.Timestamp
	}
	if isFromLeader {
		if m.monitorLeader(now, message.GetFrom(), message.GetTerm()); m.isReplacingLeader(now) {
			return
		}
	}
	if m.isLeaderSilent(now, leaderTimeout) {
		m.logRaftError(m.node.ForgetLeader())
	}
	m.logRaftError(m.node.Step(&message))
	// Only a response proves a round trip. A replica that cannot receive still sends pre-votes.
	if raft.IsResponseMsg(message.GetType()) && slices.Contains(m.applied.GetConfState().GetVoters(), message.GetFrom()) {
		m.recordVoterResponse(now, peerIndex, &message, received)
	}
	if isFromLeader {
		m.leaderContactTime, m.campaignBackoff, m.deferral = now, 0, deferralAllowed
	}
	if isFromLeader || message.GetType() == raftpb.MsgVote && m.node.BasicStatus().GetVote() == message.GetFrom() {
		m.scheduleCampaign(now)
	}
}

// contradictsAppliedEntry reports whether the member has applied another entry at the same index. Raft would keep that one silently.
func (m *member) contradictsAppliedEntry(entry *raftpb.Entry) bool {
	term, err := m.storage.Term(entry.GetIndex())
	return err == nil && entry.GetIndex() <= m.applied.GetIndex() && term != entry.GetTerm()
}

func (m *member) recordVoterResponse(now mesh.Time, peerIndex int, message *raftpb.Message, envelope *wire.RaftMessage) {
	var startTime mesh.Time
	switch {
	case message.GetType() == raftpb.MsgHeartbeatResp:
		startTime = cmp.Or(envelope.LeaderTimestamp, now)
		m.voterReports[peerIndex] = voterReport{time: now, tunnels: envelope.Tunnels}
	case message.GetType() == raftpb.MsgVoteResp && message.GetTerm() == m.getTerm():
		startTime = m.candidacyTime
	}
	m.voterContactTimes[peerIndex] = now
	if startTime <= now { // A later one is from before a reboot.
		m.voterRoundTripTimes[peerIndex] = max(m.voterRoundTripTimes[peerIndex], startTime)
	}
}

// encodeRaftMessage returns the encoding of envelope with message as its data.
func encodeRaftMessage(envelope wire.RaftMessage, message *raftpb.Message) (_ []byte, err error) {
	envelope.Data, err = proto.Marshal(message)
	return wire.EncodeConfigMessage(&envelope), err
}

// sendRaftMessage sends all but heartbeats reliably. Raft tolerates loss, but a lost vote costs a whole campaign.
func (m *member) sendRaftMessage(now mesh.Time, message *raftpb.Message) {
	peerIndex := getReplicaIndex(message.GetTo())
	envelope := wire.RaftMessage{GroupID: m.groupID}
	m.fillProgress(&envelope)
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgHeartbeat && !m.isLeader():
		return // queued by stepDown
	case messageType == raftpb.MsgHeartbeat:
		envelope.LeaderTimestamp = now
		if m.hasRecentQuorum(now, maxLeaderRoundTripAge) {
			envelope.Timestamp = m.followerTimestamps[peerIndex] // without it, the follower stops its referrals
			m.advanceProgress(m.getTerm(), now)
		}
	case messageType == raftpb.MsgHeartbeatResp && m.replica.disk.CheckProgress() != nil:
		return // the leader would count this replica toward its quorum
	case messageType == raftpb.MsgHeartbeatResp:
		envelope.Timestamp, envelope.LeaderTimestamp, envelope.Tunnels = now, m.leaderTimestamps[peerIndex], m.replica.reportTunnels(now)
	}
	data, err := encodeRaftMessage(envelope, message)
	if err != nil {
		m.logRaftError(err)
		return
	}
	network, site := m.replica.options.Network, m.replica.sites[peerIndex]
	if message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp {
		for range m.getHeartbeatCopyCount(now, peerIndex) {
			network.SendToSite(now, site, mesh.Urgent, data)
		}
		return
	}
	m.sendAppendCopies(now, envelope, message)
	// Raft repeats an unanswered append on every heartbeat, which would congest a slow link.
	last, key := &m.largeAppends[peerIndex], appendKey{message.GetTo(), message.GetTerm(), message.GetIndex()}
	if len(data) > wire.MaxSinglePacketMessageSize && m.isProbing(message.GetTo()) {
		if key == last.key && now < last.repeatTime {
			return
		}
		*last = largeAppend{key, now.Add(getRepeatTimeout(data))}
	}
	network.SendReliable(now, site, data)
}

func (m *member) isProbing(raftID uint64) bool {
	return m.node.Status().Progress[raftID].State == tracker.StateProbe
}
