package loader

import (
	"context"
	"fmt"
	"os"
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

func TestFollowerCountsAFileOnceThatGetsAnotherLoadID(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, logBanner+formatLog(0, 100))
		files := cluster.newLoader(Config{})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- files.Follow(ctx, path) }()
		waitForPolls(2)
		restore := cluster.backUpLoads()
		for day := 1; day <= 2; day++ {
			moveFile(t, path, fmt.Sprint(path, "-2024010", day))
			writeFileAtVirtualTime(t, path, logBanner+formatLog(100*day, 100*day+100))
		}
		require.NoError(t, os.Remove(path+"-20240102"))
		waitForPolls(100)
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.Equal(t, append(listRange(0, 100), listRange(200, 300)...), cluster.listNumbers("requests"))
		require.EqualValues(t, 200, files.GetCounts().Stored)
	})
}

func TestFollowerTotalsEqualTheTableAfterARollbackWithinALoad(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- files.Follow(ctx, path) }()
		appendFile(t, path, "garbage\n"+formatLog(10, 30))
		waitForPolls(2)
		restore := cluster.backUpLoads()
		for _, lines := range []string{formatLog(30, 40), "garbage\n" + formatLog(40, 50)} {
			appendFile(t, path, lines)
			waitForPolls(2)
		}
		require.NoError(t, os.Remove(path))
		writeFileAtVirtualTime(t, path, formatLog(50, 55))
		waitForPolls(100)
		restore()
		waitForPolls(2 * rollbackCheckPolls)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.Equal(t, append(listRange(0, 30), listRange(50, 55)...), cluster.listNumbers("requests"))
		require.EqualValues(t, 25, files.GetCounts().Stored)
		require.EqualValues(t, 1, files.GetCounts().Rejected)
	})
}
