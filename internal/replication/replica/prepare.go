package replica

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// PrepareLog migrates a log of release 0.1, and rejects a genesis file that undoes a revocation in the log.
// It blocks, and must precede gossip.New. A log that cannot be read is left to the Replica, which reports and retries that.
func PrepareLog(storage store.Storage, genesis *config.Config) error {
	versions, records, err := store.OpenLog(readOnlyStorage{storage}, gossip.LogName)
	if err != nil {
		return err
	}
	// Release 0.2 rewrites gossip's log at its start, so the legacy format shows that it has applied no entry by its own rules.
	if versions.HasLegacyFormat() {
		if log, readError := readLog(storage, genesis); readError == nil && log.file.HasLegacyFormat() && !log.file.IsCorrupt() {
			err = log.recordFirstReleaseRefusals()
		}
	}
	if err == nil && genesis.Version > 1 && !gossip.HasSignedVersion(records, genesis.Version) {
		if logged, readError := ReadVersion(readOnlyStorage{storage}, genesis); readError == nil && logged.Version < genesis.Version {
			err = CheckRevocations(logged, genesis)
		}
	}
	return err
}

// readOnlyStorage hides the markers, which store.OpenLog would otherwise update.
type readOnlyStorage struct{ store.Storage }

func (readOnlyStorage) ReadMarker(string) ([]byte, error) { return nil, nil }

// recordFirstReleaseRefusals makes the refusals explicit that release 0.1 logged as bare edits, and that are valid by later rules.
func (l *storedLog) recordFirstReleaseRefusals() error {
	hasChanges := false
	for _, entry := range l.entries {
		if edit, _ := decodeEntryEdit(entry); edit != nil {
			if refusal := edit.CheckFirstReleaseRules(); refusal != nil {
				entry.Data, hasChanges = edit.WithRefusal(refusal).Encode(), true
			}
		}
	}
	if !hasChanges {
		return nil
	}
	checkpoint, err := l.encodeCheckpoint(&l.state.stateSnapshot)
	if err != nil {
		return err
	}
	return l.file.Rewrite(checkpoint)
}

// CheckRevocations returns an error if genesis has a key that the earlier version logged has revoked.
func CheckRevocations(logged, genesis *config.Config) error {
	names := genesis.ListRevokedKeyHolders(logged)
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the genesis file has the keys of %q, which are revoked in version %d of %s: "+
		"run `pathmesh repair` again on this replica, and install its output on all five", names, logged.Version, LogName)
}
