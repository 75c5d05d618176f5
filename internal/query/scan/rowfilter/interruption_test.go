package rowfilter

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// hookMatcher matches no row, and calls onMatch for each evaluation.
type hookMatcher struct{ onMatch func() }

func (hookMatcher) ClassifyPage(int) Coverage { return matchesSome }

func (hookMatcher) PrefetchPages([]int) {}

func (m hookMatcher) MatchBlocks(_ int, masks []bitpack.Mask) {
	m.onMatch()
	clear(masks)
}

func TestCancellationInterruptsAListOfPatterns(t *testing.T) {
	const rowCount, patternCount = 100, 20_000
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	evaluationCount := 0
	pattern := Condition{Cost: PatternCost, MaxRows: rowCount, Matcher: hookMatcher{func() {
		evaluationCount++
		cancel()
	}}}
	anyPattern := newDisjunction(slices.Repeat([]Condition{pattern}, patternCount), rowCount)
	for range New(scantest.BuildNumberSlice(t, rowCount).Segment, []Condition{anyPattern}).ScanMasks(ctx) {
		require.Fail(t, "no row matches")
	}
	require.Equal(t, 1, evaluationCount)
}

func TestCancellationInterruptsAPatternWithinAPage(t *testing.T) {
	rows := batch.New(&schema.Table{Columns: segmenttest.Columns[2:3]})
	for ; rows.RowCount < segment.PageValues; rows.RowCount++ {
		rows.Vectors[0].AppendText(fmt.Append(nil, "/", rows.RowCount))
	}
	source := segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{})
	predicate := scantest.BindQuery(t, "SELECT count(*) FROM t WHERE url LIKE '%1_1%'").Filter
	matcher := NewPatternMatcher(source.GetColumn(predicate.Column.ID), predicate)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, MatchBlocksContext(ctx, matcher, 0, AppendFullMasks(nil, source, 0)), context.Canceled)
	require.LessOrEqual(t, matcher.evaluatedCount.Load(), int32(2))

	expected, actual := AppendFullMasks(nil, source, 0), AppendFullMasks(nil, source, 0)
	NewPatternMatcher(matcher.Column, predicate).MatchBlocks(0, expected)
	matcher.MatchBlocks(0, actual)
	require.Equal(t, expected, actual, "a later round uses the interrupted matcher")
}
