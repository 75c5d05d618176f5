package loader

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// shredFile overwrites path in place, lets the follower poll it, and deletes it.
func shredFile(t *testing.T, path string) {
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("\x92\x49\x24"), guardBytes), 0o600))
	waitForPolls(1)
	writeRandomBytes(t, path)
	waitForPolls(1)
	require.NoError(t, os.Remove(path))
}

func writeRandomBytes(t *testing.T, path string) {
	content := make([]byte, 4*guardBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestShreddedFileIsAGapOnlyWithoutAnArchive(t *testing.T) {
	for _, hasArchive := range []bool{true, false} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path+".2", formatLog(1000, 1100))
			appendFile(t, path, formatLog(0, 100))
			defer startFollower(t, cluster, path)()
			shredFile(t, path+".2")
			appendFile(t, path, formatLog(100, 110))
			moveFile(t, path, path+".1")
			appendFile(t, path, formatLog(110, 120))
			if hasArchive {
				appendFile(t, path+".1.gz", compressGzip(t, formatLog(0, 110)))
			}
			shredFile(t, path+".1")
			waitForPolls(100)
			if hasArchive {
				require.NoError(t, cluster.checkNoFalseGap(t, 120))
			} else {
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			}
		})
	}
}

func TestRotatedFileThatKeepsRandomContentIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		writeRandomBytes(t, path+".1")
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestHistoryThatIsOverwrittenInPlaceIsLoaded(t *testing.T) {
	for name, history := range map[string]string{"earlier times": formatLog(0, 100), "later times": formatLog(2000, 2100)} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path+".1", history)
				appendFile(t, path, formatLog(1000, 1100))
				defer startFollower(t, cluster, path)()
				truncateAndAppend(t, path+".1", "", formatLog(1000, 1200))
				truncateAndAppend(t, path, "", formatLog(1200, 1300))
				waitForPolls(100)
				require.Equal(t, listRange(1000, 1300), cluster.listNumbers("requests"))
				require.Empty(t, cluster.listOpenStates())
			})
		})
	}
}

func TestArchiveThatWasEmptyAtTheScanIsNotShredded(t *testing.T) {
	runWithLog(t, func(t *testing.T, fake *fakeCluster, path string) {
		cluster := &unavailableCluster{fakeCluster: fake}
		// The random comment gives the archive all byte values, as that of a real log has.
		comment := make([]byte, 2*guardBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(comment)
		beginning := formatLog(0, 10) + fmt.Sprintf("# %x\n", comment)
		appendFile(t, path, beginning+formatLog(10, 4000))
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		cluster.isDown.Store(true)
		appendFile(t, path, formatLog(4000, 5000))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(5000, 5010))
		appendFile(t, path+".1.gz", "")
		waitForPolls(2)
		appendFile(t, path+".1.gz", compressGzip(t, beginning+formatLog(10, 5000)))
		require.NoError(t, os.Remove(path+".1"))
		cluster.isDown.Store(false)
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 5010))
	})
}

func TestHistoryThatIsEditedInPlaceStaysHistory(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path+".1", formatLog(1000, 1100))
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		truncateAndAppend(t, path+".1", "", "")
		waitForPolls(2)
		appendFile(t, path+".1", strings.ReplaceAll(formatLog(1000, 1100), "192.0.2.1", "192.0.2.0"))
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 100))
	})
}
