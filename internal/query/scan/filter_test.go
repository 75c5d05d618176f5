package scan

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestKeyRangesMatchTheirRows(t *testing.T) {
	for seed, order := range []schema.RowOrder{schema.KeyOrder, schema.KeyOrder, schema.HybridOrder} {
		random := rand.New(rand.NewPCG(uint64(seed), 7))
		// NULL customers give some keys a second run.
		batches := generateAccessLog(random, 0, 20_000, 0, 0.0003*float64(seed))
		slice, rows, adjacentCount := segmenttest.Build(t, batches, getAccessLogOptions(order)).SliceAll(), segmenttest.ListRows(batches), 0
		for range 60 {
			url := rows[random.IntN(len(rows))][urlColumn.ID-1].Key
			prefix := url[:min(len(url), []int{2, 4, 6, 22, 99}[random.IntN(5)])]
			c := scanCase{random: random, input: Input{Slices: []segment.Slice{slice}, Filter: new(newRangePredicate(urlColumn, prefix, prefix+"\xff"))}}
			matches := compileReference(*c.input.Filter)
			c.rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
			if keys, isKeyRange := compileFilter(t.Context(), slice, c.input.Filter).matcher.(*keyRangeMatcher); isKeyRange && keys.chooseMatcher() != keys.byCodes {
				adjacentCount++
			}
			checkSums(t, c, []plan.GroupKey{{Column: statusColumn}})
			checkValues(t, c, sizeColumn)
		}
		require.Positive(t, adjacentCount)
		require.Less(t, adjacentCount, 60)
	}
}

func TestLikePatternEqualsRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawText := func(alphabet ...string) (text string) {
		for range random.IntN(7) {
			text += alphabet[random.IntN(len(alphabet))]
		}
		return text
	}
	for range 3000 {
		pattern := drawText("a", "a", "é", "%", "%", "_", "_", `\%`, `\_`, `\\`)
		compiled, expected := compileLikePattern(pattern), convertLikeToRegexp(pattern)
		var block segment.TextBlock
		var expectedCodes, actualCodes []int
		for code := range 30 {
			text := drawText("a", "a", "a", "é", "é", "€", "\n", "%", "_", `\`)
			isMatch := expected.MatchString(text)
			require.Equal(t, isMatch, compiled.matchText([]byte(text)), "pattern %q, text %q", pattern, text)
			require.True(t, isMatch || !compiled.matchesExtensions([]byte(text[:random.IntN(len(text)+1)])), "pattern %q, text %q", pattern, text)
			if block.Bytes = append(block.Bytes, text...); isMatch {
				expectedCodes = append(expectedCodes, code)
			}
			block.Ends = append(block.Ends, uint32(len(block.Bytes)))
		}
		compiled.matchBlock(block, func(code int) { actualCodes = append(actualCodes, code) })
		require.Equal(t, expectedCodes, actualCodes, "pattern %q, texts %q", pattern, block.Bytes)
	}
}

func TestSelectRowsStopsWhenCanceled(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	segmentSlices, _ := segmenttest.BuildSlices(t, random, segmenttest.GenerateBatches(random, 100))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := selectRows(ctx, Input{Slices: segmentSlices})
	require.ErrorIs(t, err, context.Canceled)
}
