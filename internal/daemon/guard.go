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

func (d *daemon) getRouteOptions() kernelroute.Options {
	cleartextPrefixes := make(map[string][]netip.Prefix)
	for _, route := range d.settings.Forwarder.CleartextRoutes {
		cleartextPrefixes[route.Interface] = append(cleartextPrefixes[route.Interface], route.Prefix)
	}
	var lanNames []string
	if d.settings.LANs != nil {
		lanNames = []string{}
	}
	for _, lan := range d.settings.LANs {
		lanNames = append(lanNames, lan.Interface)
	}
	return kernelroute.Options{
		Site: d.site, DeviceName: d.settings.Forwarder.Device, GuardFile: d.settings.Forwarder.GuardFile, ListBindings: d.listBindings,
		LANs: lanNames, CleartextPrefixes: cleartextPrefixes,
	}
}

// listBindings returns the bindings of the site's uplinks, and of those that only the settings name.
func (d *daemon) listBindings(active *config.Config) (bindings []uplink.Binding) {
	unusedSettings := make(map[settings.Uplink]bool)
	for _, local := range d.settings.Uplinks {
		unusedSettings[local] = true
	}
	if site := active.Site(d.site); site != nil {
		for _, entry := range site.Uplinks {
			if local := d.settings.FindUplink(entry.Name); !entry.IsVacant() {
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
