package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestFollowedParquetPipeWaitsForItsEnd(t *testing.T) {
	cluster, content := newClusterWithTable(), formatParquet(t, listRange(0, 10))
	file, err := openInput(t.Context(), writeFinishedFile(t, content))
	require.NoError(t, err)
	defer file.close()
	load := cluster.newLoader(Config{Format: logformat.Parquet}).newFileLoad(file)
	for _, size := range []int{0, 2, 40, len(content)} {
		require.NoError(t, load.storePipeView(t.Context(), inputView{size: int64(size), isFinal: size == len(content)}, false), "size %d", size)
	}
	require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
}
