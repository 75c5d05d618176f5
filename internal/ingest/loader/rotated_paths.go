package loader

import (
	"os"
	"path/filepath"
	"slices"
)

// SplitRotatedPaths separates the paths to follow from their rotated files, which a pattern such as access.log* also yields.
// rotatedPaths is the value for Config.RotatedPaths. A path that has rotated files of its own is a log.
func SplitRotatedPaths(paths []string) (followedPaths, rotatedPaths []string) {
	isRotated, hasRotatedFiles := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		if info, err := os.Stat(path); path == StandardInput || (err == nil && !info.Mode().IsRegular()) {
			continue
		}
		listedPaths, _ := listRotatedFiles(path) // The follower of path reports the error.
		hasRotatedFiles[path] = len(listedPaths) > 0
		for _, listed := range listedPaths {
			isRotated[filepath.Clean(listed)] = true
		}
	}
	for _, path := range paths {
		if isRotated[filepath.Clean(path)] && !hasRotatedFiles[path] {
			rotatedPaths = append(rotatedPaths, filepath.Clean(path))
		} else {
			followedPaths = append(followedPaths, path)
		}
	}
	return followedPaths, rotatedPaths
}

// includeRotatedPaths removes the files of Config.RotatedPaths from the history.
func (f *follower) includeRotatedPaths() {
	for _, file := range f.files {
		if slices.Contains(f.config.RotatedPaths, filepath.Clean(file.file.name)) {
			f.removeFromHistory(file)
		}
	}
}
