package daemon

import (
	"fmt"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/sys/mappedfile"
)

const groupFileName = "groups"

// openGroupMemory maps the file in which the path groups outlast this process.
func (d *daemon) openGroupMemory() (err error) {
	format := fmt.Sprintf("%s of site %d in mesh %x", pathgroup.MemoryFormat, d.site, d.genesis.Digest())
	d.groupMemory, err = mappedfile.Open(filepath.Join(d.settings.RuntimeDirectory, groupFileName), format, pathgroup.MaxBlockCount)
	if err != nil {
		return fmt.Errorf("open the path groups: %w", err)
	}
	d.addCleanup(func() {
		if err := d.groupMemory.Close(); err != nil {
			d.logger.Warn("the path groups will not outlast this process", "error", err)
		}
	})
	return nil
}
