package loader

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// A writer may append to a file long after its rotation, as a web server does at the end of a long download. Of the files that
	// a scan does not list, the keptFileCount newest stay open: while they have a name, or for deletedIdleTime if a writer may exist.
	keptFileCount   = 2
	deletedIdleTime = time.Hour
	// maxDeniedScanCount tolerates the time in which a rotation has created a file and not yet set its owner.
	maxDeniedScanCount = 600
)

// scanDirectory opens the files that are new, and updates the names of the others. It lists subdirectories only if f.needsSearch is set.
func (f *follower) scanDirectory() error {
	if err := f.addWatchedFiles(); err != nil {
		return err
	}
	f.updateLogPath()
	names, err := listFileNames(filepath.Dir(f.log.path))
	if err != nil && (f.pollCount == 1 || !errors.Is(err, fs.ErrNotExist)) { // A rotation may replace the directory.
		return err
	}
	for _, file := range f.files {
		if file.info, err = file.file.file.Stat(); err != nil {
			return err
		}
		if file.isLive {
			file.liveAt, file.file.path = f.getTime(), ""
		}
		file.isLive, file.isListed = false, false
	}
	deniedScanCount := 0
	for _, name := range append(f.names.selectRotated(names), f.names.liveName) {
		file, err := f.findFile(name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, fs.ErrPermission) && f.pollCount > 1 && f.deniedScanCount < maxDeniedScanCount:
			deniedScanCount = f.deniedScanCount + 1
		case err != nil:
			return err
		default:
			if file.isListed, file.isLive = true, name == f.names.liveName; file.isLive {
				file.wasLive, file.liveAt = true, f.getTime()
				if file.loadedView.isFinal { // A link has returned to it, so the mark must list it again.
					file.loadedVersion = fileVersion{}
				}
			}
		}
	}
	if f.deniedScanCount = deniedScanCount; f.needsSearch {
		_, err := f.openRotatedFiles(listNearbyFiles(f.log.path))
		f.needsSearch = err != nil
		return err
	}
	return nil
}

func (f *follower) addWatchedFiles() (err error) {
	for _, opened := range f.watcher.takeFiles() {
		opened.name, opened.path = f.path, "" // The scan tells whether it still has the name.
		if file, addErr := f.addFile(opened); addErr == nil {
			file.wasLive, file.liveAt = true, f.getTime()
		} else {
			err = addErr
		}
	}
	return err
}

// openRotatedFiles opens those of nearby that belong to the log and have not been submitted as they are. It reports whether there were any.
func (f *follower) openRotatedFiles(nearby []nearbyFile) (hasOpened bool, err error) {
	infoByName := map[string]os.FileInfo{}
	var names []string
	for _, file := range nearby {
		names, infoByName[file.name] = append(names, file.name), file.info
	}
	for _, name := range f.names.selectRotated(names) {
		if info := infoByName[name]; !f.isReleased[getFileVersion(info)] && f.findOpenFile(info) == nil {
			if _, err := f.findFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return hasOpened, err
			}
			hasOpened = true
		}
	}
	return hasOpened, nil
}

// findOpenFile compares inodes, which cannot be reused while the follower keeps them open. It returns nil if there is no such file.
func (f *follower) findOpenFile(info os.FileInfo) *followedFile {
	for _, file := range f.files {
		if os.SameFile(file.info, info) {
			return file
		}
	}
	return nil
}

// findLiveFile returns nil if the followed path names no file.
func (f *follower) findLiveFile() *followedFile {
	for _, file := range f.files {
		if file.isLive {
			return file
		}
	}
	return nil
}

// findFile opens the file with name, which is relative to the log's directory, unless it is open.
func (f *follower) findFile(name string) (*followedFile, error) {
	path := filepath.Join(filepath.Dir(f.log.path), name)
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	file := f.findOpenFile(info)
	if file == nil {
		opened, _, err := openRegularFile(path)
		if err != nil {
			return nil, err
		}
		if file, err = f.addFile(opened); err != nil {
			return nil, err
		}
	}
	if !file.isLive { // The target of a symbolic link may have a rotated name too.
		file.file.name, file.file.path = filepath.Join(filepath.Dir(f.path), name), path
	}
	if path == f.log.path {
		file.file.name = f.path // The loads of release 0.1.0 are found by this exact name.
	}
	return file, nil
}

// addFile closes opened unless it adds it to f.files.
func (f *follower) addFile(opened *input) (*followedFile, error) {
	info, err := opened.file.Stat()
	if err != nil {
		opened.close()
		return nil, err
	}
	if file := f.findOpenFile(info); file != nil {
		opened.close()
		return file, nil
	}
	file := &followedFile{fileLoad: f.newFileLoad(opened), info: info, changedAt: f.getTime()}
	file.isFollowed, file.follower, file.log = true, f, f.log
	f.files = append(f.files, file)
	return file, nil
}

// releaseFiles closes the finished files that a scan does not list and that are not expected to get late lines.
func (f *follower) releaseFiles() {
	newestFirst := slices.Clone(f.files)
	slices.SortStableFunc(newestFirst, func(a, b *followedFile) int { return b.info.ModTime().Compare(a.info.ModTime()) })
	keptCount := 0
	for _, file := range newestFirst {
		idleTime := f.getTime().Sub(file.changedAt)
		switch {
		case file.isListed || !file.loadedView.isFinal || idleTime < reopenedIdleTime:
		case keptCount < keptFileCount && file.file.isAppendable(file.loadedView) &&
			(file.file.isLinked() || (idleTime < deletedIdleTime && file.writer == writerUnknown)):
			keptCount++
		default:
			if file.file.isLinked() {
				f.isReleased[file.loadedVersion] = true
			}
			file.file.close()
			f.files = slices.DeleteFunc(f.files, func(other *followedFile) bool { return other == file })
		}
	}
}
