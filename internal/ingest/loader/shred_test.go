package loader

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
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

// compressAndShred rotates a followed log of 100 records. The archive keeps the modification time, as with logrotate.
func compressAndShred(t *testing.T, path, extension, archive string, shredLog func(*testing.T, string)) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	moveFile(t, path, path+".1")
	appendFile(t, path, formatLog(100, 110))
	appendFile(t, path+".1"+extension, archive)
	require.NoError(t, os.Chtimes(path+".1"+extension, info.ModTime(), info.ModTime()))
	shredLog(t, path+".1")
	waitForPolls(100)
}

func TestLogThatIsShreddedAfterItsCompressionWithXzIsNoGap(t *testing.T) {
	requireGapOnlyForUnreadLines(t, ".xz") // The file was compressed by xz --block-size=4096.
}

func TestLogThatIsShreddedAfterItsCompressionWithBzip2IsNoGap(t *testing.T) {
	requireGapOnlyForUnreadLines(t, ".bz2")
}

func TestLogThatIsShreddedAfterItsCompressionWithLz4IsNoGap(t *testing.T) {
	requireGapOnlyForUnreadLines(t, ".lz4")
}

// readArchive returns formatLog(0, 100), compressed by the program of extension.
func readArchive(t *testing.T, extension string) string {
	archive, err := os.ReadFile("testdata/first_100_records" + extension)
	require.NoError(t, err)
	return string(archive)
}

func requireGapOnlyForUnreadLines(t *testing.T, extension string) {
	archive := readArchive(t, extension)
	shredBetweenPolls := func(t *testing.T, path string) {
		require.NoError(t, errors.Join(os.Truncate(path, 0), os.Remove(path)))
	}
	for _, shredLog := range []func(*testing.T, string){shredFile, shredBetweenPolls} {
		for _, storedCount := range []int{100, 99} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path, formatLog(0, storedCount))
				info, err := os.Stat(path)
				require.NoError(t, err)
				defer startFollower(t, cluster, path)()
				appendFile(t, path, formatLog(storedCount, 100))
				require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime())) // Both writes are within one tick of the clock.
				if compressAndShred(t, path, extension, archive, shredLog); storedCount == 100 {
					require.NoError(t, cluster.checkNoFalseGap(t, 110))
				} else {
					require.Contains(t, cluster.listOpenStates(), client.LoadGap)
				}
			})
		}
	}
}

func TestLogThatIsShreddedBesideATruncatedXzFileIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		compressAndShred(t, path, ".xz", "\xfd7zXZ\x00", shredFile)
		require.Equal(t, listRange(0, 110), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

// The archive may have had more lines than the follower has read.
func TestLogThatIsShreddedBesideATruncatedArchiveIsAGap(t *testing.T) {
	for _, extension := range []string{".bz2", ".lz4"} {
		archive := readArchive(t, extension)
		for _, length := range []int{4, len(archive) - 8} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path, formatLog(0, 100))
				defer startFollower(t, cluster, path)()
				compressAndShred(t, path, extension, archive[:length], shredFile)
				require.Contains(t, cluster.listOpenStates(), client.LoadGap, "the first %d bytes of the %s file", length, extension)
			})
		}
	}
}

func TestLogThatIsShreddedAfterItsCompressionWithLzmaIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		compressAndShred(t, path, ".lzma", readArchive(t, ".lzma"), shredFile)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 110))
	})
}
