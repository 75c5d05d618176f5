package state

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// InvalidateLoaderReport returns a pair of a backup without its evidence that a running loader is current: a heartbeat, a lease or
// a partition's CaughtUpTime. The restore loses that loader's later commits, so it must be listed until it reports to the new catalog.
func InvalidateLoaderReport(pair kv.Pair) kv.Pair {
	if len(pair.Key) <= keyNumberBytes {
		return pair
	}
	switch keyPrefix(pair.Key[0]) {
	case followerPrefix:
		follower := decodeRecord[catalog.Follower](pair.Value)
		follower.IsRestored = true
		pair.Value = wire.Marshal(follower)
	case loadPrefix:
		record := decodeRecord[loadRecord](pair.Value)
		record.Load.LeaseRenewalTime = 0
		if partition := record.Load.Partition; partition != nil && !partition.IsEnded {
			partition.CaughtUpTime = 0
		}
		pair.Value = wire.Marshal(record)
	}
	return pair
}
