package loader

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// convertToRelease010 gives each load the attributes that the catalog derives for one of release 0.1.0.
func (c *fakeCluster) convertToRelease010() {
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
