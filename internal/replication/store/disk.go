package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/durable"
)

const (
	directoryMode = 0o750
	fileMode      = 0o600
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
)

// Disk is the Storage of a real gateway. The caller ensures that one process uses it at a time.
// It is not safe for concurrent use.
type Disk struct {
	dataDirectory    string
	runtimeDirectory string
	versionFile      string
	// bootID starts every marker, so that a reboot voids the markers even in a runtime directory that is no tmpfs.
	bootID []byte
	// openFiles holds, by path, the files that are written in place.
	openFiles map[string]*openFile
}

// OpenDisk creates the directories if necessary. versionFile is the path of VersionFileName. The caller must close the Disk.
func OpenDisk(dataDirectory, runtimeDirectory, versionFile string) (*Disk, error) {
	for _, directory := range []string{dataDirectory, runtimeDirectory} {
		if err := os.MkdirAll(directory, directoryMode); err != nil {
			return nil, fmt.Errorf("open storage: %w", err)
		}
	}
	versionDirectory := filepath.Dir(versionFile)
	// The previous process may have been killed between a rename and the directory's fsync.
	err := durable.MakeDirectories(versionDirectory, directoryMode)
	if err == nil {
		err = durable.SyncDirectory(versionDirectory)
	}
	if err != nil && !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) { // WriteBoundFile tries again
		return nil, fmt.Errorf("%s must be on a persistent, writable disk: %w", VersionFileName, err)
	}
	if err := durable.SyncDirectory(dataDirectory); err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	bootID, err := readOptionalFile(bootIDPath)
	if err != nil {
		return nil, fmt.Errorf("open storage: %w", err)
	}
	return &Disk{
		dataDirectory: dataDirectory, runtimeDirectory: runtimeDirectory, versionFile: versionFile,
		bootID: bootID, openFiles: map[string]*openFile{},
	}, nil
}

// ReadFile implements Storage.
func (d *Disk) ReadFile(name string) ([]byte, error) { return readOptionalFile(d.dataPath(name)) }

// ReplaceFile implements Storage.
func (d *Disk) ReplaceFile(name string, data []byte) error {
	d.closeFile(d.dataPath(name))
	if err := replaceFile(d.dataPath(name), data); err != nil {
		return err
	}
	return durable.SyncDirectory(d.dataDirectory)
}

// AppendFile implements Storage.
func (d *Disk) AppendFile(name string, offset int, data []byte) error {
	return d.modifyFile(d.dataPath(name), unix.O_DSYNC, func(file *openFile) error { return file.appendPadded(offset, data) })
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
	return d.modifyFile(d.markerPath(name), os.O_CREATE, func(file *openFile) error { return file.overwrite(slices.Concat(d.bootID, marker)) })
}

// Close closes the open files. Every completed write is already durable.
func (d *Disk) Close() {
	for path := range d.openFiles {
		d.closeFile(path)
	}
}

// modifyFile keeps the file open for the next call, unless modify fails and so leaves its size unknown.
func (d *Disk) modifyFile(path string, openFlags int, modify func(*openFile) error) (err error) {
	file := d.openFiles[path]
	if file == nil || !file.isLinked() {
		d.closeFile(path)
		if file, err = openForWriting(path, openFlags); err != nil {
			return err
		}
		d.openFiles[path] = file
	}
	if err = modify(file); err != nil {
		d.closeFile(path)
	}
	return err
}

func (d *Disk) closeFile(path string) {
	if file := d.openFiles[path]; file != nil {
		_ = file.Close()
		delete(d.openFiles, path)
	}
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
func replaceFile(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	if err := writeSyncedFile(temporaryPath, data); err != nil {
		_ = os.Remove(temporaryPath) // frees space on a full disk; the next attempt overwrites a leftover
		return err
	}
	return os.Rename(temporaryPath, path)
}

func writeSyncedFile(path string, data []byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
}
