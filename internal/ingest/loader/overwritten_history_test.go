package loader

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// writeFileAtVirtualTime overwrites path in place, and waits for five polls.
func writeFileAtVirtualTime(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
	waitForPolls(5)
}

func maskAddresses(content string) string {
	return strings.ReplaceAll(content, "192.0.2.1", "192.0.2.0")
}

func TestEditedHistoryIsNotStoredAgainAfterARotationOrARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		rotateLog := func(day int) {
			moveFile(t, path, fmt.Sprint(path, "-2024010", day))
			writeFileAtVirtualTime(t, path, formatLog(100*day, 100*day+100))
		}
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		stop := startFollower(t, cluster, path)
		for day := 1; day <= 3; day++ {
			rotateLog(day)
		}
		stop()
		stop = startFollower(t, cluster, path)
		writeFileAtVirtualTime(t, path+"-20240101", maskAddresses(formatLog(0, 100)))
		rotateLog(4)
		stop()
		require.NoError(t, cluster.checkNoFalseGap(t, 500))
		writeFileAtVirtualTime(t, path+"-20240102", maskAddresses(formatLog(100, 200)))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 500), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

// setSingleTime gives all records of a result of formatLog the same time.
func setSingleTime(content string) string {
	return regexp.MustCompile(`2024:\S+`).ReplaceAllString(content, "2024:00:00:00")
}

func TestNewestRotatedFileIsNotStoredAgainAfterAnEditOfEveryRecord(t *testing.T) {
	for _, content := range []string{formatLog(0, 100), formatLog(97, 100), setSingleTime(formatLog(0, 100))} {
		for _, editFile := range []func(*testing.T, string, string){writeFileAtVirtualTime, rewriteFile} {
			for _, isStopped := range []bool{false, true} {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					appendFile(t, path, content)
					stop := startFollower(t, cluster, path)
					defer func() { stop() }()
					moveFile(t, path, path+".1")
					writeFileAtVirtualTime(t, path, formatLog(100, 200))
					if isStopped {
						stop()
					}
					if editFile(t, path+".1", maskAddresses(content)); isStopped {
						stop = startFollower(t, cluster, path)
					}
					waitForPolls(20)
					require.Equal(t, listRange(100-strings.Count(content, "\n"), 200), cluster.listNumbers("requests"))
				})
			}
		}
	}
}

func TestFileIsNotStoredAgainAfterAnEditOfEveryRecordAndOfItsFirstTimes(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		writeFileAtVirtualTime(t, path+".1", maskAddresses(formatLog(1, 100)))
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

func TestLiveFileIsAGapAfterAnEditOfEveryRecord(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		writeFileAtVirtualTime(t, path, maskAddresses(formatLog(0, 110)))
		require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
		require.Contains(t, cluster.listOpenStates(), client.LoadGap)
	})
}

func TestFilesThatBeginWithinOneSecondAreAllStored(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, setSingleTime(formatLog(0, 100)))
		defer startFollower(t, cluster, path)()
		for start := 100; start < 400; start += 100 {
			rotateLog()
			appendFile(t, path, setSingleTime(formatLog(start, start+100)))
		}
		waitForPolls(10)
		require.NoError(t, cluster.checkNoFalseGap(t, 400))
	})
}

func TestHistoryThatIsOverwrittenWithRecordsWithoutTimesIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
		cluster := newClusterWithTable()
		appendFile(t, path+".1", formatBills(listRange(1000, 1100)))
		appendFile(t, path, "")
		defer startFollower(t, cluster, path)()
		writeFileAtVirtualTime(t, path+".1", formatBills(listRange(0, 100)))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{}), formatBills(listRange(0, 100)), 100)
		require.NoError(t, cluster.checkNoFalseGap(t, 100))
	})
}

func TestHistoryThatIsOverwrittenWithinTheSecondOfItsLastRecordIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path+".1", maskAddresses(formatLog(0, 6)))
		appendFile(t, path, "")
		defer startFollower(t, cluster, path)()
		writeFileAtVirtualTime(t, path+".1", formatLog(5, 11))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// followThroughRotations stores formatLog(start, start+500) from four dated files and the live one.
func followThroughRotations(t *testing.T, cluster *fakeCluster, path string, start int) {
	writeFileAtVirtualTime(t, path, formatLog(start, start+100))
	defer startFollower(t, cluster, path)()
	for day := 1; day <= 4; day++ {
		moveFile(t, path, fmt.Sprint(path, "-2024010", day))
		writeFileAtVirtualTime(t, path, formatLog(start+100*day, start+100*day+100))
	}
}

func TestRetractedFileWithANewModificationTimeIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		retractLoadOf(t, cluster, formatLog(0, 100))
		writeFileAtVirtualTime(t, path+"-20240101", formatLog(0, 100))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(100, 500), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestFileThatIsRotatedAfterABackwardClockStepIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 200)
		moveFile(t, path, path+"-20240105")
		writeFileAtVirtualTime(t, path+"-20240106", formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkNoFalseGap(t, 700))
	})
}

func TestEditedHistoryIsNotStoredAgainAfterABackwardClockStep(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		moveFile(t, path, path+"-20240105")
		writeFileAtVirtualTime(t, path+"-20240101", maskAddresses(formatLog(1, 100)))
		writeFileAtVirtualTime(t, path, strings.Replace(formatLog(500, 501), "00:08:20", "00:01:00", 1))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 501), cluster.listNumbers("requests"))
	})
}

func TestFileThatIsRotatedDuringATemporaryClockStepIsLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 100)
		moveFile(t, path, path+"-20240105")
		writeFileAtVirtualTime(t, path+"-20240106", formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(600, 700))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkNoFalseGap(t, 700))
	})
}

// followAroundTemporaryClockStep follows four files with the first four suffixes. The fifth gets earlier records while no follower runs.
func followAroundTemporaryClockStep(t *testing.T, cluster *fakeCluster, path string, suffixes [5]string) {
	writeFileAtVirtualTime(t, path, formatLog(100, 200))
	stop := startFollower(t, cluster, path)
	for index, suffix := range suffixes[:3] {
		moveFile(t, path, path+suffix)
		writeFileAtVirtualTime(t, path, formatLog(100*index+200, 100*index+300))
	}
	stop()
	moveFile(t, path, path+suffixes[3])
	writeFileAtVirtualTime(t, path+suffixes[4], formatLog(0, 100))
	writeFileAtVirtualTime(t, path, formatLog(500, 600))
	followBriefly(t, cluster, path)
}

func TestOnlyAnAcyclicNameProvesATemporaryClockStep(t *testing.T) {
	for suffixes, isLoaded := range map[[5]string]bool{
		{".5", ".4", ".3", ".2", ".1"}:                                               true,
		{".2023-12-29", ".2023-12-30", ".2023-12-31", ".2024-01-01", ".2024-01-02"}:  true,
		{"-2024010121", "-2024010122", "-2024010123", "-2024010200", "-2024010201"}:  true,
		{"-27012024", "-28012024", "-29012024", "-30012024", "-31122023"}:            false,
		{"-20240102", "-20240103", "-20240104", "-20240105", "-20240101-20240106"}:   false,
		{"-2024-01-02", "-2024-01-03", "-2024-01-04", "-2024-01-05", "-20231231000"}: false,
		{".9", ".7", ".5", ".3", ".1"}:                                               false,
		{".4", ".3", ".2", ".1", ".0"}:                                               false,
	} {
		t.Run(suffixes[4], func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				if followAroundTemporaryClockStep(t, cluster, path, suffixes); isLoaded {
					require.NoError(t, cluster.checkNoFalseGap(t, 600))
				} else {
					require.Equal(t, listRange(100, 600), cluster.listNumbers("requests"))
					require.Contains(t, cluster.listOpenStates(), client.LoadGap)
				}
			})
		})
	}
}

func TestFileWithAnAscendingNumberIsLoadedAfterATemporaryClockStep(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followAroundTemporaryClockStep(t, cluster, path, [5]string{".27", ".28", ".29", ".30", ".31"})
		knownbug.ExpectFailure(t, "listed as a gap", cluster.checkStoredInsteadOfListed(t, 600))
	})
}

func TestEditedFileOfTheLastCycleIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		stop := startFollower(t, cluster, path)
		for index, suffix := range []string{".31", ".27", ".28", ".29"} {
			moveFile(t, path, path+suffix)
			writeFileAtVirtualTime(t, path, formatLog(100*index+100, 100*index+200))
		}
		stop()
		moveFile(t, path, path+".30")
		writeFileAtVirtualTime(t, path+".31", maskAddresses(formatLog(11, 100)))
		writeFileAtVirtualTime(t, path, formatLog(500, 600))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(0, 600), cluster.listNumbers("requests"))
	})
}

func TestEditedHistoryOfARetractedLoadIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followThroughRotations(t, cluster, path, 0)
		retractLoadOf(t, cluster, formatLog(0, 100))
		writeFileAtVirtualTime(t, path+"-20240101", formatLog(0, 50)+formatLog(51, 100))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(100, 500), cluster.listNumbers("requests"))
	})
}

func TestHistoryThatIsOverwrittenWithRecordsOfItsOnlySecondIsAGap(t *testing.T) {
	requireGapAfterOverwrite(t, maskAddresses(formatLog(0, 1)), formatLog(0, 1))
}

func TestHistoryThatIsOverwrittenWithEarlierRecordsIsAGap(t *testing.T) {
	requireGapAfterOverwrite(t, formatLog(100, 200), formatLog(0, 100))
}

func requireGapAfterOverwrite(t *testing.T, history, content string) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path+".1", history)
		appendFile(t, path, "")
		defer startFollower(t, cluster, path)()
		writeFileAtVirtualTime(t, path+".1", content)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}
