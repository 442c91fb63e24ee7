package kernelroute

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

const (
	// guardFileFormat is also that of releases 0.2 and 0.3. Each release ignores the fields that only the others have.
	guardFileFormat = 1
	// maxGuardFileSize holds the prefixes of the largest snapshot, whose text is at most four times their encoding.
	maxGuardFileSize = 4 * config.MaxSnapshotSize
)

// guardFile is the file at path. It is not safe for concurrent use, except for isMissing.
type guardFile struct {
	path  string
	saved *Guard // nil if the file is missing or damaged
}

// update writes guard, unless the file already holds it.
func (f *guardFile) update(guard *Guard) error {
	if reflect.DeepEqual(guard, f.saved) && !f.isMissing() {
		return nil
	}
	if err := saveGuard(f.path, guard); err != nil {
		// The error of the temporary file has a random name, which would log a new problem at each retry.
		return fmt.Errorf("cannot save forwarder.guard_file %s, so a boot would not guard every prefix: %w", f.path, findRootCause(err))
	}
	f.saved = guard
	return nil
}

func (f *guardFile) isMissing() bool {
	_, err := os.Stat(f.path)
	return errors.Is(err, os.ErrNotExist)
}

func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// loadGuard returns nil if the file at path does not exist.
func loadGuard(path string) (*Guard, error) {
	data, err := limitedfile.Read(path, maxGuardFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	guard, err := parseGuard(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return guard, nil
}

func parseGuard(data []byte) (*Guard, error) {
	guard := new(Guard)
	if err := json.Unmarshal(data, guard); err != nil {
		return nil, err
	}
	if guard.Format != guardFileFormat {
		return nil, fmt.Errorf("format %d, expected %d", guard.Format, guardFileFormat)
	}
	prefixes := slices.Concat(guard.Inventory.listAllPrefixes(), guard.Shared, guard.SharedEndpoints, guard.SharedResolvers,
		guard.SpaceResolvers, guard.SharedLocal, guard.Inventory.AddressSpace, guard.Inventory.Announceable, guard.Inventory.Exposed,
		guard.Underlay.Subnets, guard.Underlay.Overlaps, guard.Underlay.OverlappedRouters)
	for _, shared := range guard.Tracking.SharedPrefixes {
		prefixes = append(prefixes, shared...)
	}
	for _, local := range guard.Local {
		prefixes = append(prefixes, local.Prefix)
	}
	for _, prefix := range prefixes {
		if !prefix.IsValid() || prefix != prefix.Masked() {
			return nil, fmt.Errorf("invalid prefix %q", prefix)
		}
	}
	return guard, nil
}

func saveGuard(path string, guard *Guard) error {
	data, err := json.Marshal(guard)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectories(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	return durable.ReplaceFile(path, data, 0o640)
}

// CopyGuardFile replaces the guard file at path with the one at sourcePath, if that exists and is valid.
func CopyGuardFile(sourcePath, path string) error {
	guard, err := loadGuard(sourcePath)
	if guard == nil {
		return err
	}
	return saveGuard(path, guard)
}
