package forwarder

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"
)

// Options.ConnectionFile is a log of the changes of a connectionSet. Each is appended at once, so it outlasts a crash of the process.

const (
	// The log is compacted before it has more than twice the records of the set, or of minCompactedCount.
	minCompactedCount = 1 << 13
	// connectionSyncInterval bounds what a power loss takes while a policy denies. Otherwise the kernel's writeback does.
	connectionSyncInterval  = time.Second
	connectionRetryInterval = 10 * time.Second
)

// connectionLog writes the file at path. It is not safe for concurrent use.
type connectionLog struct {
	path        string
	set         *connectionSet
	recordCount int
	isCurrent   bool // the file holds every change that was taken from set
}

// readConnections returns the connections of the log at path, also those before an error.
func readConnections(path string) (*connectionSet, error) {
	set := newConnectionSet()
	records, err := readCutOffs(path)
	for _, record := range records {
		if record.Initiator == 0 {
			set.deleteKey(record.Key)
		} else {
			set.storeRecord(record)
		}
	}
	return set, err
}

func (l *connectionLog) saveChanges() error {
	changes, isComplete, setSize := l.set.takeChanges()
	l.recordCount += len(changes)
	if l.isCurrent && isComplete && l.recordCount <= 2*max(setSize, minCompactedCount) && appendRecords(l.path, changes) == nil {
		return nil
	}
	return l.rewriteFile()
}

func (l *connectionLog) rewriteFile() error {
	records := l.set.takeRecords()
	err := writeRecords(l.path, records)
	l.recordCount, l.isCurrent = len(records), err == nil
	return err
}

func appendRecords(path string, records []cutOffRecord) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.BigEndian, records), file.Close())
}

func (f *Forwarder) loadConnections() {
	var err error
	if f.connections, err = readConnections(f.options.ConnectionFile); err != nil {
		f.options.Logger.Warn("the initiators of open TCP connections may be lost", "path", f.options.ConnectionFile, "error", err)
	}
}

// runConnectionWriter rewrites Options.ConnectionFile at once and when ctx ends, and saves each change in between.
func (f *Forwarder) runConnectionWriter(ctx context.Context) {
	if f.options.ConnectionFile == "" {
		return
	}
	log := connectionLog{path: f.options.ConnectionFile, set: f.connections}
	for isRunning := true; isRunning; isRunning = waitForRound(ctx, !log.isCurrent, connectionRetryInterval, f.connections.changeSignal) {
		f.connections.isLogBehind.Store(true)
		f.reportConnectionError(log.saveChanges())
		f.connections.isLogBehind.Store(!log.isCurrent)
	}
	f.reportConnectionError(log.rewriteFile()) // stores the order of activity too
}

// runConnectionSync is apart from runConnectionWriter, so that no append waits for the disk.
func (f *Forwarder) runConnectionSync(ctx context.Context) {
	for f.options.ConnectionFile != "" && waitForRound(ctx, true, connectionSyncInterval, nil) {
		if !f.config.Load().Policies.HasDenials() {
			continue
		}
		if file, err := os.Open(f.options.ConnectionFile); err == nil { // The next append reports a missing file.
			f.reportConnectionError(errors.Join(file.Sync(), file.Close()))
		}
	}
}

func (f *Forwarder) reportConnectionError(err error) {
	if err != nil {
		f.options.Logger.Warn("a restart could lose the initiators of open TCP connections", "error", err)
	}
}
