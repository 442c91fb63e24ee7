package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFullDiskWithoutVersionDirectoryOpens(t *testing.T) {
	directory := t.TempDir()
	runtime.LockOSThread() // for good, so that the mount namespace ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	requireSuccess(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	requireSuccess(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "nr_inodes=1"))
	defer func() { requireSuccess(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	disk, err := OpenDisk(directory, t.TempDir(), filepath.Join(directory, "guard", VersionFileName))
	requireSuccess(t, err)
	defer disk.Close()
	if disk.WriteBoundFile(VersionFileName, nil) == nil {
		t.Fatal("a write to the full disk succeeded")
	}
	requireSuccess(t, unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, "nr_inodes=16"))
	requireSuccess(t, disk.WriteBoundFile(VersionFileName, nil))
}

func TestBoundFileSurvivesChangeOfItsInodeNumber(t *testing.T) {
	path := filepath.Join(t.TempDir(), VersionFileName)
	disk, err := OpenDisk(t.TempDir(), t.TempDir(), path)
	requireSuccess(t, err)
	defer disk.Close()
	requireSuccess(t, disk.WriteBoundFile(VersionFileName, nil))
	contents, err := os.ReadFile(path)
	requireSuccess(t, err)
	contents[7]++ // the same file, with the number that it had in an earlier mount
	requireSuccess(t, os.WriteFile(path, contents, fileMode))
	_, err = disk.ReadBoundFile(VersionFileName)
	knownbug.ExpectFailure(t, 56, err)
}
