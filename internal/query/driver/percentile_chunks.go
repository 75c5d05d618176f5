package driver

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/grouped"
)

// findPercentilesInChunks is findGroupPercentiles with one search for as many groups as the driver has memory for.
func (e *execution) findPercentilesInChunks(ctx context.Context, list *groupList, groups []grouped.Group, indexes []int) error {
	// The rest is for the rounds, and for the other searches of the query.
	const memoryDivisor = 2
	query, allowance, targetMemory := e.request.Query, memory.NewAllowance(ctx), memory.NewAllowance(ctx)
	defer targetMemory.Release()
	column := query.Aggregates[indexes[0]].Column
	groupBytes := grouped.EstimatePercentileBytes(column, len(indexes), e.estimateKeyBytes(column))
	for start, end := 0, 0; start < len(groups); start = end {
		targetMemory.Release()
		chunkBytes := min(getAvailableBytes(ctx)/memoryDivisor, memory.GetReservation(ctx).GetRetainableBytes())
		end = min(len(groups), start+int(max(1, chunkBytes/groupBytes)))
		if err := targetMemory.Add(int64(end-start) * groupBytes); err != nil {
			return err
		}
		chunk := &groupList{filter: list.filter, rows: list.rows[start:end]}
		if err := e.findGroupPercentiles(ctx, chunk, groups[start:end], indexes); err != nil {
			return err
		}
		keyBytes := 0
		for _, row := range chunk.rows {
			for _, index := range indexes {
				keyBytes += len(row[len(query.GroupBy)+index].Key)
			}
		}
		if err := allowance.Add(int64(keyBytes)); err != nil {
			return err
		}
	}
	return nil
}
