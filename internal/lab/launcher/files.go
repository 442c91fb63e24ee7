package launcher

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The entries of a gateway's directory.
const (
	settingsFileName     = "gateway.yaml"
	keyFileName          = "gateway.key"
	dataDirectoryName    = "data"
	runtimeDirectoryName = "run"
)

// maxSocketPathLength is the capacity of sockaddr_un.sun_path.
const maxSocketPathLength = 107

// settingsFile is the part of a gateway's settings that the lab sets. It is written as JSON, which is valid YAML.
type settingsFile struct {
	KeyFile           string            `json:"key_file"`
	GenesisFile       string            `json:"genesis_file"`
	DataDirectory     string            `json:"data_directory"`
	RuntimeDirectory  string            `json:"runtime_directory"`
	HTTPListen        string            `json:"http_listen"`
	Strategy          string            `json:"strategy,omitzero"`
	TickInterval      units.Duration    `json:"tick_interval,omitzero"`
	IdleProbeInterval units.Duration    `json:"idle_probe_interval,omitzero"`
	Redundancy        *bool             `json:"redundancy,omitzero"`
	Grants            *bool             `json:"grants,omitzero"`
	Standby           *bool             `json:"standby,omitzero"`
	Repair            *bool             `json:"repair,omitzero"`
	RateControl       *bool             `json:"rate_control,omitzero"`
	LogLevel          string            `json:"log_level,omitzero"`
	Uplinks           []uplinkSettings  `json:"uplinks"`
	LANs              []struct{}        `json:"lan,omitzero"`
	Forwarder         forwarderSettings `json:"forwarder,omitzero"`

	Routes config.RouteSettings `json:"routes,omitzero"`
}

type forwarderSettings struct {
	Enabled bool `json:"enabled"`
}

type uplinkSettings struct {
	Name   string         `json:"name"`
	Listen netip.AddrPort `json:"listen"`
}

// GetAPISocket returns the path of the API socket of the site with the given name.
func (l *Launcher) GetAPISocket(siteName string) string {
	return settings.GetAPISocket(filepath.Join(l.getSiteDirectory(siteName), runtimeDirectoryName))
}

func (l *Launcher) getSiteDirectory(siteName string) string {
	return filepath.Join(l.Directory(), sitesDirectoryName, siteName)
}

// AddGateway writes the files of a gateway whose uplinks bind port. importTable may be 0. It does not start the process.
func (l *Launcher) AddGateway(site *config.Site, key config.PrivateKey, port uint16, importTable uint32) (*Gateway, error) {
	if socket := l.GetAPISocket(site.Name); len(socket) > maxSocketPathLength {
		return nil, fmt.Errorf("socket path %s has %d bytes, expected at most %d; select a shorter --directory",
			socket, len(socket), maxSocketPathLength)
	}
	directory := l.getSiteDirectory(site.Name)
	gateway := &Gateway{
		launcher: l, name: site.Name, directory: directory,
		logPath: filepath.Join(cmp.Or(l.options.LogDirectory, directory), site.Name+".log"),
	}
	file := settingsFile{
		KeyFile: keyFileName, GenesisFile: filepath.Join(l.Directory(), genesisFileName),
		DataDirectory: dataDirectoryName, RuntimeDirectory: runtimeDirectoryName,
		HTTPListen: cmp.Or(l.options.HTTPAddresses[site.Name], "off"),
		Strategy:   l.options.Strategy, LogLevel: l.options.LogLevel, Forwarder: forwarderSettings{Enabled: l.options.Forwarder},
		TickInterval: units.Duration(l.options.TickInterval), IdleProbeInterval: units.Duration(l.options.IdleProbeInterval),
	}
	if importTable != 0 {
		file.Routes.ImportTable = &importTable
	}
	// The previous release refuses the setting, and an upgrade from it needs none.
	if l.options.Forwarder && l.options.PreviousBinary == "" {
		file.LANs = []struct{}{} // The applications' addresses are on the loopback interface.
	}
	if l.options.DisabledFeatures.Contains(history.FeatureGrants) {
		file.Grants = new(false)
	}
	if l.options.DisabledFeatures.Contains(history.FeatureRateControl) {
		file.RateControl = new(false)
	}
	if l.options.DisabledFeatures.Contains(history.FeatureRedundancy) {
		file.Redundancy = new(false)
	}
	if l.options.DisabledFeatures.Contains(history.FeatureRepair) {
		file.Repair = new(false)
	}
	if l.options.DisabledFeatures.Contains(history.FeatureStandby) {
		file.Standby = new(false)
	}
	for index, uplink := range site.Uplinks {
		address := underlay.GetLocalAddress(scenario.UplinkID{Site: site.ID, Index: mesh.UplinkIndex(index)})
		file.Uplinks = append(file.Uplinks, uplinkSettings{Name: uplink.Name, Listen: netip.AddrPortFrom(address, port)})
	}
	text, err := json.MarshalIndent(file, "", "  ")
	err = cmp.Or(err,
		os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, settingsFileName), append(text, '\n'), 0o600),
		l.ignoreKeptFile(config.WriteKeyFile(filepath.Join(directory, keyFileName), key)),
	)
	if _, statErr := os.Stat(gateway.logPath); statErr != nil || !l.options.KeepsFiles {
		err = cmp.Or(err, os.WriteFile(gateway.logPath, nil, 0o600))
	}
	if err != nil {
		return nil, fmt.Errorf("write the files of gateway %s: %w", site.Name, err)
	}
	l.gateways = append(l.gateways, gateway)
	return gateway, nil
}
