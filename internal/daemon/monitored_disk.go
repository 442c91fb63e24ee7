package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// monitoredDisk notices failed writes. They reveal what a file system's statistics do not: a quota, or an I/O error.
type monitoredDisk struct {
	*store.Disk
	writeErr atomic.Pointer[error] // nil unless a write has failed since checkWrites last succeeded
}

// ReplaceFile implements store.Storage.
func (d *monitoredDisk) ReplaceFile(name string, data []byte) error {
	return d.recordWrite(d.Disk.ReplaceFile(name, data))
}

// AppendFile implements store.Storage.
func (d *monitoredDisk) AppendFile(name string, offset int, data []byte) error {
	return d.recordWrite(d.Disk.AppendFile(name, offset, data))
}

// WriteBoundFile implements store.Storage.
func (d *monitoredDisk) WriteBoundFile(name string, data []byte) error {
	return d.recordWrite(d.Disk.WriteBoundFile(name, data))
}

func (d *monitoredDisk) recordWrite(err error) error {
	if err != nil {
		d.writeErr.Store(new(err))
	}
	return err
}

// checkWrites returns the error of a failed write until a test write succeeds, because the core may not write again for days.
func (d *monitoredDisk) checkWrites(dataDirectory string) error {
	const testSize = 64 << 10
	writeErr := d.writeErr.Load()
	if writeErr == nil {
		return nil
	}
	testPath := filepath.Join(dataDirectory, "readiness-check")
	if errors.Join(durable.ReplaceFile(testPath, make([]byte, testSize), 0o600), os.Remove(testPath)) == nil {
		d.writeErr.CompareAndSwap(writeErr, nil)
	}
	return fmt.Errorf("a write to the disk failed: %w", *writeErr)
}
