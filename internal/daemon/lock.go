package daemon

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// lockDirectory takes an exclusive lock on the directory at path. The lock lasts
// until the returned file is closed or the process ends, so it is never stale.
func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = directory.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("directory %s is in use by another gateway process", path)
		}
		return nil, fmt.Errorf("lock directory %s: %w", path, err)
	}
	return directory, nil
}

// isInMemory reports whether path is on a file system that a reboot empties.
func isInMemory(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil && (fileSystem.Type == unix.TMPFS_MAGIC || fileSystem.Type == unix.RAMFS_MAGIC)
}
