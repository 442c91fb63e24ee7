package gossip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/replication/store"
)

// Two bound files (package store) tell a reboot from lost data. Each holds a version as 8 big-endian bytes.
// store.VersionFileName is outside the data directory, and is written after each version.
// It may outlive a mesh, so the mesh ID follows its version.
const (
	// BoundFileName is the one in the data directory. It is empty while the data is lost.
	BoundFileName = "versions.inode"
	// externalVersion is its version once the other file exists. Release 0.2, which
	// lacks that file, stored the log's version instead, and takes this value for a reboot.
	externalVersion = 0

	boundVersionSize = 8
)

// boundVersion is the contents of a bound file.
type boundVersion struct {
	exists, isCopy, hasVersion bool
	version                    uint64
}

func (l *versionLog) readBoundVersion(name string) (boundVersion, error) {
	data, err := l.storage.ReadBoundFile(name)
	switch data = bytes.TrimSuffix(data, l.genesis.MeshID[:]); {
	case errors.Is(err, store.ErrCopied):
		return boundVersion{exists: true, isCopy: true}, nil
	case err != nil:
		return boundVersion{}, fmt.Errorf("open %s: %w", name, err)
	case len(data) != boundVersionSize:
		return boundVersion{exists: data != nil}, nil
	default:
		return boundVersion{exists: true, hasVersion: true, version: binary.BigEndian.Uint64(data)}, nil
	}
}

func (l *versionLog) writeBoundVersion(name string, version uint64) error {
	data := binary.BigEndian.AppendUint64(nil, version)
	if name == store.VersionFileName {
		data = append(data, l.genesis.MeshID[:]...)
	}
	if err := l.storage.WriteBoundFile(name, data); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

// detectLoss returns why the log, which holds version, may lack a version that this gateway has applied, or "".
// mustRevoke reports whether the bound files could hide that from the next process.
func (l *versionLog) detectLoss(version uint64) (reason string, mustRevoke bool, err error) {
	internal, internalErr := l.readBoundVersion(BoundFileName)
	external, externalErr := l.readBoundVersion(store.VersionFileName)
	if applied := max(internal.version, external.version); applied > version {
		l.lostVersion = applied
	}
	switch {
	case l.log.IsCorrupt():
		reason = LogName + " is corrupt"
	case !l.log.CanAppend():
		reason = LogName + " is missing or empty"
	case internal.isCopy:
		reason = "the data directory is a copy"
	case l.log.ContradictsMarker() || l.lostVersion != 0:
		reason = LogName + " was rolled back"
	case !internal.hasVersion && (internal.exists || !l.log.HasLegacyFormat()): // the legacy format had no bound file
		reason = "no quorum has confirmed this data directory"
	case !external.hasVersion && (external.exists || internal.hasVersion && internal.version == externalVersion):
		reason = store.VersionFileName + " is missing or a copy"
	}
	return reason, reason != "" && (internal.hasVersion || l.log.HasLegacyFormat()), errors.Join(internalErr, externalErr)
}

// bindVersion durably records that the log holds version, and has lost no earlier one.
func (l *versionLog) bindVersion(version uint64) error {
	l.isBound = true
	err := l.writeBoundVersion(store.VersionFileName, version)
	if err == nil && !l.hasBoundDirectory {
		err = l.writeBoundVersion(BoundFileName, externalVersion)
		l.hasBoundDirectory = err == nil
	}
	return err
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
