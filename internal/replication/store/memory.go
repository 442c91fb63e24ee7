package store

import (
	"maps"
	"slices"
	"sync"
)

// Memory is a Storage for simulations. It is safe for concurrent use.
type Memory struct {
	mutex   sync.Mutex
	files   map[string][]byte // bytes below a slice's length are never modified, so clones share them
	markers map[string][]byte
	// boundFiles holds nil for a copy.
	boundFiles map[string][]byte
}

// NewMemory returns an empty disk with an empty runtime directory.
func NewMemory() *Memory {
	return &Memory{files: map[string][]byte{}, markers: map[string][]byte{}, boundFiles: map[string][]byte{}}
}

// Clone returns a file-by-file copy of both directories, as a backup makes it.
func (m *Memory) Clone() *Memory {
	clone := m.CloneDevice()
	for name := range clone.boundFiles {
		clone.boundFiles[name] = nil
	}
	return clone
}

// CloneDevice returns a block-level image of both directories, in which the bound files are originals.
func (m *Memory) CloneDevice() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &Memory{files: map[string][]byte{}, markers: maps.Clone(m.markers), boundFiles: maps.Clone(m.boundFiles)}
	for name, data := range m.files {
		clone.files[name] = slices.Clip(data)
	}
	return clone
}

// ClearRuntime empties the runtime directory, as a reboot does.
func (m *Memory) ClearRuntime() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.markers)
}

// ReadFile implements Storage.
func (m *Memory) ReadFile(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.files[name]), nil
}

// ReplaceFile implements Storage.
func (m *Memory) ReplaceFile(name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[name] = slices.Clip(data)
	return nil
}

// AppendFile implements Storage.
func (m *Memory) AppendFile(name string, offset int, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := m.files[name]
	if offset < len(contents) {
		contents = slices.Clip(contents[:offset])
	}
	m.files[name] = append(contents, data...)
	return nil
}

// ReadBoundFile implements Storage.
func (m *Memory) ReadBoundFile(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, exists := m.boundFiles[name]
	if exists && data == nil {
		return nil, ErrCopied
	}
	return data, nil
}

// WriteBoundFile implements Storage.
func (m *Memory) WriteBoundFile(name string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.boundFiles[name] = append([]byte{}, data...)
	return nil
}

// ReadMarker implements Storage.
func (m *Memory) ReadMarker(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.markers[name], nil
}

// WriteMarker implements Storage.
func (m *Memory) WriteMarker(name string, marker []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markers[name] = marker
	return nil
}
