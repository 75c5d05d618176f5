package loader

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
)

// minRandomByteValues is a number of distinct byte values that guardBytes of random data exceed, and no text does.
const minRandomByteValues = 240

// shredPatternBytes is the length of the patterns that shred writes between its random passes. It inverts the high bit of some bytes.
const shredPatternBytes = 3

// hasShreddedContent reports whether the file's content begins with random bytes or a repeated pattern, as after logrotate's shred.
func (in *input) hasShreddedContent(view inputView) bool {
	head := make([]byte, guardBytes)
	start, _ := in.findContentStart(view) // A read error recurs when the content is read.
	if _, err := in.file.ReadAt(head, start); err != nil || view.size < start+guardBytes || !in.isPlainText(view) {
		return false
	}
	isPeriodic := slices.EqualFunc(head[shredPatternBytes:], head[:guardBytes-shredPatternBytes], func(a, b byte) bool { return a&0x7f == b&0x7f })
	return (isPeriodic && !bytes.ContainsAny(head, " \t\r\n")) || len(slices.Compact(slices.Sorted(slices.Values(head)))) > minRandomByteValues
}

// catchUpUnlessShredded is catchUp, except that a rotated file that has been shredded is undecodable.
func (f *follower) catchUpUnlessShredded(ctx context.Context, file *followedFile, view inputView) error {
	wasShredded, load := file.isShredded, f.openLoads[file.stored.ID]
	if file.isShredded = !file.isLive && (wasShredded || file.file.hasShreddedContent(view)); !file.isShredded {
		err := file.catchUp(ctx, view)
		// shred may have begun during the attempt.
		if file.isShredded = err != nil && !file.isLive && file.file.hasShreddedContent(view); !file.isShredded {
			return err
		}
	}
	if file.wasLive && !wasShredded && (load == nil || !f.isArchivedWithoutUnreadLines(ctx, load)) {
		f.watcher.recordMissedFile() // The open descriptor no longer preserves the unread lines.
	}
	file.source = nil
	file.resetIdentity()
	return &decodeError{errors.New("it has been overwritten, as by shred")}
}

// isArchivedWithoutUnreadLines reports whether the log's newest unreadable archive has the modification time and the length of load.
func (f *follower) isArchivedWithoutUnreadLines(ctx context.Context, load *openLoad) bool {
	for _, nearby := range f.listNearbyFilesOf(load) {
		if hasUnreadableExtension(nearby.name) && newOwnNameMatcher(filepath.Base(f.path))(nearby.info.Name()) {
			return nearby.info.ModTime().Equal(load.modifiedTime) && load.hasLengthOfArchive(ctx, nearby)
		}
	}
	return false
}

// hasLengthOfArchive measures each version of an archive once, because that may decode all of it.
func (l *openLoad) hasLengthOfArchive(ctx context.Context, nearby nearbyFile) bool {
	if version := getFileVersion(nearby.info); l.measuredArchive != version {
		archive, err := openInput(ctx, nearby.path)
		if err != nil {
			return false
		}
		defer archive.close()
		length, ok := archive.measureArchive(ctx, inputView{size: nearby.info.Size()})
		l.measuredArchive, l.isArchiveIntact, l.archiveLength = version, ok, length
	}
	return l.isArchiveIntact && l.archiveLength == l.offset
}

// isShreddedAndDeleted reports whether the file's content is unreadable only because a rotation has deleted it.
func (f *followedFile) isShreddedAndDeleted() bool {
	return f.isShredded && f.info.Sys().(*syscall.Stat_t).Nlink == 0
}

// maybeDiscardDescription makes a file of the history a new one if it has been overwritten in place, as by cp.
func (f *follower) maybeDiscardDescription(file *followedFile) {
	if file.description != nil && f.history[file.description.distinctiveHash] && !file.describedContent.isUnchanged() {
		file.discardedDescription, file.description, file.loadedView = file.description, nil, inputView{}
	}
}

// setDescription keeps an overwritten file in the history unless its records are known to be later, because it may have been edited.
// It is also a gap, unless it has a load or the earlier times. The search for the file of an open load overrules that.
func (f *follower) setDescription(file *followedFile, description *rotatedFile) {
	switch file.description = description; {
	case file.discardedDescription == nil || description.minTime > file.discardedDescription.maxTime || f.history[description.distinctiveHash]:
	case description.hasTimeRangeOf(file.discardedDescription),
		description.hasLoad && description.minTime != 0 && !description.mayContinueAfter(file.discardedDescription):
		f.history[description.distinctiveHash] = true
	case !description.hasLoad:
		f.skipPossibleEdit(file)
	}
}

// hasTimeRangeOf is false for a range of one instant, which consecutive files of a log may share.
func (r rotatedFile) hasTimeRangeOf(other *rotatedFile) bool {
	return r.minTime < r.maxTime && r.minTime == other.minTime && r.maxTime == other.maxTime && r.rowCount == other.rowCount
}

// mayContinueAfter reports whether r begins at the last time of earlier, or has a later record than all of a short earlier file.
func (r rotatedFile) mayContinueAfter(earlier *rotatedFile) bool {
	if r.minTime == earlier.maxTime && r.minTime > earlier.minTime {
		return true
	}
	return r.maxTime > earlier.maxTime && earlier.rowCount < anchorRecordCount
}

// skipPossibleEdit adds a described file to the history, and lists it as a gap.
func (f *follower) skipPossibleEdit(file *followedFile) {
	f.history[file.description.distinctiveHash] = true
	f.addGap(gap{fingerprint: file.description.fingerprint, path: file.file.name, sample: file.description.sample},
		"%s may be an edited version of an earlier file, and is not loaded; if so, run loads --accept; otherwise ingest it without --follow", file.file.name)
}
