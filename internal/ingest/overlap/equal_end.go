package overlap

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// FileEnd describes the end of the records of a Scan.
type FileEnd struct {
	// LastHashes are those of the last two distinct lines. It is nil if there are fewer.
	LastHashes []int64
	Times      client.TimeRange
}

// WrapScan returns scan, which now also sets e whenever it reaches its end. table is as in Input.
func (e *FileEnd) WrapScan(table *schema.Table, scan Scan) Scan {
	return func(ctx context.Context, yield func(*batch.Batch) error) error {
		var lastHashes []int64
		times := NoTimes
		err := scan(ctx, func(records *batch.Batch) error {
			hashes, err := getLineHashes(records)
			if err != nil {
				return err
			}
			lastHashes = slices.Compact(append(lastHashes, hashes...))
			lastHashes = slices.Clone(lastHashes[max(0, len(lastHashes)-2):])
			times = ExtendTimes(times, getBatchTimes(table, records))
			return yield(records)
		})
		if err == nil && len(lastHashes) == 2 {
			*e = FileEnd{LastHashes: lastHashes, Times: times}
		}
		return err
	}
}

// FindLoadWithEqualEnd returns one of loads that has the newest time and the last lines of end, or the zero Load.
// It reads only stored line hashes, and takes no claim. table is as in Input.
func FindLoadWithEqualEnd(ctx context.Context, cluster Cluster, table *schema.Table, loads []client.Load, end FileEnd) (client.Load, error) {
	stored := &storedReader{cluster: cluster, table: table}
	candidates := slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.Times.Newest != end.Times.Newest })
	for chunk := range slices.Chunk(candidates, loadsPerQuery) {
		if found, err := stored.findLoadWithLines(ctx, chunk, end.LastHashes); err != nil || found.ID != "" {
			return found, err
		}
	}
	return client.Load{}, nil
}

// findLoadWithLines finds by bisection one of loads that has each of hashes.
func (r *storedReader) findLoadWithLines(ctx context.Context, loads []client.Load, hashes []int64) (client.Load, error) {
	for _, hash := range hashes {
		if matchCount, err := r.countLines(ctx, loads, []int64{hash}); matchCount == 0 || err != nil {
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
