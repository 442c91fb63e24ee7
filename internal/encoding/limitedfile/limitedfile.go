// Package limitedfile reads whole files in bounded memory.
package limitedfile

import (
	"fmt"
	"io"
	"os"
)

// Read returns the contents of the file at path, or an error if it exceeds maxSize bytes.
func Read(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A pipe or a device has no size, so the read is limited too.
	if info, err := file.Stat(); err != nil || info.Size() <= int64(maxSize) {
		if data, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1)); len(data) <= maxSize {
			return data, err
		}
	}
	return nil, fmt.Errorf("%s: file size exceeds the maximum of %d bytes", path, maxSize)
}
