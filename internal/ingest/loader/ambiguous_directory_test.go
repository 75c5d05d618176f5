package loader

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// Each test here gives a follower the files and the catalog of a known issue's test, and needs the opposite result.

// The counterpart is TestDatedFileThatIsDeletedWhileNoFollowerRunsIsAGap.
func TestSingleDatedRotationWhileNoFollowerRunsIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+"-20240130")
		appendFile(t, path, formatLog(200, 300))
		followBriefly(t, cluster, path)
		require.Equal(t, append(listRange(0, 100), listRange(200, 300)...), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

// The counterpart is TestNumbersThatStartAboveOneAreNoGap.
func TestDeletionOfTheEightNewestRotatedFilesIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		writeArchive(t, path+".10.gz", formatLog(0, 100), time.Second)
		writeArchive(t, path+".9.gz", formatLog(100, 200), 2*time.Second)
		for number := 8; number > 0; number-- {
			deletedPath := fmt.Sprint(path, ".", number)
			appendFile(t, deletedPath, formatLog(1000-number, 1001-number))
			require.NoError(t, os.Remove(deletedPath))
		}
		rewriteFile(t, path, formatLog(200, 300))
		followBriefly(t, cluster, path)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// The counterpart is TestNumberedLogThatHasGrownSinceItsLoadIsNoGap. The record times step back at the rotation.
func TestLogThatHasGrownBeforeItsRotationToASequenceNumberIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
		writeFileAtVirtualTime(t, path, formatLog(100, 300))
		moveFile(t, path, path+"_8443")
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}
