package replica

import (
	"errors"
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// statusInterval is the interval at which a replica that is not a voter with a leader
	// sends its status to the others, which answer. A healthy group sends none.
	statusInterval = 100 * time.Millisecond
	// formingStatusInterval leaves a slow link to the state that a new group's founder is sending.
	formingStatusInterval = contactTimeout / 4
	// contactTimeout is the age at which a peer's status is ignored.
	contactTimeout = time.Second
	// leaderHintTimeout is the silence after which a replica no longer refers gateways to its leader.
	// An edit that is sent to an unreachable leader cannot be refused, so it is short.
	leaderHintTimeout = 250 * time.Millisecond
	// maxLeaderRoundTripAge ends the referrals of a replica that hears its leader but cannot reach it.
	// It is below the second after which a minority side must refuse edits.
	maxLeaderRoundTripAge = 750 * time.Millisecond
	// quorumHintTimeout is the time without responses from a quorum after which a leader ends all referrals to itself.
	// With one heartbeat interval and a round trip added, it is also below that second.
	quorumHintTimeout = 400 * time.Millisecond
	// maxDetailLength keeps a status within one packet.
	maxDetailLength = 200
)

type peerState struct {
	status     *wire.ReplicaStatus
	statusTime mesh.Time
}

// getPeerStatus returns the last status of the replica at index, or nil if it is out of contact.
func (r *Replica) getPeerStatus(now mesh.Time, index int) *wire.ReplicaStatus {
	if now.Sub(r.peers[index].statusTime) >= contactTimeout {
		return nil
	}
	return r.peers[index].status
}

// listPeerStatuses yields the replica index and the last status of each other replica that is in contact.
func (r *Replica) listPeerStatuses(now mesh.Time) iter.Seq2[int, *wire.ReplicaStatus] {
	return func(yield func(int, *wire.ReplicaStatus) bool) {
		for index := range r.peers {
			if status := r.getPeerStatus(now, index); status != nil && !yield(index, status) {
				return
			}
		}
	}
}

func isHealthy(status *wire.ReplicaStatus) bool {
	return status.Phase == wire.ReplicaVoter && status.Leader != 0 && status.Detail == ""
}

func (r *Replica) getStatus(now mesh.Time) *wire.ReplicaStatus {
	status := &wire.ReplicaStatus{
		Phase: wire.ReplicaLoading, CertifiedVersion: r.versions.Config().Version,
		IsSigned: r.versions.IsSigned(), LaterVersion: r.laterVersion.evidence,
		HasIntactData: !r.versions.HasLostData(),
	}
	switch stallError := r.disk.CheckProgress(); {
	case stallError != nil:
		status.Phase, status.Detail = wire.ReplicaStorageFailed, stallError.Error()
	case r.member != nil:
		r.member.fillStatus(now, status)
	case r.recovery != nil:
		r.recovery.fillStatus(status)
		status.HasLostLog = !status.HasIntactData && !r.recovery.log.hasJoined
	case r.storageError != nil:
		detail := []rune(formatError(r.storageError))
		status.Phase, status.Detail = wire.ReplicaStorageFailed, string(detail[max(len(detail)-maxDetailLength, 0):])
		if errors.Is(r.storageError, config.ErrUnsupportedLevel) {
			status.Phase = wire.ReplicaUpgradeRequired
		}
	}
	for index, peerStatus := range r.listPeerStatuses(now) {
		status.View[index] = peerStatus.RaftID
	}
	status.View[r.index] = status.RaftID
	if r.restore != nil {
		status.RestoreSet, status.Restore = r.restore.participants, r.restore.parameters
	}
	return status
}

func (m *member) fillStatus(now mesh.Time, status *wire.ReplicaStatus) {
	status.Phase = wire.ReplicaLearner
	if m.isVoter() {
		status.Phase = wire.ReplicaVoter
	}
	status.RaftID, status.GroupID, status.Term = m.raftID, m.groupID, m.getTerm()
	status.LastIndex, status.LogVersion, status.Detail = m.getLastIndex(), m.state.config.Version, m.describeFault(now)
	if status.Detail == "" {
		status.PostponedRevert = m.postponedRevert.describe(now)
	}
	if leader := m.node.BasicStatus().Lead; leader != raft.None && !m.isLeaderSilent(now, leaderHintTimeout) && !m.isLeaderSlow(now) {
		status.Leader = m.replica.sites[getReplicaIndex(leader)]
	}
}

// canReachLeader reports whether leader has a quorum, and is the local replica or has recently completed a round trip with it.
func (r *Replica) canReachLeader(now mesh.Time, leader mesh.SiteID) bool {
	index := slices.Index(r.sites, leader)
	if index == r.index {
		// With longer round trips, the read that a query starts is the proof.
		return r.member.hasRecentQuorum(now, contactTimeout) || now.Sub(r.member.lastReadEndTime) < leaderHintTimeout
	}
	return index >= 0 && now.Sub(r.member.roundTripTimes[index]) < maxLeaderRoundTripAge
}

func (r *Replica) advanceStatus(now mesh.Time) {
	if now < r.nextStatusTime {
		return
	}
	r.nextStatusTime = now.Add(statusInterval)
	if r.member != nil && r.isGroupForming(now) {
		r.nextStatusTime = now.Add(formingStatusInterval)
	}
	if status := r.getStatus(now); !isHealthy(status) {
		r.broadcastMessage(now, status)
	}
}

func (r *Replica) handleStatus(now mesh.Time, peerIndex int, status *wire.ReplicaStatus) {
	if status.Phase >= wire.ReplicaRecovering && (status.RaftID == 0 || getReplicaIndex(status.RaftID) != peerIndex) {
		return
	}
	r.peers[peerIndex] = peerState{status: status, statusTime: now}
	if r.member == nil || isHealthy(status) {
		return
	}
	r.member.admitPeer(now, peerIndex, status)
	if localStatus := r.getStatus(now); isHealthy(localStatus) {
		r.sendMessage(now, r.sites[peerIndex], localStatus)
	}
}
