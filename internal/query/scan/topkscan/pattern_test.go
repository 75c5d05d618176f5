package topkscan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// generateTermLog returns URLs whose terms lie on both sides of every limit of the term index.
// wordCount different words occur in their last directories, so a large count forces evictions.
func generateTermLog(random *rand.Rand, rowCount, wordCount int) *batch.Batch {
	directories := []string{"api", "apis", "é", "v22", "v222", "fourteenletter", "fifteen1letters", "a\x00", "a", "", "a/a"}
	source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Text}}}
	for range rowCount {
		object := rand.New(rand.NewPCG(random.Uint64N(uint64(rowCount/2)), 0))
		word := object.IntN(wordCount)
		url := fmt.Appendf(nil, "/customer%03d/%s/%c%c%c/%06x%s", object.IntN(300), directories[object.IntN(len(directories))],
			'a'+word%26, 'a'+word/26%26, 'a'+word/676, object.IntN(1<<24), []string{"", "", "?s=1", "?s", "&t=?s=", "/api/"}[object.IntN(5+object.IntN(50)/49)])
		if random.IntN(1000) == 0 {
			source.Vectors[0].AppendNull()
		} else {
			source.Vectors[0].AppendText(url)
		}
	}
	return source
}

func TestIndexedPatternsEqualRegexp(t *testing.T) {
	patterns := []string{
		"%/api/%", "%?s=%", "%&t=%", "%/é/%", "%/a/%", "%/v22/%", "%/v222/%", "%/fourteenletter/%", "%/fifteen1letters/%", "%/a\x00/%", "%//%",
		"%/api/", "/api/%", "%?s=", "%/api/a%", "%/api/%?s=%", "%_/a/%", "%/a/a/%", "%1/apis/_a%", "%/baa/%", "%/zzz/%", "%/api%", "%/bab/1%",
	}
	key := plan.Column{ID: 1, Type: value.Text}
	for seed, wordCount := range []int{3, 700, 17_000} {
		t.Run(fmt.Sprintf("words=%d", wordCount), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			batches := []*batch.Batch{generateTermLog(random, 70_000, wordCount)}
			slice := segmenttest.Build(t, batches, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: 1}}).SliceAll()
			column, rows := slice.Segment.GetColumn(1), segmenttest.ListRows(batches)
			require.True(t, column.HasCheapHashes())
			for index, pattern := range patterns {
				predicate := &plan.Predicate{Operator: plan.Like + plan.Operator(random.IntN(2)), Column: key, Pattern: pattern}
				matcher, expected, reader := rowfilter.NewPatternMatcher(column, predicate), scantest.ConvertLikeToRegexp(pattern), column.NewTextReader()
				require.True(t, index >= 3 || wordCount > 700 || matcher.IsDecided(), "pattern %q", pattern)
				for code, text := range column.ScanTexts(0, column.DistinctCount) {
					if expected.Match(text) != matcher.IsNegated != matcher.MatchCode(&reader, uint32(code)) {
						t.Fatalf("pattern %q is wrong for text %q", pattern, text)
					}
				}
				require.False(t, matcher.MatchCode(&reader, column.GetNullCode()))
				if index < 2 || random.IntN(8) == 0 {
					matches := scantest.CompileReference(*predicate)
					c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{slice}, Filter: predicate, Parallelism: 2}}
					c.Rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
					require.Equal(t, len(c.Rows), rowfilter.Compile(t.Context(), slice, predicate).CountRows(t.Context()))
					checkTotals(t, c, key, plan.Column{})
					checkListedMatches(t, c, key)
				}
			}
		})
	}
}

// checkListedMatches runs the rounds of a direct sweep on a task that counts as large.
func checkListedMatches(t *testing.T, c scantest.Case, key plan.Column) {
	reference := newReferenceTotals(c, key, plan.Column{})
	totals, err := NewTotals(t.Context(), c.Input, key, plan.Column{})
	require.NoError(t, err)
	defer totals.Close()
	totals.maybeListMatches()
	require.Equal(t, totals.parts[0].patterns[0].IsDecided(), totals.parts[0].head.isComplete)
	totals.minLargeRowCount = 1
	require.LessOrEqual(t, reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(5, 1)), 5)
	reference.checkBounds(t, totals, scantest.AllHashes, 0)
	reference.checkKeys(t, totals, reference.drawRanges(c))
	reference.checkPage(t, totals, reference.drawPage(c))
}
