package loader

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestFollowerWaitsForTheFirstRecordAfterABanner(t *testing.T) {
	for _, banner := range []string{logBanner, "# client, status, size\n"} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			defer startFollower(t, cluster, path)()
			for start := 0; start < 20; start += 10 {
				appendFile(t, path, banner)
				waitForPolls(3)
				appendFile(t, path, formatLog(start, start+10))
				waitForPolls(3)
				moveFile(t, path, path+".1")
			}
			require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
		})
	}
}

func TestFileOfOnlyCommentsHasNoRecords(t *testing.T) {
	requireLoad(t, newFakeCluster().newLoader(Config{}), logBanner, 0)
	files := newClusterWithTable().newLoader(Config{})
	requireLoad(t, files, logBanner, 0)
	require.ErrorContains(t, rewriteAndLoadFile(t, files, filepath.Join(t.TempDir(), "bills.csv"), "#1,2\n"), "not a CSV header")
}

func TestFollowerWaitsForTheRecordsThatDecideTheLayout(t *testing.T) {
	for _, hosts := range [][]string{{"www.example.com", "192.0.2.9"}, {"192.0.2.9", "www.example.com"}} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			defer startFollowerWithConfig(t, Config{Cluster: cluster, Options: logformat.Options{Quarantine: true}}, path)()
			for size, host := range append(hosts, "www.example.com") {
				appendFile(t, path, host+" "+formatLog(size, size+1))
				waitForPolls(5)
				require.Empty(t, cluster.listOpenStates())
			}
			require.Equal(t, listRange(0, 3), cluster.listNumbers("requests"))
		})
	}
}

// expiringCluster reports retainedSince as the cutoff of each table.
type expiringCluster struct {
	*fakeCluster
	retainedSince atomic.Pointer[time.Time]
}

func (c *expiringCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	table, err := c.fakeCluster.GetTable(ctx, name)
	if err == nil {
		table.RetainedSince = c.retainedSince.Load()
	}
	return table, err
}

func TestFollowerOmitsTheArchiveOfHistoryThatHasExpired(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		expiring, history := &expiringCluster{fakeCluster: cluster}, strings.ReplaceAll(formatLog(0, 100), "31/Jan", "01/Jan")
		appendFile(t, path+".1", history)
		require.NoError(t, os.Chtimes(path+".1", time.Time{}, time.Now().Add(-time.Hour)))
		appendFile(t, path, formatLog(100, 110))
		defer startFollowerWithConfig(t, Config{Cluster: expiring}, path)()
		expiring.retainedSince.Store(new(time.Date(2024, time.January, 15, 0, 0, 0, 0, time.UTC)))
		appendFile(t, path+".2.gz", compressGzip(t, history))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(110, 120))
		waitForPolls(10)
		require.Equal(t, listRange(100, 120), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

// emptiedCluster has no table while isEmpty is set, and counts the statements that would create one.
type emptiedCluster struct {
	*fakeCluster
	isEmpty        atomic.Bool
	statementCount atomic.Int32
}

func (c *emptiedCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	if c.isEmpty.Load() {
		return nil, &client.Error{Code: "not_found"}
	}
	return c.fakeCluster.GetTable(ctx, name)
}

func (c *emptiedCluster) Query(ctx context.Context, query client.QueryRequest) (*client.QueryResponse, error) {
	c.statementCount.Add(1)
	return c.fakeCluster.Query(ctx, query)
}

func TestFollowerCreatesNoTableInAClusterThatAwaitsARestore(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		emptied := &emptiedCluster{fakeCluster: cluster}
		appendFile(t, path, formatLog(100, 150))
		defer startFollowerWithConfig(t, Config{Cluster: emptied, Options: logformat.Options{Quarantine: true}}, path)()
		emptied.isEmpty.Store(true)
		appendFile(t, path, "garbage\n")
		waitForPolls(2)
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(10, 20))
		waitForPolls(10)
		require.EqualValues(t, 1, emptied.statementCount.Load())
		emptied.isEmpty.Store(false)
		waitForPolls(5)
		require.Equal(t, []int{51}, cluster.listNumbers("requests_rejects"))
		require.Equal(t, append(listRange(10, 20), listRange(100, 150)...), cluster.listNumbers("requests"))
	})
}

func TestFollowerThatStartsDuringARestoreWaits(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		restoring := &restoringCluster{fakeCluster: cluster}
		restoring.isRestoring.Store(true)
		appendFile(t, path, formatLog(0, 10))
		defer startFollowerWithConfig(t, Config{Cluster: restoring}, path)()
		waitForPolls(5)
		restoring.isRestoring.Store(false)
		waitForPolls(2)
		require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
	})
}

// missingTableCluster has no table after its first droppedCallIndex calls, until isUndropped is set.
type missingTableCluster struct {
	*fakeCluster
	droppedCallIndex int32
	callCount        atomic.Int32
	isUndropped      atomic.Bool
}

func callUnlessDropped[T any](c *missingTableCluster, call func() (T, error)) (zero T, err error) {
	if c.callCount.Add(1) > c.droppedCallIndex && !c.isUndropped.Load() {
		return zero, &client.Error{Code: "not_found", Message: `table "requests" does not exist`}
	}
	return call()
}

func (c *missingTableCluster) GetTable(ctx context.Context, name string) (*client.Table, error) {
	return callUnlessDropped(c, func() (*client.Table, error) { return c.fakeCluster.GetTable(ctx, name) })
}

func (c *missingTableCluster) ListLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error) {
	return callUnlessDropped(c, func() ([]client.Load, error) { return c.fakeCluster.ListLoads(ctx, table, idPrefix) })
}

func (c *missingTableCluster) FindLoads(ctx context.Context, table string, tags []string) ([]client.Load, error) {
	return callUnlessDropped(c, func() ([]client.Load, error) { return c.fakeCluster.FindLoads(ctx, table, tags) })
}

func (c *missingTableCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	return callUnlessDropped(c, func() (*client.BatchResponse, error) { return c.fakeCluster.WriteBatch(ctx, batch) })
}

func TestFollowerWaitsForATableThatIsDroppedDuringItsFirstPoll(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		for callIndex, isInFirstPoll := int32(0), true; isInFirstPoll; callIndex++ {
			runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
				cluster, expectedSizes := newClusterWithTable(), listRange(20, 60)
				writeArchive(t, path+"-20240101.gz", formatLog(0, 20), -time.Hour)
				writeFileAtVirtualTime(t, path, formatLog(20, 40))
				if isRestart {
					followBriefly(t, cluster, path)
					moveFile(t, path, path+"-20240102")
					writeFileAtVirtualTime(t, path+"-20240103", formatLog(40, 50))
					writeFileAtVirtualTime(t, path, formatLog(50, 60))
				} else {
					appendFile(t, path, formatLog(40, 60))
				}
				dropping := &missingTableCluster{fakeCluster: cluster, droppedCallIndex: callIndex}
				defer startFollowerWithConfig(t, Config{Cluster: dropping}, path)()
				isInFirstPoll = dropping.callCount.Load() > callIndex
				waitForPolls(3)
				dropping.isUndropped.Store(true)
				waitForPolls(20)
				require.Equal(t, expectedSizes, cluster.listNumbers("requests"), "isRestart %t, callIndex %d", isRestart, callIndex)
				require.Empty(t, cluster.listOpenStates(), "isRestart %t, callIndex %d", isRestart, callIndex)
			})
		}
	}
}

// markingCluster calls onCreateMark before it creates a mark.
type markingCluster struct {
	*fakeCluster
	onCreateMark func()
}

func (c *markingCluster) CreateFollowerMark(ctx context.Context, followerID, mark string) (string, error) {
	c.onCreateMark()
	return c.fakeCluster.CreateFollowerMark(ctx, followerID, mark)
}

func TestLogThatIsCompressedWhileAFollowerStartsIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 10))
		marking := &markingCluster{fakeCluster: cluster, onCreateMark: sync.OnceFunc(func() {
			appendFile(t, path+".gz", compressGzip(t, formatLog(0, 10)))
			moveFile(t, path+".gz", filepath.Join(filepath.Dir(path), "old", "access.log.1.gz"))
			rewriteFile(t, path, formatLog(10, 20))
		})}
		defer startFollowerWithConfig(t, Config{Cluster: marking}, path)()
		waitForPolls(100)
		require.Equal(t, listRange(0, 20), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}
