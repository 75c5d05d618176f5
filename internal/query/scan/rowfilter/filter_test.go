package rowfilter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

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
		compiled, expected := compileLikePattern(pattern), scantest.ConvertLikeToRegexp(pattern)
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
	_, err := selectRows(ctx, scan.Input{Slices: segmentSlices})
	require.ErrorIs(t, err, context.Canceled)
}

// selectRows returns the selections of input, whose memory must be unlimited.
func selectRows(ctx context.Context, input scan.Input) (selections []*Selection, _ error) {
	parts, err := SelectParts(ctx, input)
	for _, part := range parts {
		selections = append(selections, part.Kept)
	}
	return selections, err
}

// A term that first occurs after an eviction may have occurred before it too, unrecorded.
func TestEvictedTermStillMatchesItsFirstTexts(t *testing.T) {
	t.Parallel()
	const rowCount = 70_000
	source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Text}}}
	for row := range rowCount {
		word := fmt.Sprintf("%c%c%c", 'a'+row%26, 'a'+row/26%26, 'a'+row/676%26)
		if row == 7 || row > rowCount/2 && row%10 == 0 {
			word = "late"
		}
		source.Vectors[0].AppendText(fmt.Appendf(nil, "/objects/%08d/%s/name", row, word))
	}
	column := segmenttest.Build(t, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{KeyColumn: 1}}).GetColumn(1)
	term, isFound := column.FindTerm([]byte("/late/"))
	require.True(t, isFound)
	require.Positive(t, term.FirstGroup)
	for _, pattern := range []string{"%/late/%", "%/late/n%"} {
		matcher, reader := NewPatternMatcher(column, &plan.Predicate{Operator: plan.Like, Pattern: pattern}), column.NewTextReader()
		for code := range uint32(rowCount) {
			require.Equal(t, code == 7 || code > rowCount/2 && code%10 == 0, matcher.MatchCode(&reader, code), "pattern %q, code %d", pattern, code)
		}
	}
}
