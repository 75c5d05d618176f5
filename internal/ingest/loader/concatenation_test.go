package loader

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFollowerSkipsTheFilesOfALoadedConcatenation(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		for _, rotatedCount := range []int{1, 2 * recentPartCount} {
			for _, isRestarted := range []bool{false, true} {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					if writeFileAtVirtualTime(t, path, banner+formatLog(0, 100)); isRestarted {
						followBriefly(t, cluster, path)
					}
					content, recordCount := banner+formatLog(0, 3000), 3000
					writeFileAtVirtualTime(t, path, content)
					for number := rotatedCount; number > 0; number-- {
						moveFile(t, path, fmt.Sprint(path, ".", number))
						part := banner + formatLog(recordCount, recordCount+5)
						writeFileAtVirtualTime(t, path, part)
						content, recordCount = content+part, recordCount+5
					}
					requireLoad(t, cluster.newLoader(Config{}), content, uint64(recordCount-len(cluster.listNumbers("requests"))))
					defer startFollower(t, cluster, path)()
					require.NoError(t, cluster.checkNoDuplicates())
					require.NoError(t, os.Remove(fmt.Sprint(path, ".", rotatedCount)))
					moveFile(t, path, path+".0")
					writeFileAtVirtualTime(t, path, banner+formatLog(recordCount, recordCount+5))
					waitForPolls(60)
					require.Equal(t, listRange(0, recordCount+5), cluster.listNumbers("requests"))
					require.Contains(t, cluster.listOpenStates(), client.LoadGap)
				})
			}
		}
	}
}

func TestFollowerStoresTheFileWhoseBannerEndsALoadedConcatenation(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path+".1.gz", compressGzip(t, logBanner+formatLog(0, 100)))
		writeFileAtVirtualTime(t, path, logBanner+formatLog(100, 200))
		requireLoad(t, cluster.newLoader(Config{}), logBanner+formatLog(0, 100)+logBanner, 100)
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
	})
}

func TestFollowerSkipsAPartOfAConcatenationWhoseFirstFileIsGone(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 3032), 3032)
		writeFileAtVirtualTime(t, path, formatLog(3000, 3032))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

func TestFollowerSkipsAShortPartOfAConcatenationWhoseFirstFileIsGone(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 3005), 3005)
		writeFileAtVirtualTime(t, path, formatLog(3000, 3005))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

func TestFollowerSkipsFourRecordsAtTheEndOfEachPartOfAConcatenation(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		for _, suffix := range []string{"", formatLog(0, 3000), formatLog(70_000, 72_000) + formatLog(100, 3000)} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				content := banner + formatLog(30_000, 60_000) + banner + formatLog(60_000, 60_004) + banner + suffix
				requireLoad(t, cluster.newLoader(Config{}), content, uint64(30_004+strings.Count(suffix, "\n")))
				writeFileAtVirtualTime(t, path, banner+formatLog(60_000, 60_504))
				followBriefly(t, cluster, path)
				knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
			})
		}
	}
}

func TestShortCopyBeforeATruncatedFileProvesNoConcatenation(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	load, err := files.findLoad(t.Context(), "requests", requireLoad(t, files, formatLog(0, 10), 10).LoadID)
	require.NoError(t, err)
	openPart := func(content, distinctiveHash string) logPart {
		file, err := openInput(t.Context(), writeFinishedFile(t, content))
		require.NoError(t, err)
		t.Cleanup(file.close)
		return logPart{followedFile: &followedFile{fileLoad: files.newFileLoad(file)}, distinctiveHash: distinctiveHash}
	}
	live := openPart(formatLog(10, 20), "")
	target, err := files.readHead(t.Context(), live.file, live.getView())
	require.NoError(t, err)
	require.False(t, containsFirstRow(load, []logPart{openPart(formatLog(0, 5), ""), openPart("", target.distinctiveHash)}, &target))
}

func TestGapOfAConcatenatedFileSurvivesARestartWithoutTheFirstFile(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			first, second := banner+formatLog(0, 3000), banner+formatLog(3000, 3005)
			writeFileAtVirtualTime(t, path+".1", first)
			writeFileAtVirtualTime(t, path, second)
			requireLoad(t, cluster.newLoader(Config{}), first+second, 3005)
			followBriefly(t, cluster, path)
			require.NoError(t, os.Remove(path+".1"))
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkNoDuplicates())
			moveFile(t, path, path+".1")
			writeFileAtVirtualTime(t, path, banner+formatLog(3005, 3010))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(0, 3010), cluster.listNumbers("requests"))
			require.Contains(t, cluster.listOpenStates(), client.LoadGap)
		})
	}
}

func TestFollowerSkipsAPartOfAConcatenationThatItCannotRepeat(t *testing.T) {
	for name, test := range map[string]concatenationCase{
		"olddir":      {"old/access.log.1", formatLog(0, 3000), formatLog(3000, 3032), formatLog(0, 3032)},
		"xz":          {"access.log.1.xz", readXZArchive(t), formatLog(100, 132), formatLog(0, 132)},
		"another log": {"access.log.1", formatLog(0, 3000), formatLog(3000, 3032), formatLog(0, 3032) + formatLog(50000, 53000)},
	} {
		t.Run(name, func(t *testing.T) { require.NoError(t, test.checkNoDuplicates(t)) })
	}
}

func TestFollowerSkipsAShortPartOfAConcatenationThatItCannotRepeat(t *testing.T) {
	for name, test := range map[string]concatenationCase{
		"olddir":      {"old/access.log.1", formatLog(0, 3000), formatLog(3000, 3005), formatLog(0, 3005)},
		"xz":          {"access.log.1.xz", readXZArchive(t), formatLog(100, 104), formatLog(0, 104)},
		"another log": {"access.log.1", formatLog(0, 3000), formatLog(3000, 3005), formatLog(0, 3005) + formatLog(50000, 53000)},
	} {
		t.Run(name, func(t *testing.T) { knownbug.ExpectFailure(t, "stored twice", test.checkNoDuplicates(t)) })
	}
}

func TestFollowerSkipsTwoRecordsOfAConcatenationThatItCannotRepeat(t *testing.T) {
	test := concatenationCase{"access.log.1.xz", readXZArchive(t), formatLog(100, 102), formatLog(0, 102)}
	knownbug.ExpectFailure(t, "stored twice", test.checkNoDuplicates(t))
}

func TestFollowerSkipsAFileFromTheMiddleOfAConcatenationThatItCannotRepeat(t *testing.T) {
	test := concatenationCase{"old/access.log.1", formatLog(0, 3000), formatLog(3000, 3005), formatLog(0, 6000)}
	knownbug.ExpectFailure(t, "stored twice", test.checkNoDuplicates(t))
}

func readXZArchive(t *testing.T) string {
	archive, err := os.ReadFile("testdata/first_100_records.xz")
	require.NoError(t, err)
	return string(archive)
}

type concatenationCase struct{ firstPath, firstContent, liveContent, concatenation string }

// checkNoDuplicates loads c.concatenation, and then starts a follower.
func (c concatenationCase) checkNoDuplicates(t *testing.T) (duplicateErr error) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, c.firstContent)
		moveFile(t, path, filepath.Join(filepath.Dir(path), c.firstPath))
		writeFileAtVirtualTime(t, path, c.liveContent)
		_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), writeFinishedFile(t, c.concatenation))
		require.NoError(t, err)
		followBriefly(t, cluster, path)
		duplicateErr = cluster.checkNoDuplicates()
	})
	return duplicateErr
}
