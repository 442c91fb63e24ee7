// Package settings defines the local settings file of one gateway, and merges it with the settings in the inventory.
package settings

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// Defaults that other packages also refer to.
const (
	DefaultFile             = "/etc/pathmesh/gateway.yaml"
	DefaultDataDirectory    = "/var/lib/pathmesh"
	DefaultDevice           = "pathmesh0"
	DefaultRuntimeDirectory = "/run/pathmesh"
	// DefaultPort is the UDP port of an uplink for which neither the settings nor the inventory give one.
	DefaultPort = 7470
)

// Settings is a validated settings file with defaults applied and absolute paths.
// The gateway's site is the one in the genesis file whose public key matches KeyFile.
type Settings struct {
	KeyFile            string
	GenesisFile        string
	DataDirectory      string
	VersionFile        string // outside DataDirectory
	RuntimeDirectory   string // must be emptied by a reboot and by nothing else
	APISocket          string
	HTTPListen         netip.AddrPort // web page, metrics and health endpoints; invalid if disabled
	IPFIXCollector     netip.AddrPort // invalid if disabled
	Strategy           selector.Strategy
	TickInterval       time.Duration // 0 for the gateway's default
	IdleProbeInterval  time.Duration // 0 for the gateway's default
	DisableGrants      bool
	DisableRateControl bool
	DisableStandby     bool
	DisableRepair      bool
	DisableRedundancy  bool
	LogLevel           slog.Level
	LogJSON            bool
	Uplinks            []Uplink
	LANs               []LAN         // nil if the file omits the setting, and empty if it lists none
	Routes             []RouteTables // by the name of the segment, without those that have no table
	Services           []Service
	Forwarder          Forwarder

	// MeteredCopyBytesPerDay is 0 for the gateway's default, and negative if metered uplinks carry no copies.
	MeteredCopyBytesPerDay int64

	statedFields []fields.Field // those of config.Settings that the file has
}

// Uplink binds one of the site's inventory uplinks to a local address, an interface or both.
type Uplink struct {
	Name      string
	Listen    netip.AddrPort // invalid if not given
	Interface string         // empty if not given
}

// Forwarder configures the built-in data plane.
type Forwarder struct {
	Enabled bool   `yaml:"enabled"`
	Device  string `yaml:"device"` // name of the TUN device
	MTU     int    `yaml:"mtu"`    // of the TUN device; 0 for the forwarder's default
	// GuardFile holds the prefixes that must not reach an uplink, for the time before the gateway has a current configuration.
	GuardFile string            `yaml:"guard_file"`
	DSCP      []config.DSCPRule `yaml:"dscp"`

	CleartextRoutes []CleartextRoute `yaml:"cleartext_routes"`
}

// GetGuardFile returns the default Forwarder.GuardFile. It is outside dataDirectory, so that it survives emptying that.
func GetGuardFile(dataDirectory string) string {
	return filepath.Join(dataDirectory+"-guard", "guard.json")
}

// GetAPISocket returns the default path of the API socket of a gateway that uses runtimeDirectory.
func GetAPISocket(runtimeDirectory string) string {
	return filepath.Join(runtimeDirectory, "api.sock")
}

// FindUplink returns the settings of the uplink called name, or the zero Uplink if there are none.
func (s *Settings) FindUplink(name string) Uplink {
	for _, uplink := range s.Uplinks {
		if strings.EqualFold(uplink.Name, name) {
			return uplink
		}
	}
	return Uplink{}
}

// HasSameInterfaces reports whether other has the same uplinks, LANs and cleartext routes.
func (s *Settings) HasSameInterfaces(other *Settings) bool {
	return slices.Equal(s.Uplinks, other.Uplinks) && reflect.DeepEqual(s.LANs, other.LANs) &&
		slices.Equal(s.Forwarder.CleartextRoutes, other.Forwarder.CleartextRoutes)
}
