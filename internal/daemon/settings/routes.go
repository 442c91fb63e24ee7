package settings

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// RouteTables holds the IDs of the kernel tables through which one segment exchanges routes with a routing daemon, each 0 for none.
type RouteTables struct {
	Segment                  string // as in LAN
	ImportTable, ExportTable uint32
}

// assignRoutes changes nothing after an error.
func (s *Settings) assignRoutes(stated config.RouteSettings) error {
	bySegment := map[string]config.RouteTableSettings{"": {ImportTable: stated.ImportTable, ExportTable: stated.ExportTable}}
	maps.Copy(bySegment, stated.Segments)
	var list []RouteTables
	for _, name := range slices.Sorted(maps.Keys(bySegment)) {
		spec, path := bySegment[name], "routes"
		tables := RouteTables{name, yamlfile.GetOrDefault(spec.ImportTable, 0), yamlfile.GetOrDefault(spec.ExportTable, 0)}
		if name != "" {
			path += ".segments." + name
		}
		if err := s.checkRouteTables(tables, list); err != nil {
			return yamlfile.PrefixPath(path, err)
		}
		if tables != (RouteTables{Segment: name}) {
			list = append(list, tables)
		}
	}
	s.Routes = list
	return nil
}

// checkRouteTables lets segments share an import table only with a forwarder, whose LANs tell their routes apart.
func (s *Settings) checkRouteTables(tables RouteTables, others []RouteTables) error {
	importID, exportID := tables.ImportTable, tables.ExportTable
	isUsed := func(id uint32, mayBeImported bool) bool {
		return id != 0 && slices.ContainsFunc(others, func(other RouteTables) bool {
			return id == other.ExportTable || id == other.ImportTable && !mayBeImported
		})
	}
	switch {
	case importID != 0 && s.Forwarder.Enabled && s.LANs == nil:
		return yamlfile.Errorf("import_table", "requires the setting lan, because only routes through a LAN are announced")
	case isUsed(importID, s.Forwarder.Enabled):
		return yamlfile.Errorf("import_table", "table %d is already in use for another segment", importID)
	case exportID != 0 && !s.Forwarder.Enabled:
		return yamlfile.Errorf("export_table", "requires the forwarder, because the routes lead to its device")
	case exportID != 0 && exportID == importID || isUsed(exportID, false):
		return yamlfile.Errorf("export_table", "table %d is already an import_table or an export_table, expected a table of its own", exportID)
	}
	return nil
}
