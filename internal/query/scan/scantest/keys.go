package scantest

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// AllHashes selects every key.
var AllHashes = []keyhash.Range{keyhash.All}

// ListKeys returns the exact total of each key whose hash lies in ranges.
func ListKeys(totals topk.Source, ranges []keyhash.Range) map[value.Key]aggregate.Total {
	listed := map[value.Key]aggregate.Total{}
	totals.ScanKeys(ranges, func(key []byte, total aggregate.Total) {
		if _, isRepeated := listed[value.Key(key)]; isRepeated {
			panic(fmt.Sprintf("key %q is listed twice", key))
		}
		listed[value.Key(key)] = total
	})
	return listed
}

// ListLeaderRanges returns the hashes that totals lists above the residual that it finds for limit entries.
func ListLeaderRanges(totals topk.Source, limit int) (ranges []keyhash.Range) {
	totals.ScanBounds(AllHashes, totals.FindResidual(limit, 0), func(entries []topk.Entry) {
		for _, entry := range entries {
			ranges = append(ranges, keyhash.Range{Start: entry.Hash, End: entry.Hash + 1})
		}
	})
	return slices.Compact(ranges)
}

// ListFirstKeys returns the groups of one page of keys.
func ListFirstKeys(totals topk.Source, page topk.Page) (groups []topk.Group) {
	totals.ScanFirstKeys(page, func(key []byte, total aggregate.Total) {
		groups = append(groups, topk.Group{Key: value.New(value.Key(key)), Total: total})
	})
	return groups
}
