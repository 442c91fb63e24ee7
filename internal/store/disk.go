package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

const (
	directoryMode = 0o750
	fileMode      = 0o600
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
)

// Disk is the Storage of a real gateway. The caller ensures that one process uses it at a time.
type Disk struct {
	dataDirectory    string
	runtimeDirectory string
	// bootID starts every marker, so that a reboot voids the markers even in a runtime directory that is no tmpfs.
	bootID []byte
}

// OpenDisk creates both directories if necessary.
func OpenDisk(dataDirectory, runtimeDirectory string) (*Disk, error) {
	for _, directory := range []string{dataDirectory, runtimeDirectory} {
		if err := os.MkdirAll(directory, directoryMode); err != nil {
			return nil, fmt.Errorf("open storage: %w", err)
		}
	}
	// The previous process may have been killed between a rename and the directory's fsync.
	if err := syncDirectory(dataDirectory); err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	bootID, err := readOptionalFile(bootIDPath)
	if err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	return &Disk{dataDirectory: dataDirectory, runtimeDirectory: runtimeDirectory, bootID: bootID}, nil
}

// ReadFile implements Storage.
func (d *Disk) ReadFile(name string) ([]byte, error) { return readOptionalFile(d.dataPath(name)) }

// ReplaceFile implements Storage.
func (d *Disk) ReplaceFile(name string, data []byte) error {
	if err := replaceFile(d.dataPath(name), func(path string) error { return writeFileAt(path, os.O_CREATE, 0, data) }); err != nil {
		return err
	}
	return syncDirectory(d.dataDirectory)
}

// AppendFile implements Storage.
func (d *Disk) AppendFile(name string, offset int, data []byte) error {
	return writeFileAt(d.dataPath(name), 0, offset, data)
}

// ReadMarker implements Storage.
func (d *Disk) ReadMarker(name string) ([]byte, error) {
	data, err := readOptionalFile(d.markerPath(name))
	if marker, ok := bytes.CutPrefix(data, d.bootID); ok {
		return marker, err
	}
	return nil, err
}

// WriteMarker implements Storage. A marker needs no fsync, because it is void after a reboot.
func (d *Disk) WriteMarker(name string, marker []byte) error {
	return replaceFile(d.markerPath(name), func(path string) error { return os.WriteFile(path, slices.Concat(d.bootID, marker), fileMode) })
}

func (d *Disk) dataPath(name string) string { return filepath.Join(d.dataDirectory, name) }

func (d *Disk) markerPath(name string) string {
	return filepath.Join(d.runtimeDirectory, name+".marker")
}

func readOptionalFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// replaceFile uses a fixed temporary name, so that killed processes leave at most one temporary file.
func replaceFile(path string, writeFile func(temporaryPath string) error) error {
	temporaryPath := path + ".tmp"
	if err := writeFile(temporaryPath); err != nil {
		_ = os.Remove(temporaryPath) // frees space on a full disk; the next attempt overwrites a leftover
		return err
	}
	return os.Rename(temporaryPath, path)
}

func writeFileAt(path string, flags, offset int, data []byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, fileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.Truncate(int64(offset)); err != nil {
		return err
	}
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
