package storetest

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// ForgeCopy gives target a copy of batches as another history could have it: under token, with the record counts
// and the times that source has, but with each bigint increased by one. batches starts at 0.
func ForgeCopy(ctx context.Context, source, target *store.Store, batches snapshot.BatchRange, token snapshot.Token) (err error) {
	defer segment.RecoverReadError(&err)
	lease, err := source.Acquire(ctx, []snapshot.BatchRange{batches})
	if err != nil {
		return err
	}
	defer lease.Release()
	group := &store.Group{Extent: batches.Extent, Token: token}
	for _, slice := range lease.Slices {
		for _, forged := range forgeBatches(slice.Segment)[slice.StartBatch:slice.EndBatch] {
			group.Batches = append(group.Batches, batch.Encode(&forged))
		}
	}
	return target.Append(ctx, group)
}

func forgeBatches(source *segment.Segment) []batch.Batch {
	var batchIndexes []uint32
	for pageIndex := range source.CountPages() {
		batchIndexes = source.AppendBatchIndexes(batchIndexes, pageIndex)
	}
	var emptyVectors []batch.Vector
	for _, column := range source.ListColumns() {
		emptyVectors = append(emptyVectors, batch.Vector{Column: column.GetID(), Type: column.GetType()})
	}
	batches := make([]batch.Batch, source.CountBatches())
	for index := range batches {
		batches[index].Vectors = slices.Clone(emptyVectors)
	}
	for _, batchIndex := range batchIndexes {
		batches[batchIndex].RowCount++
	}
	for columnIndex, column := range source.ListColumns() {
		for row, code := range column.Codes.AppendAll(nil) {
			switch vector := &batches[batchIndexes[row]].Vectors[columnIndex]; {
			case code == column.GetNullCode():
				vector.AppendNull()
			case column.IsText():
				vector.AppendText(column.AppendKey(nil, code))
			case column.GetType() == value.Bigint:
				vector.AppendNumber(column.GetNumber(code) + 1)
			default:
				vector.AppendNumber(column.GetNumber(code))
			}
		}
	}
	return batches
}
