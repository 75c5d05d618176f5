package loader

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const unreadableArchive = "\xfd7zXZ\x00\x00\x04"

// runWithFollowedLog follows previous, sets the load's NewestRecordTime to newestTimeOffset after the log's modification time, and calls check.
func runWithFollowedLog(t *testing.T, previous string, newestTimeOffset time.Duration, check func(t *testing.T, cluster *fakeCluster, path string)) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, previous)
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		waitForPolls(5)
		info, err := os.Stat(path) // File times are not virtual.
		require.NoError(t, err)
		newestTime := info.ModTime().Add(newestTimeOffset)
		cluster.setFreshness(client.Freshness{NewestRecordTime: &newestTime, LastCommitTime: &newestTime})
		check(t, cluster, path)
	})
}

// followTruncatedLog follows previous, writes the files of contentsBySuffix beside it, and truncates it to next.
// The files are written archiveAge before the load's NewestRecordTime. The follower runs during checkCluster.
func followTruncatedLog(t *testing.T, previous, next string, contentsBySuffix map[string]string, archiveAge time.Duration, checkCluster func(*fakeCluster, string)) {
	runWithFollowedLog(t, previous, archiveAge, func(t *testing.T, cluster *fakeCluster, path string) {
		for suffix, content := range contentsBySuffix {
			appendFile(t, path+suffix, content)
		}
		truncateAndAppend(t, path, "", next)
		waitForPolls(40)
		checkCluster(cluster, path)
	})
}

func TestFollowerStoresALogThatBeginsWithTheLastRequestsOfItsRotatedCopy(t *testing.T) {
	repeated := formatLog(9000, 9040)
	previous, next := formatLog(0, 5000)+repeated, repeated+formatLog(60_000, 61_000)
	archive := compressGzip(t, previous)
	for name, contentsBySuffix := range map[string]map[string]string{
		"intact copy":        {".1": previous},
		"short copy":         {".1": formatLog(0, 4990)},
		"gzip archive":       {".1.gz": archive},
		"unfinished archive": {".1": previous, ".1.gz": archive[:len(archive)/2]},
		"xz archive":         {".1.xz": unreadableArchive},
	} {
		t.Run(name, func(t *testing.T) {
			followTruncatedLog(t, previous, next, contentsBySuffix, 0, func(cluster *fakeCluster, _ string) {
				require.Len(t, cluster.listNumbers("requests"), 5040+1040)
			})
		})
	}
}

func TestFollowerSkipsATrimmedLogBesideOtherFiles(t *testing.T) {
	previous := formatLog(1000, 81_000)
	for name, test := range map[string]struct {
		keptCount        int
		contentsBySuffix map[string]string
		archiveAge       time.Duration
	}{
		"rotated copy":           {1000, map[string]string{".1": previous}, 0},
		"shortest long run":      {minRunRecordCountAfterRotation, map[string]string{".1": previous}, 0},
		"short rotated copy":     {1000, map[string]string{".1": formatLog(1000, 80_900)}, 0},
		"gzip archive":           {1000, map[string]string{".1.gz": compressGzip(t, previous)}, 0},
		"backup":                 {100, map[string]string{".bak": previous}, 0},
		"older xz archive":       {100, map[string]string{".1.xz": unreadableArchive}, time.Hour},
		"empty rotated file":     {100, map[string]string{".1": ""}, 0},
		"archive of another log": {100, map[string]string{"_8443.1.xz": unreadableArchive}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			followTruncatedLog(t, previous, formatLog(81_000-test.keptCount, 82_000), test.contentsBySuffix, test.archiveAge, func(cluster *fakeCluster, _ string) {
				require.NoError(t, cluster.checkNoDuplicates())
				require.Contains(t, cluster.listOpenStates(), client.LoadGap)
			})
		})
	}
}

func TestTrimmedLogStaysSkippedAfterItsRotationToAnUnreadableArchive(t *testing.T) {
	followTruncatedLog(t, formatLog(0, 10_000), formatLog(9900, 11_000), nil, 0, func(cluster *fakeCluster, path string) {
		appendFile(t, path+".1.xz", unreadableArchive)
		rewriteFile(t, path, formatLog(20_000, 20_100))
		waitForPolls(400)
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

// The files are those of a copytruncate of a buffered log, which needs the opposite result.
func TestFollowerSkipsALogThatIsTrimmedAfterACopyToARotatedName(t *testing.T) {
	previous := formatLog(1000, 81_000)
	for suffix, test := range map[string]struct {
		content   string
		keptCount int
	}{".1": {previous, 100}, ".1.xz": {unreadableArchive, 1000}} {
		followTruncatedLog(t, previous, formatLog(81_000-test.keptCount, 82_000), map[string]string{suffix: test.content}, 0, func(cluster *fakeCluster, _ string) {
			knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
		})
	}
}

func TestBackdatedArchiveIsWrittenSinceItsBirthTime(t *testing.T) {
	path := writeFinishedFile(t, unreadableArchive)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	archive, hasBirthTime := nearbyFile{path: path, info: info}, getBirthTime(file) != 0
	require.True(t, isWrittenSince(archive, info.ModTime()))
	require.Equal(t, hasBirthTime, isWrittenSince(archive, time.Now().Add(-time.Hour)))
	require.False(t, isWrittenSince(archive, time.Now().Add(time.Hour)))
}

// checkRowCount ignores gaps, because an unreadable archive may be listed as one.
func checkRowCount(cluster *fakeCluster, expectedCount int) error {
	if rowCount := len(cluster.listNumbers("requests")); rowCount != expectedCount {
		return fmt.Errorf("%d of %d rows are stored", rowCount, expectedCount)
	}
	return nil
}

// The names are those of logrotate's extension and addextension directives.
func TestFollowerStoresABufferedLogBesideAnUnreadableArchiveWithTheLogExtension(t *testing.T) {
	repeated := formatLog(9000, 9040)
	for _, name := range []string{"access.1.log.xz", "access-20270109.log.xz"} {
		runWithFollowedLog(t, formatLog(0, 5000)+repeated, 0, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, filepath.Join(filepath.Dir(path), name), unreadableArchive)
			truncateAndAppend(t, path, "", repeated+formatLog(60_000, 61_000))
			waitForPolls(40)
			require.NoError(t, checkRowCount(cluster, 5040+1040))
		})
	}
}

// xz gives a new archive the modification time of its input, which here precedes the load's first record.
func TestFollowerSkipsATrimmedLogBesideANewArchiveOfAnOlderFile(t *testing.T) {
	runWithFollowedLog(t, formatLog(1000, 81_000), 0, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path+".1.xz", unreadableArchive)
		require.NoError(t, os.Chtimes(path+".1.xz", time.Time{}, time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)))
		archive, err := os.Open(path + ".1.xz")
		require.NoError(t, err)
		defer archive.Close()
		truncateAndAppend(t, path, "", formatLog(80_000, 82_000))
		waitForPolls(40)
		if getBirthTime(archive) == 0 { // The bug requires a file system with birth times.
			require.NoError(t, cluster.checkNoDuplicates())
			return
		}
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

func TestFollowerSkipsATrimmedLogBesideADatedBackup(t *testing.T) {
	previous := formatLog(1000, 81_000)
	followTruncatedLog(t, previous, formatLog(80_900, 82_000), map[string]string{".20270109.bak": previous}, 0, func(cluster *fakeCluster, _ string) {
		require.NoError(t, cluster.checkNoDuplicates())
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

// Both rotations occur between two polls.
func TestFollowerStoresABufferedLogAfterTwoRotationsWithAnUnreadableArchive(t *testing.T) {
	repeated := formatLog(9000, 9040)
	previous, next, live := formatLog(0, 5000)+repeated, repeated+formatLog(60_000, 61_000), formatLog(70_000, 70_100)
	followTwoRotations := func(archiveSuffix, archive string) (err error) {
		runWithFollowedLog(t, previous, 0, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path+archiveSuffix, archive)
			appendFile(t, path+".1", next)
			truncateAndAppend(t, path, "", live)
			waitForPolls(400)
			err = checkRowCount(cluster, 5040+1040+100)
		})
		return err
	}
	require.NoError(t, followTwoRotations(".2.gz", compressGzip(t, previous)))
	knownbug.ExpectFailure(t, "5140 of 6180 rows", followTwoRotations(".2.xz", unreadableArchive))
}

func TestFollowerSkipsATrimmedLogBesideAnUnreadableArchiveOfANumberedLog(t *testing.T) {
	for _, name := range []string{"access-2.log.xz", "access_8443.log.xz", "access-2.1.log.xz", "access-2.log.1.xz"} {
		runWithFollowedLog(t, formatLog(0, 10_000), 0, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, filepath.Join(filepath.Dir(path), name), unreadableArchive)
			truncateAndAppend(t, path, "", formatLog(9900, 11_000))
			waitForPolls(40)
			require.NoError(t, cluster.checkNoDuplicates(), name)
		})
	}
}

func TestFollowerStoresABufferedLogAfterARotationToABackupName(t *testing.T) {
	repeated := formatLog(9000, 9040)
	previous := formatLog(0, 5000) + repeated
	for suffix, content := range map[string]string{".1.bak": previous, ".1.old.xz": unreadableArchive} {
		followTruncatedLog(t, previous, repeated+formatLog(60_000, 61_000), map[string]string{suffix: content}, 0, func(cluster *fakeCluster, _ string) {
			knownbug.ExpectFailure(t, "5040 of 6080 rows", checkRowCount(cluster, 5040+1040))
		})
	}
}
