package daemon

import (
	"errors"
	"os"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// findLegacyFiles looks for the files of release 0.3. If that ran last, the mapped files are from before a downgrade, and are discarded.
func (d *daemon) findLegacyFiles() error {
	if d.legacyFiles = legacy.FindFiles(d.settings.DataDirectory, d.settings.RuntimeDirectory); d.legacyFiles == nil {
		return nil
	}
	if !d.settings.Forwarder.Enabled {
		defer d.deleteLegacyFiles()
	}
	if err := os.Remove(filepath.Join(d.settings.RuntimeDirectory, groupFileName)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// importLegacyConnections must precede the first packet.
func (d *daemon) importLegacyConnections(now mesh.Time, table *conntrack.Table) {
	if d.legacyFiles == nil {
		return
	}
	count, err := d.legacyFiles.ImportConnections(now, d.site, table)
	if d.logger.Info("imported the connections of release 0.3", "count", count); err != nil {
		d.logger.Warn("some connections of release 0.3 are lost, so the remote sites are asked who opened them", "error", err)
	}
	d.deleteLegacyFiles()
}

func (d *daemon) deleteLegacyFiles() {
	if err := d.legacyFiles.Delete(); err != nil {
		d.logger.Warn("the next start will lose its flows, and import those of release 0.3 again", "error", err)
	}
}
