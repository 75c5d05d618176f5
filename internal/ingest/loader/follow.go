package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

const pollInterval = time.Second

// follower applies rule 4, completeness, to one log.
//
// It does not track what a rotation did. It keeps every file of the log open, and submits each to the other rules whenever it
// changes. Those make a renamed file, a copy and an archive continue one load, so the follower only has to find the files.
type follower struct {
	*Loader
	// path is as the user has given it.
	path    string
	log     logIdentity
	watcher *watcher
	files   []*followedFile
	// heartbeat is nil until resume has succeeded.
	heartbeat *Heartbeat
	// names tells which files belong to the log. It is derived from mark.
	names rotationNames
	// mark is the follower's position. storedMark is the catalog's as of its last reply, and ownMark the last that this follower has stored.
	mark                positionMark
	storedMark, ownMark string
	// rotatedTime is the latest modification time, in Unix nanoseconds, among the rotated files at the start of the process.
	rotatedTime int64
	// requestedHashes identify the files of Config.RotatedPaths like startMark.OmittedHashes.
	requestedHashes []string
	// needsSearch is set if the subdirectories may have files that have not been submitted.
	needsSearch bool
	// isReleased has the files that were submitted and closed.
	isReleased map[fileVersion]bool
	// doubtfulFiles may belong to the log, and are not loaded.
	doubtfulFiles []nearbyFile
	// recentTexts are those of the last two loads of the live file.
	recentTexts []*recentText
	// lineCache has the lines of the loads that the live file has been compared with.
	lineCache overlap.LineCache
	// pendingGaps are not in the catalog yet. isGapReported has a key for each gap that addGap has seen.
	pendingGaps   []gap
	isGapReported map[string]bool
	// knownOffsets has an entry for each load and gap of the log that the follower has seen, in the order of their last updates.
	knownOffsets []confirmedOffset
	lastCommit   confirmedOffset
	// rollback is nil unless lost commits are being stored again.
	rollback *rollback
	// countedRangesByLoad has the lines that the Loader's totals include.
	countedRangesByLoad map[countedLoad]*countedRanges
	// pollCount includes the current poll. deniedScanCount is the number of consecutive scans that could not open a file.
	pollCount, deniedScanCount int
	// isOmissionReviewed is set if the last reviewOmission has read the table.
	isOmissionReviewed bool
	// hasReportedTruncation is set after the first notice about copytruncate.
	hasReportedTruncation bool
}

// Follow stores the records of path as they are written, through rotation,
// until ctx ends or an error occurs. For a pipe, it returns nil at its end.
func (l *Loader) Follow(ctx context.Context, path string) error {
	info, err := os.Stat(path)
	if path == StandardInput || (err == nil && !info.Mode().IsRegular()) {
		return l.followPipe(ctx, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		l.notify("%s: waiting for the file to be created", path)
	}
	f, err := l.newFollower(path)
	if err != nil {
		return err
	}
	defer f.close()
	defer f.watcher.start(ctx)()
	err = f.pollUntilError(ctx)
	if ctx.Err() != nil && f.log.start == nil {
		// The cause is not wrapped, because a canceled context means a clean stop.
		return fmt.Errorf("%s: stopped before the cluster had answered (%s); if this was the first start and the log is rotated "+
			"before the next, ingest the rotated files without --follow", path, err.Error())
	}
	if listErr := f.listDeletedFiles(ctx); listErr != nil && ctx.Err() != nil {
		return listErr
	} else if listErr != nil {
		return errors.Join(err, listErr)
	}
	return err
}

// newFollower makes no call of the cluster, which may not answer until the log has been rotated.
func (l *Loader) newFollower(path string) (*follower, error) {
	log, err := l.newLogIdentity(path)
	if err != nil {
		return nil, err
	}
	f := &follower{
		Loader: l, path: path, log: log, watcher: newWatcher(log.givenPath, l.getTime), names: newRotationNames(filepath.Base(path), nil), needsSearch: true,
		isReleased: map[fileVersion]bool{}, isGapReported: map[string]bool{}, countedRangesByLoad: map[countedLoad]*countedRanges{},
	}
	for _, nearby := range selectFiles(listNearbyFiles(log.path), f.hasDerivedName) {
		f.rotatedTime = max(f.rotatedTime, nearby.info.ModTime().UnixNano())
	}
	for _, requested := range l.config.RotatedPaths {
		checkFile(requested, func(file *input, view inputView) bool {
			f.requestedHashes = append(f.requestedHashes, file.hashHeadText(view))
			return true
		})
	}
	return f, nil
}

func (f *follower) close() {
	f.lineCache.Clear()
	for _, file := range f.watcher.takeFiles() {
		file.close()
	}
	for _, file := range f.files {
		file.file.close()
	}
}

func (f *follower) pollUntilError(ctx context.Context) error {
	for hasFailed := false; ; {
		err := f.poll(ctx)
		switch {
		case err == nil:
		case !isRestoreConflict(err) && !isQueryOutage(err) && (f.pollCount == 1 || !isNotFound(err)): // A restore also removes the table.
			return err
		case !hasFailed:
			f.notify("%s; retrying", err)
		}
		hasFailed = err != nil
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// isQueryOutage reports whether a comparison with stored records has failed because their workers have not answered. The client does not retry that.
func isQueryOutage(err error) bool {
	code := errcode.Code(client.GetErrorCode(err))
	return code == errcode.ShardUnavailable || code == errcode.Timeout
}

func (f *follower) poll(ctx context.Context) error {
	f.pollCount++
	if f.log.start == nil {
		if err := f.resume(ctx); err != nil {
			return err
		}
	}
	if err := f.heartbeat.ReportStart(ctx); err != nil {
		return err
	}
	if err := f.scanDirectory(); err != nil {
		return err
	}
	previousCommit := f.lastCommit
	err := f.pollFiles(ctx)
	if err == nil && f.pollCount%rollbackCheckPolls == 0 {
		// The catalog refuses reads during a restore, and the log's first record may not have created the table yet.
		if err = f.checkCatalog(ctx); !errors.Is(err, errRolledBack) {
			err = ctx.Err()
		}
	}
	if errors.Is(err, errRolledBack) {
		return f.beginRollback(ctx)
	} else if err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{f.reviewTrackedFiles, f.reviewDoubtfulFiles, f.reviewOmission, f.storeGaps, f.finishRollback, f.storeMark} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	f.releaseFiles()
	isBlocked := f.lastCommit == previousCommit && slices.ContainsFunc(f.files, (*followedFile).hasPendingText)
	if f.findLiveFile() == nil || f.deniedScanCount > 0 || isBlocked { // The poll has not shown that the log is idle.
		return nil
	}
	return f.heartbeat.ReportPoll(ctx)
}

// pollFiles submits the oldest file first, so that the stored records have no hole while the follower catches up.
func (f *follower) pollFiles(ctx context.Context) error {
	slices.SortStableFunc(f.files, func(a, b *followedFile) int {
		return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), a.info.ModTime().Compare(b.info.ModTime()))
	})
	for _, file := range f.files {
		err := f.pollFile(ctx, file)
		if errors.Is(err, errRewritten) {
			f.reportTruncation(file)
			err = f.pollFile(ctx, file) // The new content may be truncated again before the next poll.
		}
		if err != nil && !errors.Is(err, errRewritten) {
			return fmt.Errorf("%s: %w", file.file.name, err)
		}
	}
	return nil
}

// reportTruncation names the one loss that no reader of the file can prevent or measure.
func (f *follower) reportTruncation(file *followedFile) {
	if file.isLive && !f.hasReportedTruncation {
		f.hasReportedTruncation = true
		f.notify("%s: the file was truncated; with copytruncate, lines written between the copy and the truncation are in no file "+
			"and may be lost, so prefer rotation by rename", file.file.name)
	}
}

// findRecentText returns nil unless loadID is one of the last two loads of the live file.
func (f *follower) findRecentText(loadID string) *recentText {
	if index := slices.IndexFunc(f.recentTexts, func(recent *recentText) bool { return recent.loadID == loadID }); index >= 0 {
		return f.recentTexts[index]
	}
	return nil
}

func (f *follower) addRecentText(loadID string) *recentText {
	if f.findRecentText(loadID) == nil {
		f.recentTexts = append(slices.Clone(f.recentTexts[max(0, len(f.recentTexts)-1):]), &recentText{loadID: loadID})
	}
	return f.findRecentText(loadID)
}
