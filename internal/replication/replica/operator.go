package replica

import (
	"errors"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	restoreTimeout = 15 * time.Second
	// laterVersionTimeout is the time for which a restore waits for a later version to arrive, before it is refused.
	laterVersionTimeout = 10 * time.Second
)

// waitingRestore is a restore that has not yet affected the group.
type waitingRestore struct {
	deadline mesh.Time
	start    func(now mesh.Time)
}

type restoreRequest struct {
	participants wire.ReplicaSet
	parameters   wire.RestoreParameters
	version      uint64 // of the restored group, or 0 until that has a leader
	deadline     mesh.Time
	onResult     func(now mesh.Time, err error)
}

var allReplicas = wire.ReplicaSet{true, true, true, true, true}

var errForeignLog = errors.New(LogName + " belongs to another replica")

// MarkCurrent resumes voting under the Raft ID on the disk, on the operator's word that the disk
// has lost nothing. If that is wrong, an acknowledged edit can be lost. onResult may be called before MarkCurrent returns.
func (r *Replica) MarkCurrent(now mesh.Time, onResult func(now mesh.Time, err error)) {
	phase := r.getStatus(now).Phase
	switch err := r.checkLogIsComplete(); {
	case phase != wire.ReplicaRecovering && phase != wire.ReplicaLearner:
		onResult(now, fmt.Errorf("replica phase is %v, expected %v: there is nothing to vouch for", phase, wire.ReplicaRecovering))
	case err != nil:
		onResult(now, fmt.Errorf("%w: start the other replicas, or run `pathmesh replica restore`", err))
	case r.isLeaderReported(now):
		onResult(now, errors.New("the group has a leader: this replica rejoins without an operator"))
	case phase == wire.ReplicaLearner:
		r.regroupProvenReplicas(now, onResult)
	default:
		r.options.Logger.Warn("an operator vouched for the replica's disk")
		r.reloadLog(r.recovery.log.file.Mark, onResult)
	}
}

// checkLogIsComplete returns an error if the replica is recovering, and its disk shows that the log has lost a write.
func (r *Replica) checkLogIsComplete() error {
	if r.recovery == nil {
		return nil
	}
	log := r.recovery.log
	switch term, index := log.getLastPosition(); {
	case log.raftID == 0 || log.file.IsCorrupt():
		return errors.New(LogName + " is missing or corrupt")
	case getReplicaIndex(log.raftID) != r.index:
		return errForeignLog
	case logPosition{term, index}.isBehind(log.syncedPosition):
		return fmt.Errorf("%s has lost writes: it ends at entry %d, and entry %d was synced", LogName, index, log.syncedPosition.index)
	case log.finalState.config.Version < r.versions.GetLostVersion():
		return fmt.Errorf("the data directory has lost writes: %s ends at version %d, and this gateway had applied version %d",
			LogName, log.finalState.config.Version, r.versions.GetLostVersion())
	}
	return nil
}

// regroupProvenReplicas replaces a group whose leader failed before its learners could vote. A learner holds every committed entry
// that its former Raft ID acknowledged, so any three members hold all acknowledged edits, and the version keeps its number.
func (r *Replica) regroupProvenReplicas(now mesh.Time, onResult func(now mesh.Time, err error)) {
	memberCount := 1
	for _, status := range r.listPeerStatuses(now) {
		if status.Phase >= wire.ReplicaLearner && status.GroupID == r.member.groupID {
			memberCount++
		}
	}
	if memberCount < wire.ReplicaQuorum {
		onResult(now, fmt.Errorf("%d replicas are voters or learners, expected at least %d: first start the others, or vouch for a recovering one",
			memberCount, wire.ReplicaQuorum))
		return
	}
	r.startRestore(now, true, wire.RestoreParameters{}, onResult)
}

func (r *Replica) isLeaderReported(now mesh.Time) bool {
	for _, status := range r.listPeerStatuses(now) {
		if isHealthy(status) {
			return true
		}
	}
	return isHealthy(r.getStatus(now))
}

// RestoreOptions are the operator's choices for a restore.
type RestoreOptions struct {
	// AllowMissing lets three replicas suffice. An edit that only the others hold is lost.
	AllowMissing bool
	// AllowLoss overrides the evidence of a version that the restore would lose.
	AllowLoss bool
	// Date is the wall clock, from which the restored version takes its number.
	Date time.Time
}

// Restore forms a new group from the best log of the replicas in contact, or from the highest signed version that
// they can reach if that is newer. The contents get a new version number.
func (r *Replica) Restore(now mesh.Time, options RestoreOptions, onResult func(now mesh.Time, err error)) {
	parameters := wire.RestoreParameters{MinVersion: getMinRestoredVersion(options.Date), AllowsLoss: options.AllowLoss}
	r.waitingRestores = append(r.waitingRestores, waitingRestore{
		deadline: now.Add(laterVersionTimeout),
		start:    func(now mesh.Time) { r.startRestore(now, options.AllowMissing, parameters, onResult) },
	})
}

func (r *Replica) startWaitingRestores(now mesh.Time) {
	for len(r.waitingRestores) > 0 {
		group, _ := r.getGroupStatus(now, allReplicas)
		waiting := r.waitingRestores[0]
		if now < waiting.deadline && r.describeLaterVersion(now, group.getNewestVersion()) != "" {
			return
		}
		r.waitingRestores = r.waitingRestores[1:]
		waiting.start(now)
	}
}

func (r *Replica) startRestore(now mesh.Time, allowMissing bool, parameters wire.RestoreParameters, onResult func(mesh.Time, error)) {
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
	group, _ := r.getGroupStatus(now, participants)
	switch lossError := r.checkRestore(now, group, &parameters); {
	case r.restore != nil:
		onResult(now, errors.New("a restore is already in progress"))
	case r.isLeaderReported(now):
		onResult(now, errors.New("the group has a leader and takes edits: there is nothing to restore"))
	case participantCount < wire.ReplicaQuorum:
		onResult(now,
			fmt.Errorf("%d replicas are available, expected at least %d; missing: %s", participantCount, wire.ReplicaQuorum, missingNames))
	case participantCount < wire.ReplicaCount && !allowMissing:
		onResult(now, fmt.Errorf("missing replicas may hold newer edits: start %s, or allow missing replicas", missingNames))
	case lossError != nil:
		onResult(now, lossError)
	default:
		r.options.Logger.Warn("an operator started a restore", "missing_replicas", missingNames)
		r.restore = &restoreRequest{participants: participants, parameters: parameters, deadline: now.Add(restoreTimeout), onResult: onResult}
	}
}

// getParticipants returns the replicas that must take part in forming a group: all five, unless restore is not nil.
func (r *Replica) getParticipants(now mesh.Time) (participants wire.ReplicaSet, restore *wire.RestoreParameters) {
	if r.restore != nil {
		return r.restore.participants, &r.restore.parameters
	}
	for _, status := range r.listPeerStatuses(now) {
		// The echo of the local Raft ID excludes a delayed status of an earlier restore.
		if status.RestoreSet[r.index] && status.View[r.index] == r.getStatus(now).RaftID {
			return status.RestoreSet, &status.Restore
		}
	}
	return allReplicas, nil
}

// isUnusable reports whether a restore must replace the member's group. It is false for the group that the restore forms.
func (m *member) isUnusable(now mesh.Time) bool {
	return m.describeFault(now) != "" ||
		m.isLeaderSilent(now, quorumLossTimeout) && (!m.state.isTentative || m.isLeaderSilent(now, restoreTimeout/2))
}

func (r *Replica) advanceRestore(now mesh.Time) {
	request := r.restore
	if request == nil {
		return
	}
	// The old group may elect a leader meanwhile, and look healthy until its first read finds that it lacks a version.
	if request.version == 0 && r.IsProven() && isHealthy(r.getStatus(now)) && !r.member.lacksVersion(r.versions.Config()) {
		request.version = r.member.state.config.Version
	}
	var err error
	if group, missingNames := r.getGroupStatus(now, request.participants); missingNames == "" && group.isQuiescent() {
		err = r.checkRestore(now, group, &request.parameters)
	}
	if err == nil && request.version == 0 && now >= request.deadline {
		err = fmt.Errorf("the restore did not complete within %v", restoreTimeout)
		for index, status := range r.listPeerStatuses(now) {
			if request.participants[index] && status.Detail != "" { // such as the founder's refusal
				err = fmt.Errorf("%w; %s: %s", err, r.versions.Config().Site(r.sites[index]).Name, status.Detail)
				break
			}
		}
	}
	if err != nil || now >= request.deadline || request.version != 0 && r.versions.Config().Version >= request.version {
		r.restore = nil
		request.onResult(now, err)
	}
}
