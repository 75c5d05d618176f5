package loader

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFileThatIsShreddedDuringAnAttemptIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, fake *fakeCluster, path string) {
		var listsUntilShred atomic.Int64
		cluster := &interruptingCluster{fakeCluster: fake, onWriteBatch: func() {}, onListLoads: func() {
			if listsUntilShred.Add(-1) == 0 {
				file, err := os.OpenFile(path+".1", os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), guardBytes)
				require.NoError(t, errors.Join(err, file.Close()))
			}
		}}
		appendFile(t, path, formatLog(0, 1000))
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		appendFile(t, path+".1", formatLog(0, 1000))
		listsUntilShred.Store(2) // The first lookup describes the copy, and the second follows the attempt's read of its head.
		waitForPolls(1)
		require.NoError(t, os.Remove(path+".1"))
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 1000))
	})
}

func TestLogThatIsShreddedAfterItsCompressionWithXzIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(100, 110))
		appendFile(t, path+".1.xz", "\xfd7zXZ\x00")
		shredFile(t, path+".1")
		waitForPolls(100)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 110))
	})
}
