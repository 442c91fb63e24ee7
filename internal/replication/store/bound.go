package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/durable"
)

// A bound file starts with its own inode number and birth time. No copy preserves those,
// so a restored backup differs from the original although every byte is equal.

// ErrCopied is the error for a bound file that is a copy, or that was replaced since it was hard-linked.
var ErrCopied = errors.New("the file is a copy")

// VersionFileName stands for the one bound file that is outside the data directory, where moving an old directory back does not restore it.
const VersionFileName = "version_file"

func (d *Disk) boundPath(name string) string {
	if name == VersionFileName {
		return d.versionFile
	}
	return d.dataPath(name)
}

// ReadBoundFile implements Storage.
func (d *Disk) ReadBoundFile(name string) ([]byte, error) {
	path := d.boundPath(name)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	identity, err := readFileIdentity(path)
	if err != nil {
		return nil, err
	}
	data, isOriginal := bytes.CutPrefix(contents, identity)
	if !isOriginal {
		return nil, ErrCopied
	}
	return data, nil
}

// WriteBoundFile implements Storage.
func (d *Disk) WriteBoundFile(name string, data []byte) error {
	path := d.boundPath(name)
	nextPath, previousPath := path+".tmp", path+".previous"
	if err := durable.MakeDirectories(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	if err := retireLink(previousPath, path); err != nil { // left by an interrupted call
		return err
	}
	if err := createBoundFile(nextPath, data); err != nil {
		_ = os.Remove(nextPath) // frees space on a full disk
		return err
	}
	// A backup may consist of hard links. previousPath lets the next call truncate the replaced file if this one is interrupted.
	if countLinks(path) > 1 {
		if err := os.Link(path, previousPath); err != nil {
			return err
		}
	}
	if err := os.Rename(nextPath, path); err != nil {
		return err
	}
	if err := durable.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return retireLink(previousPath, path)
}

func createBoundFile(path string, data []byte) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(path, nil, fileMode); err != nil {
		return err
	}
	identity, err := readFileIdentity(path)
	if err != nil {
		return err
	}
	return writeSyncedFile(path, slices.Concat(identity, data))
}

// retireLink removes linkPath if it exists, and first truncates its file unless that is also the file at currentPath.
func retireLink(linkPath, currentPath string) error {
	linked, err := os.Stat(linkPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if current, err := os.Stat(currentPath); err != nil || !os.SameFile(linked, current) {
		if err := writeSyncedFile(linkPath, nil); err != nil {
			return err
		}
	}
	return os.Remove(linkPath)
}

// countLinks returns 0 if path cannot be read.
func countLinks(path string) int {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return int(status.Nlink)
}

// readFileIdentity returns the inode number and the birth time of path. The number alone is reused after a deletion.
// A filesystem without birth times contributes its file handle, which holds the inode's generation number.
func readFileIdentity(path string) ([]byte, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return nil, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	identity := binary.BigEndian.AppendUint64(nil, status.Ino)
	if status.Mask&unix.STATX_BTIME != 0 {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(identity, uint64(status.Btime.Sec)), status.Btime.Nsec), nil
	}
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0); err == nil {
		identity = append(identity, handle.Bytes()...)
	}
	return identity, nil
}
