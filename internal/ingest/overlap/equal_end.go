package overlap

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// FindLoadWithEqualEnd returns one of loads that has the newest time of scan and its last two distinct lines, or the zero Load.
// It reads only stored line hashes, and takes no claim. table is as in Input.
func FindLoadWithEqualEnd(ctx context.Context, cluster Cluster, table *schema.Table, loads []client.Load, scan Scan) (client.Load, error) {
	var lastHashes []int64
	times := NoTimes
	err := scan(ctx, func(records *batch.Batch) error {
		hashes, err := getLineHashes(records)
		lastHashes = slices.Compact(append(lastHashes, hashes...))
		lastHashes = slices.Clone(lastHashes[max(0, len(lastHashes)-2):])
		times = ExtendTimes(times, getBatchTimes(table, records))
		return err
	})
	if err != nil || len(lastHashes) < 2 {
		return client.Load{}, err
	}
	stored := &storedReader{cluster: cluster, table: table}
	candidates := slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.Times.Newest != times.Newest })
	for chunk := range slices.Chunk(candidates, loadsPerQuery) {
		if found, err := stored.findLoadWithLines(ctx, chunk, lastHashes); err != nil || found.ID != "" {
			return found, err
		}
	}
	return client.Load{}, nil
}

// findLoadWithLines finds by bisection one of loads that has each of hashes.
func (r *storedReader) findLoadWithLines(ctx context.Context, loads []client.Load, hashes []int64) (client.Load, error) {
	for _, hash := range hashes {
		selected := selectLoads(client.UnboundedTimes, loads...)
		selected.scope.LineHashes = binary.LittleEndian.AppendUint64(nil, uint64(hash))
		if matchCount, err := r.countRecords(ctx, selected); matchCount == 0 || err != nil {
			return client.Load{}, err
		}
	}
	if len(loads) == 1 {
		return loads[0], nil
	}
	found, err := r.findLoadWithLines(ctx, loads[:len(loads)/2], hashes)
	if err != nil || found.ID != "" {
		return found, err
	}
	return r.findLoadWithLines(ctx, loads[len(loads)/2:], hashes)
}
