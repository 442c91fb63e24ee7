package settings

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	minTickInterval = 5 * time.Millisecond
	maxTickInterval = 250 * time.Millisecond
	// maxSocketPathLength and maxInterfaceNameLength are the kernel's limits, without the terminating zero.
	maxSocketPathLength    = 107
	maxInterfaceNameLength = 15
	minMTU                 = 1280
	maxMTU                 = 9000
)

// fileSpec is the file form of Settings.
type fileSpec struct {
	KeyFile             string            `yaml:"key_file"`
	GenesisFile         string            `yaml:"genesis_file"`
	DataDirectory       string            `yaml:"data_directory"`
	VersionFile         string            `yaml:"version_file"`
	RuntimeDirectory    string            `yaml:"runtime_directory"`
	APISocket           string            `yaml:"api_socket"`
	HTTPListen          string            `yaml:"http_listen"`
	Strategy            selector.Strategy `yaml:"strategy"`
	TickInterval        *units.Duration   `yaml:"tick_interval"`
	IdleProbeInterval   *units.Duration   `yaml:"idle_probe_interval"`
	Grants              *bool             `yaml:"grants"`
	RateControl         *bool             `yaml:"rate_control"`
	Redundancy          *bool             `yaml:"redundancy"`
	MeteredCopiesPerDay *units.Size       `yaml:"metered_copies_per_day"`
	LogLevel            slog.Level        `yaml:"log_level"`
	LogFormat           string            `yaml:"log_format"`
	Uplinks             []uplinkSpec      `yaml:"uplinks"`
	LANs                []lanSpec         `yaml:"lan"`
	Routes              Routes            `yaml:"routes"`
	Services            []serviceSpec     `yaml:"services"`
	Forwarder           Forwarder         `yaml:"forwarder"`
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
	s := &Settings{Strategy: spec.Strategy, LogLevel: spec.LogLevel, Forwarder: spec.Forwarder}
	s.DisableGrants = spec.Grants != nil && !*spec.Grants
	s.DisableRateControl = spec.RateControl != nil && !*spec.RateControl
	s.DisableRedundancy = spec.Redundancy != nil && !*spec.Redundancy
	s.MeteredCopyBytesPerDay = convertMeteredCopyCap(spec.MeteredCopiesPerDay)
	err := cmp.Or(
		s.setPaths(spec, baseDirectory),
		s.setHTTPListen(cmp.Or(spec.HTTPListen, "127.0.0.1:7471")),
		setInterval(&s.TickInterval, "tick_interval", spec.TickInterval, CheckTickInterval),
		setInterval(&s.IdleProbeInterval, "idle_probe_interval", spec.IdleProbeInterval, CheckIdleProbeInterval),
		s.setLogFormat(cmp.Or(spec.LogFormat, "text")),
		s.setUplinks(spec.Uplinks),
		s.setServices(spec.Services),
		s.setForwarder(spec.Forwarder),
		s.setLANs(spec.LANs),
		s.setRoutes(spec.Routes),
		validateCleartextRoutes(spec.Forwarder.CleartextRoutes),
	)
	return s, err
}

// convertMeteredCopyCap returns Settings.MeteredCopyBytesPerDay for size, which is nil if the file omits it.
func convertMeteredCopyCap(size *units.Size) int64 {
	if size == nil {
		return 0
	}
	return cmp.Or(int64(*size), -1)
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

func (s *Settings) setHTTPListen(text string) (err error) {
	if !strings.EqualFold(text, "off") {
		s.HTTPListen, err = parseListenAddress(text)
	}
	return yamlfile.PrefixPath("http_listen", err)
}

func setInterval(target *time.Duration, key string, value *units.Duration, checkValue func(time.Duration) error) error {
	if value == nil {
		return nil
	}
	*target = value.Duration()
	return yamlfile.PrefixPath(key, checkValue(*target))
}

func (s *Settings) setLogFormat(format string) error {
	s.LogJSON = strings.EqualFold(format, "json")
	if !s.LogJSON && !strings.EqualFold(format, "text") {
		return yamlfile.Errorf("log_format", "unknown format %q, expected text or json", format)
	}
	return nil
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
		if uplink.Listen, err = parseListenAddress(spec.Listen); err != nil {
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

func (s *Settings) setForwarder(forwarder Forwarder) error {
	s.Forwarder.Device = cmp.Or(forwarder.Device, DefaultDevice)
	if forwarder.MTU != 0 && (forwarder.MTU < minMTU || forwarder.MTU > maxMTU) {
		return yamlfile.Errorf("forwarder.mtu", "%d is out of range, expected %d to %d", forwarder.MTU, minMTU, maxMTU)
	}
	for index, rule := range forwarder.DSCP {
		if err := rule.validate(); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("forwarder.dscp", index), err)
		}
	}
	return yamlfile.PrefixPath("forwarder.device", validateInterfaceName(forwarder.Device))
}

// CheckTickInterval returns an error unless a gateway supports interval as its tick.
func CheckTickInterval(interval time.Duration) error {
	return checkRange(interval, minTickInterval, maxTickInterval)
}

// CheckIdleProbeInterval returns an error unless a gateway can probe its idle tunnels at interval.
func CheckIdleProbeInterval(interval time.Duration) error {
	return checkRange(interval, probe.MinIdleProbeInterval, probe.MaxIdleProbeInterval)
}

func checkRange(interval, minInterval, maxInterval time.Duration) error {
	if interval < minInterval || interval > maxInterval {
		return fmt.Errorf("%v is out of range, expected %v to %v", interval, minInterval, maxInterval)
	}
	return nil
}

func parseListenAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil || address.Addr().Zone() != "" {
		return netip.AddrPort{},
			fmt.Errorf("invalid address %q, expected an IP address and a port, such as 192.0.2.1:7470 or \"[2001:db8::1]:7470\"", text)
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), nil
}

func validateInterfaceName(name string) error {
	if len(name) > maxInterfaceNameLength || strings.ContainsAny(name, "/: \t") {
		return fmt.Errorf("invalid interface name %q, expected at most %d bytes with no slash, colon or space", name, maxInterfaceNameLength)
	}
	return nil
}
