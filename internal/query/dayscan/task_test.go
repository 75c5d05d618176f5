package dayscan

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// measureListDays returns the bytes that listDays allocates for a day file of every second batch, which has spanCount spans.
func measureListDays(t *testing.T, spanCount snapshot.Sequence) (allocatedBytes uint64) {
	file, task := &dayfile.File{Manifest: new(dayfile.Manifest)}, new(Task)
	file.Projections = make([]dayfile.Projection, 1)
	for index := range spanCount {
		span := snapshot.Span{Start: 2 * index, End: 2*index + 1}
		file.Spans = append(file.Spans, span)
		task.Ranges = append(task.Ranges, snapshot.BatchRange{Extent: 1, Span: span})
		task.Files = append(task.Files, file)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	days, rest := listDays(task)
	runtime.ReadMemStats(&after)
	require.Len(t, days, 1)
	require.Empty(t, rest)
	return after.TotalAlloc - before.TotalAlloc
}

func TestPlanOfADayIsLinearInItsLiveSpans(t *testing.T) {
	const spanCount, scale = 50, 10
	smallBytes, largeBytes := measureListDays(t, spanCount), measureListDays(t, scale*spanCount)
	require.LessOrEqual(t, largeBytes, 3*scale*smallBytes)
}
