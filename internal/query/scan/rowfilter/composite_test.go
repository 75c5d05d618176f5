package rowfilter

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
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
