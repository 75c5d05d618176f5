package loader

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// loadWithRelease020 returns a cluster with one load of release 0.2.0, of content whose newest time is that of formatLog(99, 100).
func loadWithRelease020(t *testing.T, content string) (cluster *fakeCluster, path string) {
	cluster, path = newClusterWithTable(), filepath.Join(t.TempDir(), "access.log.1")
	files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
	require.NoError(t, rewriteAndLoadFile(t, files, path, content))
	cluster.convertToRelease020(files, path, content, time.Date(2024, time.January, 31, 0, 1, 39, 0, time.UTC))
	return cluster, path
}

func TestFileWithTheBannerOfALoadOfRelease020IsLoadedIfAllItsRowsAreNewer(t *testing.T) {
	for seed, banner := range []string{"# logfile turned over\n", logBanner, strings.Repeat("# configuration line\n", 12)} {
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		cluster, path := loadWithRelease020(t, banner+formatLog(0, 100))
		files, newerSizes := cluster.newLoader(Config{ChunkBytes: 1000}), listRange(100, 300)
		for _, index := range []int{0, 1, random.IntN(200), 200} {
			for _, storedSize := range []int{random.IntN(99), 99} {
				content := banner + formatSizes(slices.Insert(slices.Clone(newerSizes), index, storedSize))
				require.ErrorIs(t, rewriteAndLoadFile(t, files, path, content), errDifferent, "size %d at index %d", storedSize, index)
			}
		}
		require.NoError(t, rewriteAndLoadFile(t, files, path, banner+formatSizes(newerSizes)))
		require.Equal(t, listRange(0, 300), cluster.listNumbers("requests"))
		// The old load does not make the correction of the new one ambiguous.
		require.NoError(t, rewriteAndLoadFile(t, cluster.newLoader(Config{OnDifference: Replace}), path, banner+formatLog(101, 300)))
		require.Equal(t, append(listRange(0, 100), listRange(101, 300)...), cluster.listNumbers("requests"))
	}
}

func TestFileWithTheBannerOfALoadOfRelease020IsRefusedIfTheTimesProveNothing(t *testing.T) {
	for name, changeLoad := range map[string]func(load *client.Load){
		"no time":         func(load *client.Load) { load.NewestRecordTime = nil },
		"capped time":     func(load *client.Load) { load.LastCommitTime = load.NewestRecordTime },
		"other time zone": func(load *client.Load) { load.Options += "0" },
	} {
		cluster, path := loadWithRelease020(t, logBanner+formatLog(0, 100))
		for id, load := range cluster.tables["requests"].loads {
			changeLoad(&load)
			cluster.tables["requests"].loads[id] = load
		}
		require.ErrorIs(t, rewriteAndLoadFile(t, cluster.newLoader(Config{}), path, logBanner+formatLog(100, 200)), errDifferent, name)
	}
}

func TestNewerFileWithTheBannerOfALoadOfRelease020IsRefusedIfARowHasNoTime(t *testing.T) {
	const banner, timelessRow = `{"response_bytes":"in bytes"}` + "\n", `{"response_bytes":1}` + "\n"
	const olderRow, newerRow = `{"ts":"2024-01-31T00:01:39Z","response_bytes":2}` + "\n", `{"ts":"2024-02-01T00:00:00Z","response_bytes":3}` + "\n"
	cluster, path := loadWithRelease020(t, banner+olderRow+timelessRow)
	files := cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}})
	require.ErrorIs(t, rewriteAndLoadFile(t, files, path, banner+newerRow+timelessRow), errDifferent)
	require.NoError(t, rewriteAndLoadFile(t, files, path, banner+newerRow))
}
