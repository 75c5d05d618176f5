package loader

import (
	"path/filepath"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// logFile is a file that a comparison reads besides the one that is being loaded.
type logFile struct {
	*input
	view inputView
	// modifiedTime is in Unix nanoseconds.
	modifiedTime           int64
	hasRotatedName, isLive bool
	// hasWholeLoad is set by compareWith. It is false for a copy that ends within the load.
	hasWholeLoad bool
	// verifiedLoad is a load that a follower has read from the file up to its Offset, if that is not 0.
	verifiedLoad client.Load
	// isBorrowed is set if a loader keeps the file open.
	isBorrowed bool
}

type logFiles []*logFile

func (files logFiles) close() {
	for _, file := range files {
		if !file.isBorrowed {
			file.close()
		}
	}
}

// newLogFile returns nil if the file cannot be read.
func newLogFile(file *input, hasRotatedName bool) *logFile {
	view, info, err := file.getView()
	if err == nil {
		view.start, err = file.findContentStart(view)
	}
	if err != nil {
		return nil
	}
	view.isFinal = true
	return &logFile{input: file, view: view, modifiedTime: info.ModTime().UnixNano(), hasRotatedName: hasRotatedName}
}

// compareWith reports whether the file begins with load, or is a copy of its beginning that includes its first row.
func (f *logFile) compareWith(load client.Load) bool {
	if f.hasWholeLoad = f.verifiedLoad.ID == load.ID && f.verifiedLoad.Offset >= load.Offset; f.hasWholeLoad {
		return true
	}
	if f.getEncoding(f.view) == parquetEncoding {
		f.hasWholeLoad = len(load.Digest) == digestHeaderLength && f.beginsWith(f.view, textPrefix{Length: uint64(f.view.size), Hash: load.Digest[2 : 2+2*hashBytes]})
		return f.hasWholeLoad
	}
	found, err := f.matchLoads(f.view, []client.Load{load}, nil)
	f.hasWholeLoad = err == nil && found.load.ID == load.ID && found.stored != nil
	isShorter := err == nil && (found.load.ID == load.ID || (len(found.longerLoads) > 0 && found.longerLoads[0].verifiedBytes > 0))
	firstRow := findTextPrefix(load.Tags, firstRowTagPrefix)
	return f.hasWholeLoad || (isShorter && (firstRow.Length == 0 || f.beginsWith(f.view, firstRow)))
}

// openFilesOfLoad returns the files of the logs at logPaths that compareWith accepts.
func (f *fileLoad) openFilesOfLoad(load client.Load, logPaths ...string) logFiles {
	return f.openLogFiles(logPaths, func(file *logFile) bool { return file.compareWith(load) })
}

// openCopies returns the file at view, and the rotated files of its log that begin with its first row if it has no rotated name itself.
func (f *fileLoad) openCopies(view inputView) logFiles {
	own := &logFile{input: f.file, view: view, hasWholeLoad: true, isBorrowed: true}
	own.hasRotatedName = f.hasRotatedName(f.file.path) && f.file.isAt(f.file.path)
	if _, info, err := f.file.getView(); err == nil {
		own.modifiedTime = info.ModTime().UnixNano()
	}
	if own.isLive = f.file.path == f.log.path && f.file.isAt(f.log.path); own.hasRotatedName || own.isLive {
		return logFiles{own}
	}
	return append(f.openLogFiles([]string{f.log.path}, func(file *logFile) bool {
		return file.hasRotatedName && file.beginsWith(file.view, f.head.firstRow)
	}), own)
}

// hasRotatedName reports whether path is one that a rotation of the file's log, or of the log that it was rotated from, may give.
func (f *fileLoad) hasRotatedName(path string) bool {
	return isDerivedName(filepath.Base(path), getLiveName(f.log.path)) || (f.follower != nil && f.follower.hasKnownScheme(path))
}

// getLiveName returns the base name of logPath without a usual suffix. A log has one if only its rotated files were copied to the directory.
func getLiveName(logPath string) string {
	return append(listLiveNames(filepath.Base(logPath)), filepath.Base(logPath))[0]
}

// openLogFiles returns the files of the logs at logPaths that isSelected accepts. They include those that a follower keeps open under any name.
func (f *fileLoad) openLogFiles(logPaths []string, isSelected func(*logFile) bool) (files logFiles) {
	var followed []*followedFile
	if f.follower != nil {
		followed = f.follower.files
	}
	isSeen := map[string]bool{}
	maybeAddFile := func(opened *input, isBorrowed bool) (isAdded bool) {
		file := newLogFile(opened, f.hasRotatedName(opened.path) && opened.isAt(opened.path))
		if file == nil || isSeen[opened.id] {
			return false
		}
		isSeen[opened.id], file.isBorrowed, file.isLive = true, isBorrowed, !isBorrowed && opened.path == f.log.path
		for _, open := range followed {
			if open.file.id == opened.id && open.isSourceIntact() {
				file.verifiedLoad = open.stored
			}
		}
		if isAdded = isSelected(file); isAdded {
			files = append(files, file)
		}
		return isAdded
	}
	// The names come first, because a rotation may have changed them since the follower's last scan.
	for _, path := range f.listLogPaths(logPaths) {
		if opened, _, err := openRegularFile(path); err == nil && !maybeAddFile(opened, false) {
			opened.close()
		}
	}
	for _, open := range followed {
		maybeAddFile(open.file, true)
	}
	return files
}

// listLogPaths returns logPaths, and the paths of the files near them whose names are derived from theirs.
func (f *fileLoad) listLogPaths(logPaths []string) (paths []string) {
	for _, logPath := range slices.Compact(logPaths) {
		if logPath == "" || isDescriptorName(logPath) {
			continue
		}
		liveName := getLiveName(logPath)
		paths = append(paths, logPath, filepath.Join(filepath.Dir(logPath), liveName))
		for _, nearby := range selectFiles(listNearbyFiles(logPath), func(nearby nearbyFile) bool {
			return isDerivedName(nearby.info.Name(), liveName) || trimCompressionExtension(nearby.info.Name()) == liveName || f.hasRotatedName(nearby.path)
		}) {
			paths = append(paths, nearby.path)
		}
	}
	return paths
}
