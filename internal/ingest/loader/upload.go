package loader

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// storeChunk stores the rejects first, because the commit of the records names them.
func (f *fileLoad) storeChunk(ctx context.Context, next *chunk, state string) error {
	if f.isEmptySwap(next, state) {
		return errEmptyReplacement
	}
	if err := f.storeRejects(ctx, next); err != nil {
		return err
	}
	response, err := f.commitChunk(ctx, next, f.applyExpectation(f.getAttributes(state), next))
	if err == nil {
		f.countChunk(next, response)
	}
	return err
}

// isEmptySwap reports whether a commit of next with state would replace a load by one whose records are all quarantined.
func (f *fileLoad) isEmptySwap(next *chunk, state string) bool {
	return f.replacedID != "" && state == client.LoadComplete && f.stored.Records == 0 && next.rowCount == 0
}

func (f *fileLoad) countChunk(next *chunk, response *client.BatchResponse) {
	f.stored.Records += uint64(next.rowCount)
	f.stored.RejectCount += uint64(len(next.rejects))
	if response.Duplicate {
		f.summary.PriorCount += uint64(next.rowCount)
		return
	}
	rowCount, rejectCount := uint64(next.rowCount), uint64(len(next.rejects))
	f.summary.StoredCount += rowCount
	f.summary.RejectedCount += rejectCount
	f.getCountedRanges().addRange(countedRange{
		startOffset: next.startOffset, endOffset: next.endOffset, startRecord: f.stored.Records - rowCount, rowCount: rowCount, rejectCount: rejectCount,
	})
	f.storedCount.Add(rowCount)
	f.rejectedCount.Add(rejectCount)
}

func (f *fileLoad) storeRejects(ctx context.Context, next *chunk) error {
	if len(next.rejects) == 0 {
		return nil
	}
	if err := f.maybeReportExpiredTime(ctx, next.rejects, nil); err != nil {
		return err
	}
	err := f.appendRejects(ctx, next)
	if isNotFound(err) { // The table of rejects was dropped after it had been fetched.
		err = f.appendRejects(ctx, next)
	}
	if err != nil {
		return fmt.Errorf("store rejects: %w", err)
	}
	return nil
}

// appendRejects stores a hidden batch, which the commit of next reveals, and sets next.rejectsBatch.
func (f *fileLoad) appendRejects(ctx context.Context, next *chunk) error {
	rejects := slices.DeleteFunc(slices.Clone(next.rejects), func(reject logformat.Reject) bool {
		return next.startOffset+uint64(reject.Offset) < f.storedRejectsOffset
	})
	if len(rejects) == 0 {
		return nil
	}
	table, err := f.getRejectsTable(ctx)
	if err != nil {
		return err
	}
	// The catalog retracts the hidden batch if an earlier release commits rejects after it, so a search after its commit misses none.
	for writtenCount := 0; ; writtenCount = len(rejects) {
		if rejects, err = f.omitLegacyRejects(ctx, table.Name, next, rejects); err != nil {
			return err
		} else if len(rejects) == 0 {
			next.rejectsBatch = ""
			return nil
		} else if len(rejects) == writtenCount {
			return nil
		} else if err := f.writeHiddenRejects(ctx, table, next, rejects); err != nil {
			return err
		}
	}
}

// writeHiddenRejects stores rejects as one batch of table, and sets next.rejectsBatch.
func (f *fileLoad) writeHiddenRejects(ctx context.Context, table *schema.Table, next *chunk, rejects []logformat.Reject) error {
	rows, err := logformat.NewRejectsBatch(table, f.getLoadName(), time.Now(), rejects)
	if err != nil {
		return err
	}
	response, err := f.config.Cluster.WriteBatch(ctx, client.BatchRequest{
		Table: table.Name, Shard: f.config.Shard, ContentType: client.ContentTypeBatch, Body: batch.Encode(rows),
		Load: &client.LoadRange{ID: f.stored.ID, StartOffset: next.startOffset, EndOffset: next.endOffset, RejectsOfTable: uint32(f.table.ID)},
	})
	if err == nil {
		next.rejectsBatch = response.Batch
	}
	return err
}

// findStoredRejectsOffset returns the value for f.storedRejectsOffset. Releases 0.1.0 and 0.2.0 stored
// rejects visibly, as a load of the same ID, which is ahead if its loader was killed between the two commits.
func (f *fileLoad) findStoredRejectsOffset(ctx context.Context, load client.Load) (uint64, error) {
	if !f.config.Options.Quarantine || load.Offset == 0 || decodeOptionsDigest(load.Options).parser != "" {
		return 0, nil
	}
	rejects, err := f.findLoad(ctx, logformat.GetRejectsTableName(f.config.Table), load.ID)
	if isNotFound(err) {
		return 0, nil
	}
	return rejects.Offset, err
}

// commitChunk moves the load to the end of next and gives it attributes, atomically.
func (f *fileLoad) commitChunk(ctx context.Context, next *chunk, attributes client.LoadAttributes) (*client.BatchResponse, error) {
	isSwap := attributes.Replaces != "" && attributes.State == client.LoadComplete
	request := f.newRequest(f.stored, next)
	if isSwap {
		if f.isEmptySwap(next, attributes.State) {
			return nil, errEmptyReplacement
		}
		if err := f.updateSwapDeferral(ctx, next.endOffset); err != nil {
			return nil, err
		} else if f.replaced.isSwapDeferred {
			isSwap, attributes.State = false, client.LoadIncomplete
		} else {
			request.Load.MaxReplacedOffset = f.replaced.getMaxOffset(next.endOffset)
		}
	}
	// An empty range must have attributes. A follower commits often, and each byte crosses the coordinators' links.
	// Another pipe may have listed the load of an open one.
	if next.endOffset == f.stored.Offset || f.isPipeOpen || !equalAttributes(f.stored.LoadAttributes, attributes) {
		request.Load.Attributes = &attributes
	}
	response, err := f.config.Cluster.WriteBatch(ctx, request)
	if err != nil {
		return nil, err
	}
	if next.endOffset > f.stored.Offset {
		f.absentTags = nil
	}
	if attributes.IsLeased {
		f.lease.loadID, f.lease.renewedAt = f.stored.ID, f.getTime()
	}
	if isSwap {
		f.summary.ReplacedID, f.replacedID, attributes.Replaces = f.replacedID, "", ""
	}
	f.stored.Offset, f.stored.Digest, f.stored.LoadAttributes = next.endOffset, next.endDigest, attributes
	return response, nil
}

func (f *fileLoad) getLoadName() string {
	if f.object != nil {
		return formatLabel(f.file.name)
	}
	return f.formatLoadName(f.file.name)
}

func equalAttributes(a, b client.LoadAttributes) bool { return reflect.DeepEqual(a, b) }

func (f *fileLoad) newRequest(stored client.Load, next *chunk) client.BatchRequest {
	stored.Name = f.getLoadName()
	request := newLoadRequest(f.config.Table, stored, next)
	request.Shard, request.Definition = f.config.Shard, f.table.definition
	if next.endOffset > stored.Offset {
		request.Load.AbsentTags, request.Load.Claim = f.absentTags, f.overlapGuard.GetClaim()
	}
	if f.requiresAbsentEnd && stored.Offset == 0 && next.endOffset > 0 {
		request.Load.AbsentTags = append(slices.Clip(f.absentTags), f.formatEndTag())
	}
	return request
}

// newLoadRequest returns the request that stores next and moves the load from stored to its end.
func newLoadRequest(table string, stored client.Load, next *chunk) client.BatchRequest {
	return client.BatchRequest{
		Table: table, ContentType: client.ContentTypeBatch, Body: next.body,
		Load: &client.LoadRange{
			ID: stored.ID, Name: stored.Name,
			StartOffset: stored.Offset, StartDigest: stored.Digest[:min(len(stored.Digest), digestHeaderLength)],
			EndOffset: next.endOffset, EndDigest: next.endDigest, Rejects: next.rejectsBatch,
		},
	}
}
