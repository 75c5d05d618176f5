package loader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func (c *fakeCluster) checkNoDuplicates() error {
	numbers := c.listNumbers("requests")
	if duplicateCount := len(numbers) - len(slices.Compact(numbers)); duplicateCount > 0 {
		return fmt.Errorf("%d records are stored twice", duplicateCount)
	}
	return nil
}

func (c *fakeCluster) checkStoredOrListed(expectedCount int) error {
	if storedCount := len(c.listNumbers("requests")); storedCount < expectedCount && len(c.listOpenStates()) == 0 {
		return fmt.Errorf("%d records are missing, and no load is listed", expectedCount-storedCount)
	}
	return nil
}

// checkNoFalseGap requires that the records 0 to recordCount-1 are stored once, and returns an error if a load is listed anyway.
func (c *fakeCluster) checkNoFalseGap(t *testing.T, recordCount int) error {
	require.Equal(t, listRange(0, recordCount), c.listNumbers("requests"))
	if states := c.listOpenStates(); len(states) > 0 {
		return fmt.Errorf("false gap: all %d records are stored, but the listed states are %v", recordCount, states)
	}
	return nil
}

// checkStoredInsteadOfListed requires that missing records are listed, and returns an error if fewer than expectedCount are stored.
func (c *fakeCluster) checkStoredInsteadOfListed(t *testing.T, expectedCount int) error {
	require.NoError(t, c.checkStoredOrListed(expectedCount))
	if storedCount := len(c.listNumbers("requests")); storedCount < expectedCount {
		return fmt.Errorf("%d records are listed as a gap instead of being stored", expectedCount-storedCount)
	}
	return nil
}

func loadUnlessRefused(t *testing.T, files *Loader, content string) {
	if _, err := files.LoadFile(t.Context(), writeFinishedFile(t, content)); !errors.Is(err, errDifferent) {
		require.NoError(t, err)
	}
}

func TestOverlapThatTheSampleMissesIsRefused(t *testing.T) {
	reversed := listRange(1, 500)
	slices.Reverse(reversed)
	for name, contents := range map[string][]string{
		"small part of a load":        {formatLog(0, 60_000), formatLog(30_000, 30_020)},
		"small loaded part":           {formatLog(30_000, 30_020), formatLog(0, 60_000)},
		"short records, sorted, edit": {formatRows("a,%d", listRange(0, 500), 500), formatRows("a,%d", reversed, 500)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newClusterWithTable()
			for _, content := range contents {
				loadUnlessRefused(t, cluster.newLoader(Config{}), content)
			}
			knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
		})
	}
}

// loadWithConcurrentPart loads the records 0 to 5,999, and stores those from start to end-1 right before their first commit.
func loadWithConcurrentPart(t *testing.T, cluster *fakeCluster, start, end int) {
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(start, end), uint64(end-start))
	})}
	loadUnlessRefused(t, New(Config{Cluster: interrupted, Table: "requests"}), formatLog(0, 6000))
}

func TestConcatenationWithAConcurrentlyLoadedPartIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	loadWithConcurrentPart(t, cluster, 5000, 5100)
	require.NoError(t, cluster.checkNoDuplicates())
	for start := 300; start < 5700; start += 300 {
		cluster = newFakeCluster()
		loadWithConcurrentPart(t, cluster, start, start+300)
		require.NoError(t, cluster.checkNoDuplicates())
	}
}

func TestConcatenationWithASmallConcurrentlyLoadedPartIsRefused(t *testing.T) {
	var err error
	for start := 300; start < 5700 && err == nil; start += 300 {
		cluster := newFakeCluster()
		loadWithConcurrentPart(t, cluster, start, start+30)
		err = cluster.checkNoDuplicates()
	}
	knownbug.ExpectFailure(t, "stored twice", err)
}

func TestEditedCopyOfALoadWithoutASampleIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	cluster.convertToRelease010()
	loadUnlessRefused(t, cluster.newLoader(Config{}), formatLog(1, 100))
	knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
}

func TestFollowerSkipsALongEditedLogWithOneStoredRecord(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 1000))
		defer startFollower(t, cluster, path)()
		rewriteFile(t, path, formatLog(999, 1000))
		waitForPolls(5)
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

func TestDatedFileThatIsDeletedWhileNoFollowerRunsIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+"-20240130")
		appendFile(t, path, formatLog(100, 200))
		rewriteFile(t, path, formatLog(200, 300))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "no load is listed", cluster.checkStoredOrListed(300))
	})
}

// followAfterLegacyRetraction stores content, retracts it as a release before 0.3.0 did, and restarts the follower.
func followAfterLegacyRetraction(t *testing.T, cluster *fakeCluster, path, content string) {
	appendFile(t, path, content)
	followBriefly(t, cluster, path)
	retractLoadOf(t, cluster, content)
	retracted := cluster.tables["requests"].retractedLoads
	retracted[0] = client.Load{ID: retracted[0].ID + loadtag.LegacyRetractionSuffix}
	clear(cluster.marks)
	followBriefly(t, cluster, path)
}

func TestFollowerSkipsAFileThatAnEarlierReleaseRetracted(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followAfterLegacyRetraction(t, cluster, path, formatLog(0, 100))
		require.Empty(t, cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
		appendFile(t, path, formatLog(100, 110))
		followBriefly(t, cluster, path)
		require.NoError(t, cluster.checkNoFalseGap(t, 110))
	})
}

func TestFollowerSkipsAFileWithABannerThatAnEarlierReleaseRetracted(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followAfterLegacyRetraction(t, cluster, path, logBanner+formatLog(0, 100))
		var err error
		if storedCount := len(cluster.listNumbers("requests")); storedCount > 0 {
			err = fmt.Errorf("%d retracted records are stored again", storedCount)
		}
		knownbug.ExpectFailure(t, "stored again", err)
	})
}

func TestDistantCopyOfALogThatHadOnlyItsBannerIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, _ *fakeCluster, path string) {
		cluster := followAroundDistantCopy(t, path, logBanner, formatLog(0, 100), formatLog(100, 110))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestRotatedFileThatAnEarlierReleaseRetractedIsAGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		id := requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100).LoadID
		cluster.retractLoad(id)
		cluster.tables["requests"].retractedLoads[0] = client.Load{ID: id + loadtag.LegacyRetractionSuffix}
		appendFile(t, path+".1", formatLog(0, 110))
		appendFile(t, path, formatLog(110, 120))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(110, 120), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

// upgradedCluster lists no retracted load until a follower has updated a mark, as the catalog does for those of earlier releases.
type upgradedCluster struct {
	*fakeCluster
	isIndexed bool
}

func (c *upgradedCluster) CreateFollowerMark(ctx context.Context, followerID, mark string) (string, error) {
	c.isIndexed = true
	return c.fakeCluster.CreateFollowerMark(ctx, followerID, mark)
}

func (c *upgradedCluster) DeleteFollowerMark(ctx context.Context, followerID, mark string) error {
	c.isIndexed = true
	return c.fakeCluster.DeleteFollowerMark(ctx, followerID, mark)
}

func (c *upgradedCluster) ListRetractedLoads(ctx context.Context, table, idPrefix string) ([]client.Load, error) {
	if !c.isIndexed {
		return nil, nil
	}
	return c.fakeCluster.ListRetractedLoads(ctx, table, idPrefix)
}

func TestFirstFollowerAfterAnUpgradeFindsALegacyRetraction(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		id := requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100).LoadID
		cluster.retractLoad(id)
		cluster.tables["requests"].retractedLoads[0] = client.Load{ID: id + loadtag.LegacyRetractionSuffix}
		for index, suffix := range []string{".2", ".1", ""} {
			writeFileAtVirtualTime(t, path+suffix, formatLog(100*index, 100*index+100))
		}
		defer startFollowerWithConfig(t, Config{Cluster: &upgradedCluster{fakeCluster: cluster}}, path)()
		require.Equal(t, listRange(100, 300), cluster.listNumbers("requests"))
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

func TestFirstFileWithAShortDateSuffixIsLoadedAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, "")
		followBriefly(t, cluster, path)
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		moveFile(t, path, path+"-0131")
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		followBriefly(t, cluster, path)
		live, err := os.Open(path)
		require.NoError(t, err)
		defer live.Close()
		if require.NoError(t, cluster.checkStoredOrListed(200)); getBirthTime(live) != 0 {
			require.NoError(t, cluster.checkNoFalseGap(t, 200))
		}
	})
}

func TestNumberedLogThatIsCreatedBeforeTheFirstRecordIsNotLoaded(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, "")
		followBriefly(t, cluster, path)
		writeFileAtVirtualTime(t, path+"-1231", formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		followBriefly(t, cluster, path)
		require.Equal(t, listRange(100, 200), cluster.listNumbers("requests"))
	})
}

func TestFirstCopyWithAShortDateSuffixIsLoadedAfterARestart(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, "")
		followBriefly(t, cluster, path)
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		writeFileAtVirtualTime(t, path+"-1231", formatLog(0, 100))
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "listed as a gap", cluster.checkStoredInsteadOfListed(t, 200))
	})
}

func TestNumberedLogThatHasGrownSinceItsLoadIsNoGap(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
		writeFileAtVirtualTime(t, path+"_8443", formatLog(100, 300))
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 200))
	})
}
