package loader

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

type followedFile struct {
	fileLoad
	info os.FileInfo
	// isListed is set while the followed path or any rotated name names the file.
	isListed bool
	// wasLive is set if isLive has ever been. Such a file is never history.
	wasLive bool
	// wasLiveBeforeStart is set if the position of an earlier follower has the file's inode, or may be too old to have it.
	wasLiveBeforeStart bool
	// isVerified is set if, since the file's last change, an attempt or a longer file has shown that it agrees with its load.
	isVerified bool
	// shortErr is nil unless it is the result of the last attempt.
	shortErr *shortFileError
	// description is nil for a file that was live, and for one without a readable record yet.
	description *rotatedFile
	// describedContent is set with description.
	describedContent *guardedFile
	// discardedDescription is the last one that maybeDiscardDescription has removed, or nil.
	discardedDescription *rotatedFile
	// historySize is the size of a file of the history at the last poll, and checkedHistorySize that at the last comparison with its load.
	historySize, checkedHistorySize int64
	// isShredded is set once an attempt on the rotated file has met hasShreddedContent.
	isShredded bool
	// loadedView and loadedTime are the view and the modification time of the last attempt.
	loadedView inputView
	loadedTime time.Time
	changedAt  time.Time
	lastNotice string
	// liveAt is the last time at which the file may have been live. minModifiedTime is its modification time when it first was.
	liveAt, minModifiedTime time.Time
	// writer is the result of the last check.
	writer writerState
	// isUndecodable is set if the last attempt met corrupt compression. refusedAt is its time if it met errDifferent or errRetractedPrefix.
	isUndecodable bool
	refusedAt     time.Time
	// refusedView is the loadedView at refusedAt.
	refusedView inputView
	// isUnreadableHistory is set for a file without a readable record that precedes the follower's work.
	isUnreadableHistory bool
	// hasReadableCopy is set once another file has had the load of this undecodable one.
	hasReadableCopy bool
	// sharedLoadID is the last load whose other followed path maybeAddSharedLoadGap has checked.
	sharedLoadID string
}

func (f *followedFile) noteLiveName() {
	if !f.wasLive {
		f.minModifiedTime = f.file.firstModifiedTime
	}
	f.wasLive, f.liveAt, f.description = true, time.Now(), nil
}

// hasRow reports whether the file had more than a header and a banner at the last attempt. Nothing else identifies its load.
func (f *followedFile) hasRow() bool { return f.fingerprint != "" && !f.head.banner.isWholeFile }

// isDisplaced reports whether the file has a name, but not a usual one.
func (f *followedFile) isDisplaced() bool {
	return !f.isListed && f.info.Sys().(*syscall.Stat_t).Nlink > 0
}

// isFinished reports whether nothing more will be appended to file.
func (f *follower) isFinished(file *followedFile) bool {
	hasWriterMoved, mayBeCopyOfLiveFile := false, false
	if live := f.findLiveFile(); live != nil {
		areIdentified := live.stored.ID != "" && file.stored.ID != ""
		hasWriterMoved = areIdentified && live.stored.ID != file.stored.ID && !file.isUndecodable
		mayBeCopyOfLiveFile = live.loadedTime.IsZero() || (areIdentified && live.stored.ID == file.stored.ID)
	}
	idleTime := time.Since(file.changedAt)
	isAbandoned := min(idleTime, time.Since(file.liveAt)) >= abandonedIdleTime
	// A copy may end within a line that the live file completes.
	if file.isLive || (mayBeCopyOfLiveFile && file.hasPartialRecord) || (!isAbandoned && (!hasWriterMoved || idleTime < reopenedIdleTime)) {
		return false
	}
	file.writer = f.detectWriter(file.file.file)
	return file.writer == writerAbsent || (file.writer == writerUnknown && (isAbandoned || !file.hasPartialRecord))
}

func (f *follower) pollFile(ctx context.Context, file *followedFile) error {
	view, info, err := file.file.getView()
	if err != nil {
		return err
	}
	if !file.wasLive && file.description == nil {
		// Only what describeRotatedFiles has seen is known not to be history.
		view.size, info = file.info.Size(), file.info
	}
	if err := f.maybeSkipEditedHistory(ctx, file); err != nil {
		return err
	}
	if file.description != nil && f.history[file.description.distinctiveHash] {
		file.loadedView.isFinal = true
		return f.maybeAddGrownHistory(ctx, file, view)
	}
	if f.isCopyOfRefusedFile(file, view) {
		return nil
	}
	isChanged := view.size != file.loadedView.size || !info.ModTime().Equal(file.loadedTime)
	if isChanged {
		file.changedAt, file.isVerified = time.Now(), false
	}
	// Each attempt on a refused file reads all of it.
	if (!isChanged && file.loadedView.isFinal) || (time.Since(file.refusedAt) < refusalRetryTime && view.size >= file.loadedView.size) {
		return nil
	}
	if file.source != nil && slices.ContainsFunc(f.files, func(other *followedFile) bool {
		return other.stored.ID == file.stored.ID && other.stored.Offset > file.stored.Offset
	}) {
		file.source, isChanged = nil, true // A longer copy has advanced the load.
	}
	if view.isFinal = f.isFinished(file); !isChanged && !view.isFinal {
		return nil
	}
	if later, _, err := file.file.getView(); err != nil || later.size != view.size {
		view.isFinal = false // The writer has appended and closed the file since view was taken.
	}
	file.loadedView, file.loadedTime = view, info.ModTime()
	storedCount := file.summary.StoredCount
	err = f.catchUpUnlessShredded(ctx, file, view)
	// After an error, file.stored may include pipelined chunks that were never committed.
	if err == nil && file.summary.StoredCount > storedCount {
		f.recordOffset(file.getConfirmedOffset(), ownCommit)
	} else if err == nil && file.hasRow() {
		f.recordOffset(file.getConfirmedOffset(), observedCommit)
	}
	if err == nil && file.isLive && file.hasRow() {
		f.maybeAddSharedLoadGap(ctx, file)
	}
	file.isVerified = file.isVerified || err == nil
	file.shortErr, _ = errors.AsType[*shortFileError](err)
	f.verifyShortFiles(file)
	f.updateTailStates(file)
	return f.handleLoadError(file, err)
}

// refusalRetryTime is how long a follower leaves a file alone that it has refused as an edited copy.
const refusalRetryTime = 15 * time.Second

// handleLoadError returns nil if the follower can go on after the result err of an attempt on file.
func (f *follower) handleLoadError(file *followedFile, err error) error {
	_, file.isUndecodable = errors.AsType[*decodeError](err)
	switch {
	case errors.Is(err, errRetracted):
		file.notifyOnce("not loaded", err)
	case errors.Is(err, errDifferent), errors.Is(err, errRetractedPrefix):
		if err.Error() != file.lastNotice {
			f.addGap(file.newGap(), "%s is skipped until it is loaded without --follow: %s", file.file.name, err)
		} else if file.loadedView != file.refusedView {
			f.queueGap(file.newGap()) // The listed gap lacks the new records, and a copy without them may have removed it.
		}
		file.refusedAt, file.refusedView, file.lastNotice = time.Now(), file.loadedView, err.Error()
	case !file.isUndecodable && isBadInput(err) && f.isUnparsableHistory(file):
		f.unparsableHistoryTimes[file.loadedTime.Unix()] = true
		file.notifyOnce("not loaded, because it was rotated before this follower's first start", err)
	case logformat.IsProvisionalError(err) && !file.loadedView.isFinal:
		file.notifyOnce("waiting for more records", err)
	case errors.Is(err, errUnverifiable) && file.loadedView.isFinal && (!file.isKnownCopy || f.mayHaveLostTail(file)):
		f.addGap(gap{fingerprint: file.fingerprint, path: file.file.name, sample: f.sampleRecords(file.head.validRecords, file.head.isJSON())},
			"%s is skipped until it is loaded without --follow: %s", file.file.name, err)
	case file.isUndecodable, errors.Is(err, errUnverifiable):
		// The file is a copy or an archive that may still be in progress. It is tried again when it changes.
		if file.loadedView.isFinal || file.isUndecodable {
			file.notifyOnce("skipped until it changes", err)
		}
		if file.isUndecodable {
			f.maybeAddCorruptFile(file)
		}
	case err != nil:
		file.loadedTime = time.Time{} // The next poll, if any, repeats the attempt.
		return err
	}
	return nil
}

// notifyOnce reports err and its consequence, unless err was the file's last notice.
func (f *followedFile) notifyOnce(consequence string, err error) {
	if err.Error() != f.lastNotice {
		f.notify("%s: %s: %s", f.file.name, consequence, err)
		f.lastNotice = err.Error()
	}
}

// mayHaveUnlistedGap reports whether an undecodable file is not yet known to be finished.
// Until then the catalog must keep what tells a restart that the file is not history.
func (f *follower) mayHaveUnlistedGap() bool {
	return slices.ContainsFunc(f.files, func(file *followedFile) bool {
		return file.isUndecodable && !file.isLive && !file.loadedView.isFinal && !file.isUnreadableHistory && !file.hasReadableCopy
	})
}

// maybeAddCorruptFile makes a gap of an undecodable file that is finished.
func (f *follower) maybeAddCorruptFile(file *followedFile) {
	file.hasReadableCopy = file.hasReadableCopy || (file.fingerprint != "" && slices.ContainsFunc(f.files, func(other *followedFile) bool {
		return !other.isUndecodable && other.fingerprint == file.fingerprint && other.head.distinctiveHash == file.head.distinctiveHash
	}))
	if file.loadedView.isFinal && !file.isUnreadableHistory && !file.hasReadableCopy && !file.isShreddedAndDeleted() {
		f.addGap(f.newGapWithoutFingerprint(file.file.name, getInode(file.info), file.info.ModTime().Unix()),
			"%s is truncated or corrupt; ingest an intact copy without --follow; then run loads --accept", file.file.name)
	}
}
