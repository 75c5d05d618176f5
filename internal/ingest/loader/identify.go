package loader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// This file has rule 1, continuation: a file continues the load whose whole stored prefix it has, and a shorter copy adds nothing.

// logIDLength is the number of characters by which the ID of a followed log's load differs from that of another log.
const logIDLength = 10

// errMayGrow means that a file ends within a load, and that its later lines will tell whether it is a copy.
var errMayGrow = errors.New("the file ends within a load and is still being written")

// errAlreadyStored means that a longer load has every record of the file.
var errAlreadyStored = errors.New("a longer load has the file's records")

func (f *fileLoad) resetIdentity() {
	f.source, f.stored, f.head = nil, client.Load{}, head{}
	f.absentTags, f.listedLoads, f.replacedID, f.lineage, f.isCompared = nil, nil, "", "", false
	f.pendingSkips, f.extractedLoads, f.copiedLoads, f.pendingFailures = nil, nil, nil, pendingFailures{}
}

// identify finds the file's load, or allocates an ID for a new one, and sets f.source and f.stored.
func (f *fileLoad) identify(ctx context.Context, view inputView) error {
	if !f.isFollowed { // A server that compresses its log leaves 0 bytes if it gets no request.
		if err := f.file.checkNoEmptyArchive(view); err != nil {
			return err
		}
	}
	previousID := f.stored.ID
	parsed, err := f.readAnyHead(ctx, f.file, view)
	if !logformat.IsProvisionalError(err) { // A file that waits for more records keeps its load, which would otherwise count as lost.
		f.resetIdentity()
	}
	if err != nil {
		return err
	}
	f.head, f.table, view.start = parsed, parsed.table, parsed.start
	found, err := f.chooseLoad(ctx, view)
	for errors.Is(err, errLoadAppeared) {
		found, err = f.chooseLoad(ctx, view)
	}
	if err != nil {
		return err
	}
	if f.file.reachesSkippedText(view, found.load) {
		return newSkippedTextRefusal(found.load)
	}
	if err := f.checkCopiedLoadsReplaced(); err != nil {
		return err
	}
	if err := f.checkOtherShards(ctx, view, found.load.Offset == 0); err != nil {
		return err
	}
	if found.load.Offset == 0 {
		if err := f.maybeRequireAbsentObject(ctx); err != nil {
			return err
		}
	}
	if f.overlapGuard = (overlap.Guard{}); found.load.ID != previousID {
		f.distinctLoadIDs = nil
	}
	f.stored, f.summary.LoadID = found.load, found.load.ID
	f.summary.PriorCount = found.load.Records - min(found.load.Records, f.summary.StoredCount)
	f.explainMatch(found.load)
	if found.stored == nil {
		return errAlreadyStored
	}
	if f.storedRejectsOffset, err = f.findStoredRejectsOffset(ctx, found.load); err != nil {
		return err
	}
	stored, err := f.maybeSkipReleasedText(ctx, found)
	if err != nil {
		return err
	}
	f.source, err = f.newSource(view, stored)
	return err
}

// chooseLoad decides whether the file continues a load or starts one.
func (f *fileLoad) chooseLoad(ctx context.Context, view inputView) (match, error) {
	loads, err := f.listLoadsOfHead(ctx, &f.head)
	if err != nil {
		return match{}, err
	}
	if err := f.findListedLoads(ctx, view, loads); err != nil {
		return match{}, err
	}
	if err := f.checkExtractBounds(view, loads); err != nil {
		return match{}, err
	}
	var continuable, others []client.Load
	f.comparedLoadIDs = nil
	for _, load := range loads {
		f.comparedLoadIDs = append(f.comparedLoadIDs, load.ID)
		switch {
		case load.Offset == 0 || f.differsInFirstRow(view, load) || f.wasRenamedBefore(load) || f.file.precedesStoredText(view, load):
		case f.canContinue(load) && (f.config.OnConflict != Replace || !f.file.reachesSkippedText(view, load)):
			continuable = append(continuable, load)
		case load.Records > 0 && load.Replaces == "":
			others = append(others, load)
		}
	}
	if err := f.checkNotRetracted(ctx, view, continuable); err != nil {
		return match{}, err
	}
	if index := slices.IndexFunc(continuable, func(load client.Load) bool { return f.isFinishedFileOf(view, load) }); index >= 0 {
		return match{load: continuable[index]}, nil
	}
	found, err := f.findContinuedLoad(ctx, view, continuable, f.defersShortFile(view))
	switch {
	case err != nil:
		return match{}, err
	case found.stored == nil && f.config.OnConflict == Replace: // A file that lacks the end of a load corrects it.
		others = append(others, found.load)
	case found.load.Offset > 0:
		f.replacedID = found.load.Replaces
		return found, nil
	}
	if found, err = f.findLoadOfOtherFile(ctx, view, others); err != nil || found.load.Offset > 0 {
		return found, err
	}
	if f.isOmitted {
		return match{}, errOmitted
	}
	if err := f.checkEarlierReleases(ctx); err != nil {
		return match{}, err
	}
	idPrefix := f.head.fingerprint
	if f.log.start != nil {
		// Two logs may get an equal first line at once. Under one ID, the catalog would take the second commit for a retry of the first.
		idPrefix += computeHash([]byte(f.log.origin))[:logIDLength] + "x"
	}
	found.load.ID, err = f.allocateLoadID(ctx, idPrefix, loads)
	return found, err
}

// listLoadsOfHead returns the loads of this source that begin with the first record of h.
func (l *Loader) listLoadsOfHead(ctx context.Context, h *head) ([]client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, h.fingerprint)
	if err != nil || h.partition == "" {
		return loads, err
	}
	// Earlier releases ignored partitions, so only the name of such a load tells its partition.
	unpartitioned, err := l.config.Cluster.ListLoads(ctx, l.config.Table, l.computeFingerprint(h.getIdentifyingText()))
	return append(loads, slices.DeleteFunc(unpartitioned, func(load client.Load) bool { return h.differsInPartition(load) })...), err
}

func (h *head) differsInPartition(load client.Load) bool {
	for key, text := range logformat.ParsePartition(getLogPath(load)) {
		if own, hasKey := h.table.options.Partition[key]; h.partition != "" && hasKey && own != text {
			return true
		}
	}
	return false
}

// differsInFirstRow reports whether the file has only the banner of load. The load's checkpoints may be too far apart to show that.
func (f *fileLoad) differsInFirstRow(view inputView, load client.Load) bool {
	stored := findTextPrefix(load.Tags, firstRowTagPrefix)
	return f.head.hasRow() && stored.Length > 0 && stored != f.head.firstRow && !f.file.beginsWith(view, stored)
}

// canContinue reports whether the file may continue load if the content agrees.
func (f *fileLoad) canContinue(load client.Load) bool {
	isOwn := f.isOwnLoad(load) || f.hasFileIDOf(load)
	switch {
	case !isOwn && load.Log != "" && (f.log.start != nil || f.beginsAfterSource() || (load.Records == 0 && f.head.hasRow())):
		return false // Two logs may begin with the same health checks, or with the same banner.
	case !isOwn && f.log.start != nil && hasLegacyFollowTag(load) && !f.isBacklog():
		return false
	case f.config.OnConflict == Replace:
		// A load of an earlier release has unknown options, so it is replaced to be sure.
		return decodeOptionsDigest(load.Options) == f.getOptionsDigest() && load.ID != f.uncontinuableID && load.ID != f.config.ReplacedLoadID
	case load.Replaces != "":
		return false
	}
	// A followed file is one stream of records, whose options may change on the way.
	return !f.hasOtherConstants(load) || (f.isFollowed && load.Log == "") || (isOwn && (f.isFollowed || isFollowedLoad(load)))
}

// isOwnLoad reports whether load belongs to the log of the file. Every pipe has the same name, so it may continue the load of any other.
func (f *fileLoad) isOwnLoad(load client.Load) bool {
	if f.log.path == "" {
		return isPipeLoad(load)
	}
	return f.isLoadOfLog(load, f.log)
}

func (f *fileLoad) hasFileIDOf(load client.Load) bool {
	return f.file.id != "" && f.file.id == load.FileID
}

func (f *fileLoad) hasOtherConstants(load client.Load) bool {
	return load.Options != "" && decodeOptionsDigest(load.Options).constants != f.options.constants
}

// isBacklog reports whether the first follower of the log has found the file at its start, and so has not seen where its lines came from.
func (f *fileLoad) isBacklog() bool {
	return f.log.start != nil && slices.Contains(f.log.start.BacklogHashes, f.head.firstRow.Hash)
}

// isFinishedFileOf reports whether a follower's rotated file has the length and the first megabytes of load. A follower submits
// all rotated files at each start, and would otherwise decode each to its end. An edit that keeps both adds no request.
func (f *fileLoad) isFinishedFileOf(view inputView, load client.Load) bool {
	return f.follower != nil && f.file.path != f.log.path && f.head.parser != nil && load.Offset > headBytes && load.State == client.LoadComplete &&
		f.isOwnLoad(load) && f.file.declaresTextLength(view, load.Offset) && f.file.beginsWith(view, findCheckpoint(load, headBytes))
}

// defersShortFile reports whether a file that ends between two checkpoints of a load is decided only once it is longer or final.
// A live file never is final, and one that has lost its end may take days to reach the next checkpoint.
func (f *fileLoad) defersShortFile(view inputView) bool {
	return f.isFollowed && !view.isLastPass() && !f.isServerFile()
}

// findContinuedLoad returns the longest of loads that the file extends, or one that has all of the file's records.
// It returns errMayGrow if defersShortFile is set and only a query could tell the latter.
func (f *fileLoad) findContinuedLoad(ctx context.Context, view inputView, loads []client.Load, defersShortFile bool) (match, error) {
	found, err := f.matchView(view, loads)
	if err != nil || len(found.longerLoads) == 0 {
		return found, err
	} else if defersShortFile {
		return match{}, errMayGrow
	}
	// The copy that a rotation makes may end within a line.
	view.isFinal = view.isFinal && f.log.start == nil
	for _, longer := range found.longerLoads {
		if f.isShared(longer.load) && f.file.reachesSkippedText(view, longer.load) {
			return match{load: longer.load}, nil // The load lacks rows of a copy, so only its checkpoints identify one.
		}
		startOffset := max(longer.verifiedBytes, f.file.released.prefix.length)
		scan := f.newScan(f.file, view, &f.head, scanRange{startOffset: startOffset, skipsBadRecords: true})
		if isContained, err := overlap.ContainsRows(ctx, f.config.Cluster, f.table.Table, longer.load, scan); err != nil || isContained {
			return match{load: longer.load}, err
		}
	}
	return match{stored: newPrefix()}, nil
}

// findLoadOfOtherFile handles a file that continues none of its own loads. It fails if the file has the content of one of loads, which
// have other options, another log or skipped text, or of a load of another host name. It returns a load that the file may use anyway, or an empty match.
func (f *fileLoad) findLoadOfOtherFile(ctx context.Context, view inputView, loads []client.Load) (match, error) {
	switch {
	case f.isAsNew():
		return match{stored: newPrefix()}, nil
	case f.config.ReplacedLoadID != "":
		f.replacedID = f.config.ReplacedLoadID
		return match{stored: newPrefix()}, nil
	case f.config.OnConflict != Replace && (f.log.start != nil || f.beginsAfterSource()) && !f.isBacklog():
		loads = slices.DeleteFunc(loads, func(load client.Load) bool {
			return !f.isOwnLoad(load) && ((isFollowedLoad(load) && !f.mayBeCopyOfLog(load)) || f.hasOtherConstants(load))
		})
	}
	found, err := f.findContinuedLoad(ctx, view, loads, false)
	switch {
	case err != nil:
		return match{}, err
	case found.load.Offset == 0:
		return f.findLoadOfOtherSource(ctx, view)
	case f.config.OnConflict == Replace:
		f.replacedID = found.load.ID
		return match{stored: newPrefix()}, nil
	case f.hasOtherConstants(found.load):
		return match{}, newRefusal("the file begins like load %s (%s), which has other --set values. If it comes from another machine or site, "+
			"name that with --source; otherwise pass --replace to correct the load, or --as-new to count both", found.load.ID, found.load.Name)
	case f.file.path != f.log.path && !isFollowedLoad(found.load) && !f.file.hasTextAfter(view, found.load.Offset):
		return match{load: found.load}, nil // A copy of this rotated file has been loaded under another path, as a gap asks for.
	}
	return match{}, newRefusal("the file of this followed log begins like load %s (%s) of another path. If that is a copy of it, "+
		"load this file with --replace; if it is another log, load this file with --as-new", found.load.ID, found.load.Name)
}

// explainMatch says what the user may not expect of the load that the file continues.
func (f *fileLoad) explainMatch(load client.Load) {
	if load.Offset == 0 || load.ID == f.explainedLoadID {
		return
	}
	f.explainedLoadID = load.ID
	if load.Log != "" && !f.isOwnLoad(load) && !f.hasFileIDOf(load) {
		f.notify("%s: the file begins like load %s (%s), so it counts as a copy of that file; "+
			"if it has other requests, load it with its own --source", f.file.name, load.ID, load.Name)
	}
	if load.Options != "" && !f.isShared(load) && !f.options.convertsLike(decodeOptionsDigest(load.Options)) {
		f.notify("%s: load %s was stored with other options; these apply to new records only, unless --replace is given", f.file.name, load.ID)
	}
}

// allocateLoadID returns the first ID with the given fingerprint that neither loads nor a retracted load has.
func (l *Loader) allocateLoadID(ctx context.Context, fingerprint string, loads []client.Load) (string, error) {
	retracted, err := l.config.Cluster.ListRetractedLoads(ctx, l.config.Table, fingerprint)
	if err != nil {
		return "", err
	}
	return findUnusedLoadID(fingerprint, slices.Concat(loads, retracted)), nil
}

func findUnusedLoadID(fingerprint string, loads []client.Load) string {
	for variant := 0; ; variant++ {
		id := fingerprint + strconv.Itoa(variant)
		if !slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == id || load.Replaces == id }) {
			return id
		}
	}
}

// findLoad returns the catalog's entry, which is at offset 0 and has no digest if there is none.
func (l *Loader) findLoad(ctx context.Context, table, id string) (client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, table, id)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id }); index >= 0 {
		return loads[index], nil
	}
	return client.Load{ID: id}, err
}

// refusalError means that a file is not loaded, because its records may be stored or retracted already.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

func newRefusal(format string, arguments ...any) error {
	return refusalError{fmt.Errorf(format, arguments...)}
}

// IsRefusal reports whether err refuses one file for what it shares with a load. It says nothing about other files.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[refusalError](err)
	return isRefusal
}
