// Package buildinfo reports the version that the Go toolchain recorded in the
// binary. It holds no state.
package buildinfo

import (
	"cmp"
	"runtime/debug"
)

// GetVersion returns the tag of the source, a pseudo-version for any other
// commit, or "(devel)" for source without version control.
func GetVersion() string {
	var version string
	if info, found := debug.ReadBuildInfo(); found {
		version = info.Main.Version
	}
	return cmp.Or(version, "(devel)")
}
