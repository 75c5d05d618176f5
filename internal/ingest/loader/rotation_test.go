package loader

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// followBriefly runs a follower for ten polls, and returns its notices.
func followBriefly(t *testing.T, cluster *fakeCluster, path string) (notices string) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*pollInterval)
	defer cancel()
	files := cluster.newLoader(Config{Notify: func(message string) { notices += message + "\n" }})
	require.ErrorIs(t, files.Follow(ctx, path), context.DeadlineExceeded)
	return notices
}

func moveFile(t *testing.T, from, to string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(to), 0o700))
	require.NoError(t, os.Rename(from, to))
}

func TestFollowerFindsFilesRotatedToUnfamiliarNames(t *testing.T) {
	for _, scheme := range []string{"web1-2024030N.log", "old/web1.log.N", "archive/2024-0N/web1.log"} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			cluster, directory := newFakeCluster(), t.TempDir()
			path := filepath.Join(directory, "web1.log")
			getRotatedPath := func(number string) string { return filepath.Join(directory, strings.Replace(scheme, "N", number, 1)) }
			appendFile(t, path, formatLog(0, 10))
			require.Empty(t, followBriefly(t, cluster, path))

			appendFile(t, path, formatLog(10, 20))
			moveFile(t, path, getRotatedPath("1"))
			appendFile(t, path, compressGzip(t, formatLog(20, 30)))
			moveFile(t, path, getRotatedPath("2")+".gz")
			appendFile(t, path, formatLog(90, 99))
			moveFile(t, path, filepath.Join(directory, strings.NewReplacer("N", "2", "web1", "web2").Replace(scheme)))
			appendFile(t, path, formatLog(30, 40))
			require.Empty(t, followBriefly(t, cluster, path), scheme)
			require.Equal(t, listRange(0, 40), cluster.listNumbers("requests"), scheme)

			// The finished files may now be deleted.
			require.NoError(t, os.Remove(getRotatedPath("1")))
			require.Empty(t, followBriefly(t, cluster, path), scheme)
			require.Empty(t, cluster.listOpenStates(), scheme)
		})
	}
}

func TestFollowerReportsAGapUntilTheFileIsLoaded(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path, distantPath := newFakeCluster(), filepath.Join(t.TempDir(), "access.log"), filepath.Join(t.TempDir(), "old")
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(10, 20))
		moveFile(t, path, distantPath)
		appendFile(t, path, formatLog(20, 30))
		require.Contains(t, followBriefly(t, cluster, path), "the previous file was not found")
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())

		_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), distantPath)
		require.NoError(t, err)
		require.Empty(t, cluster.listOpenStates())
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
	})
}

func TestFollowerReadsPastTheHoleThatCopytruncateLeaves(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		appendFile(t, path, formatLog(0, 10))
		defer startFollower(t, cluster, path)()
		appendFile(t, path+".old", formatLog(0, 15))
		content := strings.Repeat("\x00", 2*headBytes) + formatLog(15, 20)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		waitForPolls(2)
		appendFile(t, path, formatLog(20, 25))
		waitForPolls(5)
		requireLoad(t, cluster.newLoader(Config{}), compressGzip(t, content+formatLog(20, 26)), 1)
		require.Equal(t, listRange(0, 26), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFollowerWaitsForTheParquetFooter(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path, content := newClusterWithTable(), filepath.Join(t.TempDir(), "log"), formatParquet(t, listRange(0, 10))
		defer startFollower(t, cluster, path)()
		for _, part := range []string{content[:2], content[2:40], content[40:]} {
			appendFile(t, path, part)
			waitForPolls(2)
		}
		require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
	})
}

func TestOldRotatedFileWithoutTerminatorIsHistory(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		appendFile(t, path+".1", strings.TrimSpace(formatLog(0, 1)))
		require.NoError(t, os.Chtimes(path+".1", time.Time{}, time.Now().Add(-time.Hour)))
		appendFile(t, path+".2.gz", "\x1f")
		appendFile(t, path, formatLog(1, 5))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.Equal(t, listRange(1, 5), cluster.listNumbers("requests"))
	})
}

func TestFollowerReportsLaterFilesThatMayBelongToAnotherLog(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster, directory := newFakeCluster(), t.TempDir()
		path := filepath.Join(directory, "access.log")
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(10, 20))
		moveFile(t, path, filepath.Join(directory, "20240301.txt"))
		appendFile(t, filepath.Join(directory, "20240302.txt"), formatLog(90, 99))
		appendFile(t, path, formatLog(20, 30))
		require.Contains(t, followBriefly(t, cluster, path), "20240302.txt")
		require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestFollowerLoadsOrReportsEveryFileRotatedWhileItWasDown(t *testing.T) {
	for _, test := range []struct {
		firstName, secondName string
		isLoaded              bool
	}{
		{"access.log.Sun", "access.log.Mon", true},
		{"access-31Jan2024.log", "access-01Feb2024.log", true},
		{"Sunday.log", "Monday.log", false},
		{"access.log.2", "access.log.1.xz", false},
		{"old/access-20240301.log", "old/access-20240302.log.bz2", false},
	} {
		t.Run(test.secondName, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				cluster, directory := newFakeCluster(), t.TempDir()
				path, firstPath := filepath.Join(directory, "access.log"), filepath.Join(directory, test.firstName)
				appendFile(t, path, formatLog(0, 10))
				followBriefly(t, cluster, path)
				moveFile(t, path, firstPath)
				require.NoError(t, os.Chtimes(firstPath, time.Time{}, time.Now().Add(-time.Hour)))
				appendFile(t, filepath.Join(directory, test.secondName), formatLog(10, 20))
				appendFile(t, path, formatLog(20, 30))
				if notices := followBriefly(t, cluster, path); test.isLoaded {
					require.Equal(t, listRange(0, 30), cluster.listNumbers("requests"))
				} else {
					require.Contains(t, notices, test.secondName)
					require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
				}
			})
		})
	}
}

func TestDeletionOfARotatedFileThatWasReadAfterARestartIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 300))
		followBriefly(t, cluster, path)
		appendFile(t, path, formatLog(300, 400))
		moveFile(t, path, path+".1")
		appendFile(t, path, "")
		defer startFollower(t, cluster, path)()
		waitForPolls(5)
		require.NoError(t, os.Remove(path+".1"))
		waitForPolls(3)
		appendFile(t, path, formatLog(400, 410))
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 410))
	})
}
