package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// lockFileName marks a directory as a lab's. A running lab holds an exclusive lock on the file.
	lockFileName       = "lab.lock"
	operatorKeyName    = "operator.key"
	sitesDirectoryName = "sites"
)

// acquireDirectory creates or reuses a lab directory, locks it and, unless keepsFiles is true, removes the previous lab's files.
// An empty path selects a new temporary directory. It returns the absolute path and the lock.
func acquireDirectory(path string, keepsFiles bool) (_ string, _ *os.File, err error) {
	if path == "" {
		path, err = os.MkdirTemp("", "pathmesh-run-")
	} else {
		err = os.MkdirAll(path, 0o700)
	}
	if err != nil {
		return "", nil, fmt.Errorf("create the lab directory: %w", err)
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", nil, err
	}
	if err := checkDirectory(path); err != nil {
		return "", nil, fmt.Errorf("lab directory %s: %w", path, err)
	}
	lock, err := os.OpenFile(filepath.Join(path, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return "", nil, errors.Join(fmt.Errorf("another lab is running in %s; select a different --directory", path), lock.Close())
	}
	if keepsFiles {
		return path, lock, nil
	}
	for _, name := range []string{sitesDirectoryName, genesisFileName, operatorKeyName} {
		if err := os.RemoveAll(filepath.Join(path, name)); err != nil {
			return "", nil, errors.Join(err, lock.Close())
		}
	}
	return path, lock, nil
}

// checkDirectory refuses another user's directory, and one with files that no lab created.
func checkDirectory(path string) error {
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() {
		return fmt.Errorf("its owner is user %d, expected %d", status.Uid, os.Geteuid())
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == lockFileName }) {
		return errors.New("it is neither empty nor the directory of an earlier lab")
	}
	return nil
}
