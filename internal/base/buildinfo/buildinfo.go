// Package buildinfo reports the release number of the binary, and the commit that
// the Go toolchain recorded in it. Any goroutine may call it.
package buildinfo

import (
	"runtime/debug"
	"strings"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
)

// Release is the number of the latest release in CHANGELOG.md.
const Release = "v0.2.2"

const shortRevisionLength = 7

// GetVersion returns Release for the commit with that tag, or for source without
// version control. For any other commit it appends the hash, as in "v0.1.1+1a2b3c4".
func GetVersion() string { return getCachedVersion() }

// ParseRelease returns the result of any binary's GetVersion without the commit.
func ParseRelease(version string) string {
	release, _, _ := strings.Cut(version, "+")
	return release
}

var getCachedVersion = sync.OnceValue(func() string {
	version := Release
	if clusterversion.GetSupported().Max > clusterversion.Latest {
		version += "-next"
	}
	info, found := debug.ReadBuildInfo()
	if !found || info.Main.Version == Release {
		return version
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			version += "+" + setting.Value[:min(len(setting.Value), shortRevisionLength)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			version += ".dirty"
		}
	}
	return version
})
