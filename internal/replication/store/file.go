package store

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	// paddingUnit is the step in which a data file grows. Between steps, a
	// durable write changes no metadata, which saves a disk request or a journal commit.
	paddingUnit = 32 << 10
	unknownSize = -1
)

// openFile is a file that stays open between writes.
type openFile struct {
	*os.File
	contentSize int
	paddedSize  int // the file holds zeros from contentSize up to here
}

func openForWriting(path string, flags int) (*openFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &openFile{File: file, contentSize: unknownSize}, nil
}

// isLinked reports whether the file has been neither deleted nor replaced.
func (f *openFile) isLinked() bool {
	var status unix.Stat_t
	return unix.Fstat(int(f.Fd()), &status) == nil && status.Nlink > 0
}

// appendPadded replaces everything from offset by data and zeros. The file must be open with O_DSYNC.
func (f *openFile) appendPadded(offset int, data []byte) error {
	if offset != f.contentSize {
		if err := f.Truncate(int64(offset)); err != nil {
			return err
		}
		f.paddedSize = offset
	}
	f.contentSize = offset + len(data)
	if f.contentSize > f.paddedSize {
		f.paddedSize = (f.contentSize/paddingUnit + 1) * paddingUnit
		padded := make([]byte, f.paddedSize-offset)
		copy(padded, data)
		data = padded
	}
	_, err := f.WriteAt(data, int64(offset))
	return err
}

// overwrite sets the contents to data, which must fit in one page. A killed process leaves the new
// contents or a prefix of the old ones. Only the write extends the file, because zeros can be a valid marker.
func (f *openFile) overwrite(data []byte) error {
	if f.contentSize == unknownSize {
		info, err := f.Stat()
		if err != nil {
			return err
		}
		f.contentSize = int(info.Size())
	}
	if f.contentSize > len(data) {
		if err := f.Truncate(int64(len(data))); err != nil {
			return err
		}
	}
	f.contentSize = len(data)
	_, err := f.WriteAt(data, 0)
	return err
}
