package loader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceIsRefusedForAFileThatWasLoadedAsNew(t *testing.T) {
	reversed := listRange(0, 1000)
	slices.Reverse(reversed)
	var reversedLog string
	for _, size := range reversed {
		reversedLog += formatLog(size, size+1)
	}
	for _, contents := range [][2]string{
		{formatLog(0, 1000), formatLog(0, 500) + formatLog(2000, 2001) + formatLog(501, 1000)},
		{formatLog(0, 1000), formatLog(20, 1020)},
		{formatLog(0, 1000), reversedLog},
		{formatParquet(t, listRange(0, 1000)), formatParquet(t, append(listRange(0, 999), 2000))},
	} {
		cluster := newClusterWithTable()
		files, replacer := cluster.newLoader(Config{}), cluster.newLoader(Config{OnDifference: Replace})
		original := requireLoad(t, files, contents[0], 1000)
		requireLoad(t, cluster.newLoader(Config{OnDifference: LoadAsNew}), contents[1], 1000)
		requireLoadError(t, replacer, contents[1], "retract --load "+original.LoadID)
		require.Empty(t, cluster.listOpenStates())
		cluster.retractLoad(original.LoadID)
		requireLoad(t, files, contents[1], 0)
		requireLoad(t, replacer, contents[1], 0)
		require.Len(t, cluster.listNumbers("requests"), 1000)
	}
}

func TestRepeatedReplaceIgnoresAnotherFileWithTheSameBanner(t *testing.T) {
	cluster, edited := newFakeCluster(), logBanner+formatLog(100, 150)+formatLog(151, 200)
	requireLoad(t, cluster.newLoader(Config{}), logBanner+formatLog(0, 100), 100)
	requireLoad(t, cluster.newLoader(Config{}), logBanner+formatLog(100, 200), 100)
	requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), edited, 99)
	requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), edited, 0)
}
