package loader

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFollowedPipeThatRepeatsTheEndOfALoadIsAGap(t *testing.T) {
	for _, isFirstRunFinished := range []bool{false, true} {
		cluster := newClusterWithTable()
		files := cluster.newLoader(Config{})
		require.NoError(t, followPipeViews(t, files, formatLog(0, 2000)))
		for id, load := range cluster.tables["requests"].loads {
			if !isFirstRunFinished {
				load.Sample = "" // A follower that a signal stops stores no sample.
			}
			cluster.tables["requests"].loads[id] = load
		}
		require.ErrorIs(t, followPipeViews(t, files, formatLog(1990, 2100), len(formatLog(1990, 2000))), errDifferent)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		require.NoError(t, followPipeViews(t, files, formatLog(2000, 2100)))
		require.Equal(t, listRange(0, 2100), cluster.listNumbers("requests"))
	}
}

func TestFollowedPipeMayBeginWithTheLastLineOrHealthChecksOfALoad(t *testing.T) {
	for _, common := range []string{formatLog(2000, 2001), formatEqualRequests(2000, 2010)} {
		cluster := newClusterWithTable()
		files := cluster.newLoader(Config{})
		require.NoError(t, followPipeViews(t, files, formatLog(0, 2000)+common))
		require.NoError(t, followPipeViews(t, files, common+formatLog(3000, 3100)))
		require.Subset(t, cluster.listNumbers("requests"), listRange(3000, 3100))
		require.Empty(t, cluster.listOpenStates())
	}
}

func TestFollowerSkipsATrimmedLog(t *testing.T) {
	for _, test := range []struct {
		keepsCopy bool
		keptCount int
	}{{false, 50}, {true, 50}, {true, minRunRecordCountAfterRotation}} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 10000))
			defer startFollower(t, cluster, path)()
			if test.keepsCopy {
				appendFile(t, path+".1", formatLog(0, 10000))
			}
			rewriteFile(t, path, formatLog(10000-test.keptCount, 10500))
			waitForPolls(40)
			appendFile(t, path, formatLog(10500, 11000))
			moveFile(t, path, path+".2")
			appendFile(t, path, formatLog(11000, 11100))
			waitForPolls(100)
			if test.keepsCopy && test.keptCount < minRunRecordCountAfterRotation {
				knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
				return
			}
			require.Equal(t, append(listRange(0, 10000), listRange(11000, 11100)...), cluster.listNumbers("requests"), "%+v", test)
			require.Contains(t, cluster.listOpenStates(), client.LoadGap)
		})
	}
}

func TestFollowerSkipsABusyLogThatIsTrimmedToItsLastSecond(t *testing.T) {
	for _, keptCount := range []int{100, 300, 1000} {
		for _, addedCount := range []int{0, 500} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				kept := setSingleTime(formatLog(5000, 5000+keptCount))
				appendFile(t, path, formatLog(0, 5000)+kept)
				defer startFollower(t, cluster, path)()
				rewriteFile(t, path, kept+formatLog(7000, 7000+addedCount))
				waitForPolls(40)
				if keptCount < 1000 {
					knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
					return
				}
				require.Len(t, cluster.listNumbers("requests"), 5000+keptCount, "addedCount %d", addedCount)
				require.Contains(t, cluster.listOpenStates(), client.LoadGap)
			})
		}
	}
}

func TestFollowerStoresABusyLogThatRepeatsOnePageViewAfterARotation(t *testing.T) {
	// Only a window that is a prefix minimum of the new file is probed, so the repeated requests have several indexes.
	for ownCount := minDistinctiveRecords; ownCount < minDistinctiveRecords+40; ownCount++ {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			repeated := setSingleTime(formatLog(100*ownCount, 100*ownCount+10))
			previous, next := formatLog(1, 1000)+repeated, setSingleTime(formatLog(9000, 9000+ownCount))+repeated
			appendFile(t, path, previous)
			defer startFollower(t, cluster, path)()
			moveFile(t, path, path+".1")
			appendFile(t, path, next)
			waitForPolls(40)
			require.NoError(t, cluster.checkAllLinesStored(previous, next), "ownCount %d", ownCount)
		})
	}
}

func TestFollowerStoresRequestsThatAreRepeatedInTheSecondOfARotation(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		repeated := setSingleTime(formatLog(5000, 5020))
		appendFile(t, path, formatLog(1, 5000)+repeated)
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, repeated+formatLog(5020, 5100))
		waitForPolls(40)
		require.Len(t, cluster.listNumbers("requests"), 5119)
		require.Empty(t, cluster.listOpenStates())
	})
}

// The common records have one time, so sharesWindows refuses the file, and not findLoadByPartEnd.
func TestFollowerStoresRepeatedRequestsThatAreALargePartOfTheRotatedFile(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		repeated := setSingleTime(formatLog(5000, 5060))
		previous, next := formatLog(1, 100)+repeated, repeated+formatLog(6000, 6100)
		appendFile(t, path, previous)
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, next)
		waitForPolls(40)
		knownbug.ExpectFailure(t, "the listed states are [gap]", cluster.checkAllLinesStored(previous, next))
	})
}

// The kept lines have 61 times, but the windows that the load has tags for can all be in its last second.
func TestFollowerSkipsATrimmedLogWhoseLastSecondIsBusy(t *testing.T) {
	var duplicateErrors []error
	for start := 5000; start < 7000; start += 100 {
		kept := formatLog(start, start+60) + setSingleTime(formatLog(start+60, start+100))
		followTruncatedLog(t, formatLog(0, start)+kept, kept+formatLog(9000, 9100), nil, 0, func(cluster *fakeCluster, _ string) {
			duplicateErrors = append(duplicateErrors, cluster.checkNoDuplicates())
		})
	}
	knownbug.ExpectFailure(t, "stored twice", errors.Join(duplicateErrors...))
}
