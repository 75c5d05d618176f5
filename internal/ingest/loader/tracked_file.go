package loader

import (
	"context"
	"errors"
	"slices"
)

// searchCount is the number of polls that search for a rotated file and its successors. One search can miss a file that is being renamed.
const searchCount = 2

// trackedFile is a file that has had the followed name. The follower's mark lists it before any of its lines is stored, and until it is finished
// and has a successor with a row. So a restart always learns where its predecessor stopped, and can tell if that file is gone.
type trackedFile struct {
	FileID string `json:"file_id,omitempty"`
	// FirstRow is zero while the file has no row. Only FileID identifies it then, and ModifiedTime shows whether it has changed.
	FirstRow    textPrefix `json:"first_row,omitzero"`
	Fingerprint string     `json:"fingerprint,omitempty"`
	// ModifiedTime, in Unix nanoseconds, is a lower bound of the modification times of the file and of all later ones.
	ModifiedTime int64 `json:"modified_time,omitempty"`
	// IsUnwatched is set if other files may have had the name after this one unseen, until a search has looked for them.
	IsUnwatched bool `json:"unwatched,omitempty"`
	// IsFinished is set once the file has been read to its end, or has been listed as a gap.
	IsFinished bool `json:"finished,omitempty"`
	// IsDeleted is set while the file has no name, and may have lines that the follower which has it open has not read.
	IsDeleted bool `json:"deleted,omitempty"`

	search rotationSearch
}

// rotationSearch is the result of the searches since the file was last live or unwatched.
type rotationSearch struct {
	count int
	// locatedName is the name under which the last successful search has found the file.
	locatedName string
	// missingNumbers has the result of findMissingNumber for each successful search.
	missingNumbers []int
	// wasOpen is set if the follower had the file open at the last review.
	wasOpen bool
}

func newTrackedFile(file *followedFile, h *head) *trackedFile {
	return &trackedFile{FileID: file.file.id, FirstRow: h.firstRow, Fingerprint: h.fingerprint, ModifiedTime: file.info.ModTime().UnixNano()}
}

func (t *trackedFile) hasRow() bool { return t.FirstRow.Length > 0 }

func (t *trackedFile) isSameAs(other *trackedFile) bool {
	return t.FirstRow == other.FirstRow && (t.hasRow() || t.FileID == other.FileID)
}

// matchesFile reports whether file is the tracked one, or a copy of it.
func (t *trackedFile) matchesFile(file *input, view inputView) bool {
	if t.hasRow() {
		return file.beginsWith(view, t.FirstRow)
	}
	return file.id == t.FileID
}

// isCurrent reports whether live is the tracked file, and shows that no other has had the name. A file
// without a row that has changed may have been filled, copied and truncated.
func (t *trackedFile) isCurrent(live *followedFile) bool {
	return live != nil && t.matchesFile(live.file, inputView{size: live.info.Size()}) && (t.hasRow() || live.info.ModTime().UnixNano() == t.ModifiedTime)
}

// trackFile adds a file that is or was live to the mark, before the pass that stores view.
func (f *follower) trackFile(ctx context.Context, file *followedFile, view inputView) error {
	// A finished file leaves the mark, and is live again once a link returns to it.
	isInMark := slices.ContainsFunc(f.mark.Files, newTrackedFile(file, &file.head).isSameAs)
	if file.isSourceIntact() && file.head.hasRow() && (isInMark || !file.isLive) {
		return nil // An earlier pass has tracked it.
	}
	parsed, err := f.readAnyHead(ctx, file.file, view)
	if errors.Is(err, errTableUnavailable) {
		return err
	}
	// The pass reports any other error.
	tracked := newTrackedFile(file, &parsed)
	if f.noteMissedFiles(); !slices.ContainsFunc(f.mark.Files, tracked.isSameAs) && (file.isLive || !file.isTracked) {
		f.mark.Files = append(f.mark.Files, tracked)
	}
	file.isTracked = tracked.hasRow() || !file.isLive
	return f.storeMark(ctx)
}

// noteMissedFiles makes the last tracked file responsible for any that the watcher has missed.
func (f *follower) noteMissedFiles() {
	if f.watcher.takeMissedFile() && len(f.mark.Files) > 0 {
		last := f.mark.Files[len(f.mark.Files)-1]
		last.IsUnwatched, last.search = true, rotationSearch{}
	}
}

// reviewTrackedFiles searches for the files that have been rotated, lists those that are gone, and removes the finished ones from the mark.
func (f *follower) reviewTrackedFiles(ctx context.Context) error {
	f.noteMissedFiles()
	f.reviewDeletedFiles()
	live := f.findLiveFile()
	for _, tracked := range f.mark.Files {
		if tracked.isCurrent(live) {
			tracked.IsUnwatched, tracked.IsFinished, tracked.search = false, false, rotationSearch{}
		} else if err := f.reviewRotatedFile(ctx, tracked, live); err != nil {
			return err
		}
	}
	if err := f.storeGaps(ctx); err != nil || f.mayHaveUnlistedGap() {
		return err
	}
	// An earlier file is evidence that the rotation has not deleted a later one, so it stays while any search is incomplete.
	if slices.ContainsFunc(f.mark.Files, func(tracked *trackedFile) bool { return tracked.IsUnwatched }) {
		return nil
	}
	var kept []*trackedFile
	for index, tracked := range f.mark.Files {
		hasSuccessor := slices.ContainsFunc(f.mark.Files[index+1:], func(later *trackedFile) bool { return later.hasRow() || !tracked.hasRow() })
		isSuperseded := hasSuccessor || slices.ContainsFunc(f.mark.Files, func(other *trackedFile) bool { return other.hasRow() && other.isCurrent(live) })
		if !tracked.IsFinished || tracked.search.count < searchCount || !isSuperseded {
			kept = append(kept, tracked)
		}
	}
	f.mark.Files = kept
	return nil
}

func (f *follower) reviewRotatedFile(ctx context.Context, tracked *trackedFile, live *followedFile) error {
	isStillLive := !tracked.hasRow() && live != nil && live.file.id == tracked.FileID
	if tracked.IsFinished && tracked.search.count >= searchCount && !isStillLive {
		return nil
	}
	files := slices.DeleteFunc(slices.Clone(f.files), func(file *followedFile) bool {
		return !tracked.matchesFile(file.file, inputView{size: file.info.Size()}) || file.isOldBackup()
	})
	if len(files) > 0 {
		tracked.IsFinished = !slices.ContainsFunc(files, func(file *followedFile) bool { return !file.loadedView.isFinal })
	} else if tracked.search.wasOpen && !tracked.IsFinished {
		tracked.search.count = 0 // The file has been overwritten, so only a copy can have its last lines.
	}
	if tracked.search.wasOpen = len(files) > 0; tracked.search.count < searchCount {
		if hasOpened, err := f.searchRotatedFiles(ctx, tracked); hasOpened || err != nil {
			return err
		}
		if tracked.search.count++; tracked.search.count < searchCount {
			return nil
		}
		if err := f.listGapsAfter(ctx, tracked, len(files) == 0 && !tracked.IsFinished); err != nil {
			tracked.search.count--
			return err
		}
		tracked.IsUnwatched, tracked.IsFinished = false, tracked.IsFinished || len(files) == 0
	}
	if isStillLive {
		if tracked.IsFinished = live.head.hasRow(); !tracked.IsFinished {
			tracked.ModifiedTime = live.info.ModTime().UnixNano()
		}
	}
	return nil
}
