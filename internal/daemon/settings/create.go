package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/sys/durable"
)

// LoadOrCreate is Load, but first writes a missing file with the forwarder enabled and with interfaces, which maps
// some of uplinkNames to an interface. An existing file must agree with interfaces.
func LoadOrCreate(path string, interfaces map[string]string, uplinkNames []string) (*Settings, error) {
	text, checked := []byte("forwarder: {enabled: true}\n"), &Settings{}
	if len(interfaces) > 0 {
		text = append(text, "uplinks:\n"...)
	}
	for _, name := range slices.Sorted(maps.Keys(interfaces)) {
		if !slices.ContainsFunc(uplinkNames, func(other string) bool { return strings.EqualFold(name, other) }) {
			return nil, fmt.Errorf("the site has no uplink %q, expected one of %q", name, uplinkNames)
		}
		if err := checked.addUplink(uplinkSpec{Name: name, Interface: interfaces[name]}); err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "  - {name: %q, interface: %q}\n", name, interfaces[name])
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(durable.MakeDirectories(filepath.Dir(path), 0o755), durable.ReplaceFile(path, text, 0o644)); err != nil {
			return nil, fmt.Errorf("write settings file: %w", err)
		}
	}
	loaded, err := Load(path)
	if err != nil {
		return nil, err
	}
	for _, expected := range checked.Uplinks {
		if actual := loaded.FindUplink(expected.Name).Interface; actual != expected.Interface {
			return nil, fmt.Errorf("%s gives uplink %s the interface %q, not %q; edit or delete the file", path, expected.Name, actual, expected.Interface)
		}
	}
	return loaded, nil
}
