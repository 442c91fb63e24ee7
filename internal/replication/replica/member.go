package replica

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	maxAppendBytes      = 256 << 10
	maxInflightAppends  = 64
	maxUncommittedBytes = 16 << 20
)

// member is the Raft node of a replica whose log is proven current. A Replica discards its
// member to stop voting, so every asynchronous callback first checks isActive.
//
// Raft draws election timeouts from a global random source. To keep runs deterministic,
// only a leader is ticked, and the member starts campaigns itself.
type member struct {
	identity
	replica   *Replica
	node      *raft.RawNode
	storage   *raft.MemoryStorage // the durable entries; its snapshot has no data
	file      *store.Log          // accessed only by executor jobs
	positions *positionLog
	writer    logWriter
	progress  progressTracker

	state   *stateMachine
	applied *raftpb.SnapshotMetadata // the position and membership of state; replaced, never modified

	timerDeadline       mesh.Time // the next heartbeat of a leader, or the next campaign
	leaderContactTime   mesh.Time // when the member last led or heard a leader, or started
	candidacyTime       mesh.Time // when the member last became a candidate
	electionTime        mesh.Time // when the member last became the leader
	electionBlockedTime mesh.Time // when a leaderless member last saw two replicas out of contact, or one await its bootstrap
	leaderMonitor       leaderMonitor
	campaignBackoff     int
	deferral            deferralState
	confChangeTime      mesh.Time // when the pending membership change was proposed, or 0
	largeAppends        [wire.ReplicaCount]largeAppend
	lossyFollowers      [wire.ReplicaCount]lossyFollower
	stateTransfers      [wire.ReplicaCount]*stateTransfer
	voterReports        [wire.ReplicaCount]voterReport
	voterContactTimes   [wire.ReplicaCount]mesh.Time // of the last response
	roundTripTimes      [wire.ReplicaCount]mesh.Time // the local time that each leader last echoed
	followerTimestamps  [wire.ReplicaCount]mesh.Time // for a leader to echo
	leaderTimestamps    [wire.ReplicaCount]mesh.Time // for a follower to echo
	voterRoundTripTimes [wire.ReplicaCount]mesh.Time // the start of the last completed one
	proposals           []proposal
	reviews             []*editSubmission // the executor is reviewing the first
	lastRead            *readBatch        // the last read that a quorum confirmed
	lastReadEndTime     mesh.Time
	postponedRevert     postponedRevert
	lostVersionDetail   string // set once the log is known to lack a certified version
}

// raftStorage offers the applied state as the snapshot. sendSnapshot adds its data.
type raftStorage struct {
	*raft.MemoryStorage
	member *member
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: s.member.applied}, nil
}

func newMember(now mesh.Time, replica *Replica, log *storedLog) (*member, error) {
	m := &member{
		identity: log.identity, replica: replica, storage: raft.NewMemoryStorage(), file: log.file, positions: log.positions,
		state: log.state, applied: log.snapshot.GetMetadata(), leaderContactTime: now,
	}
	m.writer.hardState = log.hardState
	m.progress.startTime, m.progress.byReplica = now, log.progress
	err := m.storeRecord(&log.logRecord)
	if err == nil {
		m.node, err = raft.NewRawNode(&raft.Config{
			ID: m.raftID, Storage: raftStorage{m.storage, m}, AsyncStorageWrites: true,
			HeartbeatTick: 1, ElectionTick: checkQuorumHeartbeats, CheckQuorum: true, PreVote: true,
			MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxUncommittedEntriesSize: maxUncommittedBytes,
			DisableProposalForwarding: true, StepDownOnRemoval: true,
			Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(replica.options.Logger.Handler(), slog.LevelDebug)},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("start Raft node: %w", err)
	}
	m.scheduleCampaign(now)
	replica.options.Logger.Info("replica log is proven current", "raft_id", m.raftID, "term", log.hardState.GetTerm())
	return m, nil
}

func (m *member) isActive() bool { return m.replica.member == m }

func (m *member) isLeader() bool { return m.node.BasicStatus().RaftState == raft.StateLeader }

func (m *member) isVoter() bool {
	return slices.Contains(m.applied.GetConfState().GetVoters(), m.raftID)
}

func (m *member) getTerm() uint64 { return m.node.BasicStatus().GetTerm() }

func (m *member) advance(now mesh.Time) {
	m.detectConflict()
	m.processReady(now)
	if !m.isActive() {
		return
	}
	if now >= m.timerDeadline {
		m.handleTimer(now)
	}
	if m.isLeader() {
		m.reconcileMembers(now)
	}
	m.advanceTransfers(now)
	m.processReady(now)
	for m.isActive() && m.writer.pending != nil && !m.writer.isWriting {
		m.startWrite(now)
		m.processReady(now)
	}
}

func (m *member) processReady(now mesh.Time) {
	for m.isActive() && m.node.HasReady() {
		ready := m.node.Ready()
		if ready.SoftState != nil {
			m.handleRoleChange(now, ready.RaftState)
		}
		// A snapshot message refers to the state before this batch is applied.
		state := m.state.stateSnapshot
		for _, message := range ready.Messages {
			if !m.isActive() {
				return
			}
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				m.queueWrite(message)
			case message.GetTo() == raft.LocalApplyThread:
				m.applyEntries(now, message)
			case message.GetType() == raftpb.MsgSnap:
				m.sendSnapshot(message, &state)
			default:
				m.sendRaftMessage(now, message)
			}
		}
		m.replica.completeReads(now, ready.ReadStates)
	}
}

func (m *member) applyEntries(now mesh.Time, message *raftpb.Message) {
	for index, entry := range message.GetEntries() {
		edit, err := decodeEntryEdit(entry)
		if err != nil {
			m.replica.failStorage(now, err)
			return
		}
		confState := m.applied.GetConfState()
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			var change raftpb.ConfChangeV2
			if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
				m.replica.failStorage(now, fmt.Errorf("decode the membership change at index %d: %w", entry.GetIndex(), err))
				return
			}
			confState, m.confChangeTime = m.node.ApplyConfChange(&change), 0
		}
		m.applied = &raftpb.SnapshotMetadata{Index: entry.Index, Term: entry.Term, ConfState: confState}
		m.state.isTentative = false
		m.state.applyElapsedTimes(entry)
		if edit != nil {
			m.applyEdit(now, edit)
			m.detectConflict()
		}
		if len(message.GetEntries())-index <= maxSignedPerBatch {
			m.replica.signVersion(now, m.state.config)
		}
	}
	m.stepMessages(now, message.GetResponses())
}

// stepMessages delivers the responses that Raft attached to a storage message.
func (m *member) stepMessages(now mesh.Time, messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == m.raftID {
			m.logRaftError(m.node.Step(message))
		} else {
			m.sendRaftMessage(now, message)
		}
	}
}

// logRaftError records a message that Raft dropped, such as a response from a removed member.
func (m *member) logRaftError(err error) {
	if err != nil {
		m.replica.options.Logger.Debug("Raft message dropped", "error", err)
	}
}
