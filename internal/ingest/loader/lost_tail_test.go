package loader

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// truncateFollowedLog stores 5000 records of path, and then removes the last 300, as a power failure does.
func truncateFollowedLog(t *testing.T, cluster *fakeCluster, path string) {
	appendFile(t, path, formatLog(0, 5000))
	followBriefly(t, cluster, path)
	require.NoError(t, os.Truncate(path, int64(len(formatLog(0, 4700)))))
}

// truncateAndAppend keeps the inode of path, whose content must begin with kept.
func truncateAndAppend(t *testing.T, path, kept, appended string) {
	require.NoError(t, os.Truncate(path, int64(len(kept))))
	appendFile(t, path, appended)
}

func (c *fakeCluster) setFreshness(freshness client.Freshness) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, load := range c.tables["requests"].loads {
		load.Freshness = freshness
		c.tables["requests"].loads[id] = load
	}
}

func TestLiveLogThatHasLostItsEndIsAGapAfterItsRotation(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		truncateFollowedLog(t, cluster, path)
		appendFile(t, path, formatLog(6000, 6001))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(7000, 7010))
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestShortRotatedFileIsAGapOnlyIfItHasANewerRecord(t *testing.T) {
	newestTime := time.Date(2024, time.January, 31, 0, 0, 4999, 0, time.UTC)
	uncapped := client.Freshness{NewestRecordTime: &newestTime, LastCommitTime: new(newestTime.Add(time.Second))}
	capped := client.Freshness{NewestRecordTime: new(newestTime.Add(-time.Hour)), LastCommitTime: new(newestTime.Add(-time.Hour))}
	for _, test := range []struct {
		appended       string
		freshness      client.Freshness
		expectedStates []string
	}{
		{formatLog(6000, 6001), uncapped, []string{client.LoadGap}},
		{formatLog(6000, 6001) + "server stopped\n", uncapped, []string{client.LoadGap}},
		{"", uncapped, nil},
		{"", capped, nil},
	} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 5000))
			defer startFollowerWithConfig(t, Config{Cluster: cluster, Options: logformat.Options{Quarantine: true}}, path)()
			cluster.setFreshness(test.freshness)
			appendFile(t, path+".1", formatLog(0, 4700)+test.appended)
			truncateAndAppend(t, path, "", formatLog(7000, 7010))
			waitForPolls(100)
			require.Equal(t, test.expectedStates, cluster.listOpenStates())
		})
	}
}

func TestShortRotatedFileWithANewerRecordIsAGapAfterARestart(t *testing.T) {
	for _, footer := range []string{"", "server stopped\n"} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			truncateFollowedLog(t, cluster, path)
			appendFile(t, path+".1", formatLog(0, 4700)+formatLog(6000, 6001)+footer)
			rewriteFile(t, path, formatLog(7000, 7010))
			defer startFollowerWithConfig(t, Config{Cluster: cluster, Options: logformat.Options{Quarantine: true}}, path)()
			waitForPolls(100)
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		})
	}
}

func TestLogThatIsReplacedByLongerCopiesHasNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 333))
		defer startFollower(t, cluster, path)()
		for _, recordCount := range []int{666, 999, 1332} {
			moveFile(t, writeFinishedFile(t, formatLog(0, recordCount)), path)
			waitForPolls(3)
		}
		waitForPolls(100)
		require.Equal(t, listRange(0, 1332), cluster.listNumbers("requests"))
		require.Empty(t, cluster.listOpenStates())
	})
}

func TestLogThatLosesItsEndUnderARunningFollowerIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 5000))
		defer startFollower(t, cluster, path)()
		require.NoError(t, os.Truncate(path, int64(len(formatLog(0, 4700)))))
		appendFile(t, path, formatLog(6000, 6001))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(7000, 7010))
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestRenamedLogThatHasLostItsEndIsAGapAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		truncateFollowedLog(t, cluster, path)
		appendFile(t, path, formatLog(6000, 6001))
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(7000, 7010))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestArchiveOfALogThatHasLostItsEndIsAGapWithoutUsableTimes(t *testing.T) {
	newestTime := time.Date(2024, time.January, 31, 0, 0, 6060, 0, time.UTC)
	// With this freshness, the appended record is from a clock that is 60 s behind the load's newest record.
	clockBehind := &client.Freshness{NewestRecordTime: &newestTime, LastCommitTime: new(newestTime.Add(time.Second))}
	for _, freshness := range []*client.Freshness{nil, clockBehind} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			truncateFollowedLog(t, cluster, path)
			if freshness != nil {
				cluster.setFreshness(*freshness)
			}
			writeArchive(t, path+".1.gz", formatLog(0, 4700)+formatLog(6000, 6001), 0)
			rewriteFile(t, path, formatLog(7000, 7010))
			defer startFollower(t, cluster, path)()
			waitForPolls(100)
			require.NoError(t, cluster.checkStoredOrListed(5011))
		})
	}
}

func TestRenamedLogThatHasLostItsEndIsAGapAfterARestartWithAStalePosition(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(8000, 8010))
		stop := startFollower(t, cluster, path)
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(0, 5000))
		waitForPolls(1) // The load of the rotated file is still open, so the position describes that file.
		stop()
		require.Len(t, cluster.listNumbers("requests"), 5010)
		require.NoError(t, os.Truncate(path, int64(len(formatLog(0, 4700)))))
		appendFile(t, path, formatLog(6000, 6001))
		moveFile(t, path+".1", path+".2")
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(7000, 7010))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestMirrorThatIsBehindItsLoadIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 333))
		defer startFollower(t, cluster, path)()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 999), 666)
		for _, recordCount := range []int{666, 1332} {
			moveFile(t, writeFinishedFile(t, formatLog(0, recordCount)), path)
			waitForPolls(3)
		}
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 1332))
	})
}

func TestBackupOfAMirrorIsNoGapAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 333))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".1")
		appendFile(t, path, formatLog(0, 5000))
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 5000), 4667)
		appendFile(t, path+".1", formatLog(333, 366))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 5000))
	})
}

func TestMirrorThatIsRotatedSoonIsAGapOnlyIfAVersionHasOtherLines(t *testing.T) {
	for _, test := range []struct {
		version        string
		expectedStates []string
	}{
		{formatLog(0, 666), nil},
		{formatLog(0, 665) + formatLog(6000, 6001), []string{client.LoadGap}},
	} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 333))
			defer startFollower(t, cluster, path)()
			requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 999), 666)
			for _, content := range []string{test.version, formatLog(0, 1332), formatLog(1332, 1400)} {
				rewriteFile(t, path, content)
				waitForPolls(3)
			}
			waitForPolls(100)
			require.Equal(t, listRange(0, 1400), cluster.listNumbers("requests"))
			require.Equal(t, test.expectedStates, cluster.listOpenStates())
		})
	}
}

func TestLogThatHasLostItsEndIsAGapWhateverThePosition(t *testing.T) {
	const header = "customer,response_bytes\n"
	formatRecords := func(start, end int) string { return formatBills(listRange(start, end))[len(header):] }
	for name, changeCatalog := range map[string]func(t *testing.T, cluster *fakeCluster){
		"position with only the header": nil,
		"retracted previous load":       func(t *testing.T, cluster *fakeCluster) { retractLoadOf(t, cluster, header+formatRecords(8000, 8010)) },
		"retracted load":                func(t *testing.T, cluster *fakeCluster) { retractLoadOf(t, cluster, header+formatRecords(0, 5000)) },
		"deleted position":              func(_ *testing.T, cluster *fakeCluster) { clear(cluster.marks) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
				cluster := newClusterWithTable()
				initial, later := header+formatRecords(8000, 8010), ""
				if changeCatalog == nil {
					initial, later = header, formatRecords(8000, 8010)
				}
				appendFile(t, path, initial)
				stop := startFollowerWithConfig(t, Config{Cluster: cluster}, path)
				appendFile(t, path, later)
				moveFile(t, path, path+".2")
				appendFile(t, path, header+formatRecords(0, 5000))
				waitForPolls(1)
				stop()
				if changeCatalog != nil {
					changeCatalog(t, cluster)
				}
				truncateAndAppend(t, path, header+formatRecords(0, 4700), formatRecords(6000, 6001))
				moveFile(t, path, path+".1")
				appendFile(t, path, header+formatRecords(7000, 7010))
				defer startFollower(t, cluster, path)()
				waitForPolls(100)
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			})
		})
	}
}

func TestCopyOfALogThatHasLostItsEndIsAGap(t *testing.T) {
	for _, followerState := range []string{"restarted", "running", "blocked"} {
		t.Run(followerState, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, fake *fakeCluster, path string) {
				cluster := &unavailableCluster{fakeCluster: fake}
				appendFile(t, path, formatLog(0, 4999))
				stop := startFollowerWithConfig(t, Config{Cluster: cluster}, path)
				cluster.isDown.Store(followerState == "blocked")
				appendFile(t, path, formatLog(4999, 5000))
				waitForPolls(2)
				if followerState == "restarted" {
					stop()
				}
				truncateAndAppend(t, path, formatLog(0, 4700), formatLog(6000, 6001))
				if followerState == "restarted" {
					stop = startFollowerWithConfig(t, Config{Cluster: cluster}, path)
				}
				defer stop()
				waitForPolls(2)
				appendFile(t, path+".1", formatLog(0, 4700)+formatLog(6000, 6001))
				truncateAndAppend(t, path, "", formatLog(7000, 7010))
				waitForPolls(2)
				cluster.isDown.Store(false)
				waitForPolls(100)
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
			})
		})
	}
}

// rotateWithShortCopy is a copytruncate of a followed log with 4700 records, during which the follower stores 300 more.
func rotateWithShortCopy(t *testing.T, path string) {
	appendFile(t, path, formatLog(4700, 5000))
	waitForPolls(1)
	appendFile(t, path+".1", formatLog(0, 4701)+"192.0")
	truncateAndAppend(t, path, "", formatLog(5000, 5010))
}

func TestShortCopyOfAnIntactLogIsNoGapAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 4700))
		followBriefly(t, cluster, path)
		stop := startFollower(t, cluster, path)
		rotateWithShortCopy(t, path)
		waitForPolls(1)
		stop()
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 5010))
	})
}

func TestShortCopyIsNoGapIfTheFollowerStopsDuringTheRotation(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 4700))
		stop := startFollower(t, cluster, path)
		rotateWithShortCopy(t, path)
		stop()
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 5010))
	})
}

func TestShortCopyIsNoGapBesideTheArchiveOfTheWholeLog(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 5000))
		followBriefly(t, cluster, path)
		appendFile(t, path+".2", formatLog(0, 4700))
		writeArchive(t, path+".1.gz", formatLog(0, 5000), 0)
		rewriteFile(t, path, formatLog(5000, 5010))
		defer startFollower(t, cluster, path)()
		waitForPolls(100)
		require.NoError(t, cluster.checkNoFalseGap(t, 5010))
	})
}

func TestShortArchiveIsAGapAfterARestartOnlyIfItsLogWasNotIntact(t *testing.T) {
	for _, hasLostTail := range []bool{false, true} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(8000, 8010))
			stop := startFollower(t, cluster, path)
			moveFile(t, path, path+".2")
			appendFile(t, path, formatLog(0, 4700))
			waitForPolls(1)
			archived := formatLog(0, 4700)
			if moveFile(t, path, path+".1"); hasLostTail {
				archived = formatLog(0, 4400) + formatLog(6000, 6001)
				truncateAndAppend(t, path+".1", "", archived)
			} else {
				appendFile(t, path+".1", formatLog(4700, 5000)) // These late lines follow the compression.
			}
			writeArchive(t, path+".1.gz", archived, 0)
			require.NoError(t, os.Remove(path+".1"))
			waitForPolls(1)
			stop()
			appendFile(t, path, formatLog(7000, 7010))
			defer startFollower(t, cluster, path)()
			waitForPolls(100)
			require.Equal(t, hasLostTail, len(cluster.listOpenStates()) > 0)
		})
	}
}
