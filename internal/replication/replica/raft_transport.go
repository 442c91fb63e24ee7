package replica

import (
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

// transferState tracks the multi-packet messages in flight to one replica.
type transferState struct {
	appendKey      appendKey
	appendDeadline mesh.Time
	stateReceiver  uint64 // the Raft ID that the last snapshot or bootstrap was sent to
	stateDeadline  mesh.Time
}

func getTransferDeadline(now mesh.Time, message []byte) mesh.Time {
	return now.Add(minTransferTimeout + wire.EstimateTransferTime(len(message)))
}

func (m *member) handleRaftMessage(now mesh.Time, peerIndex int, received *wire.RaftMessage) {
	var message raftpb.Message
	if proto.Unmarshal(received.Data, &message) != nil || !slices.Contains(peerMessageTypes, message.GetType()) ||
		message.GetTo() != m.raftID || getReplicaIndex(message.GetFrom()) != peerIndex {
		return
	}
	isFromLeader := slices.Contains(leaderMessageTypes, message.GetType()) && message.GetTerm() >= m.getTerm()
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgPreVote:
		m.deferToCandidate(now, peerIndex, message.GetIndex())
	case messageType == raftpb.MsgPreVoteResp && m.deferral == deferralActive:
		return
	case messageType == raftpb.MsgHeartbeat && isFromLeader && message.GetCommit() > m.getLastIndex():
		m.replica.stopVoting("the log lacks entries that this replica acknowledged") // an operator vouched for an old disk
		return
	case messageType == raftpb.MsgHeartbeat && isFromLeader && received.Timestamp <= now:
		m.roundTripTimes[peerIndex] = received.Timestamp
	case messageType == raftpb.MsgHeartbeatResp:
		m.followerTimestamps[peerIndex] = received.Timestamp
	}
	if m.isLeaderSilent(now, leaderTimeout) {
		m.logRaftError(m.node.ForgetLeader())
	}
	m.logRaftError(m.node.Step(&message))
	// Only a response proves a round trip. A replica that cannot receive still sends pre-votes.
	if raft.IsResponseMsg(message.GetType()) && slices.Contains(m.applied.GetConfState().GetVoters(), message.GetFrom()) {
		m.voterContactTimes[peerIndex] = now
	}
	if isFromLeader {
		m.leaderContactTime, m.campaignBackoff, m.deferral = now, 0, deferralAllowed
	}
	if isFromLeader || message.GetType() == raftpb.MsgVote && m.node.BasicStatus().GetVote() == message.GetFrom() {
		m.scheduleCampaign(now)
	}
}

func encodeRaftMessage(groupID uint64, message *raftpb.Message, timestamp mesh.Time) ([]byte, error) {
	data, err := proto.Marshal(message)
	return wire.EncodeConfigMessage(&wire.RaftMessage{GroupID: groupID, Data: data, Timestamp: timestamp}), err
}

// sendRaftMessage sends all but heartbeats reliably. Raft tolerates loss, but a lost vote costs a whole campaign.
func (m *member) sendRaftMessage(now mesh.Time, message *raftpb.Message) {
	peerIndex := getReplicaIndex(message.GetTo())
	var timestamp mesh.Time
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgHeartbeat && !m.isLeader():
		return // queued by stepDown
	case messageType == raftpb.MsgHeartbeat && m.hasLiveQuorum(now, quorumHintTimeout):
		timestamp = m.followerTimestamps[peerIndex] // without it, the follower stops its referrals
	case messageType == raftpb.MsgHeartbeatResp:
		timestamp = now
	}
	data, err := encodeRaftMessage(m.groupID, message, timestamp)
	if err != nil {
		m.logRaftError(err)
		return
	}
	network, site := m.replica.options.Network, m.replica.sites[peerIndex]
	if message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp {
		network.SendToSite(now, site, mesh.Urgent, data)
		return
	}
	// Raft repeats an unanswered append on every heartbeat, which would congest a slow link.
	transfer, key := &m.transfers[peerIndex], appendKey{message.GetTo(), message.GetTerm(), message.GetIndex()}
	if len(data) > wire.MaxSinglePacketMessageSize && m.isProbing(message.GetTo()) {
		if key == transfer.appendKey && now < transfer.appendDeadline {
			return
		}
		transfer.appendKey, transfer.appendDeadline = key, getTransferDeadline(now, data)
	}
	network.SendReliable(now, site, data)
}

func (m *member) isProbing(raftID uint64) bool {
	return m.node.Status().Progress[raftID].State == tracker.StateProbe
}

func (m *member) sendSnapshot(message *raftpb.Message, state *stateSnapshot) {
	groupID := m.groupID
	m.sendState(message.GetTo(), func() ([]byte, error) {
		data, err := state.encode()
		if err != nil {
			return nil, err
		}
		message.Snapshot.Data = data
		return encodeRaftMessage(groupID, message, 0)
	})
}

// sendBootstrap gives the applied state to a recovering replica whose fresh raftID is a member.
func (m *member) sendBootstrap(now mesh.Time, raftID uint64) {
	if transfer := &m.transfers[getReplicaIndex(raftID)]; transfer.stateReceiver == raftID && now < transfer.stateDeadline {
		return
	}
	checkpoint, state := m.newCheckpoint(), m.state.stateSnapshot
	checkpoint.raftID = raftID
	m.sendState(raftID, func() ([]byte, error) {
		record, err := checkpoint.encodeCheckpoint(&state)
		return wire.EncodeConfigMessage(&wire.Bootstrap{RaftID: raftID, Record: record}), err
	})
}

// sendState encodes a message that holds the whole state on the executor, and sends it to raftID.
func (m *member) sendState(raftID uint64, encodeMessage func() ([]byte, error)) {
	peerIndex := getReplicaIndex(raftID)
	transfer := &m.transfers[peerIndex]
	transfer.stateReceiver, transfer.stateDeadline = raftID, mesh.Never
	var data []byte
	m.replica.options.Executor.Submit(func() (err error) {
		data, err = encodeMessage()
		return err
	}, func(now mesh.Time, err error) {
		m.logRaftError(err)
		transfer.stateDeadline = getTransferDeadline(now, data)
		if err == nil && m.isActive() {
			m.replica.options.Network.SendReliable(now, m.replica.sites[peerIndex], data)
		}
	})
}

// expireSnapshotTransfers makes Raft repeat a snapshot that was not acknowledged in time.
func (m *member) expireSnapshotTransfers(now mesh.Time) {
	for index := range m.transfers {
		if transfer := &m.transfers[index]; transfer.stateReceiver != 0 && now >= transfer.stateDeadline {
			m.node.ReportSnapshot(transfer.stateReceiver, raft.SnapshotFailure) // no effect after an acknowledgement
			transfer.stateReceiver = 0
		}
	}
}
