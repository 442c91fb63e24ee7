package daemon

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/sys/mappedfile"
)

const connectionFileName = "connections"

// getConnectionCapacity returns the number of connections for which the process has memory, and the runtime directory has space.
func (d *daemon) getConnectionCapacity() int {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                   // fails only for an invalid pointer
	memorySize := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // The fields have 32 bits on some processors.
	capacity := conntrack.ComputeCapacity(min(memorySize, uint64(debug.SetMemoryLimit(-1))))
	if fileSystem := new(unix.Statfs_t); unix.Statfs(d.settings.RuntimeDirectory, fileSystem) == nil && fileSystem.Blocks > 0 {
		return conntrack.LimitCapacity(capacity, fileSystem.Blocks*uint64(fileSystem.Bsize)*3/4)
	}
	return capacity
}

// openConnectionMemory maps the file in which the forwarder's connections outlast this process, and returns the options of their table.
func (d *daemon) openConnectionMemory() (conntrack.Options, error) {
	path, capacity := filepath.Join(d.settings.RuntimeDirectory, connectionFileName), d.getConnectionCapacity()
	if !d.groupMemory.IsRestored() { // The connections refer to their groups by handles.
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return conntrack.Options{}, err
		}
	}
	format := fmt.Sprintf("%s of site %d in mesh %x", conntrack.MemoryFormat, d.site, d.genesis.MeshID)
	memory, err := mappedfile.Open(path, format, conntrack.ComputeMaxBlockCount(capacity))
	if err != nil {
		return conntrack.Options{}, fmt.Errorf("open the connections: %w", err)
	}
	d.addCleanup(func() {
		if err := memory.Close(); err != nil {
			d.logger.Warn("the connections will not outlast this process", "error", err)
		}
	})
	cookieKey, err := hkdf.Key(sha256.New, d.key[:], nil, "pathmesh connection cookie", sha256.Size)
	return conntrack.Options{Memory: memory, Capacity: capacity, CookieKey: cookieKey, HasLostState: !memory.IsRestored(), ReportsUsage: true}, err
}
