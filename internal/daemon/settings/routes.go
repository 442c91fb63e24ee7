package settings

import (
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Routes configures the exchange of routes with a routing daemon, through the kernel's tables.
type Routes struct {
	// ImportTable is the ID of the table whose routes the site announces, or 0 for none.
	ImportTable uint32 `yaml:"import_table"`
}

// setRoutes must follow setLANs.
func (s *Settings) setRoutes(spec Routes) error {
	if spec.ImportTable == unix.RT_TABLE_LOCAL {
		return yamlfile.Errorf("routes.import_table", "table %d is the kernel's local table, expected one that a routing daemon fills", spec.ImportTable)
	}
	if spec.ImportTable != 0 && s.Forwarder.Enabled && s.LANs == nil {
		return yamlfile.Errorf("routes.import_table", "requires the setting lan, because only routes through a LAN are announced")
	}
	s.Routes = spec
	return nil
}
