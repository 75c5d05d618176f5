package loader

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFileInADirectoryThatRotationHasBegunToUseIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".1")
		directory := filepath.Dir(path)
		writeArchive(t, filepath.Join(directory, "old", "access.log.1.gz"), formatLog(100, 200), time.Second)
		writeArchive(t, filepath.Join(directory, "shop", "access.log.1.gz"), formatLog(1000, 1100), time.Second)
		appendFile(t, filepath.Join(directory, "shop", "access.log"), formatLog(1100, 1200))
		appendFile(t, path, formatLog(200, 300))
		require.Contains(t, followBriefly(t, cluster, path), "old/access.log.1.gz")
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestMissingNumberAmongRotatedFilesIsAGap(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			followBriefly(t, cluster, path)
			writeArchive(t, path+".3.gz", formatLog(0, 100), time.Second)
			writeArchive(t, path+".2.gz", formatLog(100, 200), 2*time.Second)
			writeArchive(t, path+".1.gz", formatLog(200, 300), 3*time.Second)
			rewriteFile(t, path, formatLog(300, 400))
			if isDeleted {
				require.NoError(t, os.Remove(path+".2.gz"))
			}
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkStoredOrListed(400))
			require.Equal(t, isDeleted, len(cluster.listOpenStates()) > 0)
		})
	}
}

// droppingCluster answers the first batch of rejects as if their table had just been dropped.
type droppingCluster struct {
	*fakeCluster
	hasDropped bool
}

func (c *droppingCluster) WriteBatch(ctx context.Context, batch client.BatchRequest) (*client.BatchResponse, error) {
	if batch.Table == "requests_rejects" && !c.hasDropped {
		c.hasDropped = true
		delete(c.tables, batch.Table)
		return nil, &client.Error{Code: "not_found"}
	}
	return c.fakeCluster.WriteBatch(ctx, batch)
}

func TestLoadOutlastsADropOfItsTableOfRejects(t *testing.T) {
	cluster := &droppingCluster{fakeCluster: newFakeCluster()}
	files := New(Config{Cluster: cluster, Table: "requests", Options: logformat.Options{Quarantine: true}})
	requireLoad(t, files, formatLog(0, 10)+"garbage\n", 10)
	require.Equal(t, []int{11}, cluster.listNumbers("requests_rejects"))
	require.Contains(t, cluster.tables, "requests_rejects")
}

func TestMissingFirstNumberIsAGapOnlyIfNumbersDescend(t *testing.T) {
	for _, test := range []struct {
		otherSuffix    string
		otherOffset    time.Duration
		expectedStates []string
	}{
		{".2.gz", 2 * time.Second, []string{client.LoadGap}},
		{".4.gz", -time.Hour, []string{client.LoadGap}},
		{".4.gz", 2 * time.Second, nil},
	} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			followBriefly(t, cluster, path)
			writeArchive(t, path+".3.gz", formatLog(0, 100), time.Second)
			writeArchive(t, path+test.otherSuffix, formatLog(100, 200), test.otherOffset)
			rewriteFile(t, path, formatLog(300, 400))
			followBriefly(t, cluster, path)
			require.Equal(t, test.expectedStates, cluster.listOpenStates(), test)
		})
	}
}

func TestRestartReadsLateLinesOfAnEmptyFileInAnotherDirectory(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		rotatedPrefix := filepath.Join(filepath.Dir(path), "old", "access.log")
		appendFile(t, path, formatLog(0, 100))
		stop := startFollower(t, cluster, path)
		moveFile(t, path, rotatedPrefix+".2")
		appendFile(t, path, "")
		waitForPolls(2)
		moveFile(t, path, rotatedPrefix+".1")
		appendFile(t, path, formatLog(100, 200))
		waitForPolls(10)
		stop()
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		appendFile(t, rotatedPrefix+".1", formatLog(200, 201))
		waitForPolls(10)
		require.NoError(t, cluster.checkNoFalseGap(t, 201))
	})
}

func TestFirstStartListsTheRestOfALoadedFileInAnArchiveDirectory(t *testing.T) {
	for _, endIndex := range []int{100, 200} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path)
			require.NoError(t, err)
			appendFile(t, path, formatLog(100, endIndex))
			moveFile(t, path, filepath.Join(filepath.Dir(path), "old", "access.log.1"))
			appendFile(t, path, formatLog(endIndex, 300))
			followBriefly(t, cluster, path)
			require.Equal(t, endIndex > 100, len(cluster.listOpenStates()) > 0)
			requireLoad(t, cluster.newLoader(Config{}), formatLog(0, endIndex), uint64(endIndex-100))
			require.NoError(t, cluster.checkNoFalseGap(t, 300))
		})
	}
}

func TestFirstStartNamesTheFilesInAnArchiveDirectory(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeArchive(t, filepath.Join(filepath.Dir(path), "old", "access.log.1.gz"), formatLog(100, 200), 0)
		appendFile(t, path, formatLog(0, 100))
		require.Contains(t, followBriefly(t, cluster, path), "old/access.log.1.gz: not loaded")
		require.NoError(t, cluster.checkNoFalseGap(t, 100))
	})
}

func TestFirstStartListsTheFilesAfterOneThatWasLoadedUnderItsRotatedName(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		for day := range 3 {
			writeArchive(t, fmt.Sprintf("%s-010%d.gz", path, day), formatLog(100*day, 100*day+100), time.Duration(day)*time.Second)
		}
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
		appendFile(t, path, formatLog(300, 400))
		followBriefly(t, cluster, path)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{}), formatLog(200, 300), 100)
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestRestartReadsLateLinesOfAnEmptyFirstFile(t *testing.T) {
	for _, rotatedName := range []string{"access.log-0131", "old/access.log.1"} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			rotatedPath := filepath.Join(filepath.Dir(path), rotatedName)
			writer, err := os.Create(path)
			require.NoError(t, err)
			defer writer.Close()
			stop := startFollower(t, cluster, path)
			moveFile(t, path, rotatedPath)
			appendFile(t, path, formatLog(1, 100))
			waitForPolls(10)
			stop()
			defer startFollower(t, cluster, path)()
			waitForPolls(10)
			appendFile(t, rotatedPath, formatLog(0, 1))
			waitForPolls(100)
			require.NoError(t, cluster.checkStoredOrListed(100))
		})
	}
}

func TestNumbersThatStartAboveOneAreNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		writeArchive(t, path+".10.gz", formatLog(0, 100), time.Second)
		writeArchive(t, path+".9.gz", formatLog(100, 200), 2*time.Second)
		rewriteFile(t, path, formatLog(200, 300))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 300))
	})
}
