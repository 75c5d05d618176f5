package loader

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// minChunkBytes is the size below which a chunk is not halved for a worker with little memory.
const minChunkBytes = 256 << 10

// maxConflictCount is the number of consecutive conflicts, without a change of the load or of the table, after which the loader gives up.
const maxConflictCount = 5

// chunkSource cuts a file into chunks, from the end of its stored prefix.
type chunkSource interface {
	// readChunks calls yield with each chunk in view that it has not yielded yet.
	readChunks(view inputView, yield func(*chunk) error) error
	// hasPartialRecord reports whether the last readChunks has left an unterminated record.
	hasPartialRecord() bool
}

// fileLoad moves one file into the table. It is not safe for concurrent use.
type fileLoad struct {
	*Loader
	file       *input
	log        logIdentity
	chunkBytes int
	// object is nil unless file is the download of an object.
	object *objectLoad
	// isStaged defers the first upload until every record has been parsed.
	isStaged bool
	// isFollowed is set for --follow. follower is nil without it, and for a pipe.
	isFollowed bool
	follower   *follower
	// isOmitted is set for a file that precedes a follower's first start. It may continue a load, but starts none.
	isOmitted bool
	// sourceNewestTime is nil except for a followed pipe. It points to the source's newest record time at the pipe's start.
	sourceNewestTime *int64
	// lease is used only for a followed pipe.
	lease pipeLease
	// isPipeOpen is set for each pass of a followed pipe but the last.
	isPipeOpen bool
	// hasPartialRecord is set if the last pass has left an unterminated record.
	hasPartialRecord bool
	// uncontinuableID is a load whose content the file extends, but whose last record it changes, or whose rejects are valid now.
	uncontinuableID string
	// explainedLoadID is the argument of the last explainMatch.
	explainedLoadID string
	summary         Summary
	// countedRanges are the chunks in summary. A follower has them in its countedRangesByLoad instead.
	countedRanges countedRanges

	// source is nil until the file has been identified, and again after an error. identify also sets the fields below.
	source chunkSource
	head   head
	table  destination
	// stored is the catalog's entry as of the last reply. Its Digest is empty if the catalog has none yet.
	stored client.Load
	// listedLoads are the gaps and failed attempts that this file may clear.
	listedLoads []client.Load
	// pendingFailures is used only for a followed pipe.
	pendingFailures pendingFailures
	// comparedLoadIDs are the loads that had the fingerprint of the file.
	comparedLoadIDs []string
	// absentTags is the condition of the first commit.
	absentTags []string
	// pendingSkips has the range that the first commit after identify skips, if any.
	pendingSkips []skippedRange
	// extractedLoads are the loads within whose skipped beginning the file ended at its identification.
	extractedLoads []client.Load
	// copiedLoads are the loads that agree with the file beyond their skipped beginning. It is empty without --replace.
	copiedLoads []client.Load
	// skippingLoads is the result of listSkippingLoads in the current pass, since a pipe can skip text at any time.
	skippingLoads []client.Load
	// storedRejectsOffset is the offset below which an earlier release has stored the rejects.
	storedRejectsOffset uint64
	replacedID          string
	// replaced outlasts identify. It is valid in storeView if replacedID is set.
	replaced replacedLoad

	overlapGuard overlap.Guard
	// lineage, unless empty, is the one that a new load joins. provenLineage is that of the first load that the current comparison has proven a rotation.
	lineage, provenLineage string
	// precedingLineage, unless empty, is one whose latest load the current comparison has proven to precede the file.
	precedingLineage string
	// isCompared is set once a comparison has accepted the file since its identification.
	isCompared bool
	// distinctLoadIDs are the loads of other lineages that have been proven to be rotations.
	distinctLoadIDs []string
	// lineageNewestTime is the result of findLineageNewestTime once a follower's live file has been compared, or math.MaxInt64 if that is outdated.
	lineageNewestTime int64
	// passTimes and neighbors are those of the current comparison.
	passTimes client.TimeRange
	neighbors []neighbor
	// expected describes the unstored records as of the start of the current pass. It is zero if the pass has not scanned them.
	expected expectation
	// end describes those records too, but only for a named shard without --follow.
	end overlap.FileEnd
	// requiresAbsentEnd adds the result of formatEndTag to the condition of the first commit.
	requiresAbsentEnd bool
}

func (l *Loader) newFileLoad(file *input) fileLoad {
	return fileLoad{Loader: l, file: file, chunkBytes: l.config.ChunkBytes}
}

// catchUp stores the records in view that are not stored yet.
func (f *fileLoad) catchUp(ctx context.Context, view inputView) error {
	view.guarded = newGuardedFile(f.file, view.size)
	// The guard of an encoded file covers one pass only, and the file may have been rewritten since the last.
	if !f.file.isPlainText(view) || !f.head.hasRow() || (f.head.parser != nil && f.head.parser.IsProvisional()) || f.exceedsExtractBounds(view) {
		f.source = nil
	}
	var conflict error
	for conflictCount := 0; ; {
		if f.source == nil {
			previous, previousTags, previousTable := f.stored, f.absentTags, f.table
			if isDone, err := f.prepareSource(ctx, view); isDone || err != nil {
				return err
			}
			hasLoadChanged := f.stored.ID != previous.ID || f.stored.Digest != previous.Digest || !slices.Equal(f.absentTags, previousTags)
			if conflictCount++; conflict == nil || hasLoadChanged || f.table.definition != previousTable.definition {
				conflictCount = 0
			} else if conflictCount == maxConflictCount {
				f.source = nil
				return conflict
			}
		}
		view.start = f.head.start
		err := f.explainConflict(ctx, f.storeView(ctx, view))
		if err == nil {
			return nil
		}
		if f.source, conflict = nil, nil; isConflict(err) {
			conflict = err // Another loader has advanced the load or stored records of its times, or the table has changed.
		} else if !f.prepareRetry(err) && (errcode.Get(err) != errcode.InvalidInput || !f.hasTableChanged(ctx)) {
			return errors.Join(err, f.maybeReportExpiredTime(ctx, nil, err), f.recordFailure(ctx, view, err))
		}
	}
}

// prepareSource identifies the file. isDone is set if view has nothing to store.
func (f *fileLoad) prepareSource(ctx context.Context, view inputView) (isDone bool, err error) {
	previousTable := f.table
	err = f.identify(ctx, view)
	if f.follower != nil && (err == nil || errors.Is(err, errAlreadyStored)) {
		// This check lies between the identification and the commits, because storing the file again would hide the rollback of the others.
		if err := f.follower.checkLatestOffsets(ctx); err != nil {
			f.resetIdentity()
			return true, err
		}
	}
	switch {
	case errors.Is(err, errNoRecords) && f.config.OnConflict == Replace:
		return true, errEmptyReplacement
	case errors.Is(err, errNoRecords):
		hasPartialLine := !view.isFinal && view.size > 0 && f.file.mayEndWithinLine(view)
		f.hasPartialRecord = hasPartialLine || errors.Is(err, errPartialFirstRecord)
		if f.isFollowed {
			return true, nil
		} else if f.hasPartialRecord {
			return true, f.listFragment(ctx, view)
		}
		return true, f.clearMissingTableFailures(ctx, view)
	case errors.Is(err, errAlreadyStored):
		f.hasPartialRecord = false
		if err := f.checkNotShortened(); err != nil {
			return true, err
		}
		return true, f.clearListedLoads(ctx, view, false)
	case err != nil:
		return true, errors.Join(err, f.maybeListUnidentifiedFile(ctx, view, err))
	}
	isTableReplaced := previousTable.Table != nil && previousTable.ID != f.table.ID
	if f.subtractLostChunks(isTableReplaced); isTableReplaced { // The records of this run were dropped with their table.
		f.summary = Summary{LoadID: f.stored.ID, PriorCount: f.stored.Records}
	}
	return false, nil
}

func (f *fileLoad) storeView(ctx context.Context, view inputView) error {
	if err := f.checkNoOtherVersion(ctx, view); err != nil {
		return err
	}
	isContinued := f.stored.Offset > 0
	if err := f.runPass(ctx, view); err != nil {
		return err
	}
	if err := f.completeLoad(ctx, view); err != nil || !isContinued {
		return err
	}
	return f.checkNoValidRejects(ctx, view)
}

// runPass compares the unstored records of view with the other loads, and stores them.
func (f *fileLoad) runPass(ctx context.Context, view inputView) (err error) {
	f.expected, f.end, f.requiresAbsentEnd = expectation{}, overlap.FileEnd{}, false
	if f.skippingLoads, err = f.listSkippingLoads(ctx); err != nil {
		return err
	}
	scan := f.newUnstoredScan(view)
	produceChunks := func(consume func(*chunk) error) error { return f.encodeChunks(ctx, view, consume) }
	if f.isStaged {
		var staged stage
		defer staged.close()
		err = produceChunks(func(next *chunk) error {
			f.expected.addChunk(next, nil)
			return staged.addChunk(next)
		})
		scan, produceChunks = staged.scanRows, staged.replayChunks
	} else {
		err = f.file.verifyChecksum(view)
	}
	if err == nil && f.needsPassTimes() {
		err = scan(ctx, discardRows)
	}
	if err != nil {
		return err
	}
	if err := f.compareEarlierTimes(ctx, view); err != nil {
		return err
	}
	if err := f.compareSkippingLoads(ctx, view, scan); err != nil {
		return err
	}
	if f.config.Shard != "" && !f.isFollowed {
		scan = f.end.WrapScan(f.table.Table, scan)
	}
	if err := f.beginPass(ctx, view, scan); err != nil {
		return err
	}
	defer func() { f.overlapGuard.End(ctx, err) }()
	if err := f.compareWithOtherShards(ctx, view, scan); err != nil {
		return err
	}
	if err := f.compareWithLoadsOfPath(ctx); err != nil {
		return err
	}
	if err := f.compareReplacedLoad(ctx, view); err != nil {
		return err
	}
	f.expected.recordCount += f.stored.Records
	return f.transfer(ctx, produceChunks)
}

// prepareRetry reports whether err has a remedy, and applies it.
func (f *fileLoad) prepareRetry(err error) bool {
	switch {
	case errors.Is(err, errContinuedLine) && f.config.OnConflict == Replace && f.uncontinuableID != f.stored.ID:
		f.uncontinuableID = f.stored.ID
	case errors.Is(err, errValidRejects):
		f.uncontinuableID = f.stored.ID
	case client.GetErrorCode(err) == string(errcode.TooLarge) && f.chunkBytes > minChunkBytes:
		f.chunkBytes /= 2
	case client.GetErrorCode(err) == string(errcode.Expired):
		return f.widenCutoffMargin()
	default:
		return false
	}
	return true
}

// isBadInput reports whether the content of a file has caused err.
func isBadInput(err error) bool {
	code := errcode.Get(err)
	return err != nil && (code == errcode.InvalidInput || code == errcode.TooLarge || code == errcode.Expired) && !errors.Is(err, errTableUnavailable)
}

// isExpiredRotation reports whether err is due to the age of a follower's rotated file, which then becomes a gap like a refused one.
func (f *fileLoad) isExpiredRotation(err error) bool {
	return f.follower != nil && f.file.path != f.log.path && errcode.Get(err) == errcode.Expired
}

func isUndecodable(err error) bool {
	_, isDecodeError := errors.AsType[*decodeError](err)
	return isDecodeError
}

// isGeneratedColumnError reports whether a worker has refused a batch because a generated column fails for one of its records.
func isGeneratedColumnError(err error) bool {
	return client.GetErrorCode(err) == string(errcode.InvalidInput) && strings.Contains(err.Error(), ", generated column ")
}

func isConflict(err error) bool { return client.GetErrorCode(err) == string(errcode.Conflict) }

func isNotFound(err error) bool { return client.GetErrorCode(err) == string(errcode.NotFound) }
