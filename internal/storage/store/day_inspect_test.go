package store_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestInspectDayFileReportsItsProjections(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := newDayFixture(t)
		f.requireRewritten()
		f.Close()
		parts := f.listPaths(".day")
		var report strings.Builder
		require.NoError(t, store.InspectDayFile(t.Context(), f.fs, parts[0], &report))
		require.Contains(t, report.String(), "key by hash")
		require.ErrorContains(t, store.InspectDayFile(t.Context(), f.fs, f.listPaths(".segment")[0], &report), "is not a part of a day file")
		require.NoError(t, f.fs.Remove(parts[len(parts)-1]))
		require.ErrorContains(t, store.InspectDayFile(t.Context(), f.fs, parts[0], &report), "incomplete")
		require.Zero(t, f.fs.CountOpenReaders())
	})
}
