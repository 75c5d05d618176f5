package sql

import (
	"context"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
)

func parseQueryText(t *testing.T, text string) *Select {
	statement, err := Parse(text)
	require.NoError(t, err)
	return statement.(*Select)
}

func TestLongTextsStayWithinBudget(t *testing.T) {
	const budgetBytes = 64 << 20
	// The 300 rows of pairs share one text of 1 MB.
	const pairs = "WITH pairs AS (SELECT n, v FROM (SELECT repeat('x', 1000000)) texts (v), generate_series(1, 300) n) "
	for _, test := range []struct {
		name, text string
		fitsBudget bool
	}{
		{"group keys", pairs + "SELECT count(*) FROM (SELECT DISTINCT n, v FROM pairs) q", true},
		{"join keys", pairs + "SELECT count(*) FROM pairs a JOIN pairs b USING (n, v)", true},
		{"set operation", pairs + "SELECT count(*) FROM (SELECT * FROM pairs INTERSECT SELECT * FROM pairs) q", true},
		{"recursion", "WITH RECURSIVE r (n, v) AS (SELECT 1, repeat('x', 1000000) UNION SELECT n + 1, v FROM r WHERE n < 300) SELECT count(*) FROM r", true},
		{"correlated constants", "SELECT sum((SELECT length(repeat('x', 100000 + n)))) FROM generate_series(1, 300) n", true},
		{"array_agg", pairs + "SELECT cardinality(array_agg(v)) FROM pairs", false},
		{"array_agg per group", pairs + "SELECT cardinality(array_agg(v)) FROM pairs GROUP BY n", false},
		{"array subquery", pairs + "SELECT cardinality(ARRAY(SELECT v FROM pairs))", false},
		{"row subquery", pairs + "SELECT count(*) FROM t WHERE (size, url) IN (SELECT n, v FROM pairs)", true},
		{"row subquery in written order", pairs + "SELECT count(*) FROM t WHERE (1000 / size, url) IN (SELECT n, v FROM pairs)", false},
		{"folded constants", "SELECT count(*) FROM (VALUES " + strings.Repeat("(repeat('x', 1000000)), ", 300) + "('')) q", false},
		{"copies in a plan", "SELECT count(greatest(" + strings.Repeat("v, ", 200) + "url)) FROM (SELECT url, repeat('x', 1000000) v FROM t) q", false},
		{"array constructor", "SELECT cardinality(ARRAY[" + strings.Repeat("v, ", 300) + "v]) FROM (SELECT repeat('x', 1000000) v) q", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Bind(ctx, parseQueryText(t, test.text), newEnvironment())
			runtime.ReadMemStats(&after)
			assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(budgetBytes))
			if test.fitsBudget {
				require.NoError(t, err)
			} else {
				require.Equal(t, errcode.TooLarge, errcode.Get(err), "%v", err)
			}
		})
	}
}

func TestMovedConditionStaysSmall(t *testing.T) {
	for _, levelCount := range []int{12, 40} {
		text := "SELECT url FROM t GROUP BY 1"
		for range levelCount {
			text = "SELECT CASE WHEN url < '/b' THEN url ELSE lower(url) END AS url FROM (" + text + ") q GROUP BY 1"
		}
		text = "SELECT * FROM (" + text + ") q WHERE url = '/a'"
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		require.Less(t, len(wire.Marshal(bound.Query)), 1<<20)
		lines, err := runText(text, newEnvironment())
		require.NoError(t, err)
		require.Equal(t, []string{"/a"}, lines[1:])
	}
}

// countdownContext is canceled after a number of checks, which makes the moment independent of the machine's speed.
type countdownContext struct {
	context.Context
	remainingCheckCount int
}

func (c *countdownContext) Err() error {
	if c.remainingCheckCount--; c.remainingCheckCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestCancellationInterruptsOneCall(t *testing.T) {
	for _, call := range []string{
		"repeat(v, 60000) LIKE '%' || repeat('a_', 1000) || 'b%'",
		"repeat(v, 9000) ~ '(a{100}){100}[bc]'",
		"regexp_count(repeat(v, 20000), 'a|a*b')",
		`regexp_replace(repeat(v, 20000), 'a', repeat('\1', 2000), 'g')`,
	} {
		for _, source := range []string{"(SELECT 'a'::text)", "(VALUES ('a'), ('b'))"} { // The first is folded.
			ctx := &countdownContext{Context: t.Context(), remainingCheckCount: 100}
			_, err := Bind(ctx, parseQueryText(t, "SELECT "+call+" FROM "+source+" q (v)"), Environment{})
			assert.ErrorIs(t, err, context.Canceled, "%s from %s", call, source)
		}
	}
}

func TestExpensiveLikePatternIsDerived(t *testing.T) {
	for pattern, derivedCount := range map[string]int{"%a_b%": 0, "%" + strings.Repeat("a_", 100) + "b%": 1} {
		bound, err := bindText("SELECT count(*) FROM t WHERE url LIKE '"+pattern+"'", newEnvironment())
		require.NoError(t, err)
		require.Len(t, bound.Query.Derived, derivedCount)
	}
}
