package topkscan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
)

func TestLookupInRowsEqualsNaiveGrouping(t *testing.T) {
	t.Parallel()
	log := buildRankedLog(t, rand.New(rand.NewPCG(2, 5)))
	lateRows, videos := newIntInterval(logTime, 0, 40_000), plan.Predicate{Operator: plan.Like, Column: logURL, Pattern: "%/videos/%"}
	for name, test := range map[string]struct {
		conjuncts  []plan.Predicate
		keyCount   int
		isFromRows bool
	}{
		"late rows":                {[]plan.Predicate{lateRows}, 300, true},
		"late rows with a pattern": {[]plan.Predicate{lateRows, videos}, 300, true},
		"one customer":             {[]plan.Predicate{newIntInterval(logCustomer, 3, 4)}, 300, true},
		"too many rows per hash":   {[]plan.Predicate{newIntInterval(logSize, 50, math.MaxInt64)}, 3, false},
	} {
		for _, weight := range []plan.Column{{}, logSize} {
			c := log.WithFilter(test.conjuncts...)
			totals, err := NewTotals(t.Context(), c.Input, logURL, weight)
			require.NoError(t, err)
			ranges, part := scantest.ListLeaderRanges(totals, test.keyCount), totals.parts[0]
			part.head = emptyKeyList
			part.rows.selectMatching(t.Context())
			selected := keyhash.NewRangeSet(ranges)
			_, isFromRows := part.maybeLookUpInRows(t.Context(), test.keyCount, &selected)
			require.Equal(t, test.isFromRows, isFromRows, name)
			require.NotEmpty(t, ranges, name)
			newReferenceTotals(c, logURL, weight).checkKeys(t, totals, ranges)
			totals.Close()
		}
	}
}
