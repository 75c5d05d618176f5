package loader

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A pipe's copy or an archive can grow between getView and the reads of that view.
func TestViewIgnoresMagicBytesBeyondItsSize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log.gz")
	content := compressGzip(t, formatLog(0, 10))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := openInput(t.Context(), path)
	require.NoError(t, err)
	defer file.close()

	cluster := newFakeCluster()
	load := cluster.newLoader(Config{}).newFileLoad(file)
	for _, size := range []int64{0, 1} {
		require.NoError(t, load.catchUp(t.Context(), inputView{size: size}), "size %d", size)
		require.Zero(t, load.summary, "size %d", size)
	}
	require.NoError(t, load.catchUp(t.Context(), inputView{size: int64(len(content)), isFinal: true}))
	require.Equal(t, listRange(0, 10), cluster.listNumbers("requests"))
}
