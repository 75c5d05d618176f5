package sql

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/expression"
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

func TestRowMembershipReservesItsNodes(t *testing.T) {
	const rowCount, nodesPerRow = 5000, 5
	bindMembership := func(outputs string) (reservedBytes int64) {
		reservation := memory.NewBudget(1<<30).NewReservation(memory.Query, "the query")
		text := fmt.Sprintf("SELECT count(*) FROM t WHERE (size, url) IN (SELECT %s FROM generate_series(1, %d) g)", outputs, rowCount)
		_, err := Bind(memory.WithReservation(t.Context(), reservation), parseQueryText(t, text), newEnvironment())
		require.NoError(t, err)
		return reservation.GetBytes()
	}
	nodeBytes := memory.CountElementBytes[expression.Node](rowCount * nodesPerRow)
	distinctBytes := bindMembership("g, g::text")
	require.Greater(t, distinctBytes, nodeBytes)
	require.Less(t, distinctBytes, nodeBytes*4/3)
	// A field with one value needs one alternative, in either position.
	require.Less(t, bindMembership("g, '/a'"), nodeBytes/5)
	require.Less(t, bindMembership("1, g::text"), nodeBytes/5)
}

func TestRepeatedBindingsReturnTheMemoryOfTheirExpansions(t *testing.T) {
	const budgetBytes = 8 << 20
	sum := "n" + strings.Repeat(" + n", 10)
	for _, text := range []string{
		"SELECT sum((SELECT x * x + g FROM (SELECT " + sum + " AS x FROM generate_series(1, 2) n) q LIMIT 1)) FROM generate_series(1, 1000) g",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT x / 11 + 1 FROM (SELECT " + sum + " AS x FROM r) q WHERE x < 11000) SELECT count(*) FROM r",
	} {
		ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
		_, err := Bind(ctx, parseQueryText(t, text), newEnvironment())
		assert.NoError(t, err, text)
	}
}
