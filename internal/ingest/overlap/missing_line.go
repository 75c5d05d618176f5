package overlap

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// LacksLineOfLoad reports whether the file is proven to lack a line that load has within times. It reads only stored line hashes, and takes no claim.
func LacksLineOfLoad(ctx context.Context, input Input, load client.Load, times client.TimeRange) (bool, error) {
	c := newComparison(&input, nil)
	if c.countComparableHashes(load) < load.Records {
		return false, nil
	}
	storedCount, err := c.stored.countRecords(ctx, selectLoads(times, load))
	if err != nil || storedCount == 0 {
		return false, err
	}
	var commonCount uint64
	err = c.Scan(ctx, func(records *batch.Batch) error {
		hashes, err := getLineHashes(records)
		if err != nil {
			return err
		}
		var selectedHashes []int64
		selectRows(c.Table, records, times, func(row int) { selectedHashes = append(selectedHashes, hashes[row]) })
		for chunk := range slices.Chunk(selectedHashes, hashesPerQuery) {
			matchCount, err := c.stored.countLines(ctx, []client.Load{load}, chunk)
			if err != nil {
				return err
			}
			commonCount += matchCount
		}
		return nil
	})
	return err == nil && commonCount < storedCount, err
}
