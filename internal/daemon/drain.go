package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

const drainFileFormat = 1

type drainRecord struct {
	Format  int      `json:"format"`
	Uplinks []string `json:"uplinks"`
}

// drainFile holds the names of the drained uplinks, so that a restart during maintenance does not undrain them.
type drainFile struct {
	path   string
	record atomic.Pointer[drainRecord]
}

// loadDrainFile returns a usable, empty drainFile together with an error for a damaged file, which must not stop routing.
func loadDrainFile(dataDirectory string) (*drainFile, error) {
	file := &drainFile{path: filepath.Join(dataDirectory, "drained-uplinks.json")}
	file.record.Store(&drainRecord{})
	data, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return file, err
	}
	var record drainRecord
	if err := json.Unmarshal(data, &record); err != nil {
		return file, fmt.Errorf("%s: %w", file.path, err)
	}
	if record.Format != drainFileFormat {
		return file, fmt.Errorf("%s: format %d, expected %d", file.path, record.Format, drainFileFormat)
	}
	file.record.Store(&record)
	return file, nil
}

func (f *drainFile) isDrained(name string) bool {
	return slices.Contains(f.record.Load().Uplinks, name)
}

// SaveDrain implements apiserver.Uplinks.
func (f *drainFile) SaveDrain(name string, isDrained bool) error {
	record := &drainRecord{Format: drainFileFormat}
	record.Uplinks = slices.DeleteFunc(slices.Clone(f.record.Load().Uplinks), func(other string) bool { return other == name })
	if isDrained {
		record.Uplinks = append(record.Uplinks, name)
	}
	data, err := json.Marshal(record)
	if err == nil {
		err = renameio.WriteFile(f.path, data, 0o600, renameio.WithTempDir(filepath.Dir(f.path)))
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", f.path, err)
	}
	f.record.Store(record)
	return nil
}
