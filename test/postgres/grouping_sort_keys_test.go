package postgres

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// drawSortOnEqualKeys returns a query whose keys of grouping sets may have one value. The order of its column sort_key is determined.
func (g *generator) drawSortOnEqualKeys() string {
	const source = "(SELECT x AS a, x AS b, x::text AS t, y, s AS m, s AS n, c, c AS d FROM " +
		"(VALUES ('b'::varchar(8), 'q', 1, true), ('a', 'r', 2, false), ('a', 'p', 3, true), ('c', 'p', 1, NULL)) v (x, y, s, c)) q"
	families := [][]string{
		{"a", "a", "b", "b", "t", "y", "a::text", "b::text", "a::varchar", "a::varchar(8)", "a::varchar(9)", `a COLLATE "C"`, "upper(a)", "upper(b)"},
		{"m", "m", "n", "n", "m::integer", "m::bigint", "n::bigint", "m::oid", "m + 1", "n + 1", "y"},
		{"c", "d", "c = true", "NOT c", "NOT d", "c AND true", "y"},
	}
	family := families[g.IntN(len(families))]
	first, second := g.pick(family...), g.pick(family...)
	layout := g.pick("GROUPING SETS (%s, %s)", "GROUPING SETS (%[2]s, %[1]s)", "ROLLUP (%s, %s)", "ROLLUP (%[2]s, %[1]s)", "CUBE (%s, %s)", "ROLLUP ((%s, %s))", "%s, ROLLUP (%s)")
	sets, direction := fmt.Sprintf(layout, first, second), g.pick("", "", " DESC", " NULLS FIRST")
	return g.pick(
		fmt.Sprintf("SELECT %s AS sort_key, %s FROM %s GROUP BY %s ORDER BY 1%s", first, second, source, sets, direction),
		fmt.Sprintf("SELECT %s AS sort_key FROM %s GROUP BY %s ORDER BY 1%s", first, source, sets, direction),
		fmt.Sprintf("SELECT %s, %s AS sort_key FROM %s GROUP BY %s ORDER BY 2%s", first, second, source, sets, direction),
		fmt.Sprintf("SELECT %s, %s AS sort_key FROM %s GROUP BY %s ORDER BY 2%s", first, second, source, fmt.Sprintf(layout, "1", "2"), direction),
		fmt.Sprintf("SELECT count(*) AS sort_key FROM %s GROUP BY %s ORDER BY %s%s, %s, 1", source, sets, first, direction, second),
		fmt.Sprintf("SELECT DISTINCT %s AS sort_key, %s FROM %s GROUP BY %s ORDER BY 1", first, second, source, sets))
}

// listSortKeyCells returns the column sort_key of a result of runAsText that has no space in a name or a cell.
func listSortKeyCells(lines []string) (cells []string) {
	index := slices.IndexFunc(strings.Fields(lines[0]), func(field string) bool { return strings.HasPrefix(field, "sort_key:") })
	for _, line := range lines[1:] {
		cells = append(cells, strings.Fields(line)[index])
	}
	return cells
}

// drawSortOnConstantColumns returns a query that groups and sorts by the columns a and b of source, which have one constant value.
func (g *generator) drawSortOnConstantColumns(source string) string {
	source = strings.ReplaceAll(source, "CONSTANT", g.pick("'x'::text", "'x'", "0", "NULL::text", "1 + 1", "(SELECT 5)"))
	return fmt.Sprintf("SELECT a, b, c FROM (%s) q GROUP BY %s ORDER BY %s", source,
		g.pick("ROLLUP (a, b, c)", "ROLLUP (b, a), c", "CUBE (a, b, c)", "GROUPING SETS (a, b, c)"),
		g.pick("a, b, c", "b, a, c", "b NULLS FIRST, c DESC, a", "c, b DESC, a", "a DESC, b NULLS FIRST, c"))
}

func TestSortOnEqualConstantColumnsOfGroupingSetsMatchesPostgres(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	const rows = " FROM (VALUES (1), (2)) v (c)"
	for source, canBeRefused := range map[string]bool{
		"SELECT CONSTANT a, CONSTANT b, c" + rows:                                           false,
		"SELECT CONSTANT a, CONSTANT b, c" + rows + " LIMIT 5":                              false,
		"SELECT * FROM (SELECT CONSTANT a, CONSTANT b, c" + rows + ") i":                    false,
		"SELECT a, a b, c FROM (SELECT CONSTANT a, c" + rows + " LIMIT 5) i":                true,
		"SELECT a, a::text::varchar b, c FROM (SELECT CONSTANT a, c" + rows + " LIMIT 5) i": true,
		"SELECT a, a b, c FROM (SELECT CONSTANT a, c" + rows + ") i":                        true,
	} {
		for range getQueryCount() / 2 {
			text := g.drawSortOnConstantColumns(source)
			expected, err := runAsText(t, postgres, text)
			require.NoError(t, err, text)
			actual, err := reference.runAsText(t.Context(), "UTC", text)
			if (!canBeRefused || errcode.Get(err) != errcode.Unsupported) && assert.NoError(t, err, text) {
				assert.Equal(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
			}
		}
	}
}

func TestSortOnEqualKeysOfGroupingSetsMatchesPostgresOrIsRefused(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	statementCount, answerCount := 10*getQueryCount(), 0
	for range statementCount {
		text := g.drawSortOnEqualKeys()
		expected, err := runAsText(t, postgres, text)
		require.NoError(t, err, text)
		actual, err := reference.runAsText(t.Context(), "UTC", text)
		if errcode.Get(err) != errcode.Unsupported && assert.NoError(t, err, text) {
			assert.ElementsMatch(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
			assert.Equal(t, listSortKeyCells(expected), listSortKeyCells(actual), "seed %d: %s", *seed, text)
			answerCount++
		}
	}
	t.Logf("%d of %d statements were answered", answerCount, statementCount)
	require.Greater(t, answerCount, statementCount/3)
}
