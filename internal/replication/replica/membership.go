package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// confChangeTimeout is the time after which a membership change that Raft may have dropped is proposed again.
const confChangeTimeout = time.Second

func (m *member) hasMember(raftID uint64) bool {
	members := m.applied.GetConfState()
	return slices.Contains(members.GetVoters(), raftID) || slices.Contains(members.GetLearners(), raftID)
}

// isEstablishedLeader reports whether the member leads and has applied every entry of earlier terms.
func (m *member) isEstablishedLeader() bool {
	return m.isLeader() && m.applied.GetTerm() == m.getTerm()
}

// reconcileMembers proposes the next step of recovery rule 2 for one replica: its fresh ID becomes a
// learner, and once that has stored the state, replaces the old ID. The swap uses joint consensus, and
// both of its voter sets have five members, so the quorum is never below three.
func (m *member) reconcileMembers(now mesh.Time) {
	isChangePending := len(m.applied.GetConfState().GetVotersOutgoing()) > 0 ||
		m.confChangeTime != 0 && now.Sub(m.confChangeTime) < confChangeTimeout
	if isChangePending || !m.isEstablishedLeader() {
		return
	}
	for _, status := range m.replica.listPeerStatuses(now) {
		if changes := m.planChanges(status); changes != nil {
			m.confChangeTime = now
			m.logRaftError(m.node.ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes}))
			return
		}
	}
}

func (m *member) planChanges(status *wire.ReplicaStatus) []*raftpb.ConfChangeSingle {
	members := m.applied.GetConfState()
	switch {
	case status.Phase == wire.ReplicaRecovering && !m.hasMember(status.RaftID):
		return planReplacement(members.GetLearners(), status.RaftID, raftpb.ConfChangeAddLearnerNode)
	case slices.Contains(members.GetLearners(), status.RaftID) && m.node.Status().Progress[status.RaftID].Match > 0:
		return planReplacement(members.GetVoters(), status.RaftID, raftpb.ConfChangeAddNode)
	}
	return nil
}

// planReplacement returns the changes that add raftID and remove the same replica's ID from currentIDs.
func planReplacement(currentIDs []uint64, raftID uint64, addition raftpb.ConfChangeType) []*raftpb.ConfChangeSingle {
	changes := []*raftpb.ConfChangeSingle{{Type: &addition, NodeId: &raftID}}
	for _, oldID := range currentIDs {
		if getReplicaIndex(oldID) == getReplicaIndex(raftID) {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &oldID})
		}
	}
	return changes
}

// admitPeer sends the state to a recovering replica that is a member, or evicts one that wrongly considers itself one.
func (m *member) admitPeer(now mesh.Time, peerIndex int, status *wire.ReplicaStatus) {
	isFounder := m.groupID == m.raftID && m.state.isTentative
	switch {
	case status.Phase == wire.ReplicaRecovering && m.hasMember(status.RaftID) && (isFounder || m.isLeader()):
		m.sendBootstrap(status)
	case status.GroupID != 0 && (status.GroupID != m.groupID || !m.hasMember(status.RaftID)) && m.isEstablishedLeader():
		m.replica.sendMessage(now, m.replica.sites[peerIndex], &wire.Eviction{RaftID: status.RaftID, GroupID: m.groupID, Term: m.getTerm()})
	}
}

// handleEviction ignores an eviction that is probably stale. Obeying one is always safe: it equals a reboot.
func (r *Replica) handleEviction(now mesh.Time, eviction *wire.Eviction) {
	m := r.member
	if m != nil && eviction.RaftID == m.raftID && m.isLeaderSilent(now, leaderTimeout) &&
		(eviction.GroupID != m.groupID || eviction.Term >= m.getTerm()) {
		r.stopVoting("the group continued without this replica's Raft ID")
	}
}
