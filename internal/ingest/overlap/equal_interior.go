package overlap

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// FindLoadWithEqualInterior applies rule 4 to loads, which may share a single line with the file. It returns one that
// conflicts and shares more than one, or the zero Load. It takes no claim, and ignores the stored records of input.Load.
func FindLoadWithEqualInterior(ctx context.Context, input Input, loads []client.Load) (client.Load, error) {
	file, err := summarizeFile(ctx, input.Table, input.Scan)
	if err != nil {
		return client.Load{}, err
	}
	input.Load.HasRequestIDs = false // Those exempt a load from rule 4 only where rule 2 applies.
	c := newComparison(&input, file)
	c.loads = loads
	if err := c.compareRowSets(ctx); err != nil {
		return client.Load{}, err
	}
	var fileLines spool
	defer fileLines.close()
	for _, id := range slices.Sorted(maps.Keys(c.mu.conflictByID)) {
		load := c.mu.conflictByID[id].Load
		if isCopy, err := c.mayShareSeveralLines(ctx, load, &fileLines); isCopy || err != nil {
			return load, err
		}
	}
	return client.Load{}, nil
}

// mayShareSeveralLines also holds if neither the stored hashes nor a file have the lines of load.
func (c *comparison) mayShareSeveralLines(ctx context.Context, load client.Load, fileLines *spool) (bool, error) {
	if c.countComparableHashes(load) < load.Records {
		commonCount, isReadable, err := c.countRereadLines(ctx, load, fileLines)
		return commonCount > 1 || !isReadable, err
	}
	var commonCount uint64
	err := c.Scan(ctx, func(records *batch.Batch) error {
		hashes, err := getLineHashes(records)
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(hashes, hashesPerQuery) {
			matchCount, err := c.stored.countLines(ctx, []client.Load{load}, chunk)
			if err != nil {
				return err
			}
			if commonCount += matchCount; commonCount > 1 {
				return errAllDecided
			}
		}
		return nil
	})
	if errors.Is(err, errAllDecided) {
		return true, nil
	}
	return false, err
}

// countLines returns the number of records of loads that have one of hashes.
func (r *storedReader) countLines(ctx context.Context, loads []client.Load, hashes []int64) (uint64, error) {
	selected := selectLoads(client.UnboundedTimes, loads...)
	for _, hash := range hashes {
		selected.scope.LineHashes = binary.LittleEndian.AppendUint64(selected.scope.LineHashes, uint64(hash))
	}
	return r.countRecords(ctx, selected)
}
