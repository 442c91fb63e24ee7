package gossip

import (
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// LogName is the data file that holds a gateway's version. Each record is an encoded wire.Update.
	LogName = "versions.log"

	// Beyond either limit, a snapshot replaces the deltas. They bound the file size and the replay at start.
	maxLoggedEditCount = 256
	maxLoggedBytes     = 4 << 20
)

var errOlderGenesis = errors.New("install the exported genesis file that this gateway ran with, or a new one from 'pathmesh export-genesis'")

// versionLog stores the active version. After openVersionLog, only executor jobs access it.
type versionLog struct {
	storage     store.Storage
	log         *store.Log
	genesis     *config.Config
	version     uint64 // the last that was loaded or saved
	isBound     bool   // the data is not lost, so each version is followed by bindVersion
	baseVersion uint64 // the genesis configuration or snapshot that the deltas build on
	deltaBytes  int
	lostVersion uint64 // that of the bound files, if detectLoss found the log behind them

	lastSkipped       wire.Certificate // of the last record that the genesis file includes
	hasBoundDirectory bool             // this process has written BoundFileName with a version
}

func openVersionLog(storage store.Storage, genesis *config.Config) (*versionLog, *certifiedVersion, error) {
	log, records, err := store.OpenLog(storage, LogName)
	if err != nil {
		return nil, nil, err
	}
	disk := &versionLog{storage: storage, log: log, genesis: genesis, baseVersion: genesis.Version}
	current := &certifiedVersion{config: genesis, certificate: NewCertificate(genesis)}
	for index, record := range records {
		current, err = disk.replayRecord(current, record)
		if errors.Is(err, config.ErrUnsupportedLevel) {
			return nil, nil, fmt.Errorf("a newer release wrote %s: %w", LogName, err)
		}
		if errors.Is(err, errOlderGenesis) {
			return nil, nil, err
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s, record %d: %w: the data directory does not belong to this genesis file", LogName, index+1, err)
		}
	}
	disk.version = current.config.Version
	return disk, current, nil
}

// ReadVersion returns the version in storage without starting a gateway.
func ReadVersion(storage store.Storage, genesis *config.Config) (*config.Config, error) {
	_, current, err := openVersionLog(storage, genesis)
	if err != nil {
		return nil, err
	}
	return current.config, nil
}

// HasSignedVersion reports whether the records of LogName end with a signed version of at least minVersion.
func HasSignedVersion(records [][]byte, minVersion uint64) bool {
	if len(records) == 0 {
		return false
	}
	message, _ := wire.ParseStoredConfigMessage(records[len(records)-1])
	update, isUpdate := message.(*wire.Update)
	return isUpdate && update.Certificate.Version >= minVersion && hasSignatures(&update.Certificate)
}

func (l *versionLog) replayRecord(current *certifiedVersion, record []byte) (*certifiedVersion, error) {
	message, err := wire.ParseStoredConfigMessage(record)
	if err != nil {
		return nil, err
	}
	update, ok := message.(*wire.Update)
	switch {
	case !ok:
		return nil, fmt.Errorf("record type %T, expected an update", message)
	case update.Certificate.Version == current.config.Version && update.Certificate.Digest != current.certificate.Digest:
		return nil, fmt.Errorf("version %d has other contents", current.config.Version)
	case update.Certificate.Version <= current.config.Version:
		return l.keepCertificates(current, update), nil // the genesis file is an export of this version or a later one
	case !isApplicable(update, current.config.Version):
		return nil, fmt.Errorf("%s builds on version %d, but genesis_file has version %d: %w",
			LogName, update.Certificate.Version-uint64(len(update.Edits)), l.genesis.Version, errOlderGenesis)
	case len(update.Snapshot) > 0:
		l.baseVersion = update.Certificate.Version
	default:
		l.deltaBytes += len(record)
	}
	next, err := current.applyUpdate(update)
	if err == nil {
		next.formerEndpoints = next.formerEndpoints.merge(update.FormerEndpoints)
	}
	return next, err
}

// keepCertificates returns current with the certificates and former endpoints of an update that it includes, which a genesis file lacks.
func (l *versionLog) keepCertificates(current *certifiedVersion, update *wire.Update) *certifiedVersion {
	kept := *current
	kept.formerEndpoints = current.formerEndpoints.merge(update.FormerEndpoints)
	kept.keyChanges = appendKeyChanges(current.keyChanges, &l.lastSkipped, update)
	if update.Certificate.Version == current.config.Version {
		kept.certificate = update.Certificate
	}
	l.lastSkipped = update.Certificate
	return &kept
}

// saveVersion durably replaces current by next.
func (l *versionLog) saveVersion(current, next *certifiedVersion) error {
	if err := l.writeVersion(current, next); err != nil {
		return err
	}
	l.version = next.config.Version
	if !l.isBound {
		return nil
	}
	return l.bindVersion(l.version)
}

func (l *versionLog) writeVersion(current, next *certifiedVersion) error {
	update := next.newDeltaUpdate(current.config.Version)
	var changedEndpoints []wire.FormerEndpoints // A newer genesis file hides the versions from which they would follow.
	if !next.config.SharesInventory(current.config) {
		changedEndpoints = next.formerEndpoints.encodeChanges(current.formerEndpoints)
	}
	var delta []byte
	if update != nil {
		delta = encodeRecord(update, changedEndpoints)
	}
	isWithinLimits := delta != nil && next.config.Version-l.baseVersion <= maxLoggedEditCount && l.deltaBytes+len(delta) <= maxLoggedBytes
	if !isWithinLimits || !l.canAppend() {
		// The log keeps the version before a change of the inventory, whose endpoints may be the ones that work.
		if next.config.SharesInventory(current.config) {
			return l.rewrite(next)
		}
		if err := l.rewrite(current); err != nil {
			return err
		}
	}
	if delta == nil {
		l.baseVersion = next.config.Version
		return l.log.Append(encodeRecord(next.newSnapshotUpdate(), changedEndpoints))
	}
	l.deltaBytes += len(delta)
	return l.log.Append(delta)
}

func (l *versionLog) canAppend() bool {
	return l.log.CanAppend() && !l.log.HasLegacyFormat() && !l.log.IsCorrupt()
}

// rewrite replaces the log by a snapshot of current, or by a reference to the genesis configuration.
func (l *versionLog) rewrite(current *certifiedVersion) error {
	l.baseVersion, l.deltaBytes = current.config.Version, 0
	if !hasSignatures(&current.certificate) {
		return l.log.Rewrite(encodeRecord(current.newDeltaUpdate(current.config.Version), current.formerEndpoints.encode()))
	}
	return l.log.Rewrite(encodeRecord(current.newSnapshotUpdate(), current.formerEndpoints.encode()))
}

func encodeRecord(update *wire.Update, formerEndpoints []wire.FormerEndpoints) []byte {
	update.FormerEndpoints = formerEndpoints
	return wire.EncodeConfigMessage(update)
}

// saveConfirmation records that the data is no longer lost and, with mustMark, that a restart of the process may route at once.
func (l *versionLog) saveConfirmation(wasLost, mustMark bool) error {
	if wasLost {
		if err := l.bindVersion(l.version); err != nil {
			return err
		}
	}
	if !mustMark {
		return nil
	}
	return l.log.Mark()
}
