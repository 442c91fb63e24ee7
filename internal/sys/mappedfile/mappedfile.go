// Package mappedfile keeps memory in a file on a tmpfs, so that it outlasts a crash of its process at no cost for each store.
package mappedfile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// File is a mesh.RuntimeMemory. Its first block holds a hash of the boot's ID and the caller's format, or zeros if it lacks a block.
type File struct {
	file    *os.File
	mapping []byte
	blocks  []*mesh.RuntimeBlock
	// isRestored means that the blocks of an earlier process were kept.
	isRestored bool
	err        error
}

// Open maps the file at path, which it creates if necessary, with room for maxBlockCount blocks. It keeps the content only if
// that is complete and was written with the same format since the last boot. format must name all that the content depends on.
func Open(path, format string, maxBlockCount int) (*File, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, fmt.Errorf("read the boot ID: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	if err := f.mapBlocks(sha256.Sum256(append(bootID, format...)), maxBlockCount); err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *File) mapBlocks(identity [sha256.Size]byte, maxBlockCount int) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	var stored [sha256.Size]byte
	_, _ = f.file.ReadAt(stored[:], 0) // A shorter file has another identity.
	blockCount := int(info.Size()/mesh.RuntimeBlockSize) - 1
	if f.isRestored = bytes.Equal(stored[:], identity[:]) && blockCount >= 0; !f.isRestored {
		blockCount = 0
		if err := errors.Join(f.file.Truncate(0), f.reserveBlock(0)); err != nil {
			return err
		}
	}
	size := (1 + max(maxBlockCount, blockCount)) * mesh.RuntimeBlockSize
	if f.mapping, err = unix.Mmap(int(f.file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	copy(f.mapping, identity[:])
	for index := range blockCount {
		f.blocks = append(f.blocks, f.getBlock(1+index))
	}
	return nil
}

// reserveBlock allocates the pages of a block now. On a full file system, the first store to a hole would raise SIGBUS.
func (f *File) reserveBlock(index int) (err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Fallocate(int(f.file.Fd()), 0, int64(index)*mesh.RuntimeBlockSize, mesh.RuntimeBlockSize)
	}
	return err
}

func (f *File) getBlock(index int) *mesh.RuntimeBlock {
	return (*mesh.RuntimeBlock)(f.mapping[index*mesh.RuntimeBlockSize:])
}

// IsRestored reports whether Open kept the content of an earlier process.
func (f *File) IsRestored() bool { return f.isRestored }

// ListBlocks implements mesh.RuntimeMemory.
func (f *File) ListBlocks() []*mesh.RuntimeBlock { return f.blocks }

// AddBlock implements mesh.RuntimeMemory. If the file cannot grow, the block is ordinary memory, so forwarding
// continues. The next process then starts empty, as after a reboot, and Close returns the cause.
func (f *File) AddBlock() *mesh.RuntimeBlock {
	index := 1 + len(f.blocks)
	switch {
	case f.err != nil:
	case (index+1)*mesh.RuntimeBlockSize > len(f.mapping):
		f.err = fmt.Errorf("block %d exceeds maxBlockCount", index)
	default:
		f.err = f.reserveBlock(index)
	}
	if f.err != nil {
		clear(f.mapping[:sha256.Size])
		f.blocks = append(f.blocks, new(mesh.RuntimeBlock))
	} else {
		f.blocks = append(f.blocks, f.getBlock(index))
	}
	return f.blocks[index-1]
}

// Close unmaps the file, which keeps its content. No block may be used afterwards.
func (f *File) Close() error {
	if f.err != nil {
		f.err = fmt.Errorf("%s is incomplete: %w", f.file.Name(), f.err)
	}
	return errors.Join(f.err, unix.Munmap(f.mapping), f.file.Close())
}
