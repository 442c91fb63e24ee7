package daemon

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// getGuardLocationFile returns the file that names the guard file of the last gateway with the settings at settingsPath.
// No setting changes it, so no mistake in one hides the guard file at a boot.
func getGuardLocationFile(settingsPath string) string {
	absolutePath, _ := filepath.Abs(settingsPath) // After a failure, no relative path can be read either.
	return filepath.Join(filepath.Dir(settings.GetGuardFile(settings.DefaultDataDirectory)), url.PathEscape(absolutePath)+".location")
}

// findLastGuardFile returns an empty string unless a guard file is recorded for settingsPath and exists.
func findLastGuardFile(settingsPath string) string {
	path, _ := limitedfile.Read(getGuardLocationFile(settingsPath), unix.PathMax)
	if _, err := os.Stat(string(path)); err != nil {
		return ""
	}
	return string(path)
}

// recordGuardFile does not create the directory, which the package provides, so a gateway in a lab writes only to its own.
func (d *daemon) recordGuardFile(settingsPath string) {
	if settingsPath == "" || !d.settings.Forwarder.Enabled || findLastGuardFile(settingsPath) == d.settings.Forwarder.GuardFile {
		return
	}
	err := durable.ReplaceFile(getGuardLocationFile(settingsPath), []byte(d.settings.Forwarder.GuardFile), 0o644)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("cannot record the location of the guard file, so only the settings name it at a boot", "error", err)
	}
}
