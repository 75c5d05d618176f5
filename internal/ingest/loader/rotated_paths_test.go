package loader

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRotatedPathsAreSplitFromTheirLogs(t *testing.T) {
	t.Chdir(t.TempDir())
	logs := []string{"./access.log", "access.log.80", "access.log_8443", "access.log.bak", "error.log.1"}
	rotated := []string{"access.log.1", "access.log.2.gz", "access.log-20240131.zst", "access.log.80.1"}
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
