package loader

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// Only the follower's descriptor reaches a deleted file, as after a rotation that compresses it while the server still writes it.
// The mark records such a file while it may have unread lines, so that a successor lists a gap even after a kill.

// stopTimeout is how long a stopped follower tries to list the gaps of its deleted files.
const stopTimeout = 5 * time.Second

// findDeletedFile returns nil unless the follower has the file of tracked open, and that file has no name.
func (f *follower) findDeletedFile(tracked *trackedFile) *followedFile {
	index := slices.IndexFunc(f.files, func(file *followedFile) bool {
		if file.file.isLinked() {
			return false
		}
		return file.file.id == tracked.FileID || (file.file.isAppendable(file.loadedView) && tracked.matchesFile(file.file, file.loadedView))
	})
	if index < 0 {
		return nil
	}
	return f.files[index]
}

// mayHaveUnreadLines reports whether the deleted file has bytes after its last attempt, or may get some.
func (f *follower) mayHaveUnreadLines(file *followedFile) bool {
	// The size is read last, because a writer may append and close the file at any time.
	mayHaveWriter := !file.loadedView.isFinal && f.detectWriter(file.file.file) != writerAbsent
	view, _, err := file.file.getView()
	return mayHaveWriter || err != nil || view.size > file.loadedView.size
}

// reviewDeletedFiles updates trackedFile.IsDeleted, and adds a gap for each file that only another follower could read.
func (f *follower) reviewDeletedFiles() {
	for _, tracked := range f.mark.Files {
		if file := f.findDeletedFile(tracked); file != nil {
			tracked.IsDeleted = f.mayHaveUnreadLines(file)
		} else if tracked.IsDeleted {
			f.addDeletedFileGap(tracked)
		}
	}
}

func (f *follower) addDeletedFileGap(tracked *trackedFile) {
	f.addGap(f.newGapWithoutContent(f.path, tracked.FirstRow, tracked.FileID, "deleted"), "a follower has ended while a deleted file of the log "+
		"was unfinished, so lines that no archive has may be lost; rotate with delaycompress, and run loads --accept")
}

// listDeletedFiles is the last step of a follower, whose context may have ended.
func (f *follower) listDeletedFiles(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	f.reviewDeletedFiles()
	for _, tracked := range f.mark.Files {
		if tracked.IsDeleted {
			f.addDeletedFileGap(tracked)
		}
	}
	if err := f.storeGaps(ctx); err != nil {
		// The cause is not wrapped, because a canceled context means a clean stop.
		return fmt.Errorf("%s: stopped before a gap was listed in the catalog: %s", f.path, err.Error())
	}
	return nil
}
