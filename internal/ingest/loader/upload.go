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
)

// storeChunk stores the rejects first: once the load has advanced, nothing reads the chunk again.
func (f *fileLoad) storeChunk(ctx context.Context, next *chunk, state string) error {
	if err := f.storeRejects(ctx, next); err != nil {
		return err
	}
	response, err := f.commitChunk(ctx, next, f.getAttributes(state, true))
	if err == nil {
		f.countChunk(next, response)
	}
	return err
}

func (f *fileLoad) countChunk(next *chunk, response *client.BatchResponse) {
	if response.Duplicate {
		f.summary.PriorCount += uint64(next.rowCount)
		return
	}
	f.summary.StoredCount += uint64(next.rowCount)
	f.summary.RejectedCount += uint64(len(next.rejects))
	f.storedCount.Add(uint64(next.rowCount))
	f.rejectedCount.Add(uint64(len(next.rejects)))
}

func (f *fileLoad) storeRejects(ctx context.Context, next *chunk) error {
	if len(next.rejects) == 0 {
		return nil
	}
	if err := f.appendRejects(ctx, next); err != nil {
		return fmt.Errorf("store rejects: %w", err)
	}
	return nil
}

// appendRejects advances a load of the same ID in the table of rejects. That load
// is ahead of the file's if a loader was killed between the two commits, so the
// rejects below its offset are left out.
func (f *fileLoad) appendRejects(ctx context.Context, next *chunk) error {
	table, err := f.getRejectsTable(ctx)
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
		_, writeErr := f.config.Cluster.WriteBatch(ctx, f.newRequest(table.Name, stored, next, batch.Encode(rows)))
		if !isConflict(writeErr) {
			return writeErr
		}
		if stored, err = f.findLoad(ctx, table.Name, stored.ID); err == nil && stored.Offset == previousOffset {
			return writeErr
		}
	}
	return err
}

// replaceRejects retracts the rejects of the replaced load, whose ID a later file may get.
func (f *fileLoad) replaceRejects(ctx context.Context) error {
	table := logformat.GetRejectsTableName(f.config.Table)
	replaced, err := f.findLoad(ctx, table, f.replacedID)
	if isNotFound(err) || (err == nil && replaced.Digest == "") {
		return nil
	} else if err != nil {
		return err
	}
	// The load that holds the new rejects is already visible, so an empty one takes the place of the old.
	return SetAttributes(ctx, f.config.Cluster, table, client.Load{ID: f.stored.ID + "-replacement", Name: f.getLoadName()},
		client.LoadAttributes{Replaces: f.replacedID})
}

// commitChunk moves the load to the end of next and gives it attributes, atomically.
func (f *fileLoad) commitChunk(ctx context.Context, next *chunk, attributes client.LoadAttributes) (*client.BatchResponse, error) {
	isSwap := attributes.Replaces != "" && attributes.State == client.LoadComplete
	if isSwap {
		if err := f.replaceRejects(ctx); err != nil {
			return nil, fmt.Errorf("retract the rejects of load %s: %w", f.replacedID, err)
		}
	}
	request := f.newRequest(f.config.Table, f.stored, next, next.body)
	if !reflect.DeepEqual(attributes, f.stored.LoadAttributes) {
		request.Load.Attributes = &attributes
	}
	response, err := f.config.Cluster.WriteBatch(ctx, request)
	if err != nil {
		return nil, err
	}
	if isSwap {
		f.summary.ReplacedID, f.replacedID, attributes.Replaces = f.replacedID, "", ""
	}
	f.stored.Offset, f.stored.Digest, f.stored.LoadAttributes = next.endOffset, next.endDigest, attributes
	return response, f.dismissFailedAttempts(ctx)
}

func (f *fileLoad) newRequest(table string, stored client.Load, next *chunk, body []byte) client.BatchRequest {
	stored.Name = f.getLoadName()
	request := newLoadRequest(table, stored, next, body)
	request.Shard = f.config.Shard
	return request
}

// newLoadRequest returns the request that stores body and moves the load from stored to the end of next.
func newLoadRequest(table string, stored client.Load, next *chunk, body []byte) client.BatchRequest {
	return client.BatchRequest{
		Table: table, ContentType: client.ContentTypeBatch, Body: body,
		Load: &client.LoadRange{
			ID: stored.ID, Name: stored.Name,
			StartOffset: stored.Offset, StartDigest: stored.Digest[:min(len(stored.Digest), digestHeaderLength)],
			EndOffset: next.endOffset, EndDigest: next.endDigest,
		},
	}
}
