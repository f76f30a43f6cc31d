// Package release identifies the running executable.
package release

import (
	"runtime/debug"
	"sync"
)

// version is set by scripts/release.sh, through the linker.
var version string

// GetVersion returns the release's name. It defaults to the module version, which Go derives from git.
var GetVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
})
