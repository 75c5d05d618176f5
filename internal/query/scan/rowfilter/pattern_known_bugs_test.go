package rowfilter

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
	var before, after runtime.MemStats
	filter := Compile(ctx, slice, predicate)
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&before)
	masks := []bitpack.Mask{{1}} // The first row suffices.
	filter.MatchBlocks(0, masks)
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(filter)
	require.True(t, AreEmpty(masks))
	var err error
	if liveBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc); liveBytes > budgetBytes {
		err = fmt.Errorf("the patterns exceed the memory: %d bytes of %d", liveBytes, budgetBytes)
	}
	knownbug.ExpectFailure(t, "exceed the memory", err)
}
