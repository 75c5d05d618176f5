// Package storetest makes batches whose rows name them, and finds them again in a store.
package storetest

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// Columns are the columns of the batches.
var Columns = []schema.Column{{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "label", Type: value.Bigint}}

// SmallPolicy makes a few hundred rows go through every kind of compaction.
var SmallPolicy = store.Policy{
	BuildRows: 8, BuildBytes: 1 << 20, IdleDelay: time.Second,
	PersistBytes: 1500, LogBytes: 500, MergeRows: 100, MergeBytes: 1 << 20, ScrubInterval: time.Hour,
}

// NewBatch returns a batch whose rows are ListLabels(label), at recordTime.
func NewBatch(label int, recordTime time.Time) *batch.Batch {
	labeled := batch.New(&schema.Table{Columns: Columns})
	for _, number := range ListLabels(label) {
		labeled.Vectors[0].AppendNumber(recordTime.UnixMicro())
		labeled.Vectors[1].AppendNumber(int64(number))
		labeled.RowCount++
	}
	return labeled
}

// ListLabels returns the label column of the given batches: each label one to three times.
func ListLabels(labels ...int) []int {
	rows := []int{}
	for _, label := range labels {
		rows = append(rows, slices.Repeat([]int{label}, 1+label%3)...)
	}
	return rows
}

// ReadLabels returns the label column of ranges, in batch order.
func ReadLabels(source *store.Store, ranges ...snapshot.BatchRange) (_ []int, err error) {
	defer segment.RecoverReadError(&err)
	lease, err := source.Acquire(context.Background(), ranges)
	if err != nil {
		return nil, err
	}
	defer lease.Release()
	return DecodeLabels(lease.Slices), nil
}

// DecodeLabels returns the label column of acquired, in batch order.
func DecodeLabels(acquired []segment.Slice) []int {
	labels := []int{}
	for _, slice := range acquired {
		rows, batchIndexes := segmenttest.ReadRows(slice.Segment, Columns[1:2])
		labelsByBatch := make([][]int, slice.Segment.CountBatches())
		for row, index := range batchIndexes {
			if slice.HasBatch(int(index)) {
				labelsByBatch[index] = append(labelsByBatch[index], int(rows[row][0].Key.Int()))
			}
		}
		labels = append(labels, slices.Concat(labelsByBatch...)...)
	}
	return labels
}
