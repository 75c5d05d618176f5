package loader

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRotatedPathsAreSplitFromTheirLogs(t *testing.T) {
	t.Chdir(t.TempDir())
	logs := []string{"./access.log", "access.log.80", "access.log_8443", "access.log.bak", "error.log.1"}
	rotated := []string{"access.log.1", "access.log.2.gz", "access.log-20240131.zst", "access.log.80.1", "access.log.80.2.gz"}
	paths := append(append([]string{}, logs...), rotated...)
	for _, path := range paths {
		appendFile(t, path, "")
	}
	followedPaths, rotatedPaths := SplitRotatedPaths(append(paths, StandardInput, "access.log.9"))
	require.Equal(t, append(logs, StandardInput, "access.log.9"), followedPaths)
	require.Equal(t, rotated, rotatedPaths)
}

func TestFollowerOfAPatternLoadsTheRotatedFilesWithoutAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followPattern := func(recordCount int) {
			paths, err := filepath.Glob(path + "*")
			require.NoError(t, err)
			followedPaths, rotatedPaths := SplitRotatedPaths(paths)
			require.Equal(t, []string{path}, followedPaths)
			defer startFollowerWithConfig(t, Config{Cluster: cluster, RotatedPaths: rotatedPaths}, path)()
			waitForPolls(100)
			require.Equal(t, listRange(0, recordCount), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		}
		writeArchive(t, path+".2.gz", formatLog(0, 20), -time.Hour)
		writeArchive(t, path+".1.gz", formatLog(20, 40), -time.Minute)
		writeFileAtVirtualTime(t, path, formatLog(40, 60))
		followPattern(60)
		require.NoError(t, os.Remove(path+".2.gz"))
		moveFile(t, path+".1.gz", path+".2.gz")
		writeArchive(t, path+".1.gz", formatLog(40, 70), 0)
		rewriteFile(t, path, formatLog(70, 90))
		followPattern(90)
	})
}

func TestLogThatIsNamedAfterAPortIsFollowed(t *testing.T) {
	t.Chdir(t.TempDir())
	logs := []string{"access.log", "access.log.80", "access.log.443"}
	paths := append([]string{"access.log.1", "access.log.2.gz", "access.log-20240131", "access.log.2024-02-01"}, logs...)
	for _, path := range paths {
		appendFile(t, path, "")
	}
	followedPaths, _ := SplitRotatedPaths(paths)
	require.Equal(t, logs, followedPaths)
}

// The same names may be those of three live logs, each of which needs a follower.
func TestUncompressedNumberedFilesAreSplitFromTheirLog(t *testing.T) {
	for logCount, paths := range map[int][]string{1: {"access.log", "access.log.1", "access.log.2"}, 2: {"access.log", "access.log.80", "access.log.80.1"}} {
		t.Chdir(t.TempDir())
		for _, path := range paths {
			appendFile(t, path, "")
		}
		var err error
		if followedPaths, _ := SplitRotatedPaths(paths); len(followedPaths) > logCount {
			err = fmt.Errorf("rotated files are followed as logs: %v", followedPaths[logCount:])
		}
		knownbug.ExpectFailure(t, "rotated files are followed as logs", err)
	}
}

// gapInterceptor calls beforeGap before each write of a gap.
type gapInterceptor struct {
	*fakeCluster
	beforeGap func()
}

func (c gapInterceptor) WriteBatch(ctx context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	if request.Load != nil && request.Load.Attributes != nil && request.Load.Attributes.State == client.LoadGap {
		c.beforeGap()
	}
	return c.fakeCluster.WriteBatch(ctx, request)
}

// The follower of access.log takes the rotated file of access.log.80 for a gap, and the follower of that log stores the file before the gap is listed.
func TestRestartedFollowerListsNoGapForAFileThatAnotherFollowerStoresConcurrently(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		portPath := path + ".80"
		for index, logPath := range []string{path, portPath} {
			writeFileAtVirtualTime(t, logPath, formatLog(50*index, 50*index+50))
		}
		stop, stopPort := startFollower(t, cluster, path), startFollower(t, cluster, portPath)
		stop()
		stopPort()
		for index, logPath := range []string{path, portPath} {
			rotatedPath := filepath.Join(filepath.Dir(path), "old", filepath.Base(logPath)+".1")
			appendFile(t, logPath, formatLog(100+50*index, 150+50*index))
			moveFile(t, logPath, rotatedPath)
			appendFile(t, logPath, formatLog(200+50*index, 250+50*index))
		}
		followPortLog := sync.OnceFunc(func() { followBriefly(t, cluster, portPath) })
		stop = startFollowerWithConfig(t, Config{Cluster: gapInterceptor{cluster, followPortLog}}, path)
		waitForPolls(40)
		stop()
		require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
		require.NoError(t, cluster.checkAllLinesStored(formatLog(0, 300)))
	})
}
