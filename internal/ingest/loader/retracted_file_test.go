package loader

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func retractLoadOf(t *testing.T, cluster *fakeCluster, content string) {
	cluster.retractLoad(requireLoad(t, cluster.newLoader(Config{}), content, 0).LoadID)
}

func TestFollowerSkipsARetractedLiveFileUntilItIsLoadedAgain(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, banner+formatLog(0, 3))
			stop := startFollower(t, cluster, path)
			retractLoadOf(t, cluster, banner+formatLog(0, 3))
			stop()
			followBriefly(t, cluster, path)
			require.Empty(t, cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())

			appendFile(t, path, formatLog(3, 5))
			followBriefly(t, cluster, path)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			appendFile(t, path, formatLog(5, 100))
			defer startFollower(t, cluster, path)()
			require.Empty(t, cluster.listNumbers("requests"))

			requireLoad(t, cluster.newLoader(Config{}), banner+formatLog(0, 100), 100)
			appendFile(t, path, formatLog(100, 110))
			waitForPolls(20)
			require.Equal(t, listRange(0, 110), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestFollowerSkipsTheArchiveOfARetractedFile(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, logBanner+formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, logBanner+formatLog(100, 200))
		waitForPolls(10)
		retractLoadOf(t, cluster, logBanner+formatLog(0, 100))
		writeArchive(t, path+".2.gz", logBanner+formatLog(0, 100), 0)
		require.NoError(t, os.Remove(path+".1"))
		moveFile(t, path, path+".1")
		appendFile(t, path, logBanner+formatLog(200, 300))
		waitForPolls(100)
		require.Equal(t, listRange(100, 300), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestRetractionOfALoadWhoseFileIsGoneKeepsTheGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		rewriteFile(t, path, formatLog(200, 300))
		defer startFollower(t, cluster, path)()
		retractLoadOf(t, cluster, formatLog(0, 100))
		waitForPolls(10)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}
