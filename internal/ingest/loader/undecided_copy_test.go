package loader

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// splitIntoParts returns content in parts of partBytes, which may end within a line.
func splitIntoParts(content string, partBytes int) (parts []string) {
	for part := range slices.Chunk([]byte(content), partBytes) {
		parts = append(parts, string(part))
	}
	return parts
}

func TestFollowedPipeStoresNoRecordOfACopyInPartsOfAnySize(t *testing.T) {
	for _, partBytes := range []int{30, 69, 100, 250, 700, 1500, 2100} {
		cluster := newFakeCluster()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(500, 5000), 4500)
		parts := append([]string{formatLog(0, 490)}, splitIntoParts(formatLog(490, 700), partBytes)...)
		require.ErrorIs(t, storePipeParts(t, cluster.newLoader(Config{}), parts...), errDifferent)
		require.Equal(t, listRange(0, 5000), cluster.listNumbers("requests"), partBytes)
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	}
}

func TestFollowedPipeStoresDeferredRecordsThatAreNoCopy(t *testing.T) {
	for name, test := range map[string]struct{ loaded, rest string }{
		"differs":       {formatLog(500, 600), formatLog(500, 520) + formatLog(700, 720)},
		"health checks": {formatHealthChecks(500, 900), formatHealthChecks(500, 900) + formatLog(900, 901)},
		"short load":    {formatLog(500, 520), formatLog(500, 510)},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster()
			requireLoad(t, cluster.newLoader(Config{}), test.loaded, uint64(strings.Count(test.loaded, "\n")))
			require.NoError(t, storePipeParts(t, cluster.newLoader(Config{}), append([]string{formatLog(0, 500)}, splitIntoParts(test.rest, 100)...)...))
			require.Len(t, cluster.listNumbers("requests"), 500+strings.Count(test.loaded+test.rest, "\n"))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestLastPassOfAFollowedPipeStoresItsDeferredRecords(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		cluster, content := newFakeCluster(), formatLog(0, 510)
		requireLoad(t, cluster.newLoader(Config{}), formatLog(500, 600), 100)
		file, err := openInput(t.Context(), writeFinishedFile(t, content))
		require.NoError(t, err)
		t.Cleanup(file.close)
		load := cluster.newLoader(Config{}).newFileLoad(file)
		load.isFollowed = true
		require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(len(formatLog(0, 400)))}, false))
		for range 3 {
			require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(len(content))}, false))
			require.EqualValues(t, 500, load.GetCounts().Stored)
			require.LessOrEqual(t, len(load.absentTags), maxMinimumCount)
		}
		require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(len(content)), isFinal: !isStopped}, isStopped))
		require.EqualValues(t, 510, load.GetCounts().Stored)
	}
}

func TestFollowedPipeStoresNoRecordOfAJSONCopyInParts(t *testing.T) {
	for _, separator := range []string{"", "\n "} {
		formatObjects := func(start, end int) (objects string) {
			for size := start; size < end; size++ {
				objects += fmt.Sprintf(`{%[1]s"ts": %[2]d,%[1]s"object_id": "/object/%[3]d",%[1]s"response_bytes": %[3]d}`+"\n", separator, 1_700_000_001+size, size)
			}
			return objects
		}
		cluster, parts := newClusterWithTable(), []string{formatObjects(0, 500)}
		requireLoad(t, cluster.newLoader(Config{}), formatObjects(500, 560), 60)
		for start := 500; start < 560; start += 10 {
			parts = append(parts, formatObjects(start, start+10))
		}
		require.ErrorIs(t, storePipeParts(t, cluster.newLoader(Config{}), parts...), errDifferent)
		require.Equal(t, listRange(0, 560), cluster.listNumbers("requests"))
	}
}
