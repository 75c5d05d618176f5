package loader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// setCutoff makes the records of formatLog below recordIndex expire.
func (c *expiringCluster) setCutoff(recordIndex int) {
	c.retainedSince.Store(new(time.Date(2024, time.January, 31, 0, 0, recordIndex, 0, time.UTC)))
}

func TestFollowerAcceptsRecordsRightAfterALongerRetention(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			expiring, config := &expiringCluster{fakeCluster: cluster}, Config{Options: logformat.Options{Quarantine: isQuarantined}}
			appendFile(t, path, formatLog(10, 110))
			requireLoad(t, cluster.newLoader(config), formatLog(10, 110), 100)
			expiring.setCutoff(500)
			config.Cluster = expiring
			defer startFollowerWithConfig(t, config, path)()
			expiring.setCutoff(0)
			appendFile(t, path, formatLog(110, 120))
			waitForPolls(2)
			require.Equal(t, listRange(10, 120), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listNumbers("requests_rejects"))
		})
	}
}

func TestReplacementStoresTheRejectsThatALongerRetentionAccepts(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, _ string) {
		expiring, content := &expiringCluster{fakeCluster: cluster}, formatLog(100, 150)+"not a record\n"+formatLog(250, 300)
		newLoader := func(policy DifferencePolicy) *Loader {
			return New(Config{Cluster: expiring, Table: "requests", OnDifference: policy, Options: logformat.Options{Quarantine: true}, ChunkBytes: 1000})
		}
		expiring.setCutoff(200)
		loadID := requireLoad(t, newLoader(Refuse), content, 50).LoadID
		require.Empty(t, requireLoad(t, newLoader(Replace), content, 0).ReplacedID)
		expiring.setCutoff(0)
		requireLoad(t, newLoader(Refuse), content, 0)
		content += formatLog(300, 310)
		require.Equal(t, loadID, requireLoad(t, newLoader(Replace), content, 110).ReplacedID)
		require.Empty(t, requireLoad(t, newLoader(Replace), content, 0).ReplacedID)
		require.Equal(t, append(listRange(100, 150), listRange(250, 310)...), cluster.listNumbers("requests"))
		require.Equal(t, []int{51}, cluster.listNumbers("requests_rejects"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestReplacementStoresValidRejectsAfterStoredRecordsHaveExpired(t *testing.T) {
	for _, isFollowed := range []bool{false, true} {
		for _, expiredCount := range []int{50, 80} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				expiring := &expiringCluster{fakeCluster: cluster}
				config := Config{Cluster: expiring, Table: "requests", Options: logformat.Options{Quarantine: true}, ChunkBytes: 1000}
				content := ""
				appendRecords := func(cutoffIndex, start, end int) {
					expiring.setCutoff(cutoffIndex)
					if content += formatLog(start, end); isFollowed {
						appendFile(t, path, formatLog(start, end))
						stop := startFollowerWithConfig(t, config, path)
						waitForPolls(2)
						stop()
					} else {
						_, err := New(config).LoadFile(t.Context(), writeFinishedFile(t, content))
						require.NoError(t, err)
					}
				}
				appendRecords(0, 100, 100+expiredCount)
				appendRecords(400, 250, 300)
				appendRecords(400, 500, 510)
				require.Equal(t, append(listRange(100, 100+expiredCount), listRange(500, 510)...), cluster.listNumbers("requests"))
				config.OnDifference = Replace
				require.Empty(t, requireLoad(t, New(config), content, 0).ReplacedID)
				expiring.setCutoff(200)
				require.NotEmpty(t, requireLoad(t, New(config), content, 60).ReplacedID)
				require.Empty(t, requireLoad(t, New(config), content, 0).ReplacedID)
				require.Equal(t, append(listRange(250, 300), listRange(500, 510)...), cluster.listNumbers("requests"))
				require.Len(t, cluster.listNumbers("requests_rejects"), expiredCount)
				require.Empty(t, cluster.listOpenStates())
			})
		}
	}
}
