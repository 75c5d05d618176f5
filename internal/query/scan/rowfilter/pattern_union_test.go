package rowfilter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// drawPatternList returns a junction whose operands are mostly patterns that MergePatterns can merge, on any text columns.
func drawPatternList(random *rand.Rand, rows []segmenttest.Row, depth int) plan.Predicate {
	list, operator := plan.Predicate{Operator: plan.And}, plan.NotLike
	if random.IntN(2) == 0 {
		list.Operator, operator = plan.Or, plan.Like
	}
	for operandCount := 2 + random.IntN(1<<random.IntN(7)); len(list.Children) < operandCount; {
		column := scantest.DrawColumn(random)
		if column.Type != value.Text {
			continue
		}
		format := []string{"%%%d%%7%%", "/%d/%%", "%%%df", "c%d", "%%dir%d/%%", `(?i)DIR%d\d`}[random.IntN(6)]
		pattern := fmt.Sprintf(format, random.IntN(4*operandCount))
		list.Children = append(list.Children, plan.Predicate{Operator: operator, Column: column, Pattern: pattern, IsRegexp: format[0] == '('})
	}
	switch choice := random.IntN(4); {
	case choice == 0:
		list.Children = append(list.Children, scantest.DrawPredicate(random, rows, 1))
	case choice == 1 && depth > 0:
		list.Children = append(list.Children, drawPatternList(random, rows, depth-1))
	}
	return list
}

func TestMergedPatternsMatchTheSameRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	segmentSlices, rows := segmenttest.BuildSlices(t, random, segmenttest.GenerateBatches(random, 3000))
	partialCount := 0
	for range 40 {
		predicate := drawPatternList(random, rows, 1)
		isMatch := scantest.CompileReference(predicate)
		expectedCount := len(slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !isMatch(row) }))
		rowCount := 0
		for _, slice := range segmentSlices {
			rowCount += Compile(t.Context(), slice, MergePatterns(&predicate)).CountRows(t.Context())
		}
		require.Equal(t, expectedCount, rowCount, "predicate %+v", predicate)
		if 0 < rowCount && rowCount < len(rows) {
			partialCount++
		}
	}
	require.Greater(t, partialCount, 20)
}

func (e *slimExtent) checkUnions(t *testing.T) {
	e.reopenDictionary(t, 1<<30)
	access := pagecache.NewAccess() // The unions belong to one query, so each needs its own matcher of the dictionary.
	for index, patterns := range [][2]string{{"%.mp4", "%.ts"}, {"%.mp4", "/01/%"}, {"%/video/%", `(?i)\.JPG`}} {
		operator := []plan.Operator{plan.Like, plan.Like, plan.NotLike}[index]
		first := plan.Predicate{Operator: operator, Pattern: patterns[0]}
		second := plan.Predicate{Operator: operator, Pattern: patterns[1], IsRegexp: patterns[1][0] == '('}
		firstPattern, secondPattern := scantest.CompileNaivePattern(first), scantest.CompileNaivePattern(second)
		union := newUnion([]plan.Predicate{first, second})
		e.naivePattern, e.naiveMatches = union.Pattern, map[string]bool{}
		for _, text := range e.texts {
			e.naiveMatches[text] = firstPattern.MatchString(text) || secondPattern.MatchString(text)
		}
		e.checkSegments(t, access, &union, len(e.segments))
		matches, err := e.matchDictionary(t, access, &union)
		require.NoError(t, err)
		require.True(t, slices.Equal(e.listNaiveMatches(e.texts, &union), matches), "patterns %q", patterns)
	}
}
