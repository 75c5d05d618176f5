package loader

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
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
	chunkBytes int
	// isStaged defers the first upload until every record has been parsed.
	isStaged bool
	// isFollowed is set for --follow. followTag is then added to the load, unless the input is a pipe.
	isFollowed bool
	followTag  string
	// followedPath is the follower's path. It is empty without a followTag.
	followedPath string
	// findFileOfLoad is the follower's method of that name. It is nil without a followTag.
	findFileOfLoad func(context.Context, client.Load) (nearbyFile, bool)
	// findRotationEvidence is the follower's method of that name. It is nil without a followTag.
	findRotationEvidence func(context.Context, client.Load) rotationEvidence
	// isFileGone is the follower's method of that name. It is nil without a followTag.
	isFileGone func(ctx context.Context, load client.Load, editedPath string) bool
	// isVerifiedByOpenFile is the follower's method of that name. It is nil without a followTag.
	isVerifiedByOpenFile func(*fileLoad, *shortFileError) bool
	// checkConfirmedOffsets is the follower's method of that name. It is nil without a followTag.
	checkConfirmedOffsets func(context.Context) error
	// findConcatenation is the follower's method of that name. It is nil without a followTag.
	findConcatenation func(context.Context, *head) (client.Load, error)
	// isFirstStart is set for the files that a follower without a predecessor finds at its start.
	isFirstStart bool
	// mayPrecedeFollower is set for the files that any follower finds at its start, until a row of them is stored.
	mayPrecedeFollower bool
	// isLive is set while the followed path names the file.
	isLive bool
	// hasPartialRecord is set if the last pass has left an unterminated record.
	hasPartialRecord bool
	// uncontinuableID is a load whose content the file extends, but whose last record it changes, or whose rejects are valid now.
	uncontinuableID string
	summary         Summary
	// countedRanges are the chunks in summary. With a followTag, the follower's countedRangesByLoad has them instead.
	countedRanges       countedRanges
	countedRangesByLoad map[countedLoad]*countedRanges
	// isKnownCopy is set with errUnverifiable, unless the file has rows and only its banner is known to agree with a load.
	isKnownCopy bool

	// source is nil until the file has been identified, and again after an error. identify also sets the fields below.
	source                         chunkSource
	fingerprint, paddedFingerprint string
	anchors                        anchors
	table                          destination
	// head is zero for a Parquet file.
	head head
	// sample covers the records of sampledView, unless identify has met sampleErr.
	sample      *sample
	sampledView inputView
	sampleErr   error
	// samplesValidRecords is set if sample omits the quarantined records.
	samplesValidRecords bool
	// absentTags is the condition of the next commit of records. replacedTags are those of the load that it replaces.
	absentTags, replacedTags []string
	// gapTags are stored with the gap of a refused file.
	gapTags []string
	// storedRejectsOffset is the offset below which an earlier release has stored the rejects.
	storedRejectsOffset uint64
	// stored is the catalog's entry as of the last reply. Its Digest is empty if the catalog has none yet.
	stored     client.Load
	replacedID string
	// replaced outlasts identify. It is valid in storeView if replacedID is set.
	replaced replacedLoad
	// loadRecordCount is stored.Records plus the rows that were committed since identify.
	loadRecordCount uint64
	// failedAttempts are the loads of earlier versions of the file that stored nothing.
	failedAttempts []client.Load
}

func (l *Loader) newFileLoad(file *input) fileLoad {
	return fileLoad{Loader: l, file: file, chunkBytes: l.config.ChunkBytes}
}

// catchUp stores the records in view that are not stored yet.
func (f *fileLoad) catchUp(ctx context.Context, view inputView) error {
	view.guarded = newGuardedFile(f.file, view.size)
	if !f.file.isPlainText(view) {
		// The guard covers this pass only, and the file may have been rewritten since the last.
		f.source = nil
	}
	if f.head.parser != nil && (f.head.parser.IsProvisional() || f.head.banner.isWholeFile || f.anchors.isPartial) {
		f.source = nil
	}
	var conflict error
	for conflictCount := 0; ; {
		if f.source == nil {
			previous, previousTags, previousTable := f.stored, f.absentTags, f.table
			if err := f.identifyUnlessRolledBack(ctx, view); errors.Is(err, errNoRecords) {
				f.hasPartialRecord = !view.isFinal && f.stored.ID == "" && view.size > 0 && !f.file.hasBytesAt([]byte("\n"), view.size-1)
				return f.maybeListUnterminatedFile(ctx)
			} else if err != nil {
				return err
			}
			isTableReplaced := previousTable.Table != nil && previousTable.ID != f.table.ID
			if f.subtractLostChunks(isTableReplaced); isTableReplaced { // The records of this run were dropped with their table.
				f.summary = Summary{LoadID: f.stored.ID, PriorCount: f.stored.Records}
			}
			hasLoadChanged := f.stored.ID != previous.ID || f.stored.Digest != previous.Digest || !slices.Equal(f.absentTags, previousTags)
			if conflictCount++; conflict == nil || hasLoadChanged || f.table.definition != previousTable.definition {
				conflictCount = 0
			} else if conflictCount == maxConflictCount {
				f.source = nil
				return conflict
			}
		}
		err := f.explainConflict(ctx, f.storeView(ctx, view))
		if err == nil {
			return nil
		}
		if f.source, conflict = nil, nil; isConflict(err) {
			conflict = err // Another loader, or a request of a killed one, has advanced the load; or the table has changed.
		} else if !f.prepareRetry(err) && (errcode.Get(err) != errcode.InvalidInput || !f.hasTableChanged(ctx)) {
			return errors.Join(err, f.recordFailure(ctx, view, err))
		}
	}
}

func (f *fileLoad) storeView(ctx context.Context, view inputView) error {
	if err := f.sampleText(view); err != nil {
		return err
	}
	if err := f.compareReplacedLoad(ctx, view); err != nil {
		return err
	}
	if err := f.checkExtension(ctx, view); err != nil {
		return err
	}
	isContinued := f.stored.Offset > 0
	if err := f.transfer(ctx, view); err != nil {
		return err
	}
	if err := f.completeLoad(ctx); err != nil || !isContinued {
		return err
	}
	return f.checkNoValidRejects(ctx, view)
}

// prepareRetry reports whether err has a remedy, and applies it.
func (f *fileLoad) prepareRetry(err error) bool {
	switch {
	case errors.Is(err, errContinuedLine) && f.config.OnDifference == Replace && f.uncontinuableID != f.stored.ID:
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

// recordFailure marks the load as incomplete if the file's content caused err, so
// that the check before billing finds the file even though none of it may be stored.
func (f *fileLoad) recordFailure(ctx context.Context, view inputView, err error) error {
	_, isUndecodable := errors.AsType[*decodeError](err)
	code := errcode.Get(err)
	// A followed archive is undecodable for as long as it is being written.
	isBadContent := code == errcode.InvalidInput || code == errcode.TooLarge || code == errcode.Expired ||
		errors.Is(err, errContinuedLine) || isGeneratedColumnError(err) || (isUndecodable && !f.isFollowed)
	isListed := f.stored.State == client.LoadIncomplete
	if !isBadContent || (isListed && (f.stored.Offset == 0 || f.replacedID != "")) {
		return nil
	}
	attributes, valid := f.getAttributes(client.LoadIncomplete, f.isLive), f.sampleValidRecords(ctx, view)
	attributes.Sample = valid.encode(valid.recordCount)
	if err := f.setAttributes(ctx, attributes); !isListed || !isConflict(err) {
		return err
	}
	return nil
}

// isGeneratedColumnError reports whether a worker has refused a batch because a generated column fails for one of its records.
func isGeneratedColumnError(err error) bool {
	return client.GetErrorCode(err) == string(errcode.InvalidInput) && strings.Contains(err.Error(), ", generated column ")
}

func isConflict(err error) bool { return client.GetErrorCode(err) == string(errcode.Conflict) }

func isNotFound(err error) bool { return client.GetErrorCode(err) == string(errcode.NotFound) }
