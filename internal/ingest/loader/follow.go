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
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	pollInterval = time.Second
	// A rotated file is finished, so that its unterminated last line counts, once
	// no process is known to write it. It must be unchanged for reopenedIdleTime if the
	// writer is known to have moved on to the new file, and for abandonedIdleTime otherwise.
	reopenedIdleTime  = 2 * time.Second
	abandonedIdleTime = time.Minute
)

// follower loads a log file and the files that rotation makes of it.
//
// It does not track what the rotation did. It keeps every such file open and
// catches each one up whenever it changes; identity by content makes a renamed
// file, a copy and a compressed copy continue the same load.
type follower struct {
	*Loader
	path string
	// files is loaded oldest first, so that a killed follower leaves no gap before the newest loads.
	files []*followedFile
	// history holds the distinctive hashes of rotated files that precede the follower's work.
	history map[string]bool
	// unparsableHistoryTimes holds the modification times, in Unix seconds, of such files that have another format.
	unparsableHistoryTimes map[int64]bool
	// descriptionsByVersion caches the results of describePath for one poll, which searches once for each open load.
	descriptionsByVersion map[fileVersion]*rotatedFile
	watcher               *watcher
	// searchedVersion is that of the live file in the last complete poll.
	searchedVersion fileVersion
	// tag marks the loads of path whose end no follower has seen, and openLoads holds them by ID. It is nil until they have been read.
	tag       string
	openLoads map[string]*openLoad
	// previousTag marks the last closed loads whose files have unfamiliar names, so that a restart reads their late lines.
	previousTag string
	// mark is nil unless it is in the catalog. isRecorded is set once a restart would learn of this follower.
	mark       *mark
	isRecorded bool
	// minStartTime bounds mark.startTime by the rotated files at the start, including those that the follower does not open.
	minStartTime int64
	// startMark describes the files at the start. numberedHashes holds the distinctive hashes of those for which isNumberedLog held then.
	startMark      mark
	numberedHashes []string
	// positionLoadID is the load of the file that the position in the catalog describes.
	positionLoadID string
	// previousLiveID is the open load of the live file in the last poll, or "".
	previousLiveID string
	// concatenationsByHash has the results of findConcatenation by distinctive hash. They outlast the files that have proved them.
	concatenationsByHash map[string]client.Load
	// countedRangesByLoad has the lines that the Loader's totals include.
	countedRangesByLoad map[countedLoad]*countedRanges
	// pendingGaps are not in the catalog yet.
	pendingGaps []gap
	// unclaimedGaps are the recent gaps of maybeAddUnclaimedFile.
	unclaimedGaps []unclaimedGap
	// knownOffsets has an entry for each load and gap of the log that the follower has seen, in the order of their last updates.
	knownOffsets []knownOffset
	// inheritedLoads are the loads that an earlier follower had left at the start, with offset 0.
	inheritedLoads []confirmedOffset
	// rollback is nil unless lost commits are being stored again.
	rollback *rollback
	// tableID is as of the last maybeReportNewTable.
	tableID schema.TableID
	// pollCount includes the current poll. deniedScanCount is the number of consecutive scans that could not open a file.
	pollCount, deniedScanCount int
	previousPollTime           time.Time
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
	pathHash, err := l.hashPath(path)
	if err != nil {
		return err
	}
	follower := &follower{
		Loader: l, path: path, tag: followTagPrefix + pathHash, previousTag: previousTagPrefix + pathHash, unparsableHistoryTimes: map[int64]bool{},
		concatenationsByHash: map[string]client.Load{}, countedRangesByLoad: map[countedLoad]*countedRanges{},
	}
	err = follower.pollUntilError(ctx)
	if ctx.Err() != nil && !follower.isRecorded {
		// The cause is not wrapped, because a canceled context means a clean stop.
		return fmt.Errorf("%s: stopped before the cluster had answered (%s); if this was the first start and the log is rotated "+
			"before the next, ingest the rotated files without --follow", path, err.Error())
	}
	return err
}

func (l *Loader) hashPath(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	return l.hashWithSource([]byte(absolutePath)), err
}

func (f *follower) pollUntilError(ctx context.Context) error {
	var stopWatcher func()
	f.watcher, stopWatcher = startWatcher(ctx, f.path)
	defer stopWatcher()
	defer func() {
		for _, file := range f.files {
			file.file.close()
		}
	}()
	for hasFailed := false; ; {
		startTime := time.Now()
		err := f.poll(ctx)
		switch {
		case err == nil:
			f.previousPollTime = startTime
		case !isRestoreConflict(err) && (f.pollCount == 1 || !isNotFound(err)): // A restore also removes the table.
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

// findFiles brings f.files up to date.
func (f *follower) findFiles(ctx context.Context) error {
	if err := f.scanDirectory(ctx); err != nil {
		return err
	}
	if f.openLoads != nil {
		return f.describeRotatedFiles(ctx)
	}
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		if f.isOwnRotatedFile(nearby) {
			f.minStartTime = max(f.minStartTime, nearby.info.ModTime().UnixNano()+1)
		}
	}
	own, err := f.newMark()
	if err != nil {
		return err
	}
	if err := f.indexLegacyRetractions(ctx); err != nil {
		return err
	}
	if err := cmp.Or(f.describeNumberedLogs(ctx, own), f.describeRotatedFiles(ctx)); err != nil {
		return err
	}
	history := f.history // It is nil until the first start has succeeded.
	if err := f.resumeOpenLoads(ctx, own); err != nil {
		f.openLoads, f.history = nil, history
		return err
	}
	return f.describeRotatedFiles(ctx) // The files that the search has added are loaded before the live one.
}

func (f *follower) poll(ctx context.Context) error {
	f.pollCount++
	f.descriptionsByVersion = map[fileVersion]*rotatedFile{}
	if err := f.findFiles(ctx); err != nil {
		return err
	}
	err := f.pollFiles(ctx)
	if err == nil {
		err = f.reviewOpenLoads(ctx)
	}
	if errors.Is(err, errRolledBack) {
		return f.resumeAfterRollback(ctx)
	} else if err != nil {
		return err
	}
	// updateMark scans the directory again, after which the live file may no longer be that of its load.
	if err := f.updatePosition(ctx); err != nil {
		return err
	}
	if err := f.updateMark(ctx); err != nil {
		return err
	}
	f.searchedVersion = f.getLiveVersion()
	f.releaseFiles()
	if err := f.storeGaps(ctx); err != nil {
		return err
	}
	f.recheckUnclaimedGaps(ctx)
	return nil
}

func (f *follower) pollFiles(ctx context.Context) error {
	slices.SortStableFunc(f.files, compareAge)
	for _, file := range f.files {
		err := f.pollFile(ctx, file)
		if errors.Is(err, errRewritten) {
			f.reportTruncation(file)
			f.updateOpenLoads() // The next attempt replaces file.stored.
			// The new content may be truncated again before the next poll.
			err = f.pollFile(ctx, file)
		}
		if err != nil && !errors.Is(err, errRewritten) {
			return fmt.Errorf("%s: %w", file.file.name, err)
		}
		file.isFirstStart, file.mayPrecedeFollower = false, file.mayPrecedeFollower && (file.stored.Offset == 0 || !file.hasRow())
	}
	return f.finishRollback(ctx)
}

func (f *follower) getLiveVersion() fileVersion {
	if live := f.findLiveFile(); live != nil {
		return getFileVersion(live.info)
	}
	return fileVersion{}
}

// mayHaveRotatedUnseen reports whether the live file has changed and has no row. It may have been filled, copied and truncated
// between two polls, and the search that follows its next row may come after the deletion of that copy.
func (f *follower) mayHaveRotatedUnseen() bool {
	live := f.findLiveFile()
	return live != nil && !live.hasRow() && f.getLiveVersion() != f.searchedVersion
}

// reportTruncation names the one loss that no reader of the file can prevent or measure.
func (f *follower) reportTruncation(file *followedFile) {
	if file.isLive && !f.hasReportedTruncation {
		f.hasReportedTruncation = true
		f.notify("%s: the file was truncated; with copytruncate, lines written between the copy and the truncation are in no file "+
			"and may be lost, so prefer rotation by rename", file.file.name)
	}
}
