package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

const drainFileFormat = 1

// drainKind selects a drain file, and the list within it.
type drainKind string

const (
	drainedUplinks  drainKind = "uplinks"
	drainedServices drainKind = "services"
)

type drainRecord struct {
	Format   int      `json:"format"`
	Uplinks  []string `json:"uplinks,omitempty"`
	Services []string `json:"services,omitempty"`
}

func (r *drainRecord) selectNames(kind drainKind) *[]string {
	if kind == drainedServices {
		return &r.Services
	}
	return &r.Uplinks
}

// drainFile holds the names of the drained uplinks or services, so that a restart during maintenance does not undrain them.
type drainFile struct {
	path  string
	kind  drainKind
	names atomic.Pointer[[]string]
}

// loadDrainFile returns a usable, empty drainFile together with an error for a damaged file, which must not stop routing.
func loadDrainFile(dataDirectory string, kind drainKind) (*drainFile, error) {
	file := &drainFile{path: filepath.Join(dataDirectory, "drained-"+string(kind)+".json"), kind: kind}
	file.names.Store(new([]string))
	data, err := limitedfile.Read(file.path, yamlfile.MaxFileSize)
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
	file.names.Store(record.selectNames(kind))
	return file, nil
}

func (f *drainFile) isDrained(name string) bool { return slices.Contains(*f.names.Load(), name) }

// SaveDrain implements apiserver.Drains.
func (f *drainFile) SaveDrain(name string, isDrained bool) error {
	record := &drainRecord{Format: drainFileFormat}
	names := record.selectNames(f.kind)
	*names = slices.DeleteFunc(slices.Clone(*f.names.Load()), func(other string) bool { return other == name })
	if isDrained {
		*names = append(*names, name)
	}
	data, err := json.Marshal(record)
	if err == nil {
		err = durable.ReplaceFile(f.path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", f.path, err)
	}
	f.names.Store(names)
	return nil
}
