package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by scripts/release.sh through the linker.
var releaseVersion string

// getVersion returns the release of this executable. Outside a release, it is the
// module version that the go command derived from the commit.
func getVersion() string {
	var moduleVersion string
	if buildInfo, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = buildInfo.Main.Version
	}
	return cmp.Or(releaseVersion, moduleVersion, "(devel)")
}

func formatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
