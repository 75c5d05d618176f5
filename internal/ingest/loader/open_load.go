package loader

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
)

// maxSearchCount is the number of polls that search for a missing file. One search can miss a file that is being renamed.
const maxSearchCount = 2

// openLoad is a load whose file may have lines that no follower has read.
//
// The catalog remembers such loads by the follower's tag. The tag is removed only
// when the file is finished and a later file has the tag, so a follower that starts
// always learns where its predecessor stopped, and can tell if that file is gone.
type openLoad struct {
	// stored is the latest known entry of the catalog, whose checkpoints identify the file.
	stored     client.Load
	isFinished bool
	// isUnwatched is set if files may have had the followed name unseen after the load's.
	isUnwatched bool
	// isTailUnverified is set if the live file may have lost stored lines since it last reached the end of the load.
	isTailUnverified bool
	// searchCount is the number of consecutive searches that have not found the file.
	searchCount int
	// foundCount is the number of complete searches that have found the file since the log was last unwatched.
	// After maxSearchCount of them, the later files are open or gaps, so the file's deletion hides none.
	foundCount int
	// missingFirstNumberCount is the number of those searches that lacked rotation number 1.
	missingFirstNumberCount int
	// located is the last result of a search that has found the file.
	located *locatedFile
	// offset is as of this follower's last commit.
	offset uint64
	// minModifiedTime bounds the modification times of the load's file and of all later ones. It is zero if unknown.
	minModifiedTime time.Time
	// modifiedTime is that of the file which has had the followed name, as of its last successful attempt.
	modifiedTime time.Time
	// measuredArchive is the last argument of hasLengthOfArchive. archiveLength is valid if isArchiveIntact is set.
	measuredArchive fileVersion
	archiveLength   uint64
	isArchiveIntact bool
}

// mayHaveUnseenLaterFiles reports whether only a search that finds the load's file can rule out a gap after it.
func (l *openLoad) mayHaveUnseenLaterFiles() bool {
	return l.isUnwatched && l.foundCount < maxSearchCount
}

func (l *openLoad) needsSecondSearch() bool { return l.foundCount > 0 && l.mayHaveUnseenLaterFiles() }

// maybeMarkUnwatched invalidates the earlier searches if isUnwatched is set.
func (l *openLoad) maybeMarkUnwatched(isUnwatched bool) {
	if isUnwatched {
		l.isUnwatched, l.foundCount, l.missingFirstNumberCount = true, 0, 0
	}
}

// findResumedLoads returns the loads with f.tag or f.previousTag, and records their offsets. A missing table has none.
func (f *follower) findResumedLoads(ctx context.Context) (loads []client.Load, err error) {
	tableID, err := f.getTableID(ctx)
	if err == nil {
		loads, err = f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.tag, f.previousTag})
	}
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	return loads, f.recordInheritedLoads(ctx, tableID, loads)
}

// resumeOpenLoads reads what an earlier follower has left in the catalog, and decides which rotated files are history.
func (f *follower) resumeOpenLoads(ctx context.Context, own *mark) error {
	loads, err := f.findResumedLoads(ctx)
	if err != nil {
		return err
	}
	isFirstPoll := f.history == nil
	if isFirstPoll {
		f.findHistory()
	}
	for _, file := range f.files {
		file.isFirstStart = isFirstPoll && len(loads) == 0
		file.mayPrecedeFollower = file.mayPrecedeFollower || isFirstPoll
	}
	f.openLoads = map[string]*openLoad{}
	for _, load := range loads {
		resumed := &openLoad{stored: load, isUnwatched: true, isTailUnverified: !slices.Contains(load.Tags, formatIntactTag(f.tag)), offset: load.Offset}
		if slices.Contains(load.Tags, f.tag) {
			f.openLoads[load.ID] = resumed
			f.maybeAddGapAfterBanner(load)
			_, err = f.searchRotatedFiles(ctx, resumed)
		} else {
			resumed.located, err = f.locateFile(ctx, load, f.listNearbyFilesOf(resumed))
		}
		if err == nil {
			err = f.openEmptyLaterFiles(ctx, resumed.located)
		}
		if err != nil {
			return err
		}
	}
	if isFirstPoll && len(loads) == 0 {
		if err := f.resumeUntaggedLoads(ctx); err != nil {
			return err
		}
	}
	initial := own
	if isFirstPoll {
		if initial, err = f.resumeAtPosition(ctx, own); err != nil {
			return err
		}
	}
	// A mark outlasts its purpose if a follower is killed right after its first commit, so every start reads it.
	if err := f.storeMark(ctx, initial, own); err != nil {
		return err
	}
	if isFirstPoll {
		f.reportHistory()
	}
	if isFirstPoll && len(loads) == 0 && *f.mark == *own {
		if err := f.reviewArchiveDirectories(ctx); err != nil {
			return err
		}
	}
	return f.storeGaps(ctx)
}

// updateOpenLoads adds the loads that have got the tag. It returns the ID of the live file's, or "".
func (f *follower) updateOpenLoads() (liveID string) {
	for _, file := range f.files {
		id := file.stored.ID
		if !file.hasRow() || !slices.Contains(file.stored.Tags, f.tag) {
			continue
		}
		if f.openLoads[id] == nil {
			// Some compressors keep only the seconds of the modification time.
			f.openLoads[id] = &openLoad{minModifiedTime: file.minModifiedTime.Truncate(time.Second)}
		}
		f.openLoads[id].offset = max(f.openLoads[id].offset, file.stored.Offset)
		if file.stored.Offset >= f.openLoads[id].stored.Offset {
			f.openLoads[id].stored = file.stored
		}
		if file.wasLive && file.source != nil {
			f.openLoads[id].modifiedTime = file.loadedTime
		}
		if file.isLive {
			liveID, f.openLoads[id].isUnwatched = id, false
		}
	}
	return liveID
}

// reviewOpenLoads closes the loads whose files are finished, and reports those whose files are gone.
func (f *follower) reviewOpenLoads(ctx context.Context) error {
	liveID, isUnwatched := f.updateOpenLoads(), f.watcher.mayHaveMissedFilesSince(f.previousPollTime)
	f.recordLiveLoad(liveID)
	if len(f.openLoads) > 1 || f.pollCount%rollbackCheckPolls == 0 {
		// The catalog refuses reads during a restore. A failed check closes no load, and is repeated.
		if err := cmp.Or(f.detectRollback(ctx), f.maybeReportNewTable(ctx)); errors.Is(err, errRolledBack) {
			return err
		} else if err != nil {
			return ctx.Err()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.openLoads)) {
		load, files := f.openLoads[id], f.listFilesOfLoad(f.openLoads[id].stored)
		if len(files) > 0 {
			load.isFinished = !slices.ContainsFunc(files, func(file *followedFile) bool { return !file.loadedView.isFinal })
		} else if !load.isFinished {
			load.isFinished = f.isArchivedWithoutUnreadLines(ctx, load)
		}
		isMissing := len(files) == 0 && !load.isFinished
		isDue := isMissing || (load.isFinished && liveID != "" && !f.mayHaveUnlistedGap())
		if id == liveID || (!isDue && !isUnwatched && !load.needsSecondSearch() && load.searchCount == 0 && !f.mayHaveRotatedUnseen()) {
			continue
		}
		load.maybeMarkUnwatched(isUnwatched)
		fileCount := len(f.files)
		isFound, err := f.searchRotatedFiles(ctx, load)
		// Without the file's name, nothing tells which files were rotated after it unseen.
		hasGap := isMissing || (!isFound && load.mayHaveUnseenLaterFiles())
		if load.searchCount++; !hasGap || len(f.files) > fileCount {
			load.searchCount = 0
		}
		if isDue = isDue || (hasGap && load.isFinished); err == nil && isDue && len(f.files) == fileCount && (!hasGap || load.searchCount >= maxSearchCount) {
			err = f.closeLoad(ctx, id, liveID, hasGap)
		}
		if err != nil {
			return err
		}
	}
	return f.storeIntactTags(ctx, liveID)
}

// listFilesOfLoad includes a copy that is too short to be verified against the load.
func (f *follower) listFilesOfLoad(load client.Load) []*followedFile {
	return slices.DeleteFunc(slices.Clone(f.files), func(file *followedFile) bool {
		return (!file.hasRow() && load.Records > 0) || (file.stored.ID != load.ID && (file.stored.ID != "" || !file.sharesFirstRow(load)))
	})
}

// closeLoad removes the follower's tag, once the gaps after the load are listed. After a conflict the load stays open, and the next poll tries again.
func (f *follower) closeLoad(ctx context.Context, id, liveID string, isMissing bool) error {
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.tag, f.previousTag})
	if err != nil {
		return err
	}
	if isMissing && f.openLoads[id].isUnwatched && !slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == id }) {
		f.addGap(f.newGapWithoutFingerprint(f.path, id), "the file of the retracted load %s was not found, so any files rotated after it "+
			"are not loaded; ingest them without --follow; then run loads --accept", id)
	}
	f.maybeAddMissingFirstNumber(f.openLoads[id])
	if err := f.storeGaps(ctx); err != nil || len(f.pendingGaps) > 0 {
		return err
	}
	for _, load := range loads {
		attributes := load.LoadAttributes
		attributes.Tags = slices.DeleteFunc(slices.Clone(load.Tags), func(tag string) bool {
			return tag == f.previousTag || (load.ID == id && (tag == f.tag || tag == formatIntactTag(f.tag)))
		})
		if !slices.Contains(attributes.Tags, f.tag) && slices.ContainsFunc(f.listFilesOfLoad(load), (*followedFile).isDisplaced) {
			attributes.Tags = append(attributes.Tags, f.previousTag)
		}
		if slices.Equal(attributes.Tags, load.Tags) {
			continue
		}
		if load.ID == id && liveID != "" {
			attributes.Tags = setTag(attributes.Tags, f.formatClosedTag(liveID), true)
		}
		if load.ID == id && isMissing {
			attributes.State = client.LoadGap
			f.notify("%s: gap: the previous file was not found (load %s, read up to byte %d), so any later lines in it, and any files rotated "+
				"after it, are not loaded; ingest them without --follow", f.path, id, load.Offset)
		}
		if err := SetAttributes(ctx, f.config.Cluster, f.config.Table, load, attributes); isConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	for _, file := range f.listFilesOfLoad(f.openLoads[id].stored) {
		file.stored.Tags = setTag(file.stored.Tags, f.tag, false)
	}
	delete(f.openLoads, id)
	return nil
}
