package replica

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A restore cannot know the versions and terms that unreachable gateways and lost disks hold, not even those of an
// earlier restore. So it numbers its version by the date, and derives its term from that number.
const (
	// restoreVersionGap is the least step from the restored contents' number, whatever the date.
	// A restore takes longer than that many milliseconds, so no number stays ahead of a correct clock.
	restoreVersionGap = 1000
	// restoreEpoch is the Unix time in milliseconds of 2026-01-01, from which the milliseconds are counted.
	restoreEpoch = 1767225600_000
	// restoreTermGap is the least step from the participants' terms.
	restoreTermGap          = 1 << 32
	termsPerRestoredVersion = 1 << 22
)

// getMinRestoredVersion returns a positive number whose product with termsPerRestoredVersion is a valid term.
func getMinRestoredVersion(date time.Time) uint64 {
	return uint64(min(max(date.UnixMilli()-restoreEpoch, 1), math.MaxInt64/termsPerRestoredVersion))
}

// checkRestore returns an error if a restore from group would lose a version of which there is evidence.
func (r *Replica) checkRestore(now mesh.Time, group *groupStatus, parameters *wire.RestoreParameters) error {
	if parameters.AllowsLoss {
		return nil
	}
	if r.recovery != nil && r.recovery.log.conflictingVersion != 0 {
		return errors.New(describeConflict(r.recovery.log.conflictingVersion))
	}
	newestVersion, storedVersion := group.getNewestVersion(), uint64(0) // storedVersion excludes what only a genesis file holds
	storedIndex := 0
	for index, status := range group {
		if status == nil {
			continue
		}
		if version := getStoredVersion(status); version > storedVersion {
			storedVersion, storedIndex = version, index
		}
	}
	if detail := r.describeLaterVersion(now, newestVersion); detail != "" {
		return errors.New(detail)
	}
	if err := r.checkDivergence(group); err != nil {
		return err
	}
	// A repair reads uncommitted entries too, which only a recovering replica reports.
	if group.isQuiescent() && config.CanBeStaleRepair(newestVersion, storedVersion) {
		return fmt.Errorf("%s holds version %d, and the genesis file's version %d is not a repair of it, so acknowledged edits may be undone: "+
			"use --allow-loss if the file is an export of a later version than that or a repair of one, "+
			"and otherwise run `pathmesh repair` again on that replica",
			r.versions.Config().Site(r.sites[storedIndex]).Name, storedVersion, newestVersion)
	}
	return nil
}

func (g *groupStatus) getNewestVersion() (version uint64) {
	for _, status := range g {
		if status != nil {
			version = max(version, status.CertifiedVersion, status.LogVersion)
		}
	}
	return version
}

// getStoredVersion returns the newest version in a replica's data directory, or 0 if it has only its genesis file.
func getStoredVersion(status *wire.ReplicaStatus) (version uint64) {
	if !hasEmptyLog(status) {
		version = status.LogVersion
	}
	if status.IsSigned {
		version = max(version, status.CertifiedVersion)
	}
	return version
}

func hasEmptyLog(status *wire.ReplicaStatus) bool { return status.LastIndex <= 1 }

// formRestoredGroup is formGroup for a restore. term is the highest of any participant.
func (r *Replica) formRestoredGroup(group *groupStatus, term uint64, parameters *wire.RestoreParameters) {
	state := r.recovery.log.finalState.clone().stateSnapshot
	if certified := r.versions.Config(); r.recovery.log.conflictingVersion != 0 {
		state = stateSnapshot{config: certified} // the log's outcomes and history are those of other contents
	} else if certified.Version >= state.config.Version {
		state.config = certified
	}
	term += restoreTermGap
	if parameters.MinVersion != 0 {
		if err := state.renumber(max(state.config.Version+restoreVersionGap, parameters.MinVersion)); err != nil {
			r.recovery.detail = formatError(err)
			return
		}
		term = max(term, state.config.Version*termsPerRestoredVersion)
	}
	r.formGroup(group, term+1, state)
}

// renumber gives the contents of s the number version. The history gets an unsigned edit that changes
// nothing. Its IfVersion is the previous number, which lets a rollback pass over the gap.
func (s *stateSnapshot) renumber(version uint64) error {
	previous := s.config
	payload, err := previous.EncodePayload(config.Edit{
		ID: config.EditID(fmt.Sprint("restore-", version)), IfVersion: previous.Version,
		Source:     fmt.Sprintf("restore of version %d", previous.Version),
		Operations: []config.Operation{{Action: config.ActionUpdate, Kind: config.KindMesh}},
	})
	if err != nil {
		return err
	}
	edit, err := config.ParseEdit(payload, make([]byte, ed25519.SignatureSize))
	if err != nil {
		return err
	}
	s.config = previous.Renumber(version)
	s.history.appendEntry(wire.HistoryEntry{Version: version, Edit: edit.Encode(), Undo: config.EncodeUndo(previous, s.config)})
	return nil
}
