package loader

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	// A rotated file is finished, so that its unterminated last line counts, once
	// no process is known to write it. It must be unchanged for reopenedIdleTime if the
	// writer is known to have moved on to the new file, and for abandonedIdleTime otherwise.
	reopenedIdleTime  = 2 * time.Second
	abandonedIdleTime = time.Minute
	// refusalRetryTime is how long a follower leaves a refused file alone, because each attempt reads all of it.
	refusalRetryTime = 15 * time.Second
)

// errOmitted means that a file was rotated before the follower's first start, and has no load.
var errOmitted = errors.New("it was rotated before this follower's first start; ingest it without --follow to load it")

type followedFile struct {
	fileLoad
	info os.FileInfo
	// isListed is set while the followed path, or a rotated name in its directory, names the file.
	isListed bool
	// isLive is set while the followed path names the file, and wasLive if it ever has.
	isLive, wasLive bool
	// isTracked is set once the mark has listed the file in the form in which it was rotated.
	isTracked bool
	// liveAt is the last time at which the file may have been live, and changedAt the last at which it was seen to change.
	liveAt, changedAt time.Time
	// loadedView and loadedVersion are those of the last attempt.
	loadedView    inputView
	loadedVersion fileVersion
	// isViewStored is set if the last attempt has succeeded, and has left no unterminated record.
	isViewStored bool
	// writer is the result of the last check.
	writer writerState
	// refusalCount is the number of consecutive attempts that were refused, the last at refusedAt.
	refusalCount int
	refusedAt    time.Time
	// isUndecodable is set if the last attempt met corrupt compression, or isShredded.
	isUndecodable, isShredded bool
	// hasReadableCopy is set once another file has had the first row of this undecodable one.
	hasReadableCopy bool
	lastNotice      string
}

// getRank orders first the files that were live earlier, then those that were rotated unseen, then the live one.
func (f *followedFile) getRank() int {
	switch {
	case f.isLive:
		return 2
	case f.wasLive:
		return 0
	}
	return 1
}

// hasPendingText reports whether the log's writer has left text in the file that is not stored, and that is not decided until the file is finished.
func (f *followedFile) hasPendingText() bool {
	return f.wasLive && !f.isViewStored && !f.loadedView.isFinal
}

// isSourceIntact reports whether the file is known to begin with the stored prefix of f.stored, without reading that again.
func (f *followedFile) isSourceIntact() bool {
	text, isText := f.source.(*textSource)
	return isText && f.file.isPlainText(f.loadedView) && text.isUnchanged()
}

// isOldBackup reports whether the file is a copy that no rotation has made, and is shorter than its load.
func (f *followedFile) isOldBackup() bool {
	return !f.wasLive && f.source == nil && f.stored.Offset > 0 && f.file.id != f.stored.FileID && !f.hasRotatedName(f.file.path) &&
		!f.file.declaresTextLength(f.loadedView, f.stored.Offset)
}

// isFinished reports whether nothing more will be appended to file.
func (f *follower) isFinished(file *followedFile) bool {
	hasWriterMoved, mayBeCopyOfLiveFile := false, false
	if live := f.findLiveFile(); live != nil {
		areIdentified, beginAlike := live.head.hasRow() && file.head.hasRow(), live.head.firstRow == file.head.firstRow
		hasWriterMoved = areIdentified && !file.isUndecodable && (!beginAlike || (file.stored.ID != "" && live.stored.ID != "" && file.stored.ID != live.stored.ID))
		mayBeCopyOfLiveFile = live.loadedVersion == fileVersion{} || (areIdentified && !hasWriterMoved)
	}
	now := f.getTime()
	idleTime := now.Sub(file.changedAt)
	isAbandoned := min(idleTime, now.Sub(file.liveAt)) >= abandonedIdleTime
	// A copy may end within a line that the live file completes.
	if file.isLive || (mayBeCopyOfLiveFile && file.hasPartialRecord) || (!isAbandoned && (!hasWriterMoved || idleTime < reopenedIdleTime)) {
		return false
	}
	file.writer = f.detectWriter(file.file.file)
	return file.writer == writerAbsent || (file.writer == writerUnknown && (isAbandoned || !file.hasPartialRecord))
}

// pollFile submits file if it has changed or has become finished.
func (f *follower) pollFile(ctx context.Context, file *followedFile) error {
	view, info, err := file.file.getView()
	if err != nil {
		return err
	}
	version := getFileVersion(info)
	if version != file.loadedVersion {
		file.changedAt = f.getTime()
	}
	isChanged := version != file.loadedVersion || view.size != file.loadedView.size
	isRetryDue := file.refusalCount == 1 || (file.refusalCount > 1 && f.getTime().Sub(file.refusedAt) >= refusalRetryTime)
	if (!isChanged && file.loadedView.isFinal) || (file.refusalCount > 1 && !isRetryDue && file.isLive && file.beginsWithFirstRow(view)) {
		return nil
	}
	if file.source != nil && slices.ContainsFunc(f.files, func(other *followedFile) bool {
		return other.stored.ID == file.stored.ID && other.stored.Offset > file.stored.Offset
	}) {
		file.source, isChanged = nil, true // A longer copy has advanced the load.
	}
	if view.isFinal = f.isFinished(file); !isChanged && !view.isFinal && !isRetryDue {
		return nil
	}
	if later, _, err := file.file.getView(); err != nil || later.size != view.size {
		view.isFinal = false // The writer has appended and closed the file since view was taken.
	}
	file.loadedView, file.loadedVersion, file.info = view, version, info
	submitErr := f.submitFile(ctx, file, view)
	file.isViewStored = submitErr == nil && !file.hasPartialRecord
	if err := f.handleLoadError(ctx, file, submitErr); err != nil {
		file.loadedView, file.loadedVersion = inputView{}, fileVersion{} // The next poll, if any, repeats the attempt.
		return err
	}
	return nil
}

func (f *followedFile) beginsWithFirstRow(view inputView) bool {
	return f.file.beginsWith(view, f.head.firstRow)
}

// submitFile applies rules 1 to 3 to file.
func (f *follower) submitFile(ctx context.Context, file *followedFile, view inputView) error {
	if err := f.checkNotShredded(file, view); err != nil {
		return err
	}
	if file.wasLive {
		if err := f.trackFile(ctx, file, view); err != nil {
			return err
		}
	} else if file.source == nil {
		file.isOmitted = f.precedesFirstStart(file, view)
	}
	if live := f.findLiveFile(); live != nil && live != file {
		live.lineageNewestTime = math.MaxInt64 // This file may add records to the lineage, or another loader may have.
	}
	storedCount := file.summary.StoredCount
	if err := file.catchUp(ctx, view); err != nil {
		// shred may have begun during the attempt. file.stored may now include pipelined chunks that were never committed.
		if shredErr := f.checkNotShredded(file, view); shredErr != nil {
			return shredErr
		}
		return err
	}
	if f.recordOffset(file.getConfirmedOffset()); file.summary.StoredCount > storedCount {
		f.lastCommit = file.getConfirmedOffset()
	}
	return nil
}

// handleLoadError returns nil if the follower can go on after the result err of an attempt on file.
func (f *follower) handleLoadError(ctx context.Context, file *followedFile, err error) error {
	isRefused := IsRefusal(err) || file.isExpiredRotation(err)
	if file.isUndecodable = isUndecodable(err); !isRefused || file.isOmitted {
		file.refusalCount = 0
	}
	switch {
	case errors.Is(err, errOmitted), file.isOmitted && (file.stored.Offset == 0 && IsRefusal(err) || file.isUndecodable || isBadInput(err)):
		file.notifyOnce("not loaded", errOmitted)
	case errors.Is(err, errRetracted):
		file.notifyOnce("not loaded", err)
	case errors.Is(err, errMayGrow):
	case isRefused:
		return f.handleRefusal(ctx, file, err)
	case logformat.IsProvisionalError(err) && !file.loadedView.isFinal:
		file.notifyOnce("waiting for more records", err)
	case file.isUndecodable:
		file.notifyOnce("skipped until it changes", err) // It may be an archive that is still being written.
		f.maybeAddCorruptFile(file)
	default:
		return err
	}
	return nil
}

// handleRefusal lists a gap from the second refusal on. The first may have met a rotation that was renaming the files that prove it.
func (f *follower) handleRefusal(ctx context.Context, file *followedFile, refusal error) error {
	if file.refusalCount, file.refusedAt = file.refusalCount+1, f.getTime(); file.refusalCount == 1 && !file.isOmitted {
		file.loadedView.isFinal = false
		return nil
	}
	listed, err := f.listSkippedFile(ctx, file.file, file.loadedView, file.head.fingerprint, f.log)
	if err != nil {
		return err
	}
	if listed.State != "" {
		file.notifyOnce("gap: skipped until it is loaded without --follow", refusal)
	}
	return f.recordGap(ctx, listed)
}

// notifyOnce reports err and its consequence, unless err was the file's last notice.
func (f *followedFile) notifyOnce(consequence string, err error) {
	if err.Error() != f.lastNotice {
		f.notify("%s: %s: %s", f.file.name, consequence, err)
		f.lastNotice = err.Error()
	}
}

// mayHaveUnlistedGap reports whether a file is not stored, and not yet known to be a gap either.
func (f *follower) mayHaveUnlistedGap() bool {
	return len(f.pendingGaps) > 0 || slices.ContainsFunc(f.files, func(file *followedFile) bool {
		return file.refusalCount == 1 || (file.isUndecodable && !file.isLive && !file.loadedView.isFinal && !file.isOmitted && !file.hasReadableCopy)
	})
}

// maybeAddCorruptFile makes a gap of an undecodable file that is finished, unless a rotation has deleted it.
func (f *follower) maybeAddCorruptFile(file *followedFile) {
	file.hasReadableCopy = slices.ContainsFunc(f.files, func(other *followedFile) bool {
		return !other.isUndecodable && other.head.hasRow() && file.file.beginsWith(file.loadedView, other.head.firstRow) &&
			!other.file.isCompressed(other.loadedView)
	}) || (file.hasReadableCopy && !file.file.isLinked())
	if file.loadedView.isFinal && !file.hasReadableCopy && (!file.isShredded || file.file.isLinked()) {
		f.addGap(f.newGapWithoutContent(file.file.name, file.file.id, file.loadedView.size),
			"%s is truncated or corrupt; ingest an intact copy without --follow; then run loads --accept", file.file.name)
	}
}

// checkNotShredded makes a rotated file undecodable once logrotate's shred has begun to overwrite it.
func (f *follower) checkNotShredded(file *followedFile, view inputView) error {
	wasShredded := file.isShredded
	if file.isShredded = !file.isLive && (wasShredded || file.file.hasShreddedContent(view)); !file.isShredded {
		return nil
	}
	if file.wasLive && !wasShredded {
		f.watcher.recordMissedFile() // The open descriptor no longer preserves the unread lines.
	}
	file.resetIdentity()
	return &decodeError{errors.New("it has been overwritten, as by shred")}
}

const (
	// minRandomByteValues is a number of distinct byte values that guardBytes of random data exceed, and no text does.
	minRandomByteValues = 240
	// shredPatternBytes is the length of the patterns that shred writes between its random passes. It inverts the high bit of some bytes.
	shredPatternBytes = 3
)

// hasShreddedContent reports whether the file's content begins with random bytes or a repeated pattern.
func (in *input) hasShreddedContent(view inputView) bool {
	head := make([]byte, guardBytes)
	start, _ := in.findContentStart(view) // A read error recurs when the content is read.
	if _, err := in.file.ReadAt(head, start); err != nil || view.size < start+guardBytes || !in.isPlainText(view) {
		return false
	}
	isPeriodic := slices.EqualFunc(head[shredPatternBytes:], head[:guardBytes-shredPatternBytes], func(a, b byte) bool { return a&0x7f == b&0x7f })
	return (isPeriodic && !bytes.ContainsAny(head, " \t\r\n")) || len(slices.Compact(slices.Sorted(slices.Values(head)))) > minRandomByteValues
}
