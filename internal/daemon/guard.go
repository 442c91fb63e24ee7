package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
)

// InstallGuard keeps the mesh's traffic off the uplinks until a gateway with the settings at settingsPath runs.
// If the settings, the key or the genesis file is unusable, it still installs the guard file, and returns the error.
func InstallGuard(settingsPath string) error {
	gatewaySettings, settingsErr := settings.Load(settingsPath)
	if settingsErr != nil {
		gatewaySettings = settings.SalvageGuardSettings(settingsPath)
	} else if !gatewaySettings.Forwarder.Enabled {
		return nil
	}
	forwarder := &gatewaySettings.Forwarder
	if last := findLastGuardFile(settingsPath); isNewerFile(last, forwarder.GuardFile) || settingsErr != nil {
		forwarder.GuardFile = cmp.Or(last, forwarder.GuardFile)
	}
	d := &daemon{settings: gatewaySettings}
	if !forwarder.Enabled {
		// The mistake may be in that very setting. A guard file exists only if the last gateway had the forwarder.
		return errors.Join(settingsErr, kernelroute.InstallGuard(d.getRouteOptions(), nil))
	}
	if err := d.loadIdentity(); err != nil {
		return errors.Join(settingsErr, err, kernelroute.InstallGuard(d.getRouteOptions(), nil))
	}
	return errors.Join(settingsErr, kernelroute.InstallGuard(d.getRouteOptions(), d.genesis))
}

// removeUnusedGuard undoes an earlier run with the forwarder. Without it, another data plane needs the routes.
func (d *daemon) removeUnusedGuard() {
	path := d.settings.Forwarder.GuardFile
	if _, err := os.Stat(path); err != nil {
		return
	}
	err := kernelroute.RemoveGuard()
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil {
		d.logger.Warn("the forwarder is disabled, but its guard remains", "error", fmt.Errorf("%w; run 'pathmesh guard remove' as root", err))
	}
}

func (d *daemon) guardVersion(next *config.Config) {
	if d.routeInstaller != nil {
		d.routeInstaller.GuardVersion(next)
	}
}

func (d *daemon) getRouteOptions() kernelroute.Options { return newRouteOptions(d.site, d.settings) }

func newRouteOptions(site mesh.SiteID, local *settings.Settings) kernelroute.Options {
	cleartextPrefixes := make(map[string][]netip.Prefix)
	for _, route := range local.Forwarder.CleartextRoutes {
		cleartextPrefixes[route.Interface] = append(cleartextPrefixes[route.Interface], route.Prefix)
	}
	var lanNames []string
	if local.LANs != nil {
		lanNames = []string{}
	}
	segmentByLAN := make(map[string]string)
	for _, lan := range local.LANs {
		if lan.Segment == "" {
			lanNames = append(lanNames, lan.Interface)
		} else {
			segmentByLAN[lan.Interface] = lan.Segment
		}
	}
	return kernelroute.Options{
		Site: site, DeviceName: local.Forwarder.Device, GuardFile: local.Forwarder.GuardFile,
		ListBindings: func(active *config.Config) []uplink.Binding { return listBindings(active.Site(site), local) },
		BindUplink: func(entry *config.Uplink) uplink.Binding {
			return resolveBinding(local.FindUplink(entry.Name), entry.Endpoint)
		},
		LANs: lanNames, SegmentByLAN: segmentByLAN, ImportTables: getSegmentImportTables(local), CleartextPrefixes: cleartextPrefixes,
	}
}

// getSegmentImportTables returns the import tables of the segments other than the default one, by name.
func getSegmentImportTables(local *settings.Settings) map[string]uint32 {
	tables := make(map[string]uint32)
	for _, entry := range local.Routes {
		if entry.Segment != "" && entry.ImportTable != 0 {
			tables[entry.Segment] = entry.ImportTable
		}
	}
	return tables
}

// listBindings returns the bindings of the uplinks of site, which may be nil, and of those that only the settings name.
func listBindings(site *config.Site, gatewaySettings *settings.Settings) (bindings []uplink.Binding) {
	unusedSettings := make(map[settings.Uplink]bool)
	for _, local := range gatewaySettings.Uplinks {
		unusedSettings[local] = true
	}
	if site != nil {
		for _, entry := range site.Uplinks {
			if local := gatewaySettings.FindUplink(entry.Name); !entry.IsVacant() {
				bindings = append(bindings, resolveBinding(local, entry.Endpoint))
				delete(unusedSettings, local)
			}
		}
	}
	for local := range unusedSettings {
		bindings = append(bindings, uplink.Binding{Address: local.Listen, Interface: local.Interface})
	}
	return bindings
}
