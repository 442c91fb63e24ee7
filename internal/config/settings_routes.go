package config

import (
	"cmp"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// The kernel's tables from firstHostTable to localRouteTable route the host's packets. The last has its own addresses.
const firstHostTable, localRouteTable = 253, 255

// RouteSettings configure the exchange of routes with a routing daemon.
type RouteSettings struct {
	// ImportTable and ExportTable are those of the default segment. See RouteTableSettings.
	ImportTable *uint32 `json:"import_table,omitempty" level:"5"`
	ExportTable *uint32 `json:"export_table,omitempty" level:"5"`
	// Segments holds the tables of the other segments, by name.
	Segments map[string]RouteTableSettings `json:"segments,omitempty" level:"5"`
}

// RouteTableSettings hold the IDs of the kernel's tables of one segment, each 0 for none.
type RouteTableSettings struct {
	// ImportTable has the routes that the site announces.
	ImportTable *uint32 `json:"import_table,omitempty" level:"5"`
	// ExportTable gets the routes to the reachable remote sites.
	ExportTable *uint32 `json:"export_table,omitempty" level:"5"`
}

// normalize drops each segment that states nothing, as it does once an edit has unset its last field.
func (s *RouteSettings) normalize() error {
	if len(s.Segments) > MaxSegmentCount {
		return yamlfile.Errorf("routes.segments", "%d segments, expected at most %d", len(s.Segments), MaxSegmentCount)
	}
	stated := s.Segments
	s.Segments = nil
	for _, name := range slices.Sorted(maps.Keys(stated)) {
		if err := s.addSegment(policy.FoldName(name), stated[name]); err != nil {
			return yamlfile.PrefixPath("routes.segments."+name, err)
		}
	}
	return yamlfile.PrefixPath("routes", RouteTableSettings{s.ImportTable, s.ExportTable}.validate())
}

func (s *RouteSettings) addSegment(name string, tables RouteTableSettings) error {
	if IsDefaultSegmentName(name) {
		return yamlfile.Errorf("", "the default segment has routes.import_table and routes.export_table, expected another name")
	}
	if _, exists := s.Segments[name]; exists {
		return yamlfile.Errorf("", "duplicate segment %q", name)
	}
	if tables != (RouteTableSettings{}) {
		if s.Segments == nil {
			s.Segments = map[string]RouteTableSettings{}
		}
		s.Segments[name] = tables
	}
	return cmp.Or(policy.ValidateSegmentName(name), tables.validate())
}

func (s RouteTableSettings) validate() error {
	importID, exportID := yamlfile.GetOrDefault(s.ImportTable, 0), yamlfile.GetOrDefault(s.ExportTable, 0)
	if importID == localRouteTable {
		return yamlfile.Errorf("import_table", "table %d is the kernel's local table, expected one that a routing daemon fills", importID)
	}
	if exportID >= firstHostTable && exportID <= localRouteTable {
		return yamlfile.Errorf("export_table", "table %d routes the host's own packets, expected one that only a routing daemon reads", exportID)
	}
	return cmp.Or(checkTableIsFree("import_table", importID), checkTableIsFree("export_table", exportID))
}

// checkTableIsFree refuses the tables that the forwarder may use: for the guard, or for one of the segments.
func checkTableIsFree(path string, id uint32) error {
	if id >= 7470 && id <= 7479 || id >= 7_470_000 && id <= 7_479_999 {
		return yamlfile.Errorf(path, "table %d is reserved for the forwarder, expected one outside 7470 to 7479 and 7470000 to 7479999", id)
	}
	return nil
}
