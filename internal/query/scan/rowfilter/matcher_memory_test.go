package rowfilter

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestMatchesOfManyPatternsAreReserved(t *testing.T) {
	const urlCount, patternCount, budgetBytes = 32_768, 1000, 2 << 20
	rows := batch.New(&schema.Table{Columns: segmenttest.Columns[2:3]})
	for ; rows.RowCount < urlCount; rows.RowCount++ {
		rows.Vectors[0].AppendText(fmt.Append(nil, "/", rows.RowCount))
	}
	slice := segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{}).SliceAll()
	text := "SELECT count(*) FROM t WHERE url LIKE ANY (ARRAY['%x%'"
	for index := 1; index < patternCount; index++ {
		text += fmt.Sprintf(", '%%x%d%%'", index)
	}
	predicate := scantest.BindQuery(t, text+"])").Filter
	compile := func(size memory.Size) (filter *Filter, reservation *memory.Reservation, err error) {
		defer segment.RecoverReadError(&err)
		reservation = memory.NewBudget(size).NewReservation(memory.Query, "the query")
		filter, _ = CompileReserved(memory.WithReservation(t.Context(), reservation), slice, predicate)
		return filter, reservation, nil
	}
	_, _, err := compile(budgetBytes)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))

	// The smaller budget has no room for a set of codes per pattern.
	const codeSetBytes = patternCount * urlCount / 8
	for size, isMerged := range map[memory.Size]bool{4 * budgetBytes: true, 128 * budgetBytes: false} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the pools.
		runtime.ReadMemStats(&before)
		filter, reservation, err := compile(size)
		require.NoError(t, err)
		masks := []bitpack.Mask{{1}} // The first row suffices.
		filter.MatchBlocks(0, masks)
		runtime.GC()
		runtime.ReadMemStats(&after)
		runtime.KeepAlive(filter)
		require.True(t, AreEmpty(masks))
		liveBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc)
		require.Less(t, liveBytes, reservation.GetBytes())
		require.Less(t, reservation.GetBytes(), liveBytes*3/2)
		require.Equal(t, isMerged, liveBytes < codeSetBytes)
	}
}
