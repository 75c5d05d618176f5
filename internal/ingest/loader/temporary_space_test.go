package loader

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// limitFileSize makes this process fail to write any file beyond maxBytes until the test ends, as on a full disk.
// Such a test cannot be parallel, and must start its cluster first, because child processes inherit the limit.
func limitFileSize(t *testing.T, maxBytes uint64) {
	var previous unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &previous))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: previous.Max}))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &previous)) })
}

func TestFullTemporaryDirectory(t *testing.T) {
	const maxFileBytes, largeTerms = 4 << 20, "10..100000"
	nodes := startCluster(t)
	t.Run("a pipe stores nothing", func(t *testing.T) {
		runner := &scriptRunner{fixture: newFixture(t, nodes)}
		path, text := filepath.Join(runner.directory, "pipe"), formatTerm(t, largeTerms)
		require.NoError(t, unix.Mkfifo(path, 0o600))
		limitFileSize(t, maxFileBytes)
		go func() { _ = os.WriteFile(path, []byte(text), 0o600) }() // It fails once the loader has closed the pipe.
		_, err := runner.newLoader(Config{}).LoadFile(t.Context(), path)
		require.ErrorIs(t, err, unix.EFBIG)
		runner.runLine("rows")
	})
	t.Run("a followed pipe fails, and its successor lists it", func(t *testing.T) {
		pipe := startPipe(t, nodes)
		pipe.writeTerms("0..10")
		pipe.waitUntilStored(10)
		limitFileSize(t, maxFileBytes)
		_, err := pipe.writer.WriteString(formatTerm(t, largeTerms))
		require.ErrorIs(t, err, unix.EPIPE)
		require.ErrorIs(t, <-pipe.result, unix.EFBIG)
		pipe.runLine("pipe --follow 200000..200001")
		require.Equal(t, []string{"incomplete"}, pipe.listOpenStates())
	})
	t.Run("staging fails before the first upload", func(t *testing.T) {
		var staged stage
		defer staged.close()
		limitFileSize(t, maxFileBytes)
		require.NoError(t, staged.addChunk(&chunk{body: bytes.Repeat([]byte{1}, maxStagedMemoryBytes)}))
		require.ErrorIs(t, staged.addChunk(&chunk{body: bytes.Repeat([]byte{2}, 2*maxFileBytes)}), unix.EFBIG)
	})
}
