package replica

import (
	"errors"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const restoreTimeout = 15 * time.Second

type restoreRequest struct {
	participants wire.ReplicaSet
	deadline     mesh.Time
	onResult     func(now mesh.Time, err error)
}

// MarkCurrent resumes voting under the Raft ID on the disk, on the operator's word that the disk
// has lost nothing. If that is wrong, an acknowledged edit can be lost. onResult may be called before MarkCurrent returns.
func (r *Replica) MarkCurrent(now mesh.Time, onResult func(now mesh.Time, err error)) {
	switch {
	case r.recovery == nil:
		onResult(now,
			fmt.Errorf("replica phase is %v, expected %v: there is nothing to vouch for", r.getStatus(now).Phase, wire.ReplicaRecovering))
	case r.recovery.log.raftID == 0 || r.recovery.log.file.IsCorrupt():
		onResult(now, errors.New(LogName+" is missing or corrupt: start the other replicas, or run `pathmesh replica restore`"))
	case r.isLeaderReported(now):
		onResult(now, errors.New("the group has a leader: this replica rejoins without an operator"))
	default:
		r.options.Logger.Warn("an operator vouched for the replica's disk")
		r.reloadLog(r.recovery.log.file.Mark, onResult)
	}
}

func (r *Replica) isLeaderReported(now mesh.Time) bool {
	for _, status := range r.listPeerStatuses(now) {
		if isHealthy(status) {
			return true
		}
	}
	return isHealthy(r.getStatus(now))
}

// Restore forms a new group from the best log of the replicas in contact, or from the highest signed
// version that they can reach if that is newer. With allowMissing, three replicas suffice, and an edit that
// only the others hold is lost. onResult may be called before Restore returns.
func (r *Replica) Restore(now mesh.Time, allowMissing bool, onResult func(now mesh.Time, err error)) {
	var participants wire.ReplicaSet
	participants[r.index] = true
	participantCount := 1
	for index, status := range r.listPeerStatuses(now) {
		if status.Phase >= wire.ReplicaRecovering {
			participants[index] = true
			participantCount++
		}
	}
	missingNames := r.joinReplicaNames(func(index int) bool { return !participants[index] })
	switch {
	case r.restore != nil:
		onResult(now, errors.New("a restore is already in progress"))
	case r.isLeaderReported(now):
		onResult(now, errors.New("the group has a leader and takes edits: there is nothing to restore"))
	case participantCount < wire.ReplicaQuorum:
		onResult(now,
			fmt.Errorf("%d replicas are available, expected at least %d; missing: %s", participantCount, wire.ReplicaQuorum, missingNames))
	case participantCount < wire.ReplicaCount && !allowMissing:
		onResult(now, fmt.Errorf("missing replicas may hold newer edits: start %s, or allow missing replicas", missingNames))
	default:
		r.options.Logger.Warn("an operator started a restore", "missing_replicas", missingNames)
		r.restore = &restoreRequest{participants: participants, deadline: now.Add(restoreTimeout), onResult: onResult}
	}
}

// getParticipants returns the replicas that must take part in forming a group: all five, unless a restore names them.
func (r *Replica) getParticipants(now mesh.Time) (participants wire.ReplicaSet, isRestore bool) {
	if r.restore != nil {
		return r.restore.participants, true
	}
	for _, status := range r.listPeerStatuses(now) {
		// The echo of the local Raft ID excludes a delayed status of an earlier restore.
		if status.RestoreSet[r.index] && status.View[r.index] == r.getStatus(now).RaftID {
			return status.RestoreSet, true
		}
	}
	return wire.ReplicaSet{true, true, true, true, true}, false
}

// isUnusable reports whether a restore must replace the member's group. It is false for the group that the restore forms.
func (m *member) isUnusable(now mesh.Time) bool {
	return m.lostVersionDetail != "" ||
		m.isLeaderSilent(now, quorumLossTimeout) && (!m.state.isTentative || m.isLeaderSilent(now, restoreTimeout/2))
}

func (r *Replica) advanceRestore(now mesh.Time) {
	request := r.restore
	if request == nil {
		return
	}
	switch {
	// The old group may elect a leader meanwhile, and look healthy until its first read finds that it lacks a version.
	case r.IsProven() && isHealthy(r.getStatus(now)) && r.member.state.config.Version >= r.versions.Config().Version:
		r.restore = nil
		request.onResult(now, nil)
	case now >= request.deadline:
		r.restore = nil
		request.onResult(now, fmt.Errorf("the restore did not complete within %v", restoreTimeout))
	}
}
