package loader

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const unreadableArchive = "\xfd7zXZ\x00\x00\x04"

// followTruncatedLog follows previous, writes the files of contentsBySuffix beside it, and truncates it to next.
// The files are written archiveAge before the load's NewestRecordTime. The follower runs during checkCluster.
func followTruncatedLog(t *testing.T, previous, next string, contentsBySuffix map[string]string, archiveAge time.Duration, checkCluster func(*fakeCluster, string)) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, previous)
		defer startFollowerWithConfig(t, Config{Cluster: cluster}, path)()
		waitForPolls(5)
		info, err := os.Stat(path) // File times are not virtual.
		require.NoError(t, err)
		newestTime := info.ModTime().Add(archiveAge)
		cluster.setFreshness(client.Freshness{NewestRecordTime: &newestTime, LastCommitTime: &newestTime})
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
