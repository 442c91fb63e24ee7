// Package buildinfo reports the version of the running binary.
package buildinfo

import "runtime/debug"

// releaseVersion is set by the linker in release builds; see packaging/build.sh.
var releaseVersion string

// Version returns the release version, or else the module version that the Go toolchain recorded.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
