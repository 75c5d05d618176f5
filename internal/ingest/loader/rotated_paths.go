package loader

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// plainNumberSuffixPattern matches a suffix that ends with a number that is too short for a full date, and has no dashes as in a date.
var plainNumberSuffixPattern = regexp.MustCompile(`^([._-](?:\d{1,7}[._])*)(\d{1,7})$`)

// SplitRotatedPaths separates the paths to follow from their rotated files, which a pattern such as access.log* also yields.
// rotatedPaths is the value for Config.RotatedPaths. A path that has rotated files of its own is a log, and so is one that mayBeLiveLog accepts.
func SplitRotatedPaths(paths []string) (followedPaths, rotatedPaths []string) {
	isRotated, hasRotatedFiles := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		if info, err := os.Stat(path); path == StandardInput || (err == nil && !info.Mode().IsRegular()) {
			continue
		}
		listedPaths, _ := listRotatedFiles(path) // The follower of path reports the error.
		hasRotatedFiles[path] = len(listedPaths) > 0
		for _, listed := range listedPaths {
			isRotated[filepath.Clean(listed)] = !mayBeLiveLog(path, listed, listedPaths)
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

// mayBeLiveLog reports whether listed, one of the listedPaths of logPath, may be a log that is named after a port or a process.
// Such a log needs a follower of its own. An archive, a date, or an archive with the next number rules that out.
func mayBeLiveLog(logPath, listed string, listedPaths []string) bool {
	match := plainNumberSuffixPattern.FindStringSubmatch(strings.TrimPrefix(listed, logPath))
	if match == nil {
		return false
	}
	number, _ := strconv.Atoi(match[2]) // The pattern has at most seven digits.
	nextPath := logPath + match[1] + strconv.Itoa(number+1)
	return !slices.ContainsFunc(listedPaths, func(other string) bool { return other != nextPath && trimCompressionExtension(other) == nextPath })
}

// includeRotatedPaths removes the files of Config.RotatedPaths from the history.
func (f *follower) includeRotatedPaths() {
	for _, file := range f.files {
		if slices.Contains(f.config.RotatedPaths, filepath.Clean(file.file.name)) {
			f.removeFromHistory(file)
		}
	}
}
