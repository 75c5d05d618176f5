package loader

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func formatSizes(sizes []int) string {
	var log strings.Builder
	for _, size := range sizes {
		log.WriteString(formatLog(size, size+1))
	}
	return log.String()
}

func formatParquet(t *testing.T, sizes []int) string {
	type row struct {
		Size int `parquet:"response_bytes"`
	}
	var file bytes.Buffer
	rows := make([]row, len(sizes))
	for index, size := range sizes {
		rows[index].Size = size
	}
	require.NoError(t, parquet.Write(&file, rows))
	return file.String()
}

func TestEditedFileIsRefusedUntilItIsReplaced(t *testing.T) {
	original := listRange(0, 300)
	edit := func(start, end int, sizes ...int) []int {
		return slices.Replace(slices.Clone(original), start, end, sizes...)
	}
	for name, edited := range map[string][]int{
		"first changed": edit(0, 1, 999), "first deleted": edit(0, 1), "inserted before first": edit(0, 0, 999),
		"second changed": edit(1, 2, 999), "middle changed": edit(150, 151, 999), "middle deleted": edit(150, 151), "last changed": edit(299, 300, 999),
	} {
		for _, format := range []func([]int) string{formatSizes, func(sizes []int) string { return formatParquet(t, sizes) }} {
			cluster := newClusterWithTable()
			files := cluster.newLoader(Config{ChunkBytes: 5000})
			requireLoad(t, files, format(original), 300)
			requireLoadError(t, files, format(edited), "--replace")
			require.Equal(t, original, cluster.listNumbers("requests"), name)

			replacer := cluster.newLoader(Config{ChunkBytes: 5000, OnDifference: Replace})
			require.NotEmpty(t, requireLoad(t, replacer, format(edited), uint64(len(edited))).ReplacedID, name)
			requireLoad(t, replacer, format(edited), 0)
			requireLoad(t, files, format(edited), 0)
			require.Equal(t, slices.Sorted(slices.Values(edited)), cluster.listNumbers("requests"), name)
			require.Empty(t, cluster.listOpenStates(), name)
		}
	}
}

func TestKilledReplacementShowsOneFileAndResumes(t *testing.T) {
	original, edited := formatLog(0, 100)+"garbage\n", formatLog(0, 50)+"garbage\n"+formatLog(200, 250)
	for writeCount := 1; ; writeCount++ {
		cluster := newFakeCluster()
		config := Config{ChunkBytes: 2000, OnDifference: Replace, Options: logformat.Options{Quarantine: true}}
		requireLoad(t, cluster.newLoader(Config{ChunkBytes: config.ChunkBytes, Options: config.Options}), original, 100)
		cluster.writesUntilKill = writeCount
		_, err := cluster.newLoader(config).LoadFile(t.Context(), writeFinishedFile(t, edited))
		if err == nil {
			require.Greater(t, writeCount, 5)
			require.Equal(t, 1, cluster.writesUntilKill, "the loader must have been killed at each of its writes")
			return
		}
		require.ErrorContains(t, err, errKilled.Error())
		require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
		require.Equal(t, []int{101}, cluster.listNumbers("requests_rejects"))

		_, err = cluster.newLoader(config).LoadFile(t.Context(), writeFinishedFile(t, edited))
		require.NoError(t, err)
		require.Equal(t, append(listRange(0, 50), listRange(200, 250)...), cluster.listNumbers("requests"))
		require.Equal(t, []int{51}, cluster.listNumbers("requests_rejects"))
	}
}

func TestReplaceCorrectsAShortenedFileAndAContinuedLine(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{OnDifference: Replace})
	requireLoad(t, cluster.newLoader(Config{}), strings.TrimSuffix(formatLog(0, 11), "0\n"), 11)
	requireLoad(t, files, formatLog(0, 12), 12)
	requireLoad(t, files, formatLog(0, 10), 10)
	require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
}

func TestEqualFileWithOtherConstantsIsRefused(t *testing.T) {
	cluster, log := newFakeCluster(), formatLog(0, 10)
	newLoader := func(pop, source string, policy DifferencePolicy) *Loader {
		return cluster.newLoader(Config{Source: source, OnDifference: policy, Options: logformat.Options{ConstantByColumn: map[string]string{"pop": pop}}})
	}
	requireLoad(t, newLoader("fra", "", Refuse), log, 10)
	requireLoadError(t, newLoader("ams", "", Refuse), log, "--source")
	requireLoad(t, newLoader("ams", "ams", Refuse), log, 10)
	requireLoad(t, newLoader("lhr", "", Replace), log, 10)
	require.Len(t, cluster.listNumbers("requests"), 20)
	requireLoad(t, newLoader("fra", "", LoadAsNew), log, 10)
	requireLoad(t, newLoader("fra", "", LoadAsNew), log, 0)
	require.Len(t, cluster.listNumbers("requests"), 30)
}

func TestFailedLoadIsIncompleteUntilItSucceeds(t *testing.T) {
	incomplete := []string{client.LoadIncomplete}
	for _, badContent := range []string{formatLog(0, 50) + "garbage\n", strings.Replace(formatLog(0, 100), "31/Jan", "31/Feb", 1)} {
		cluster := newFakeCluster()
		files := cluster.newLoader(Config{ChunkBytes: 1000})
		requireLoadError(t, files, badContent, "line")
		require.Equal(t, incomplete, cluster.listOpenStates())

		cluster.writesUntilKill = 3
		requireLoadError(t, files, formatLog(0, 100), errKilled.Error())
		require.Contains(t, cluster.listOpenStates(), client.LoadIncomplete)
		_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatLog(0, 100)))
		require.NoError(t, err)
		require.Empty(t, cluster.listOpenStates())
		require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
	}
}

func TestFileIsNotLoadedAgainUnderANewHostName(t *testing.T) {
	cluster := newClusterWithTable()
	before, after := cluster.newLoader(Config{Source: "a", IsSourceDefault: true}), cluster.newLoader(Config{Source: "b", IsSourceDefault: true})
	parquetFile := formatParquet(t, listRange(50, 60))
	requireLoad(t, before, formatLog(0, 10), 10)
	requireLoad(t, before, parquetFile, 10)
	requireLoadError(t, after, formatLog(0, 12), `loaded from source "a"`)
	requireLoadError(t, after, parquetFile, `loaded from source "a"`)
	require.ErrorContains(t, after.Follow(t.Context(), writeFinishedFile(t, formatLog(0, 12))), `loaded from source "a"`)

	requireLoad(t, after, formatLog(0, 1)+formatLog(20, 40), 21)
	requireLoad(t, cluster.newLoader(Config{Source: "c"}), formatLog(0, 12), 12)
}

func TestFileThatRelease010LoadedWithItsPaddingIsRefusedUntilItIsReplaced(t *testing.T) {
	cluster, padding := newClusterWithTable(), strings.Repeat("\x00", 5000)
	files, content := cluster.newLoader(Config{}), padding+formatLog(0, 10)
	oldID := files.computeFingerprint([]byte(padding+strings.TrimSpace(formatLog(0, 1)))) + "0"
	cluster.tables["requests"].loads[oldID] = client.Load{ID: oldID, Offset: uint64(len(content)), Records: 10}

	requireLoadError(t, files, content, oldID)
	requireLoadError(t, files, compressGzip(t, content), oldID)
	require.ErrorContains(t, files.Follow(t.Context(), writeFinishedFile(t, content)), oldID)
	require.Empty(t, cluster.listNumbers("requests"))

	requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), content, 10)
	require.NotContains(t, cluster.tables["requests"].loads, oldID)
	requireLoad(t, files, content+formatLog(10, 12), 2)
	require.Equal(t, listRange(0, 12), cluster.listNumbers("requests"))
}
