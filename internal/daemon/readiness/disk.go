package readiness

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// minFreeBytes is the space that a version or a replica's log entry needs, with the padding of their files.
const minFreeBytes = 128 << 10

// CheckDirectory returns why the gateway cannot write to path, the value of setting. It writes nothing.
func CheckDirectory(setting, path string) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return fmt.Errorf("the disk of %s %s is unusable: %w", setting, path, err)
	}
	freeBlocks := fileSystem.Bavail
	if os.Geteuid() == 0 {
		freeBlocks = fileSystem.Bfree // includes the reserved blocks
	}
	// A file system that has no limit reports totals of 0.
	switch {
	case fileSystem.Flags&unix.ST_RDONLY != 0:
		return fmt.Errorf("the disk of %s %s is read-only", setting, path)
	case fileSystem.Blocks > 0 && freeBlocks*uint64(fileSystem.Bsize) < minFreeBytes:
		return fmt.Errorf("the disk of %s %s is full: no space left", setting, path)
	case fileSystem.Files > 0 && fileSystem.Ffree == 0:
		return fmt.Errorf("the disk of %s %s is full: no inode left", setting, path)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("%s %s is not writable: %w", setting, path, err)
	}
	return nil
}
