package loader

import (
	"os"
	"path/filepath"
	"strings"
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
		cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "access.log")
		files := cluster.newLoader(Config{})
		files.detectWriter = func(*os.File) writerState { return writerUnknown }
		first, second := splitLastNumber()
		appendFile(t, path, first)
		time.AfterFunc(abandonedIdleTime-time.Second, func() { appendFile(t, path, strings.TrimSpace(second)) })
		for _, expectedCount := range []int{123, 124} {
			_, err := files.LoadFile(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, listRange(0, expectedCount), cluster.listNumbers("requests"))
		}
	})
}
