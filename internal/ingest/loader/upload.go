package loader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// storeChunk stores the rejects first: once the load has advanced, nothing reads the chunk again.
func (f *fileLoad) storeChunk(ctx context.Context, next *chunk) error {
	if len(next.rejects) > 0 {
		if err := f.storeRejects(ctx, next); err != nil {
			return fmt.Errorf("store rejects: %w", err)
		}
	}
	response, err := f.advanceLoad(ctx, f.config.Table, f.stored, next, next.body)
	if err != nil {
		return err
	}
	f.stored.Offset, f.stored.Digest = next.endOffset, next.endDigest
	if response.Duplicate {
		f.summary.PriorCount += uint64(next.rowCount)
		return nil
	}
	f.summary.StoredCount += uint64(next.rowCount)
	f.summary.RejectedCount += uint64(len(next.rejects))
	f.storedCount.Add(uint64(next.rowCount))
	f.rejectedCount.Add(uint64(len(next.rejects)))
	return nil
}

// storeRejects advances a load of the same ID in the table of rejects. That load
// is ahead of the file's if a loader was killed between the two commits, so the
// rejects below its offset are left out.
func (f *fileLoad) storeRejects(ctx context.Context, next *chunk) error {
	table, err := f.getTable(ctx, logformat.GetRejectsTableName(f.config.Table), logformat.RejectsColumns)
	if err != nil {
		return err
	}
	stored, err := f.findLoad(ctx, table.Name, f.stored.ID)
	for err == nil {
		rejects := slices.DeleteFunc(slices.Clone(next.rejects), func(reject logformat.Reject) bool {
			return next.startOffset+uint64(reject.Offset) < stored.Offset
		})
		if len(rejects) == 0 {
			return nil
		}
		var rows *batch.Batch
		if rows, err = logformat.NewRejectsBatch(table, f.getLoadName(), time.Now(), rejects); err != nil {
			return err
		}
		previousOffset := stored.Offset
		_, writeErr := f.advanceLoad(ctx, table.Name, stored, next, batch.Encode(rows))
		if !isConflict(writeErr) {
			return writeErr
		}
		if stored, err = f.findLoad(ctx, table.Name, stored.ID); err == nil && stored.Offset == previousOffset {
			return writeErr
		}
	}
	return err
}

// advanceLoad stores body and moves the load from stored to the end of next, atomically.
func (f *fileLoad) advanceLoad(
	ctx context.Context, table string, stored client.Load, next *chunk, body []byte,
) (*client.BatchResponse, error) {
	return f.config.Cluster.WriteBatch(ctx, client.BatchRequest{
		Table: table, Shard: f.config.Shard, ContentType: client.ContentTypeBatch, Body: body,
		Load: &client.LoadRange{
			ID: stored.ID, Name: f.getLoadName(),
			StartOffset: stored.Offset, StartDigest: stored.Digest[:min(len(stored.Digest), digestHeaderLength)],
			EndOffset: next.endOffset, EndDigest: next.endDigest,
		},
	})
}
