package sql

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
)

func TestExpandedJoinConditionStaysWithinBudget(t *testing.T) {
	const budgetBytes, doublingCount, referenceCount = 8 << 20, 9, 100
	text := "WITH w0 AS (SELECT url, size FROM t)"
	for level := range doublingCount {
		text += fmt.Sprintf(", w%d AS (SELECT url, greatest(size, size) AS size FROM w%d)", level+1, level)
	}
	text += fmt.Sprintf(" SELECT count(*) FROM w%d w JOIN (VALUES ('/a', 1)) l (url, size) ON l.url = w.url AND l.size = ANY (ARRAY[%sw.size])",
		doublingCount, strings.Repeat("w.size, ", referenceCount-1))
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Bind(ctx, parseQueryText(t, text), newEnvironment())
	runtime.ReadMemStats(&after)
	if errcode.Get(err) == errcode.TooLarge {
		err = nil
	}
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil && allocatedBytes > budgetBytes {
		err = fmt.Errorf("the join's condition exceeds the budget: %d bytes allocated of %d", allocatedBytes, budgetBytes)
	}
	require.NoError(t, err)
}
