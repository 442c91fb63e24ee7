package settings

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"pathmesh.example/pathmesh/internal/sys/durable"
)

// Interfaces is all that the settings file of a new machine states. The forwarder is enabled, and the rest has its default.
type Interfaces struct {
	Uplinks map[string]string // by the uplink's name
	LANs    []string
}

// NewSettings returns what Load would read from path after Write.
func (i Interfaces) NewSettings(path string) (*Settings, error) {
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	spec := i.newFileSpec()
	return spec.resolve(baseDirectory)
}

func (i Interfaces) newFileSpec() fileSpec {
	spec := fileSpec{Forwarder: Forwarder{Enabled: true}, LANs: []lanSpec{}}
	for _, name := range slices.Sorted(maps.Keys(i.Uplinks)) {
		spec.Uplinks = append(spec.Uplinks, uplinkSpec{Name: name, Interface: i.Uplinks[name]})
	}
	for _, name := range i.LANs {
		spec.LANs = append(spec.LANs, lanSpec{Interface: name})
	}
	return spec
}

// Write atomically replaces the settings file at path. Its last list is uplinks, so that a line can be appended to that.
func (i Interfaces) Write(path string) error {
	spec, text := i.newFileSpec(), []byte("forwarder: {enabled: true}\nlan:\n")
	for _, lan := range spec.LANs {
		text = fmt.Appendf(text, "  - {interface: %q}\n", lan.Interface)
	}
	text = append(text, "uplinks:\n"...)
	for _, uplink := range spec.Uplinks {
		text = fmt.Appendf(text, "  - {name: %q, interface: %q}\n", uplink.Name, uplink.Interface)
	}
	if err := durable.ReplaceFile(path, text, 0o644); err != nil {
		return fmt.Errorf("write settings file: %w", err)
	}
	return nil
}

// CheckSettings returns an error unless existing has each of i.
func (i Interfaces) CheckSettings(existing *Settings) (err error) {
	for name, expected := range i.Uplinks {
		if actual := existing.FindUplink(name).Interface; actual != expected {
			err = cmp.Or(err, fmt.Errorf("uplink %s has the interface %q, not %q", name, actual, expected))
		}
	}
	for _, name := range i.LANs {
		if !slices.ContainsFunc(existing.LANs, func(lan LAN) bool { return lan.Interface == name }) {
			err = cmp.Or(err, fmt.Errorf("lan lacks the interface %q", name))
		}
	}
	return err
}
