package settings

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

const (
	// maxSocketPathLength and maxInterfaceNameLength are the kernel's limits, without the terminating zero.
	maxSocketPathLength    = 107
	maxInterfaceNameLength = 15
)

// fileSpec is the file form of Settings.
type fileSpec struct {
	config.Settings // Forwarder hides its field of that name

	KeyFile          string            `yaml:"key_file"`
	GenesisFile      string            `yaml:"genesis_file"`
	DataDirectory    string            `yaml:"data_directory"`
	VersionFile      string            `yaml:"version_file"`
	RuntimeDirectory string            `yaml:"runtime_directory"`
	APISocket        string            `yaml:"api_socket"`
	Strategy         selector.Strategy `yaml:"strategy"`
	Uplinks          []uplinkSpec      `yaml:"uplinks"`
	LANs             []lanSpec         `yaml:"lan"`
	Forwarder        Forwarder         `yaml:"forwarder"`
}

type uplinkSpec struct {
	Name      string `yaml:"name"`
	Listen    string `yaml:"listen"`
	Interface string `yaml:"interface"`
}

// Load reads and validates the settings file at path. Relative paths in it are relative to its directory.
func Load(path string) (*Settings, error) {
	var spec fileSpec
	source, err := yamlfile.Load(path, &spec)
	if err != nil {
		return nil, err
	}
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	s, err := spec.resolve(baseDirectory)
	if err != nil {
		return nil, source.Locate(err)
	}
	return s, nil
}

// resolve validates spec, and applies the defaults.
func (spec *fileSpec) resolve(baseDirectory string) (*Settings, error) {
	s := &Settings{Strategy: spec.Strategy, Forwarder: spec.Forwarder}
	s.Forwarder.Device = cmp.Or(spec.Forwarder.Device, DefaultDevice)
	spec.Settings.Forwarder = config.ForwarderSettings{DSCP: spec.Forwarder.DSCP}
	if spec.Forwarder.MTU != 0 { // A file of release 0.3 may state 0 for the default.
		spec.Settings.Forwarder.MTU = &spec.Forwarder.MTU
	}
	err := cmp.Or(
		s.setPaths(spec, baseDirectory),
		s.setUplinks(spec.Uplinks),
		yamlfile.PrefixPath("forwarder.device", validateInterfaceName(spec.Forwarder.Device)),
		s.setLANs(spec.LANs),
		s.setShared(spec.Settings),
		validateCleartextRoutes(spec.Forwarder.CleartextRoutes),
	)
	return s, err
}

func (s *Settings) setPaths(spec *fileSpec, baseDirectory string) error {
	resolvePath := func(path, defaultPath string) string {
		path = cmp.Or(path, defaultPath)
		if filepath.IsAbs(path) {
			return filepath.Clean(path)
		}
		return filepath.Join(baseDirectory, path)
	}
	s.KeyFile = resolvePath(spec.KeyFile, "site.key")
	s.GenesisFile = resolvePath(spec.GenesisFile, "genesis.bin")
	s.DataDirectory = resolvePath(spec.DataDirectory, DefaultDataDirectory)
	s.RuntimeDirectory = resolvePath(spec.RuntimeDirectory, DefaultRuntimeDirectory)
	s.APISocket = resolvePath(spec.APISocket, GetAPISocket(s.RuntimeDirectory))
	s.Forwarder.GuardFile = resolvePath(spec.Forwarder.GuardFile, GetGuardFile(s.DataDirectory))
	if isInsideDirectory(s.Forwarder.GuardFile, s.DataDirectory) {
		return yamlfile.Errorf("forwarder.guard_file",
			"%q is inside data_directory, but must survive the loss of that", s.Forwarder.GuardFile)
	}
	s.VersionFile = resolvePath(spec.VersionFile, filepath.Join(filepath.Dir(s.Forwarder.GuardFile), filepath.Base(s.DataDirectory)+".version"))
	if isInsideDirectory(s.VersionFile, s.DataDirectory) || isInsideDirectory(s.VersionFile, s.RuntimeDirectory) && spec.VersionFile != "" {
		return yamlfile.Errorf("version_file", "%q is inside data_directory or runtime_directory, but must outlast both", s.VersionFile)
	}
	if isInsideDirectory(s.RuntimeDirectory, s.DataDirectory) {
		return yamlfile.Errorf("runtime_directory",
			"%q is inside data_directory, so a restored backup would pass as current; use a tmpfs such as /run", s.RuntimeDirectory)
	}
	if len(s.APISocket) > maxSocketPathLength {
		return yamlfile.Errorf("api_socket", "path %q has %d bytes, but a Unix socket's limit is %d",
			s.APISocket, len(s.APISocket), maxSocketPathLength)
	}
	return nil
}

func isInsideDirectory(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

func (s *Settings) setUplinks(specs []uplinkSpec) error {
	if len(specs) > mesh.MaxUplinks {
		return yamlfile.Errorf("uplinks", "%d uplinks, expected at most %d", len(specs), mesh.MaxUplinks)
	}
	for index, spec := range specs {
		if err := s.addUplink(spec); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("uplinks", index), err)
		}
	}
	return nil
}

func (s *Settings) addUplink(spec uplinkSpec) (err error) {
	switch {
	case spec.Name == "":
		return yamlfile.Errorf("name", "required: the uplink's name in the inventory")
	case s.FindUplink(spec.Name) != Uplink{}:
		return yamlfile.Errorf("name", "duplicate uplink %q", spec.Name)
	case spec.Listen == "" && spec.Interface == "":
		return fmt.Errorf("uplink %q needs listen, interface or both", spec.Name)
	}
	uplink := Uplink{Name: spec.Name, Interface: spec.Interface}
	if spec.Listen != "" {
		if uplink.Listen, err = config.ParseListenAddress(spec.Listen); err != nil {
			return yamlfile.PrefixPath("listen", err)
		}
	}
	hasSameBinding := func(other Uplink) bool { return other.Listen == uplink.Listen && other.Interface == uplink.Interface }
	if index := slices.IndexFunc(s.Uplinks, hasSameBinding); index >= 0 {
		return fmt.Errorf("uplink %q has the same listen address and interface as uplink %q", spec.Name, s.Uplinks[index].Name)
	}
	s.Uplinks = append(s.Uplinks, uplink)
	return yamlfile.PrefixPath("interface", validateInterfaceName(spec.Interface))
}

func validateInterfaceName(name string) error {
	if len(name) > maxInterfaceNameLength || strings.ContainsAny(name, "/: \t") {
		return fmt.Errorf("invalid interface name %q, expected at most %d bytes with no slash, colon or space", name, maxInterfaceNameLength)
	}
	if strings.HasPrefix(name, mesh.SegmentDevicePrefix) {
		return fmt.Errorf("invalid interface name %q: those that start with %s are reserved for the segments", name, mesh.SegmentDevicePrefix)
	}
	return nil
}
