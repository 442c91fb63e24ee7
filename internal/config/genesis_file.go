package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// A genesis file holds the version that a gateway trusts at its first start: version 1, or a later one for a site that was added later.
//
//	[creationTimeMagic, creation time in seconds since 1970 (8)], snapshot, SHA-256 hash of all that precedes it
const (
	// creationTimeMagic starts no snapshot.
	creationTimeMagic      = "\x00created"
	creationTimeHeaderSize = len(creationTimeMagic) + 8
	// levelCreationTime is the level of the first release that can read a creation time.
	levelCreationTime FeatureLevel = 5

	// newMeshPeriod is the time after a mesh's creation in which a gateway without data assumes that it never had any flows.
	newMeshPeriod = 15 * time.Minute
)

// GenesisFile is the contents of a genesis file.
type GenesisFile struct {
	Config *Config
	// CreationTime is when the mesh was created. It is zero in an export, and below feature level 5.
	CreationTime time.Time
}

// IsNewMesh reports whether the mesh was created within newMeshPeriod of now. Either clock may be ahead.
func (f GenesisFile) IsNewMesh(now time.Time) bool {
	return now.Sub(f.CreationTime).Abs() < newMeshPeriod
}

// Write atomically replaces the file at path.
func (f GenesisFile) Write(path string) error {
	var data []byte
	if !f.CreationTime.IsZero() && f.Config.Version == 1 && f.Config.FeatureLevel >= levelCreationTime {
		data = binary.BigEndian.AppendUint64([]byte(creationTimeMagic), uint64(f.CreationTime.Unix()))
	}
	data = append(data, f.Config.EncodeSnapshot()...)
	checksum := sha256.Sum256(data)
	if err := durable.ReplaceFile(path, append(data, checksum[:]...), 0o644); err != nil {
		return fmt.Errorf("write genesis file %s: %w", path, err)
	}
	return nil
}

// LoadGenesisFile reads the result of GenesisFile.Write.
func LoadGenesisFile(path string) (file GenesisFile, err error) {
	data, err := limitedfile.Read(path, creationTimeHeaderSize+MaxSnapshotSize+sha256.Size)
	if err != nil {
		return GenesisFile{}, fmt.Errorf("read genesis file: %w", err)
	}
	contents := data[:max(len(data)-sha256.Size, 0)]
	if checksum := sha256.Sum256(contents); !bytes.Equal(checksum[:], data[len(contents):]) {
		return GenesisFile{}, fmt.Errorf(
			"%s: checksum mismatch: the file is damaged, or was not written by pathmesh init or pathmesh export-genesis", path)
	}
	if len(contents) >= creationTimeHeaderSize && bytes.HasPrefix(contents, []byte(creationTimeMagic)) {
		file.CreationTime = time.Unix(int64(binary.BigEndian.Uint64(contents[len(creationTimeMagic):])), 0)
		contents = contents[creationTimeHeaderSize:]
	}
	if file.Config, err = DecodeSnapshot(contents); err != nil {
		return GenesisFile{}, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// WriteGenesisFile writes genesis to path. If that is version 1, the file states that the mesh was created now.
func WriteGenesisFile(path string, genesis *Config) error {
	return GenesisFile{Config: genesis, CreationTime: time.Now()}.Write(path)
}

// ReadGenesisFile returns the version in the genesis file at path.
func ReadGenesisFile(path string) (*Config, error) {
	file, err := LoadGenesisFile(path)
	return file.Config, err
}
