package loader

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	// A writer may append to a file long after its rotation, as a web server does at the end of a long download. Of the files
	// without a usual name, the keptFileCount newest stay open: while they have a name, or for deletedIdleTime if a writer may exist.
	keptFileCount   = 2
	deletedIdleTime = time.Hour
	// maxDeniedScanCount tolerates the time in which a rotation has created a file and not yet set its owner.
	maxDeniedScanCount = 600
)

// scanDirectory opens the files that are new, and updates the names of the others.
func (f *follower) scanDirectory(ctx context.Context) error {
	if err := f.addWatchedFiles(); err != nil {
		return err
	}
	paths, err := listRotatedFiles(f.path)
	if err != nil && (f.pollCount == 1 || !errors.Is(err, fs.ErrNotExist)) { // A rotation may replace the directory.
		return err
	}
	for _, file := range f.files {
		if file.info, err = file.file.file.Stat(); err != nil {
			return err
		}
		if file.isLive {
			file.liveAt = time.Now()
		}
		file.isLive, file.isListed = false, false
	}
	deniedScanCount := 0
	for _, path := range append(paths, f.path) {
		file, err := f.findFile(ctx, path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, fs.ErrPermission) && f.pollCount > 1 && f.deniedScanCount < maxDeniedScanCount:
			deniedScanCount = f.deniedScanCount + 1
		case err != nil:
			return err
		default:
			if file.file.name, file.isListed, file.isLive = path, true, path == f.path; file.isLive {
				file.noteLiveName()
			}
		}
	}
	f.deniedScanCount = deniedScanCount
	return nil
}

func (f *follower) addWatchedFiles() (err error) {
	for _, opened := range f.watcher.takeFiles() {
		if file, addErr := f.addFile(opened); addErr == nil {
			file.noteLiveName()
		} else {
			err = addErr
		}
	}
	return err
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

// findFile opens path unless its file is open.
func (f *follower) findFile(ctx context.Context, path string) (*followedFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if file := f.findOpenFile(info); file != nil {
		return file, nil
	}
	opened, err := openInput(ctx, path)
	if err != nil {
		return nil, err
	}
	return f.addFile(opened)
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
	file := &followedFile{fileLoad: f.newFileLoad(opened), info: info, changedAt: time.Now()}
	file.isFollowed, file.followTag, file.isFileGone, file.isVerifiedByOpenFile = true, f.tag, f.isFileGone, f.isVerifiedByOpenFile
	file.checkConfirmedOffsets, file.findConcatenation = f.checkConfirmedOffsets, f.findConcatenation
	file.countedRangesByLoad, file.followedPath, file.findFileOfLoad = f.countedRangesByLoad, f.path, f.findFileOfLoad
	file.findRotationEvidence = f.findRotationEvidence
	f.files = append(f.files, file)
	return file, nil
}

// releaseFiles closes the finished files that have no usual name and are not expected to get late lines.
func (f *follower) releaseFiles() {
	newestFirst := slices.Clone(f.files)
	slices.SortStableFunc(newestFirst, func(a, b *followedFile) int { return b.info.ModTime().Compare(a.info.ModTime()) })
	keptCount := 0
	for _, file := range newestFirst {
		idleTime := time.Since(file.changedAt)
		switch {
		case file.isListed || !file.loadedView.isFinal || idleTime < reopenedIdleTime:
		case file.isDisplaced() && len(f.openLoads) > 1: // The search that precedes the closing of a load would open it again.
		case keptCount < keptFileCount && file.file.isAppendable(file.loadedView) &&
			(file.isDisplaced() || (idleTime < deletedIdleTime && file.writer == writerUnknown)):
			keptCount++
		default:
			file.file.close()
			f.files = slices.DeleteFunc(f.files, func(other *followedFile) bool { return other == file })
		}
	}
}
