package gossip

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/replication/store"
)

// BoundFileName is the bound file (package store) that tells a reboot from lost data. It holds the version of
// the log as 8 big-endian bytes, and is written after each version. While the data is lost, it holds no version.
const BoundFileName = "versions.inode"

const boundVersionSize = 8

// detectLoss returns why the log, which holds version, may lack a version that this gateway has applied, or "".
// mustRevoke reports whether the bound file would hide that from the next process.
func (l *versionLog) detectLoss(version uint64) (reason string, mustRevoke bool, err error) {
	data, err := l.storage.ReadBoundFile(BoundFileName)
	isCopy := errors.Is(err, store.ErrCopied)
	if err != nil && !isCopy {
		return "", false, fmt.Errorf("open %s: %w", BoundFileName, err)
	}
	hasVersion := len(data) == boundVersionSize
	switch {
	case l.log.IsCorrupt():
		reason = LogName + " is corrupt"
	case !l.log.CanAppend():
		reason = LogName + " is missing or empty"
	case isCopy:
		reason = "the data directory is a copy"
	case l.log.ContradictsMarker() || hasVersion && binary.BigEndian.Uint64(data) > version:
		reason = LogName + " was rolled back"
	case !hasVersion && (data != nil || !l.log.HasLegacyFormat()): // the legacy format had no bound file
		reason = "no quorum has confirmed this data directory"
	}
	return reason, reason != "" && hasVersion, nil
}

// bindVersion durably records that the log holds version, and has lost no earlier one.
func (l *versionLog) bindVersion(version uint64) error {
	l.isBound = true
	if err := l.storage.WriteBoundFile(BoundFileName, binary.BigEndian.AppendUint64(nil, version)); err != nil {
		return fmt.Errorf("write %s: %w", BoundFileName, err)
	}
	return nil
}

// prepare makes the verdict of detectLoss durable, and then brings the log to the current format.
func (l *versionLog) prepare(current *certifiedVersion, isLost, mustRevoke bool) (err error) {
	switch {
	case !isLost:
		err = l.bindVersion(current.config.Version)
	case mustRevoke:
		err = l.storage.WriteBoundFile(BoundFileName, []byte{})
	case l.log.IsMarked(): // an up-to-date copy
		err = l.log.Unmark()
	}
	if err != nil || l.canAppend() {
		return err
	}
	return l.rewrite(current)
}
