package loader

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// convertToRelease010 gives each load the attributes that the catalog derives for one of release 0.1.0.
func (c *fakeCluster) convertToRelease010() {
	clear(c.marks)
	for id, load := range c.tables["requests"].loads {
		load.LoadAttributes = client.LoadAttributes{Tags: loadtag.ListTags(load.Name, load.Digest)}
		c.tables["requests"].loads[id] = load
	}
}

func TestFollowerContinuesAfterOneOfRelease010(t *testing.T) {
	runWithSchemes(t, []string{"access.log.%d", "old/access.log.%d", "../distant/%d"}, func(t *testing.T, path string, rotateLog func() string) {
		cluster := newFakeCluster()
		appendFile(t, path, formatLog(0, 10))
		followBriefly(t, cluster, path)
		cluster.convertToRelease010()
		appendFile(t, path, formatLog(10, 20))
		rotateLog()
		appendFile(t, path, formatLog(20, 30))
		isDistant := strings.Contains(rotateLog(), "/distant/")
		appendFile(t, path, formatLog(30, 40))
		if followBriefly(t, cluster, path); isDistant {
			require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
		} else {
			require.Equal(t, listRange(0, 40), cluster.listNumbers("requests"))
			require.Empty(t, cluster.listOpenStates())
		}
	})
}

func TestFileThatRelease010LoadedIsRefusedUnderANewHostName(t *testing.T) {
	cluster := newClusterWithTable()
	before, after := cluster.newLoader(Config{Source: "a", IsSourceDefault: true}), cluster.newLoader(Config{Source: "b", IsSourceDefault: true})
	for _, content := range []string{formatLog(0, 500), formatBills(listRange(0, 500)), formatParquet(t, listRange(0, 500))} {
		requireLoad(t, before, content, 500)
		cluster.convertToRelease010()
		requireLoadError(t, after, content, `loaded from source "a"`)
	}
}

func TestRejectsThatAnEarlierReleaseStoredAheadAreNotStoredAgain(t *testing.T) {
	cluster, stored := newFakeCluster(), formatLog(0, 10)+"garbage\n"
	files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
	id := requireLoad(t, files, formatLog(0, 10), 10).LoadID
	cluster.convertToRelease010()
	cluster.createTable("requests_rejects", slices.Clone(logformat.RejectsColumns))
	cluster.tables["requests_rejects"].loads[id] = client.Load{ID: id, Offset: uint64(len(stored))}
	requireLoad(t, files, stored+"garbage\n", 0)
	require.Equal(t, []int{12}, cluster.listNumbers("requests_rejects"))
}

func TestLoadingAFileAgainGivesItsOldLoadASample(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	requireLoad(t, files, formatLog(0, 500), 500)
	cluster.convertToRelease010()
	requireLoad(t, files, formatLog(0, 500), 0)
	requireLoadError(t, files, formatLog(20, 500), "--replace")
}

// convertToRelease020 gives the only load, which is of content, the attributes that release 0.2.0 stored.
func (c *fakeCluster) convertToRelease020(files *Loader, path, content string, newestTime time.Time) {
	records := bytes.Split([]byte(content), []byte("\n"))
	for id, load := range c.tables["requests"].loads {
		load.Tags = slices.Concat(files.hashRecords(path, records, 0, 1), files.hashRecords(path, records, 1, anchorWindowRecords))
		load.Options, load.Sample, load.NewestRecordTime = files.options.constants+"."+files.options.conversion, "", &newestTime
		c.tables["requests"].loads[id] = load
	}
}

func TestCopyOfALoadOfRelease020WithABannerIsRefusedUntilItIsReplaced(t *testing.T) {
	const banner = "# exported on day 1\n# site: fra1\n"
	original := banner + formatLog(0, 100)
	for content, isVersion := range map[string]bool{
		strings.Replace(original, "day 1", "day 2", 1):   true,
		strings.ReplaceAll(original, "\n", "\r\n"):       true,
		strings.Replace(original, "GET /a", "GET /b", 1): true,
		strings.ReplaceAll(original, "31/Jan", "01/Feb"): false,
	} {
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export.log")
		files := cluster.newLoader(Config{})
		require.NoError(t, rewriteAndLoadFile(t, files, path, original))
		cluster.convertToRelease020(files, path, original, time.Date(2024, time.January, 31, 0, 1, 39, 0, time.UTC))
		require.ErrorIs(t, rewriteAndLoadFile(t, files, path, content), errDifferent)
		if err := rewriteAndLoadFile(t, cluster.newLoader(Config{OnDifference: Replace}), path, content); isVersion {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "retract --load")
		}
		require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
	}
}

func TestOverlapWithALoadOfRelease020IsRefusedDespiteACappedNewestTime(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export.log")
	files, original := cluster.newLoader(Config{}), logBanner+formatLog(0, 100)
	require.NoError(t, rewriteAndLoadFile(t, files, path, original))
	// The catalog has capped NewestRecordTime at a commit before the last.
	cappedTime := time.Date(2024, time.January, 31, 0, 0, 10, 0, time.UTC)
	cluster.convertToRelease020(files, path, original, cappedTime)
	for id, load := range cluster.tables["requests"].loads {
		load.LastCommitTime = new(cappedTime.Add(time.Second))
		cluster.tables["requests"].loads[id] = load
	}
	require.ErrorIs(t, rewriteAndLoadFile(t, files, path, logBanner+formatLog(50, 150)), errDifferent)
}

func TestNewerFileWithTheBannerOfALoadOfRelease020IsLoaded(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "export.log")
	files, original := cluster.newLoader(Config{}), logBanner+formatLog(0, 100)
	require.NoError(t, rewriteAndLoadFile(t, files, path, original))
	cluster.convertToRelease020(files, path, original, time.Date(2024, time.January, 31, 0, 1, 39, 0, time.UTC))
	knownbug.ExpectFailure(t, errDifferent.Error(), rewriteAndLoadFile(t, files, path, logBanner+formatLog(100, 200)))
}
