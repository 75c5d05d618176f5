package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
)

// A large file is sent through several workers at once, so its batches reach the catalog out of
// order. A load must nevertheless be a prefix of its file, or a restarted loader could not tell
// what is stored. A batch that arrives early is therefore hidden until the load reaches it, and
// retracted if another loader advances the load instead.

// maxEarlyRangeCount bounds a loadRecord. A loader has far fewer batches in flight.
const maxEarlyRangeCount = 64

type earlyRange struct {
	_     struct{} `cbor:",toarray"`
	Range catalog.LoadRange
	Batch catalog.BatchID
	Size  batchSize
}

type visibility uint8

const (
	batchHidden visibility = iota
	batchRevealed
	batchRetracted
)

// visibilityChange is an effect of a commit on a batch, possibly of another extent.
type visibilityChange struct {
	early      earlyRange
	visibility visibility
}

func (r *loadRecord) acceptsEarlyRange(next *catalog.LoadRange) bool {
	return next.Pipeline != 0 && next.StartOffset > r.Load.Offset && next.Attributes == nil &&
		r.Load.Attributes.Replaces == "" && len(r.EarlyRanges) < maxEarlyRangeCount
}

func (c *identityCheck) addEarlyRange(record *loadRecord, batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	next := batch.Identity.Load
	for _, early := range record.EarlyRanges {
		switch {
		case early.Range.Pipeline != next.Pipeline || early.Range.StartOffset != next.StartOffset:
		case c.isInGroup(early.Batch):
			return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
		default:
			return c.classifyDuplicate(early.Batch, early.Size.RecordCount)
		}
	}
	if !c.hasHiddenRejects(next) {
		return newMissingRejectsConflict(next)
	}
	early := earlyRange{Range: *next, Batch: id, Size: batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}}
	record.EarlyRanges = append(record.EarlyRanges, early)
	c.visibilityChanges = append(c.visibilityChanges, visibilityChange{early, batchHidden})
	c.pending.Put(newLoadExtentKey(c.table, next.ID, id.Extent), nil)
	c.pending.Put(newLoadKey(c.table, next.ID), wire.Marshal(record))
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}

// appendEarlyRanges follows a commit by pipeline that advanced the load. The ranges of other
// pipelines are discarded even if they fit, because they may be from another version of the file.
// So is a range whose rejects have been dropped, or that needs a claim by now; its loader then sends it again.
// No comparison reads an early range, so its claim is checked here and not when it arrives.
func (c *identityCheck) appendEarlyRanges(record *loadRecord, pipeline uint64) {
	load := &record.Load
	slices.SortStableFunc(record.EarlyRanges, func(a, b earlyRange) int { return cmp.Compare(a.Range.StartOffset, b.Range.StartOffset) })
	var waiting []earlyRange
	for _, early := range record.EarlyRanges {
		switch next := &early.Range; {
		case next.Pipeline == pipeline && next.StartOffset > load.Offset:
			waiting = append(waiting, early)
		case next.Pipeline == pipeline && next.StartOffset == load.Offset && strings.HasPrefix(load.Digest, next.StartDigest) && c.hasHiddenRejects(next) &&
			c.checkClaim(next, &load.Attributes).Outcome == catalog.New:
			load.Offset, load.Digest = next.EndOffset, next.EndDigest
			c.addRecords(load, next, early.Size.RecordCount)
			load.Freshness.NewestTime = max(load.Freshness.NewestTime, min(next.NewestTime, c.now))
			record.LastBatch, record.LastRecordCount = early.Batch, early.Size.RecordCount
			c.visibilityChanges = append(c.visibilityChanges, visibilityChange{early, batchRevealed})
			c.attachRejects(record, next)
		default:
			c.visibilityChanges = append(c.visibilityChanges, visibilityChange{early, batchRetracted})
		}
	}
	record.EarlyRanges = waiting
}

// applyVisibilityChanges follows the commit that caused changes, at the same revision.
func (tx *transaction) applyVisibilityChanges(changes []visibilityChange) {
	for _, change := range changes {
		early := &change.early
		e, sequence := tx.extents[early.Batch.Extent], early.Batch.Sequence
		switch {
		case e == nil:
		case change.visibility == batchHidden:
			tx.hideBatch(e, sizedBatch{sequence: sequence, size: early.Size, load: early.Range.ID})
		case change.visibility == batchRetracted:
			tx.retractBatches(e, slices.Values([]sizedBatch{{sequence: sequence, size: early.Size}}), &catalog.Retraction{})
		case tx.revealBatches(e, func(hidden hiddenBatch) bool { return hidden.Sequence == sequence }):
			tx.finishChange(e)
		}
	}
}
