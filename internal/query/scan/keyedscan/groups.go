// Package keyedscan aggregates a task's segments for the keyed exchange, which handles more groups than fit in one table.
//
// It returns the groups of one keyed.Slice of the hash range, divided among the columns of that slice. A group is always in the column
// of its hash, but may have an entry for each segment and chunk of rows, so the receiver must merge the entries. The guarantees of
// package scan apply.
package keyedscan

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Groups is the groups of one task for a keyed exchange. It is safe for concurrent use.
type Groups struct {
	input scan.Input
	table keyed.Table
	// parts, spills and hasTriedSpill change only while entries computes a slice.
	parts         []keyedPart
	spills        *SpillCache
	releaseSpills func()
	hasTriedSpill bool
	entries       *keyed.SliceCache
}

// NewGroups selects the matching records.
func NewGroups(ctx context.Context, input scan.Input, table keyed.Table) (_ *Groups, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := rowfilter.SelectParts(ctx, input)
	if err != nil {
		return nil, err
	}
	k := &Groups{input: input, table: table, parts: make([]keyedPart, len(selections)), entries: keyed.NewSliceCache(ctx)}
	k.spills = new(SpillCache)
	k.releaseSpills = k.spills.Close
	for index, rows := range selections {
		k.parts[index].SelectedPart = rows
	}
	return k, nil
}

// Close recycles the memory of k.
func (k *Groups) Close() {
	k.entries.Memory.Release()
	k.releaseSpills()
	for index := range k.parts {
		k.parts[index].Kept.Release()
	}
}

// EstimateBytes returns about the size of the entries of all slices. It reads no page.
func (k *Groups) EstimateBytes(hasSeries bool) (byteCount int) {
	const lengthBytes, countStateBytes, sumStateBytes = 2, 1, 8
	for index := range k.parts {
		rows, groupCount, entryBytes := &k.parts[index], 1, lengthBytes
		for _, key := range k.table.GroupBy {
			column := rows.Segment.GetColumn(key.Column.ID)
			groupCount, entryBytes = min(groupCount*(column.DistinctCount+1), rows.RowCount), entryBytes+1+column.GetMeanKeyBytes()
		}
		if hasSeries { // Many groups share the bytes of a key.
			entryBytes = 0
		}
		for _, call := range k.table.Aggregates {
			switch call.Function {
			case plan.Count:
				entryBytes += countStateBytes
			case plan.Sum:
				entryBytes += sumStateBytes
			default:
				entryBytes += lengthBytes + rows.Segment.GetColumn(call.Column.ID).GetMeanKeyBytes()
			}
		}
		byteCount += groupCount * entryBytes
	}
	return byteCount
}

// ReadColumn returns the entries of one column of slice, and the size of those of all its columns.
func (k *Groups) ReadColumn(ctx context.Context, slice keyed.Slice, column int) (_ []keyed.Entries, sliceBytes int, _ error) {
	return k.entries.ReadColumn(ctx, slice, column, func() ([][]keyed.Entries, error) { return k.computeChunks(ctx, slice) })
}

// computeChunks returns the groups in each column of slice, for each chunk of each part.
func (k *Groups) computeChunks(ctx context.Context, slice keyed.Slice) ([][]keyed.Entries, error) {
	if spill := k.maybeLoadSpill(ctx, slice); spill != nil {
		chunks, err := k.readSpill(ctx, spill, slice)
		if _, isReadError := errors.AsType[*pagefile.ReadError](err); !isReadError {
			return chunks, err
		}
		k.entries.Memory.Release()
	}
	partChunks := make([][][]keyed.Entries, len(k.parts))
	err := k.scanChunks(ctx, slice, k.countChunkRows(ctx), func(partIndex int, columns []keyed.Entries) error {
		partChunks[partIndex] = append(partChunks[partIndex], columns)
		return nil
	})
	return slices.Concat(partChunks...), err
}

// estimateRowBytes returns the memory that a chunk reserves for a row, as if each were a group.
func (k *Groups) estimateRowBytes() int64 {
	const pairBytes, accumulatorBytes = 64, 20
	return int64(pairBytes + grouping.EstimateExtraPairBytes(len(k.table.GroupBy)) + accumulatorBytes*len(k.table.Aggregates))
}

// countChunkRows returns the size of a chunk. No slice, however narrow, divides the rows of one group, so only chunks keep that within the budget.
func (k *Groups) countChunkRows(ctx context.Context) int {
	// The chunks that run at once leave half of the free memory to the entries. The query's driver or relays may hold the rest.
	concurrentCount := max(min(k.input.Parallelism, len(k.parts)), 1)
	chunkBytes := 2 * memory.GetReservation(ctx).GetShareBytes() / int64(concurrentCount)
	return int(min(max(chunkBytes/k.estimateRowBytes(), 1), segment.MaxRows))
}

// scanChunks passes the groups in each column of slice to consume, for each chunk of each part. The calls for different parts may be concurrent.
func (k *Groups) scanChunks(ctx context.Context, slice keyed.Slice, chunkRows int, consume func(partIndex int, columns []keyed.Entries) error) error {
	return cpu.ForEach(ctx, len(k.parts), k.input.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		return k.aggregatePart(ctx, &k.parts[index], slice, chunkRows, func(columns []keyed.Entries) error { return consume(index, columns) })
	})
}

// aggregatePart is scanChunks for one part.
func (k *Groups) aggregatePart(ctx context.Context, part *keyedPart, slice keyed.Slice, chunkRows int, consume func([]keyed.Entries) error) (err error) {
	allowance := memory.NewAllowance(ctx)
	defer allowance.Release()
	rows, release := part.LoadRows(ctx, &k.input)
	defer release()
	if slice.End-slice.Start < keyed.HashLimit {
		if rows, err = part.selectSlice(ctx, rows, &k.table, slice, k.input.CacheMemory); err != nil {
			return err
		}
		defer rows.Release()
	}
	for chunk := range rows.ScanChunks(chunkRows) {
		if err := allowance.Cover(int64(chunk.RowCount) * k.estimateRowBytes()); err != nil {
			return err
		}
		columns, err := k.aggregateChunk(ctx, part, chunk, slice)
		if err != nil {
			return err
		}
		if err := consume(columns); err != nil {
			return err
		}
	}
	return nil
}

func (k *Groups) aggregateChunk(ctx context.Context, part *keyedPart, rows *rowfilter.Selection, slice keyed.Slice) ([]keyed.Entries, error) {
	if slice.HasSeries {
		return k.encodeSeries(ctx, rows, slice)
	}
	partial, err := aggregatescan.AggregateSelection(ctx, rows, k.table.GroupBy, k.table.Aggregates, segment.MaxRows)
	if err != nil {
		return nil, err
	}
	defer partial.Release()
	return k.encodeGroups(ctx, part, partial, slice)
}
