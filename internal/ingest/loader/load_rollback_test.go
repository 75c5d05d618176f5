package loader

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestLoadCreatesNoTableInAClusterThatAwaitsARestore(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
	requireLoad(t, files, formatLog(0, 10), 10)
	clear(cluster.tables)
	_, err := files.getRejectsTable(t.Context())
	require.ErrorContains(t, err, "no table requests")
	requireLoadError(t, files, formatLog(10, 20), "no table requests")
	require.Empty(t, cluster.tables)
}

func TestSummaryOmitsTheRecordsThatARollbackHasLost(t *testing.T) {
	cluster, content := newFakeCluster(), formatLog(0, 20)
	requireLoad(t, cluster.newLoader(Config{}), content, 20)
	for start := 20; start < 200; start += 5 {
		content += "garbage\n" + formatLog(start, start+5)
	}
	var restore func()
	observed := &batchObservingCluster{Cluster: cluster, onWriteBatch: func(batch client.BatchRequest) {
		if batch.Load.Pipeline != 0 && restore == nil { // Only the first chunk has been committed.
			restore = sync.OnceFunc(cluster.backUpLoads())
		} else if batch.Table == "requests" && batch.Load.EndOffset == uint64(len(content)) {
			restore()
		}
	}}
	files := New(Config{Cluster: observed, Table: "requests", ChunkBytes: 1000, Options: logformat.Options{Quarantine: true}})
	summary := requireLoad(t, files, content, 180)
	require.Equal(t, Summary{LoadID: summary.LoadID, PriorCount: 20, StoredCount: 180, RejectedCount: 36}, summary)
	require.EqualValues(t, 180, files.GetCounts().Stored)
	require.EqualValues(t, 36, files.GetCounts().Rejected)
	require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
}

// batchObservingCluster runs one WriteBatch at a time, after onWriteBatch.
type batchObservingCluster struct {
	Cluster
	mu           sync.Mutex
	onWriteBatch func(client.BatchRequest)
}

func (c *batchObservingCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onWriteBatch(batch)
	return c.Cluster.WriteBatch(ctx, batch)
}
