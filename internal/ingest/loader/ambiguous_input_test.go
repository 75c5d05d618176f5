package loader

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// Each expected failure in this file shares its input with a test that requires the opposite result.

// loadShorterFileOfAnotherHost loads 2,000 rows with three different sizes under one host name, and the first 777 under another.
func loadShorterFileOfAnotherHost(t *testing.T) (rowCount int, err error) {
	cluster := newClusterWithTable()
	requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), formatLog(0, 3)+formatEqualRequests(3, 2000), 2000)
	_, err = cluster.newLoader(newHostConfig(cluster, "b")).LoadFile(t.Context(), writeFinishedFile(t, formatLog(0, 3)+formatEqualRequests(3, 777)))
	return len(cluster.listNumbers("requests")), err
}

func TestCopyWithFewVariedRowsIsRefusedUnderANewHostName(t *testing.T) {
	var err error
	if rowCount, _ := loadShorterFileOfAnotherHost(t); rowCount != 2000 {
		err = fmt.Errorf("rowCount is %d, expected 2000", rowCount)
	}
	knownbug.ExpectFailure(t, "rowCount is 2777", err)
}

func TestIdleHostWithTheHealthChecksOfAnotherIsLoaded(t *testing.T) {
	rowCount, err := loadShorterFileOfAnotherHost(t)
	require.NoError(t, err)
	require.Equal(t, 2777, rowCount)
}

// restartAfterLoadOfAnotherHost restarts a follower whose new live file has the records 100 to 130, which another host name has loaded.
func restartAfterLoadOfAnotherHost(t *testing.T, cluster *fakeCluster, path string) {
	appendFile(t, path, formatLog(0, 100))
	stop := startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)
	waitForPolls(2)
	stop()
	moveFile(t, path, path+".1")
	appendFile(t, path, formatLog(100, 131))
	requireLoad(t, cluster.newLoader(newHostConfig(cluster, "b")), formatLog(100, 131), 31)
	defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
	waitForPolls(10)
}

func TestRestartedFollowerSkipsAShortFileOfAnotherHostName(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		restartAfterLoadOfAnotherHost(t, cluster, path)
		knownbug.ExpectFailure(t, "31 records are stored twice", cluster.checkNoDuplicates())
	})
}

func TestRestartedFollowerStoresAMonitorCycleThatAnotherHostAlsoGot(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		restartAfterLoadOfAnotherHost(t, cluster, path)
		require.Equal(t, slices.Sorted(slices.Values(append(listRange(0, 131), listRange(100, 131)...))), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

// replaceLogWithItsLastSecond replaces a followed log with its last 31 records, which have one time. It first copies the log to copyPath, if that is set.
func replaceLogWithItsLastSecond(t *testing.T, cluster *fakeCluster, path, copyPath string) {
	lastSecond := setSingleTime(formatLog(5000, 5031))
	appendFile(t, path, formatLog(1, 5000)+lastSecond)
	defer startFollower(t, cluster, path)()
	if copyPath != "" {
		appendFile(t, copyPath, formatLog(1, 5000)+lastSecond)
	}
	rewriteFile(t, path, lastSecond)
	waitForPolls(40)
}

func TestFollowerSkipsALogThatIsTrimmedToFewRecordsOfOneSecond(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		replaceLogWithItsLastSecond(t, cluster, path, "")
		knownbug.ExpectFailure(t, "31 records are stored twice", cluster.checkNoDuplicates())
	})
}

func TestFollowerStoresRepeatedRequestsInTheSecondOfARotationToADistantDirectory(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		replaceLogWithItsLastSecond(t, cluster, path, filepath.Join(t.TempDir(), "access.log.1"))
		require.Equal(t, slices.Sorted(slices.Values(append(listRange(1, 5031), listRange(5000, 5031)...))), cluster.listNumbers("requests"))
	})
}
