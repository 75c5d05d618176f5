package loader

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRunningFollowerSkipsANewLiveFileOfAnotherHostName(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		for _, loadedEnd := range []int{132, 200, 2000} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path, banner+formatLog(0, 100))
				defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
				waitForPolls(2)
				requireLoad(t, cluster.newLoader(newHostConfig(cluster, "b")), banner+formatLog(100, loadedEnd), uint64(loadedEnd-100))
				moveFile(t, path, path+".1")
				appendFile(t, path, banner+formatLog(100, 200))
				waitForPolls(40)
				moveFile(t, path+".1", path+".2")
				moveFile(t, path, path+".1")
				appendFile(t, path, banner+formatLog(3000, 3100))
				waitForPolls(100)
				require.Equal(t, append(listRange(0, loadedEnd), listRange(3000, 3100)...), cluster.listNumbers("requests"))
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			})
		}
	}
}

func TestRunningFollowerStoresANewLiveFileThatAnotherShardHas(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner+formatLog(0, 100))
			defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
			waitForPolls(2)
			requireLoad(t, cluster.newLoader(Config{Source: "b", Shard: "other"}), banner+formatLog(100, 200), 100)
			moveFile(t, path, path+".1")
			appendFile(t, path, banner+formatLog(100, 200))
			waitForPolls(40)
			require.Len(t, cluster.listNumbers("requests"), 300)
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

// hostCountingCluster counts the loads of the source "b" that FindLoads returns.
type hostCountingCluster struct {
	*fakeCluster
	foundCount atomic.Int64
}

func (c *hostCountingCluster) FindLoads(ctx context.Context, table string, tags []string) ([]client.Load, error) {
	loads, err := c.fakeCluster.FindLoads(ctx, table, tags)
	for _, load := range loads {
		if load.Source == "b" {
			c.foundCount.Add(1)
		}
	}
	return loads, err
}

func TestRunningFollowerStoresANewLiveFileThatBeginsLikeAnotherHosts(t *testing.T) {
	for _, common := range []string{logBanner, formatEqualRequests(100, 200), logBanner + formatLog(100, 131)} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			counting, config := &hostCountingCluster{fakeCluster: cluster}, newHostConfig(cluster, "a")
			config.Cluster = counting
			appendFile(t, path, formatLog(0, 100))
			defer startFollowerWithConfig(t, config, path)()
			waitForPolls(2)
			other, err := cluster.newLoader(newHostConfig(cluster, "b")).LoadFile(t.Context(), writeFinishedFile(t, common+formatLog(1000, 1100)))
			require.NoError(t, err)
			moveFile(t, path, path+".1")
			appendFile(t, path, common+formatLog(2000, 2100))
			waitForPolls(40)
			require.Len(t, cluster.listNumbers("requests"), 100+2*int(other.StoredCount))
			require.Empty(t, cluster.listOpenStates())
			if common == logBanner {
				require.Zero(t, counting.foundCount.Load(), "the search must not return every load with the banner")
			}
		})
	}
}

func TestGrowingFileWithFollowersOnTwoHostNamesIsStoredOnce(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, "")
		defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
		defer startFollowerWithConfig(t, newHostConfig(cluster, "b"), path)()
		waitForPolls(2)
		appendFile(t, path, formatLog(0, 31))
		waitForPolls(2)
		appendFile(t, path, formatLog(31, 1000))
		waitForPolls(10)
		knownbug.ExpectFailure(t, "1000 records are stored twice", cluster.checkNoDuplicates())
	})
}
