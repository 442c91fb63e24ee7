package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// minRecoveryTime is the time for which the replica with the best log listens to the
	// gateways' probes for a higher signed version before it forms a new group.
	minRecoveryTime = 1500 * time.Millisecond
	// With all five in contact, a member stops voting after quorumLossTimeout without a leader
	// if fewer than three can vote, and otherwise once that contact has lasted electionFailureTimeout.
	quorumLossTimeout      = 1500 * time.Millisecond
	electionFailureTimeout = 15 * time.Second
)

// recovery is the state of a replica whose log is not proven current. It runs no Raft node, so its
// log does not change, and raftID has never voted. raftID accepts at most one bootstrap.
type recovery struct {
	log                   *storedLog
	raftID                uint64
	startTime             mesh.Time
	detail                string
	isRecordingFirstGroup bool // see prepareFirstGroup
}

func (c *recovery) fillStatus(status *wire.ReplicaStatus) {
	status.Phase, status.RaftID, status.Detail = wire.ReplicaRecovering, c.raftID, c.detail
	status.Term, status.LogVersion = c.log.hardState.GetTerm(), c.log.finalState.config.Version
	status.LastTerm, status.LastIndex = c.log.getLastPosition()
	status.StateDigest = c.log.finalDigest
}

// groupStatus holds the status of each participant in the formation of a group, and nil for other replicas.
type groupStatus [wire.ReplicaCount]*wire.ReplicaStatus

// isQuiescent reports whether there was an instant at which no participant could vote. Each participant has
// echoed every fresh ID while recovering, so all were recovering when the last of those IDs was drawn.
// Statuses alone do not show that: they may stem from different times.
func (g *groupStatus) isQuiescent() bool {
	for _, status := range g {
		for index, other := range g {
			if status != nil && other != nil && (status.Phase != wire.ReplicaRecovering || status.View[index] != other.RaftID) {
				return false
			}
		}
	}
	return true
}

// summarize returns the replica with the best log, and the highest term and certified version of any participant.
func (g *groupStatus) summarize() (bestIndex int, term, certifiedVersion uint64) {
	best := &wire.ReplicaStatus{}
	for index, status := range g {
		if status == nil {
			continue
		}
		term, certifiedVersion = max(term, status.Term), max(certifiedVersion, status.CertifiedVersion)
		if cmp.Or(cmp.Compare(status.LastTerm, best.LastTerm),
			cmp.Compare(status.LastIndex, best.LastIndex), cmp.Compare(status.LogVersion, best.LogVersion)) > 0 {
			bestIndex, best = index, status
		}
	}
	return bestIndex, term, certifiedVersion
}

// advanceRecovery runs recovery rule 3, or an operator's restore.
func (r *Replica) advanceRecovery(now mesh.Time) {
	participants, restore := r.getParticipants(now)
	if r.recovery != nil {
		r.tryFormGroup(now, participants, restore)
		return
	}
	if r.member == nil {
		return
	}
	switch {
	case restore != nil && r.member.isUnusable(now):
		r.stopVoting("an operator started a restore")
	case r.member.isLeaderSilent(now, quorumLossTimeout) && r.needsNewGroup(now):
		r.stopVoting("all five replicas are in contact, but they cannot elect a leader")
	}
}

func (r *Replica) needsNewGroup(now mesh.Time) bool {
	m := r.member
	if !r.isContactComplete(now) || r.isGroupForming(now) {
		m.electionBlockedTime = now
		return false
	}
	return r.countVoters(now) < wire.ReplicaQuorum || now.Sub(max(m.leaderContactTime, m.electionBlockedTime)) >= electionFailureTimeout
}

// countVoters returns the number of voters of the member's group that are in contact, itself included.
func (r *Replica) countVoters(now mesh.Time) int {
	m, voterCount := r.member, 0
	if m.isVoter() {
		voterCount++
	}
	for _, status := range r.listPeerStatuses(now) {
		if status.Phase == wire.ReplicaVoter && status.GroupID == m.groupID {
			voterCount++
		}
	}
	return voterCount
}

// isGroupForming reports whether the founder of the member's new group is still sending its state to another member.
func (r *Replica) isGroupForming(now mesh.Time) bool {
	m := r.member
	hasFounder, isBootstrapPending := m.raftID == m.groupID, false
	for _, status := range r.listPeerStatuses(now) {
		hasFounder = hasFounder || status.RaftID == m.groupID && status.Phase == wire.ReplicaVoter
		isBootstrapPending = isBootstrapPending || status.Phase == wire.ReplicaRecovering && m.hasMember(status.RaftID)
	}
	return m.state.isTentative && hasFounder && isBootstrapPending
}

// isContactComplete reports whether all five replicas have a usable disk and hear each other. Otherwise
// no new group can form, and a member that stopped voting would only weaken the old one.
func (r *Replica) isContactComplete(now mesh.Time) bool {
	contactCount := 1
	for _, status := range r.listPeerStatuses(now) {
		if !slices.Contains(status.View[:], 0) {
			contactCount++
		}
	}
	return contactCount == wire.ReplicaCount
}

// stopVoting gives up the member's Raft ID for good, and keeps its log.
func (r *Replica) stopVoting(reason string) {
	r.options.Logger.Warn("replica stopped voting", "reason", reason)
	r.reloadLog(r.member.file.Unmark, nil)
}

// getGroupStatus also returns the names of the participants that are out of contact.
func (r *Replica) getGroupStatus(now mesh.Time, participants wire.ReplicaSet) (group *groupStatus, missingNames string) {
	group = &groupStatus{}
	for index, status := range r.listPeerStatuses(now) {
		if participants[index] {
			group[index] = status
		}
	}
	group[r.index] = r.getStatus(now)
	return group, r.joinReplicaNames(func(index int) bool { return participants[index] && group[index] == nil })
}

// tryFormGroup takes the parameters of an operator's restore, or nil.
func (r *Replica) tryFormGroup(now mesh.Time, participants wire.ReplicaSet, restore *wire.RestoreParameters) {
	group, missingNames := r.getGroupStatus(now, participants)
	if missingNames != "" {
		r.recovery.detail = fmt.Sprintf(
			"the disk is not proven current: waiting for three proven replicas, for %.200s, or for `pathmesh replica vouch`", missingNames)
		return
	}
	r.recovery.detail = ""
	if !group.isQuiescent() {
		return
	}
	if restore == nil {
		r.recovery.detail = r.describeUnsafeFormation(now, group)
		if r.prepareFirstGroup(group, r.recovery.detail == "") {
			return
		}
	} else if err := r.checkRestore(now, group, restore); err != nil {
		r.recovery.detail = formatError(err)
	}
	bestIndex, term, certifiedVersion := group.summarize()
	switch state := r.recovery.log.finalState; {
	case r.recovery.detail != "" || bestIndex != r.index || now.Sub(r.recovery.startTime) < minRecoveryTime:
	case restore == nil:
		r.formGroup(group, term+1, state.stateSnapshot)
	case max(state.config.Version, r.versions.Config().Version) >= certifiedVersion:
		r.formRestoredGroup(group, term, restore)
	}
}

// describeUnsafeFormation returns why all five must not adopt their best log without an operator, or "".
func (r *Replica) describeUnsafeFormation(now mesh.Time, group *groupStatus) string {
	bestIndex, _, certifiedVersion := group.summarize()
	best := group[bestIndex]
	laterVersionDetail := r.describeLaterVersion(now, max(best.LogVersion, certifiedVersion))
	switch {
	case laterVersionDetail != "" && (hasEmptyLog(best) || r.versions.HasLostData() || now.Sub(r.recovery.startTime) < maxEvidenceWait):
		return laterVersionDetail
	case bestIndex == r.index && r.recovery.log.conflictingVersion != 0:
		return describeConflict(r.recovery.log.conflictingVersion)
	case best.LogVersion < certifiedVersion:
		return describeLostVersion(certifiedVersion, best.LogVersion)
	case hasEmptyLog(best) && best.LogVersion > 1:
		return fmt.Sprintf("all five logs are empty, and later versions than the genesis file's %d may exist: run `pathmesh replica restore`",
			best.LogVersion)
	case !group.hasFormerMember():
		return r.describeUnprovenFounding(group)
	case bestIndex == r.index && group.hasFormerMember() && group.countLostLogs() >= wire.ReplicaQuorum: // they may have held any version
		return fmt.Sprintf("%d data directories are empty, corrupt or copies, and later versions than %d may exist: run `pathmesh replica restore`",
			group.countLostLogs(), best.LogVersion)
	}
	return ""
}

func describeLostVersion(certifiedVersion, logVersion uint64) string {
	return fmt.Sprintf("a gateway holds signed version %d, which the replicas' log (at version %d) lacks: run `pathmesh replica restore`",
		certifiedVersion, logVersion)
}

func describeConflict(version uint64) string {
	return fmt.Sprintf("signed version %d has other contents in the replicas' log: "+
		"`pathmesh replica restore --allow-loss` continues from the signed one, and discards the log's later edits", version)
}

// joinReplicaNames returns the comma-separated site names of the replicas for whose index isListed is true.
func (r *Replica) joinReplicaNames(isListed func(index int) bool) string {
	var names []string
	for index, site := range r.sites {
		if isListed(index) {
			names = append(names, r.versions.Config().Site(site).Name)
		}
	}
	return strings.Join(names, ", ")
}

// formGroup makes this replica the founder of a group of fresh IDs. admitPeer then bootstraps the others.
//
// The snapshot keeps the adopted log's last term. With the new term instead, a formation that
// reached only one disk could later outrank entries that another group committed.
func (r *Replica) formGroup(group *groupStatus, term uint64, state stateSnapshot) {
	voters := make([]uint64, wire.ReplicaCount)
	for index, status := range group {
		voters[index] = r.drawRaftID(index) // stands for a replica that is missing from a restore
		if status != nil {
			voters[index] = status.RaftID
		}
	}
	lastTerm, lastIndex := r.recovery.log.getLastPosition()
	checkpoint := &logRecord{
		identity:  identity{raftID: r.recovery.raftID, groupID: r.recovery.raftID},
		hardState: &raftpb.HardState{Term: &term, Commit: &lastIndex},
		snapshot: &raftpb.Snapshot{
			Metadata: &raftpb.SnapshotMetadata{Term: &lastTerm, Index: &lastIndex, ConfState: &raftpb.ConfState{Voters: voters}},
		},
	}
	state.isTentative = true
	r.options.Logger.Info("replica forms a new group", "term", term, "version", state.config.Version)
	r.joinGroup(func() ([]byte, error) { return checkpoint.encodeCheckpoint(&state) }, func(_ mesh.Time, err error) {
		if err != nil {
			r.sendUnstoredState(group, checkpoint, &state)
		}
	})
}

func (r *Replica) handleBootstrap(bootstrap *wire.Bootstrap) {
	if r.recovery != nil && bootstrap.RaftID == r.recovery.raftID {
		log := r.recovery.log
		r.joinGroup(func() ([]byte, error) { return log.resolveBootstrap(bootstrap) }, nil)
	}
}

// resolveBootstrap returns the checkpoint that replaces l, and ensures that it can be loaded.
func (l *storedLog) resolveBootstrap(bootstrap *wire.Bootstrap) ([]byte, error) {
	record, err := decodeRecord(bootstrap.Record)
	switch {
	case err != nil:
		return nil, err
	case record.raftID != bootstrap.RaftID:
		return nil, fmt.Errorf("bootstrap record has Raft ID %#x, expected %#x", record.raftID, bootstrap.RaftID)
	case bootstrap.StateDigest == nil:
		_, err = decodeState(record.snapshot.GetData())
		return bootstrap.Record, err
	case !slices.Equal(bootstrap.StateDigest, l.finalDigest):
		return nil, fmt.Errorf("bootstrap has state digest %.32x, expected %x", bootstrap.StateDigest, l.finalDigest)
	}
	state := l.finalState.stateSnapshot
	state.isTentative = bootstrap.IsTentative
	return record.encodeCheckpoint(&state)
}

// joinGroup replaces the unproven log by a checkpoint, and marks it. onDone may be nil.
func (r *Replica) joinGroup(encodeCheckpoint func() ([]byte, error), onDone func(now mesh.Time, err error)) {
	file, storage, hasLostData := r.recovery.log.file, r.options.Storage, r.versions.HasLostData()
	r.reloadLog(func() error {
		checkpoint, err := encodeCheckpoint()
		if err != nil {
			return err
		}
		if err := file.Rewrite(checkpoint); err != nil {
			return err
		}
		if hasLostData {
			if err := recordJoin(storage); err != nil {
				return err
			}
		}
		return file.Mark()
	}, onDone)
}
