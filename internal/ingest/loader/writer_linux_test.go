package loader

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestDescriptorsShowAWriterButNoReader(t *testing.T) {
	writer, err := os.Create(filepath.Join(t.TempDir(), "access.log"))
	require.NoError(t, err)
	reader, err := os.Open(writer.Name())
	require.NoError(t, err)
	defer reader.Close()
	require.True(t, hasVisibleWriter(reader))
	require.NoError(t, writer.Close())
	require.False(t, hasVisibleWriter(reader))
}

func TestLineOfAnUnknownWriterCountsOnlyAfterAnIdleMinute(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		path, files := filepath.Join(t.TempDir(), "access.log"), New(Config{})
		files.detectWriter = func(*os.File) writerState { return writerUnknown }
		appendFile(t, path, "1\n2")
		file, _, err := openRegularFile(path)
		require.NoError(t, err)
		defer file.close()
		time.AfterFunc(abandonedIdleTime-time.Second, func() { appendFile(t, path, "3") })
		for _, isFinal := range []bool{false, true} {
			view, err := files.waitForView(t.Context(), file)
			require.NoError(t, err)
			require.Equal(t, isFinal, view.isFinal)
		}
	})
}
