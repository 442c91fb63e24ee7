package replica

import (
	"bytes"
	"fmt"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

// Three replicas stored every signed version. If three intact logs all lack one, they were either put back from disk images,
// or are of a history that restarted from lost data. A restore from the signed version loses nothing only in the first case.

// checkDivergence returns an error if the local log is the newest of group, and may hold edits that the signed version lacks.
func (r *Replica) checkDivergence(group *groupStatus) error {
	intactCount, logVersion := 0, uint64(0)
	for _, status := range group {
		if status == nil {
			continue
		}
		if status.HasIntactData && !hasEmptyLog(status) {
			intactCount++
		}
		logVersion = max(logVersion, status.LogVersion)
	}
	signedVersion, state := r.versions.Config().Version, r.getLogState()
	if intactCount < wire.ReplicaQuorum || !r.versions.IsSigned() || signedVersion <= logVersion ||
		logVersion <= r.options.Genesis.Version || state == nil || state.config.Version != logVersion {
		return nil
	}
	const maxNamedCount = 5
	entries, _ := state.history.readPage(logVersion, maxNamedCount) // without them, nothing is proven or named
	// The gateway has reached the signed version by edits, from this log's version or through its last edit.
	recent := r.versions.ListRecentEdits()
	if laterCount := signedVersion - logVersion; laterCount == uint64(len(recent)) ||
		laterCount < uint64(len(recent)) && len(entries) > 0 && bytes.Equal(entries[0].Edit, recent[uint64(len(recent))-laterCount-1]) {
		return nil
	}
	var names []string
	for _, entry := range entries {
		if edit, err := config.DecodeEdit(entry.Edit); err == nil {
			names = append(names, fmt.Sprintf("%.64s (version %d)", edit.ID, entry.Version))
		}
	}
	return fmt.Errorf("signed version %d is not known to continue the logs, which end at version %d: --allow-loss continues from the signed one; "+
		"that loses nothing if the disks are merely old, but discards any edit that the replicas acknowledged after losing their data; the last are [%s]",
		signedVersion, logVersion, strings.Join(names, ", "))
}

// getLogState returns the state whose version the replica's status reports, or nil.
func (r *Replica) getLogState() *stateMachine {
	switch {
	case r.member != nil:
		return r.member.state
	case r.recovery != nil:
		return r.recovery.log.finalState
	}
	return nil
}
