// Package store keeps a gateway's durable state in checksummed append-only logs,
// and proves after a restart whether a log has lost anything.
//
// A bound file (bound.go) exposes a restored copy of the data directory, but a rolled-back
// block device cannot be told from a current one by reading it. So every durable
// write is followed by a marker in the runtime directory, which is a tmpfs. A marker
// survives a process restart, but no reboot, and therefore no disk swap or restore.
package store

// Storage is a gateway's data directory and runtime directory. Its methods block.
// Writes are serialized, but a starting gateway reads one file while its executor writes another.
type Storage interface {
	// ReadFile returns the contents of a data file, or nil if it does not exist. The caller must not modify them.
	ReadFile(name string) ([]byte, error)
	// ReplaceFile atomically and durably sets the contents of a data file. It may retain data.
	ReplaceFile(name string, data []byte) error
	// AppendFile truncates an existing data file to offset bytes and durably appends data. Zero bytes may follow it.
	AppendFile(name string, offset int, data []byte) error
	// ReadBoundFile returns the data of a bound file, nil if it does not exist, or ErrCopied.
	ReadBoundFile(name string) ([]byte, error)
	// WriteBoundFile atomically and durably creates a new bound file, and voids every link to the previous one. It may retain data.
	WriteBoundFile(name string, data []byte) error
	// ReadMarker returns the runtime marker of a data file, or nil if there is none.
	ReadMarker(name string) ([]byte, error)
	// WriteMarker sets the runtime marker of a data file, atomically if its length stays the same. It may retain marker.
	WriteMarker(name string, marker []byte) error
}

// CheckWritable returns an error unless the data directory takes a durable write of 64 KiB.
func CheckWritable(storage Storage) error {
	const name, size = "write-check", 64 << 10
	if err := storage.ReplaceFile(name, make([]byte, size)); err != nil {
		return err
	}
	return storage.ReplaceFile(name, nil)
}
