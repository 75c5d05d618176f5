package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

func (f *fixture) invalidateLoaderReports() {
	for _, prefix := range []keyPrefix{followerPrefix, loadPrefix} {
		for key, value := range kv.ScanPrefix(f.store, newKey(prefix)) {
			f.store.Put(key, InvalidateLoaderReport(kv.Pair{Key: key, Value: value}).Value)
		}
	}
}

func TestOnlyAHeartbeatOfTheCurrentEpochConfirmsARestoredFollower(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.machine.LastEpoch = 7
	isRestoredAfter := func(update catalog.FollowerUpdate) bool {
		update.Follower = catalog.Follower{Table: testTable, ID: "follower-1"}
		run[any](f, &UpdateFollower{Update: update})
		return f.machine.ListFollowers(f.store)[0].IsRestored
	}
	require.False(t, isRestoredAfter(catalog.FollowerUpdate{Epoch: 6}))
	f.invalidateLoaderReports()
	require.True(t, isRestoredAfter(catalog.FollowerUpdate{}))
	require.True(t, isRestoredAfter(catalog.FollowerUpdate{Epoch: 6}))
	require.True(t, isRestoredAfter(catalog.FollowerUpdate{Epoch: 7, IsStart: true}))
	require.False(t, isRestoredAfter(catalog.FollowerUpdate{Epoch: 7}))
	require.False(t, isRestoredAfter(catalog.FollowerUpdate{Epoch: 6}))
}

func TestRestoreEndsLeasesAndResetsTheCaughtUpTime(t *testing.T) {
	f := newFixture(t, 2, nil)
	partition := newLoadBatch("partition", 0, 1, &catalog.LoadAttributes{})
	partition.Identity.Load.Partition = &catalog.PartitionUpdate{PartitionProgress: catalog.PartitionProgress{CaughtUpTime: 1}}
	f.commitLoadBatch(f.table, partition)
	f.commitLoadBatch(f.table, newLoadBatch("pipe", 0, 1, &catalog.LoadAttributes{IsLeased: true}))
	getReports := func() (caughtUpTime int64, pipeState string) {
		loads := listLoads(f.store, f.table, catalog.LoadFilter{})
		loads[1].ApplyLeaseTimeout(f.now.UnixMicro())
		return loads[0].Partition.CaughtUpTime, loads[1].Attributes.State
	}
	caughtUpTime, pipeState := getReports()
	require.NotZero(t, caughtUpTime)
	require.Equal(t, catalog.LoadComplete, pipeState)
	f.invalidateLoaderReports()
	caughtUpTime, pipeState = getReports()
	require.Zero(t, caughtUpTime)
	require.Equal(t, catalog.LoadIncomplete, pipeState)
}
