package loader

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestFollowerCountsLinesOnceAfterARollback(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 20))
		followBriefly(t, cluster, path)
		restore := cluster.backUpLoads()
		appendFile(t, path, formatLog(20, 30))
		followBriefly(t, cluster, path)
		files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- files.Follow(ctx, path) }()
		appendFile(t, path, formatLog(30, 40)+"garbage\n")
		waitForPolls(2)
		appendFile(t, path, formatLog(40, 50))
		moveFile(t, path, path+".1")
		writeFileAtVirtualTime(t, path, formatLog(50, 70))
		waitForPolls(rollbackCheckPolls)
		restore()
		appendFile(t, path, "garbage\n"+formatLog(70, 80))
		waitForPolls(2 * rollbackCheckPolls)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.Equal(t, listRange(0, 80), cluster.listNumbers("requests"))
		require.EqualValues(t, 60, files.GetCounts().Stored)
		require.EqualValues(t, 2, files.GetCounts().Rejected)
	})
}
