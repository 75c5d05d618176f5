package loader

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func newHostConfig(cluster *fakeCluster, hostName string) Config {
	return Config{Cluster: cluster, Source: hostName, IsSourceDefault: true}
}

// formatEqualRequests returns formatLog(start, end) with the size 0 in each record, so that the records differ only in their times.
func formatEqualRequests(start, end int) string {
	return regexp.MustCompile(`\d+\n`).ReplaceAllString(formatLog(start, end), "0\n")
}

func TestShorterCopyIsRefusedUnderANewHostName(t *testing.T) {
	formatCSV := func(start, end int) string {
		content := "object_id,response_bytes\n"
		for index := start; index < end; index++ {
			content += fmt.Sprintf("/a,%d\n", index)
		}
		return content
	}
	for _, formatFile := range []func(start, end int) string{formatLog, formatCSV} {
		cluster := newClusterWithTable()
		requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), formatFile(0, 2000), 2000)
		for _, end := range []int{4, 21, 22, 777, 1555, 1999} {
			requireLoadError(t, cluster.newLoader(newHostConfig(cluster, "b")), formatFile(0, end), `loaded from source "a"`)
		}
		requireLoad(t, cluster.newLoader(Config{Source: "b"}), formatFile(0, 777), 777)
	}
}

func TestShorterLogWithTheHealthChecksOfAnotherHostIsLoaded(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		cluster := newClusterWithTable()
		requireLoad(t, cluster.newLoader(newHostConfig(cluster, "a")), banner+formatEqualRequests(0, 2000), 2000)
		requireLoad(t, cluster.newLoader(newHostConfig(cluster, "b")), banner+formatEqualRequests(0, 776)+formatLog(776, 777), 777)
	}
}

func TestRestartedFollowerSkipsAFileOfAnotherHostName(t *testing.T) {
	for _, loadedEnd := range []int{150, 200, 2000} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			stop := startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)
			waitForPolls(2)
			stop()
			moveFile(t, path, path+".1")
			appendFile(t, path, formatLog(100, 200))
			requireLoad(t, cluster.newLoader(newHostConfig(cluster, "b")), formatLog(100, loadedEnd), uint64(loadedEnd-100))
			defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
			waitForPolls(40)
			moveFile(t, path+".1", path+".2")
			moveFile(t, path, path+".1")
			appendFile(t, path, formatLog(3000, 3100))
			waitForPolls(100)
			require.Equal(t, append(listRange(0, loadedEnd), listRange(3000, 3100)...), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestRestartedFollowerStoresTheHealthChecksOfAnotherHost(t *testing.T) {
	for _, ownEnd := range []int{150, 177, 300, 310} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			stop := startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)
			waitForPolls(2)
			stop()
			moveFile(t, path, path+".1")
			appendFile(t, path, logBanner+formatEqualRequests(100, ownEnd))
			requireLoad(t, cluster.newLoader(newHostConfig(cluster, "b")), logBanner+formatEqualRequests(100, 300), 200)
			defer startFollowerWithConfig(t, newHostConfig(cluster, "a"), path)()
			waitForPolls(10)
			require.Len(t, cluster.listNumbers("requests"), 200+ownEnd)
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

// followPipeViews passes the prefixes of content with the given lengths, and then its end, to one follower of a pipe.
func followPipeViews(t *testing.T, files *Loader, content string, lengths ...int) error {
	file, err := openInput(t.Context(), writeFinishedFile(t, content))
	require.NoError(t, err)
	defer file.close()
	load := files.newFileLoad(file)
	load.isFollowed, file.name = true, standardInputName
	for _, length := range lengths {
		if err := load.storePipeView(t.Context(), inputView{size: int64(length)}, false); err != nil {
			return err
		}
	}
	return load.storePipeView(t.Context(), inputView{size: int64(len(content)), isFinal: true}, false)
}

func TestFollowedPipeIsRefusedUnderANewHostName(t *testing.T) {
	cluster := newClusterWithTable()
	require.NoError(t, followPipeViews(t, cluster.newLoader(newHostConfig(cluster, "a")), formatLog(0, 1000)))
	for _, firstCount := range []int{1, 21, 777, 1000, 1010} {
		err := followPipeViews(t, cluster.newLoader(newHostConfig(cluster, "b")), formatLog(0, 1010), len(formatLog(0, firstCount)))
		require.ErrorContains(t, err, `loaded from source "a"`)
	}
	require.Equal(t, listRange(0, 1000), cluster.listNumbers("requests"))
}

func TestFollowedPipeStoresTheHealthChecksOfAnotherHost(t *testing.T) {
	for _, ownEnd := range []int{1, 77, 100, 110} {
		cluster, content := newClusterWithTable(), formatEqualRequests(0, ownEnd)
		require.NoError(t, followPipeViews(t, cluster.newLoader(newHostConfig(cluster, "a")), formatEqualRequests(0, 100)))
		require.NoError(t, followPipeViews(t, cluster.newLoader(newHostConfig(cluster, "b")), content, len(formatEqualRequests(0, 1)), len(content)))
		require.Len(t, cluster.listNumbers("requests"), 100+ownEnd)
	}
}
