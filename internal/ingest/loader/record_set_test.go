package loader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// countReplacements loads formatLog(0, 1000) under 30 sources, which seed the sample, and counts those that content replaces.
func countReplacements(t *testing.T, content string) (replacedCount int) {
	original, path := formatLog(0, 1000), writeFinishedFile(t, content)
	for index := range 30 {
		cluster, source := newFakeCluster(), fmt.Sprint("edge", index)
		requireLoad(t, cluster.newLoader(Config{Source: source}), original, 1000)
		if _, err := cluster.newLoader(Config{Source: source, OnDifference: Replace}).LoadFile(t.Context(), path); err == nil {
			replacedCount++
		} else {
			require.ErrorContains(t, err, "--replace")
		}
	}
	return replacedCount
}

func TestReplaceKeepsALoadWithALargeOverlap(t *testing.T) {
	for _, content := range []string{formatLog(200, 1700), formatLog(150, 1150), formatLog(400, 1100), formatLog(501, 1000)} {
		require.Zero(t, countReplacements(t, content))
	}
}

func TestReplaceAcceptsAFilteredCopy(t *testing.T) {
	filtered := slices.DeleteFunc(listRange(0, 1000), func(size int) bool { return size%5 < 2 })
	require.Equal(t, 30, countReplacements(t, formatSizes(filtered)))
	require.Equal(t, 30, countReplacements(t, formatLog(500, 1000)))
}

func TestReplaceKeepsAnOverlappingLoadOfFewDistinctRecords(t *testing.T) {
	random, sizes := rand.New(rand.NewPCG(1, 2)), make([]int, 3000)
	for index := range sizes {
		sizes[index] = random.IntN(50)
	}
	cluster := newClusterWithTable()
	requireLoad(t, cluster.newLoader(Config{}), formatBills(sizes[:1000]), 1000)
	requireLoadError(t, cluster.newLoader(Config{OnDifference: Replace}), formatBills(sizes[100:]), "--replace")
}

func TestNearlyWholeCopyOfAFailedFileLeavesItIncomplete(t *testing.T) {
	for _, content := range []string{formatLog(0, 980), formatLog(0, 999), formatLog(20, 1500)} {
		cluster := newFakeCluster()
		requireLoadError(t, cluster.newLoader(Config{}), formatLog(0, 1000)+"garbage\n", "line 1001")
		requireLoad(t, cluster.newLoader(Config{}), content, uint64(strings.Count(content, "\n")))
		require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
	}
}

func TestCopyWithoutTheBadRecordsClearsItsFailedLoad(t *testing.T) {
	cluster, content := newFakeCluster(), ""
	for start := 0; start < 1000; start += 100 {
		content += formatLog(start, start+100) + fmt.Sprintln("garbage", start)
	}
	requireLoadError(t, cluster.newLoader(Config{}), content, "line 101")
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 1000), 1000)
	require.Empty(t, cluster.listOpenStates())
}

func TestResumedRecordSetEqualsOneOfAllRecords(t *testing.T) {
	random, whole, resumed := rand.New(rand.NewPCG(1, 2)), newRecordSet(), newRecordSet()
	for recordCount := 1; recordCount < 4*retainedKeyCount; recordCount *= 2 {
		for range recordCount {
			hash := random.Uint64()
			for range 1 + hash%3 {
				whole.addHash(hash)
				resumed.addHash(hash)
			}
		}
		require.Equal(t, whole.encode(0), resumed.encode(0))
		resumed = decodeRecordSet(resumed.encode(0))
		common := whole.compareWith(resumed)
		require.Zero(t, common.missingCount+common.addedCount)
		require.Less(t, len(whole.encode(0)), 1100)
	}
}

func TestFollowerStoresTheSampleOnlyWhenTheFileIsFinished(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		defer startFollower(t, cluster, path)()
		for start := 0; start < 1000; start += 100 {
			appendFile(t, path, formatLog(start, start+100))
			waitForPolls(1)
			loads, err := cluster.ListLoads(t.Context(), "requests", "")
			require.NoError(t, err)
			require.Empty(t, loads[0].Sample)
		}
		replacer := cluster.newLoader(Config{OnDifference: Replace})
		requireLoadError(t, replacer, formatLog(20, 1000), "retract --load")
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(1000, 1010))
		waitForPolls(10)
		requireLoad(t, replacer, formatLog(20, 1000), 980)
		require.Equal(t, listRange(20, 1010), cluster.listNumbers("requests"))
	})
}
