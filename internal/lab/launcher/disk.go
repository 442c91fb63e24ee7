package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"unique"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	maxSnapshotAttempts = 100
	// maxConcurrentSnapshots bounds the threads and the memory that copying thousands of disks takes.
	maxConcurrentSnapshots = 4
)

// diskImage holds the files of a data directory, by relative path. Equal files of different gateways share their memory.
type diskImage map[string]unique.Handle[string]

// SaveDisk copies the data directory for a later start with scenario.DiskOld.
// The gateway keeps running, so the copy is repeated until two in a row are equal.
func (g *Gateway) SaveDisk() error {
	g.diskMutex.Lock()
	defer g.diskMutex.Unlock()
	g.launcher.snapshotSemaphore <- struct{}{}
	defer func() { <-g.launcher.snapshotSemaphore }()
	for attempt := range maxSnapshotAttempts {
		image, err := readDiskImage(os.DirFS(filepath.Join(g.directory, dataDirectoryName)))
		if err != nil {
			return fmt.Errorf("save the disk of gateway %s: %w", g.name, err)
		}
		if attempt > 0 && maps.Equal(image, g.savedDisk) {
			return nil
		}
		g.savedDisk = image
	}
	return fmt.Errorf("the disk of gateway %s changed during each of %d copies", g.name, maxSnapshotAttempts)
}

// HasData reports whether the gateway's data directory has any entry.
func (g *Gateway) HasData() bool {
	entries, _ := os.ReadDir(filepath.Join(g.directory, dataDirectoryName))
	return len(entries) > 0
}

func readDiskImage(directory fs.FS) (diskImage, error) {
	image := diskImage{}
	err := fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			if data, err = fs.ReadFile(directory, path); err == nil {
				image[path] = unique.Make(string(data))
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // renamed by the gateway
			return nil
		}
		return err
	})
	return image, err
}

func (g *Gateway) restoreDirectories(disk scenario.Disk, reboot bool) (err error) {
	if reboot {
		err = os.RemoveAll(filepath.Join(g.directory, runtimeDirectoryName))
	}
	if disk != scenario.DiskIntact {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(g.directory, dataDirectoryName)))
	}
	if disk == scenario.DiskOld {
		for name, data := range g.savedDisk {
			path := filepath.Join(g.directory, dataDirectoryName, name)
			err = cmp.Or(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(data.Value()), 0o600))
		}
	}
	return err
}
