package daemon

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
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

// isNewerFile reports whether a file exists at path, and none as recent at otherPath.
func isNewerFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	other, otherErr := os.Stat(otherPath)
	return err == nil && (otherErr != nil || info.ModTime().After(other.ModTime()))
}

// adoptGuardFile copies the guard file of the last gateway, if the settings now name another that is missing or outdated.
func (d *daemon) adoptGuardFile(settingsPath string) {
	last, path := findLastGuardFile(settingsPath), d.settings.Forwarder.GuardFile
	if !isNewerFile(last, path) {
		return
	}
	if err := kernelroute.CopyGuardFile(last, path); err != nil {
		d.logger.Warn("cannot copy the previous guard file, so its prefixes may be unguarded", "previous_path", last, "error", err)
	}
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
