package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// This file applies rule 2, conflict, and rule 5, serialization, which package overlap implements.

// otherLogPrefix begins a name that differs from the label of every log.
const otherLogPrefix = "other "

var errNothingToReplace = errors.New("--replace found no load of this source that shares records with the file; " +
	"if the file is a new version of one, such as one of another directory, find it with shardstat loads and pass its ID to --replace-load, " +
	"because a load without --replace would keep both; otherwise load the file without --replace")

var errEmptyReplacement = errors.New("--replace has changed nothing, because the file has no records; " +
	"to remove the records of its earlier version, find that load with shardstat loads and run retract --load")

// beginPass compares the records of scan with the other loads of the source. Unless it fails, the caller must call f.overlapGuard.End.
func (f *fileLoad) beginPass(ctx context.Context, view inputView, scan overlap.Scan) error {
	startsReplacement := f.config.OnConflict == Replace && f.stored.Offset == 0
	if f.mayHaveAppendedCopy() {
		f.isCompared, f.overlapGuard = false, overlap.Guard{}
	}
	if f.follower != nil && !f.isCompared && f.stored.Offset > 0 { // Commits do not update f.stored.Times, which tell where the file ends.
		current, err := f.findLoad(ctx, f.config.Table, f.stored.ID)
		if err != nil {
			return err
		}
		f.stored.Times = current.Times
	}
	for {
		f.provenLineage, f.precedingLineage, f.neighbors = "", "", nil
		err := f.overlapGuard.Begin(ctx, f.newOverlapInput(view, scan))
		if err == nil {
			if err = f.compareNeighbors(ctx, view, scan); err != nil {
				f.overlapGuard.End(ctx, nil)
			}
		}
		conflict, isConflict := errors.AsType[*overlap.ConflictError](err)
		switch {
		case isConflict && startsReplacement:
			if err := f.chooseReplacedLoad(ctx, conflict); err != nil {
				return err
			}
		case isConflict:
			return f.explainRefusal(conflict)
		case err != nil:
			return err
		default:
			if f.lineage = cmp.Or(f.lineage, f.provenLineage); !f.isCompared && f.isServerFile() {
				if f.lineageNewestTime, err = f.findLineageNewestTime(ctx); err != nil {
					f.overlapGuard.End(ctx, nil)
					return err
				}
			}
			f.isCompared = true
			return nil
		}
	}
}

// isAsNew reports whether --as-new applies. A follower has it only for what its first poll finds, because nobody has judged a later trim or copy.
func (f *fileLoad) isAsNew() bool {
	return f.config.OnConflict == LoadAsNew && (f.follower == nil || f.follower.pollCount == 1)
}

// mayHaveAppendedCopy reports whether the pass must be compared with the loads of its lineage, which the catalog exempts.
func (f *fileLoad) mayHaveAppendedCopy() bool {
	if f.isServerFile() {
		return f.needsPassTimes() && f.expected.times != (client.TimeRange{}) && f.expected.times.Oldest <= f.lineageNewestTime
	}
	return !f.file.isPipe()
}

// needsPassTimes reports whether the times of a pass decide about its exemption.
func (f *fileLoad) needsPassTimes() bool {
	return f.sourceNewestTime != nil || len(f.skippingLoads) > 0 || (f.isServerFile() && f.isCompared && f.lineageNewestTime != math.MinInt64)
}

func (f *fileLoad) newOverlapInput(view inputView, scan overlap.Scan) overlap.Input {
	load := f.stored
	if load.LoadAttributes = f.getAttributes(f.stored.State); !f.isCompared {
		// A file gets the exemptions of a lineage only after a comparison, because a concatenation of two files continues the load of the first.
		load.Lineage, load.IsFollowed = "", load.IsFollowed && !f.beginsBacklog()
	}
	return overlap.Input{
		Cluster: f.config.Cluster, Table: f.table.Table, Load: load, Scan: scan,
		IsPolled: f.isFollowed, IsAsNew: f.isAsNew(),
		GetLog: func(other client.Load) string { return f.getComparedLog(load.Log, other) },
		IsDistinct: func(ctx context.Context, other client.Load, passTimes client.TimeRange) (bool, error) {
			f.passTimes = passTimes
			return f.isDistinctFrom(ctx, view, other)
		},
		HasIncomparableHashes: func(other client.Load) bool { // Only one of the two commands has declared the field of the request ID.
			return f.head.hasLayout() && slices.Contains(other.Tags, layoutTag) && other.HasRequestIDs != f.head.hasRequestIDs
		},
		MayLackValues: mayLackValues, ListRevisedColumns: f.listRevisedColumns, Reread: f.rereadLoad,
		Notify: func(format string, arguments ...any) {
			f.notify("%s: %s", f.file.name, fmt.Sprintf(format, arguments...))
		},
	}
}

// getComparedLog returns ownLabel if intersecting times alone make other a conflict, and otherwise a name that the loads of its log share.
func (f *fileLoad) getComparedLog(ownLabel string, other client.Load) string {
	// The first lines of a live file have been accepted, so it is no trimmed or edited version. A later line with an old time is a long request.
	isAppended := f.isServerFile() && f.stored.Records > 0 && f.hasFileIDOf(f.stored)
	if f.isLoadOfLog(other, f.log) && !isAppended {
		return ownLabel
	}
	return otherLogPrefix + getLogPath(other)
}

// explainRefusal adds the remedies to a conflict.
func (f *fileLoad) explainRefusal(conflict *overlap.ConflictError) error {
	if f.stored.Offset > 0 {
		return newRefusal("after the %d bytes that load %s has stored of the file: %w. --replace does not resolve that. If the common records are "+
			"different requests, load this file with --as-new. If they are the same, run retract --load %s and load this file again; "+
			"first save any records of that load that this file lacks", f.stored.Offset, f.stored.ID, conflict, conflict.Conflicts[0].Load.ID)
	}
	return newRefusal("%w. Pass --replace if the file is a corrected copy, or load a copy without the common records. "+
		"If they are different requests, pass --as-new, or give each machine or site its own --source", conflict)
}

// chooseReplacedLoad sets f.replacedID or f.lineage, so that the next comparison omits one more load, or fails.
func (f *fileLoad) chooseReplacedLoad(ctx context.Context, conflict *overlap.ConflictError) error {
	if f.replacedID != "" {
		// A correction within the times of its original has the same neighbors, whose times it may share as the original does.
		replaced, err := f.findLoad(ctx, f.config.Table, f.replacedID)
		if err == nil && f.lineage == "" && replaced.Lineage != "" && f.head.firstTime != 0 && replaced.Times != nil && replaced.Times.Contains(conflict.Times) {
			f.lineage = replaced.Lineage
			return nil
		} else if err != nil {
			return err
		}
		return newRefusal("besides load %s, which it replaces: %w. Retract that load if the file has all of its records", f.replacedID, conflict)
	}
	// The swap retracts the unfinished replacements of its load, so those are no further candidates.
	var candidates []client.Load
	var ids []string
	for _, found := range conflict.Conflicts {
		if !slices.ContainsFunc(conflict.Conflicts, func(other overlap.Conflict) bool { return other.Load.ID == found.Load.Replaces }) {
			candidates, ids = append(candidates, found.Load), append(ids, found.Load.ID)
		}
	}
	if len(ids) != 1 || !f.mayBeVersionOf(candidates[0], conflict.Times) {
		return newRefusal("%w. --replace needs one such load, whose times contain the file's or lie within them. "+
			"To replace %s anyway, and lose its records that the file lacks, pass its ID to --replace-load", conflict, strings.Join(ids, " or "))
	}
	f.replacedID = ids[0]
	return nil
}

// mayBeVersionOf tells a corrected copy of load from a file that only overlaps it, and so must not retract its other records.
func (f *fileLoad) mayBeVersionOf(load client.Load, times client.TimeRange) bool {
	if f.head.firstTime == 0 || load.Times == nil { // Without times, every range contains every other.
		return f.isLoadOfLog(load, f.log) || slices.Contains(load.Tags, f.formatContentTag())
	}
	return times.Contains(*load.Times) || load.Times.Contains(times)
}

// checkNoOtherVersion refuses --replace for a file that continues its own load while another version
// of it is loaded too, as after --as-new. The command would replace nothing, and leave both.
func (f *fileLoad) checkNoOtherVersion(ctx context.Context, view inputView) error {
	if f.config.OnConflict != Replace || f.stored.Offset == 0 || f.replacedID != "" || f.summary.ReplacedID != "" {
		return nil
	}
	var guard overlap.Guard
	err := guard.Begin(ctx, f.newOverlapInput(view, f.newScan(f.file, view, &f.head, scanRange{})))
	if conflict, isConflict := errors.AsType[*overlap.ConflictError](err); isConflict {
		return newRefusal("--replace has nothing to swap, because the file already has load %s, and %w. If the file is a corrected copy, "+
			"run retract --load %s; otherwise keep both. Then load the file without --replace", f.stored.ID, conflict, conflict.Conflicts[0].Load.ID)
	} else if err != nil {
		return err
	}
	guard.End(ctx, nil)
	return f.checkNoOtherLoadOfPath(ctx)
}

// rereadLoad returns the records of a load that has no line hashes. The scan fails if no file has its stored prefix.
func (f *fileLoad) rereadLoad(ctx context.Context, load client.Load) (overlap.Scan, error) {
	return func(ctx context.Context, yield func(*batch.Batch) error) error {
		files := f.openFilesOfLoad(load, f.log.path, getLogPath(load))
		defer files.close()
		return f.scanLoad(ctx, files, load, yield)
	}, ctx.Err()
}

// scanLoad yields the records of load from one of files. If that is a short copy, it ends with errRewritten.
func (f *fileLoad) scanLoad(ctx context.Context, files logFiles, load client.Load, yield func(*batch.Batch) error) error {
	selected := scanRange{endOffset: load.Offset, skipsBadRecords: true}
	index := slices.IndexFunc(files, func(file *logFile) bool { return file.hasWholeLoad })
	if index < 0 { // The copy of a copytruncate lacks the lines that a follower has read after it.
		if index = slices.IndexFunc(files, func(file *logFile) bool { return file.hasRotatedName }); f.follower != nil {
			selected.completion = f.follower.findRecentText(load.ID)
		}
	}
	if index < 0 {
		return fmt.Errorf("no file has the content of load %s", load.ID)
	}
	file := files[index]
	parsed, err := f.readAnyHead(ctx, file.input, file.view)
	if err != nil {
		return err
	}
	parsed.table.options.GetTimeCutoff, parsed.table.options.RefreshTimeCutoff = nil, nil
	return f.newScan(file.input, file.view, &parsed, selected)(ctx, yield)
}
