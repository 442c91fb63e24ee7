// Package jsonfile reads and writes the lab's JSON files and compressed JSON Lines files.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
)

// maxFileSize bounds the memory that Read takes. What grows with the length of a run is in JSON Lines files.
const maxFileSize = 256 << 20

// Write stores value at path. An empty indent gives a single line.
func Write[Value any](path string, value Value, indent string) error {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o644)
}

// Read loads the value at path.
func Read[Value any](path string) (*Value, error) {
	data, err := limitedfile.Read(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	var value Value
	if err := json.Unmarshal(data, &value); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return &value, nil
}
