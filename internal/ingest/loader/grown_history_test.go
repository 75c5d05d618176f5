package loader

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestFollowerThatStartsAfterARestoreListsLostLateLinesOfTheHistory(t *testing.T) {
	content := formatLog(0, 100) + formatLog(500, 510)
	for extension, encoded := range map[string]string{"": content, ".gz": compressGzip(t, content), ".zst": compressZstd(t, content)} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			followThroughRotations(t, cluster, path, 0)
			restore := cluster.backUpLoads()
			require.NoError(t, os.Remove(path+"-20240101"))
			writeFileAtVirtualTime(t, path+"-20240101"+extension, encoded)
			requireLoad(t, cluster.newLoader(Config{}), content, 10)
			for day := 2; day <= 5; day++ {
				writeFileAtVirtualTime(t, fmt.Sprint(path, "-2024010", day), formatLog(100*day-100, 100*day))
			}
			writeFileAtVirtualTime(t, path, formatLog(510, 600))
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkNoFalseGap(t, 600))
			restore()
			require.Contains(t, followBriefly(t, cluster, path), "-20240101"+extension+" has lines after")
			require.Equal(t, append(listRange(0, 500), listRange(510, 600)...), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestHistoryThatAShorterCopyHasReplacedIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), formatLog(0, 90), 90)
		followBriefly(t, cluster, path)
		require.Empty(t, cluster.listOpenStates())
	})
}
