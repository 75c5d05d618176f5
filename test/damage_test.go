package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// waitForSegmentFile returns the only file of a worker, once that is a segment.
func waitForSegmentFile(t *testing.T, worker localcluster.Node) (name string) {
	require.Eventually(t, func() bool {
		names, err := filepath.Glob(filepath.Join(worker.DataDir, "extents", "*"))
		if err != nil || len(names) != 1 {
			return false
		}
		name = names[0]
		return filepath.Ext(name) == ".segment"
	}, time.Minute, 10*time.Millisecond)
	return name
}

func TestColdQueryReportsDiskBytesAndSurvivesADamagedCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2)
	table := cluster.createTable(t, "bigint", listRange(0, 20_000, 2))
	request := client.QueryRequest{SQL: "SELECT sum(v) FROM $table WHERE v BETWEEN 1 AND 10000", NoCache: true}
	const expectedSum = "100010000"
	cluster.config.WorkerArguments = []string{"--scrub-interval", "2s"} // Queries read only one of the copies.
	cluster.crashAndReopen(t)
	for _, worker := range cluster.ListWorkers() {
		waitForSegmentFile(t, worker)
	}
	require.Positive(t, table.requireRows(request, expectedSum).Stats.DiskBytes)
	require.Zero(t, table.requireRows(request, expectedSum).Stats.DiskBytes, "the pages are cached")

	// The second copy is damaged after the first one's repair, which alone keeps the data readable.
	for _, worker := range cluster.ListWorkers() {
		clustertest.RestartNodes(t, cluster.Cluster, worker.ID)
		name := waitForSegmentFile(t, worker)
		damaged, err := os.Stat(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(name, make([]byte, damaged.Size()), 0o600))
		require.Eventually(t, func() bool {
			table.requireRows(request, expectedSum)
			current, err := os.Stat(name)
			return err == nil && !os.SameFile(damaged, current)
		}, time.Minute, 50*time.Millisecond, "the copy on %s is replaced", worker.ID)
	}
}
