package loader

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The limits of the search for a rotated file. A file beyond them is reported as a gap.
const (
	// maxSearchDepth is the number of directories below the followed file's, as in archive/2024-03/.
	maxSearchDepth = 2
	// maxSearchEntries are listed, and the maxSearchFiles most recently modified are read.
	maxSearchEntries = 100_000
	maxSearchFiles   = 1000
)

// nearbyFile is a regular file in or below the directory of a log.
type nearbyFile struct {
	// name is relative to that directory.
	name, path string
	info       os.FileInfo
}

// fileVersion changes with the content of a file.
type fileVersion struct {
	inode              uint64
	size, modifiedTime int64
}

func getFileVersion(info os.FileInfo) fileVersion {
	return fileVersion{inode: getInode(info), size: info.Size(), modifiedTime: info.ModTime().UnixNano()}
}

// listFileNames returns the names of the regular files in directory.
func listFileNames(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// listNearbyFiles returns the regular files in and below the directory of logPath, most recently modified first, except the
// live file. If logPath is a symbolic link, it includes the directory of its target, where that file is rotated.
func listNearbyFiles(logPath string) (files []nearbyFile) {
	type parent struct {
		name  string
		depth int
	}
	directory, parents := filepath.Dir(logPath), []parent{{name: "."}}
	target, _ := filepath.EvalSymlinks(logPath) // A missing file has no target.
	if name, err := filepath.Rel(directory, filepath.Dir(target)); err == nil && strings.HasPrefix(name, "..") {
		parents = append(parents, parent{name: name})
	}
	// One level is listed after another, so that a large subdirectory does not hide the directory's own files.
	for isListed := map[string]bool{}; len(parents) > 0 && len(files) < maxSearchEntries; parents = parents[1:] {
		parentPath := filepath.Join(directory, parents[0].name)
		if isListed[parentPath] {
			continue
		}
		isListed[parentPath] = true
		entries, _ := os.ReadDir(parentPath) // What cannot be read is not found, which is a gap.
		for _, entry := range entries {
			name, path := filepath.Join(parents[0].name, entry.Name()), filepath.Join(parentPath, entry.Name())
			if entry.IsDir() && parents[0].depth < maxSearchDepth {
				parents = append(parents, parent{name: name, depth: parents[0].depth + 1})
			} else if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && path != logPath && path != target {
				files = append(files, nearbyFile{name: name, path: path, info: info})
			}
		}
	}
	slices.SortFunc(files, func(a, b nearbyFile) int {
		return cmp.Or(b.info.ModTime().Compare(a.info.ModTime()), strings.Compare(a.name, b.name))
	})
	return files
}

// selectFiles returns a new slice with the first maxSearchFiles of files that isSelected accepts.
func selectFiles(files []nearbyFile, isSelected func(nearbyFile) bool) (selected []nearbyFile) {
	for _, file := range files {
		if len(selected) < maxSearchFiles && isSelected(file) {
			selected = append(selected, file)
		}
	}
	return selected
}

// isInArchiveDirectory reports whether the file is in a subdirectory that has no log with the base name liveName.
func (n nearbyFile) isInArchiveDirectory(liveName string) bool {
	_, err := os.Lstat(filepath.Join(filepath.Dir(n.path), liveName))
	return filepath.Dir(n.name) != "." && os.IsNotExist(err)
}

// checkFile returns the result of predicate, or false if path is no readable regular file.
func checkFile(path string, predicate func(*input, inputView) bool) bool {
	file, view, err := openRegularFile(path)
	if err != nil {
		return false
	}
	defer file.close()
	return predicate(file, view)
}
