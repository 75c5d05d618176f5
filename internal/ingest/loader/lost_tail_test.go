package loader

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// truncateFollowedLog stores 5000 records of path, and then removes the last 300, as a power failure does.
func truncateFollowedLog(t *testing.T, cluster *fakeCluster, path string) {
	appendFile(t, path, formatLog(0, 5000))
	followBriefly(t, cluster, path)
	require.NoError(t, os.Truncate(path, int64(len(formatLog(0, 4700)))))
}

func TestLiveLogThatHasLostItsEndIsAGapAfterItsRotation(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		truncateFollowedLog(t, cluster, path)
		appendFile(t, path, formatLog(6000, 6001))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(7000, 7010))
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestShortRotatedFileIsAGapOnlyIfItHasANewerRecord(t *testing.T) {
	newestTime := time.Date(2024, time.January, 31, 0, 0, 4999, 0, time.UTC)
	uncapped := client.Freshness{NewestRecordTime: &newestTime, LastCommitTime: new(newestTime.Add(time.Second))}
	capped := client.Freshness{NewestRecordTime: new(newestTime.Add(-time.Hour)), LastCommitTime: new(newestTime.Add(-time.Hour))}
	for _, test := range []struct {
		appended       string
		freshness      client.Freshness
		expectedStates []string
	}{{formatLog(6000, 6001), uncapped, []string{client.LoadGap}}, {"", uncapped, nil}, {"", capped, nil}} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			truncateFollowedLog(t, cluster, path)
			for id, load := range cluster.tables["requests"].loads {
				load.Freshness = test.freshness
				cluster.tables["requests"].loads[id] = load
			}
			appendFile(t, path, test.appended)
			moveFile(t, path, path+".1")
			appendFile(t, path, formatLog(7000, 7010))
			defer startFollower(t, cluster, path)()
			waitForPolls(100)
			require.Equal(t, test.expectedStates, cluster.listOpenStates())
		})
	}
}
