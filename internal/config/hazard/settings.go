package hazard

import (
	"maps"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const routeSettingPrefix = "routes."

func isRouteSetting(field fields.Field) bool {
	return strings.HasPrefix(field.Path, routeSettingPrefix)
}

// mergeRouteSettings returns the routing tables that the inventory gives site, by the folded path of their setting.
func mergeRouteSettings(active *config.Config, site *config.Site) map[string]string {
	tables := map[string]string{}
	for _, scope := range active.ListSiteSettings(site) {
		for _, field := range scope.Fields {
			if isRouteSetting(field) {
				tables[strings.ToLower(field.Path)] = field.Value
			}
		}
	}
	maps.DeleteFunc(tables, func(_, table string) bool { return table == "0" })
	return tables
}

// detectChangedRouteTables reports the installed sites that would stop using a routing table, which withdraws its routes.
func (d *detector) detectChangedRouteTables() {
	hasRouteSetting := func(scope config.ScopedSettings) bool { return slices.ContainsFunc(scope.Fields, isRouteSetting) }
	if !slices.ContainsFunc(d.previous.ListSettings(), hasRouteSetting) {
		return
	}
	sitesByPath := map[string][]mesh.SiteID{}
	for site := range d.next.InstalledSites() {
		former := d.previous.Site(site.ID)
		if !former.IsInstalled() {
			continue
		}
		tables := mergeRouteSettings(d.next, site)
		for path, table := range mergeRouteSettings(d.previous, former) {
			// A gateway uses none of its tables if two settings name the same.
			if tables[path] != table || len(slices.Compact(slices.Sorted(maps.Values(tables)))) < len(tables) {
				sitesByPath[path] = append(sitesByPath[path], site.ID)
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(sitesByPath)) {
		d.report(config.HazardRemovedPrefixes, "%s would stop using the table of %s, which withdraws its routes", d.formatSites(sitesByPath[path]), path)
	}
}

// detectUnknownSettingNames reports the carriers, services and segments that a changed setting names and that the inventory lacks.
func (d *detector) detectUnknownSettingNames() {
	for _, scope := range d.next.ListSettings() {
		former := d.previous.GetSettings(scope.Scope)
		if slices.Equal(former.Fields, scope.Fields) {
			continue
		}
		formerNames := listUnknownNames(d.next, former.Decode())
		for _, name := range listUnknownNames(d.next, scope.Decode()) {
			if !slices.Contains(formerNames, name) {
				d.report(config.HazardUnknownScope, "the settings of %s name %s %q, which is not in the inventory", scope.Scope, name.Namespace, name.Text)
			}
		}
	}
}

func listUnknownNames(active *config.Config, settings config.Settings) (names []config.Name) {
	for _, rule := range settings.Forwarder.DSCP {
		if !slices.ContainsFunc(active.Carriers(), func(carrier config.CarrierSpec) bool { return policy.IsSameName(carrier.Name, rule.Carrier) }) {
			names = append(names, config.Name{Namespace: config.KindCarrier, Text: rule.Carrier})
		}
	}
	for _, entry := range settings.Services {
		isNamed := func(service *config.Service) bool {
			return policy.IsSameName(config.FormatServiceKey(service.Name), entry.Name)
		}
		if !slices.ContainsFunc(slices.Collect(active.Services()), isNamed) {
			names = append(names, config.Name{Namespace: config.KindService, Text: entry.Name})
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(settings.Routes.Segments)) {
		if _, exists := active.SegmentByName(segment); !exists {
			names = append(names, config.Name{Namespace: config.KindSegment, Text: segment})
		}
	}
	return slices.Compact(names)
}
