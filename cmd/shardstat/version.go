package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by scripts/release.sh through the linker.
var releaseVersion string

// formatVersion describes this executable. Outside a release, its version is the
// module version that the go command derived from the commit.
func formatVersion() string {
	var moduleVersion string
	if buildInfo, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = buildInfo.Main.Version
	}
	version := cmp.Or(releaseVersion, moduleVersion, "(devel)")
	return fmt.Sprintf("%s %s %s/%s", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
