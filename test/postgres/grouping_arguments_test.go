package postgres

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// equalArguments has further families like those of equivalentKeys, of which PostgreSQL's parser makes some members one expression.
var equalArguments = [][]string{
	{"s", "s", "v.s", "(s)", "s::int", "int4(s)", "+s", "s + 0", "s - -1", "s - (-(1))", "s - '-1'", "s - -01", "s + 1.0", "s + 1.00", "s + 1e0", "s + '1'::int", "s + int4('1')", "s + 1"},
	{"x", "x", "text(x)", "x::text", `x COLLATE "C"`, `x COLLATE "default"`, `(x COLLATE "C")::text`, `x::text COLLATE "C"`, `(x COLLATE "POSIX" COLLATE "C")::text`,
		`x || 'a'`, `x || 'a' COLLATE "C"`, `x OPERATOR(pg_catalog.||) 'a'`, "pg_catalog.lower(x)", `"lower"(x)`, "trim(both FROM x)", "btrim(x)", "substring(x FOR 2)", `"substring"(x, 1, 2)`},
	{"s", `(s::text COLLATE "C")::int`, "s::text::int", `s = '1' COLLATE "C"`, "s = 1", "s IN (1, 2)", "s = ANY (ARRAY[1, 2])", "s = ANY (ARRAY[1, 2]::int[])",
		"make_interval(days => s)", "make_interval(0, 0, 0, s)", "to_timestamp(s) AT TIME ZONE 'UTC'", "timezone('UTC', to_timestamp(s))"},
	{"x", "x SIMILAR TO 'a%'", "x NOT SIMILAR TO 'a%'", "x ILIKE 'a%'", "x ~~* 'a%'", "x NOT ILIKE 'a%'", "x !~~* 'a%'", "x LIKE 'a%' ESCAPE '!'", "x ~~ like_escape('a%', '!')",
		"x LIKE ANY (ARRAY['a%'])", "x ~~ ANY (ARRAY['a%'])", "x ~ 'a'", "x !~ 'a'"},
}

// drawGroupingArgument returns a query with a call of GROUPING whose argument is of the same family as the key.
func (g *generator) drawGroupingArgument() string {
	families := slices.Concat(equivalentKeys, equalArguments, equalArguments)
	drawMember := g.oneOf(families[g.IntN(len(families))][1:]...)
	layout := g.pick("SELECT grouping(%s) FROM %s GROUP BY %s", "SELECT CASE WHEN false THEN grouping(%s) END FROM %s GROUP BY ROLLUP (%s)",
		"SELECT 1 FROM %[2]s GROUP BY %[3]s WINDOW w AS (ORDER BY grouping(%[1]s))", "SELECT %[3]s AS k, grouping(%[1]s) FROM %[2]s GROUP BY k")
	return fmt.Sprintf(layout, drawMember(), groupingSource, drawMember())
}

func TestArgumentOfGroupingIsRejectedForItsSpellingOnlyIfPostgresRejectsIt(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	invalidCount, rejectionCount := 0, 0
	for range 10 * getQueryCount() {
		text := g.drawGroupingArgument()
		_, expectedErr := runAsText(t, postgres, text)
		_, err := reference.runAsText(t.Context(), "UTC", text)
		if expectedErr == nil {
			assert.False(t, err != nil && strings.Contains(err.Error(), "not written like a key"), "seed %d: %s", *seed, text)
		} else if invalidCount++; err != nil {
			rejectionCount++
		}
	}
	t.Logf("%d of %d invalid statements were rejected", rejectionCount, invalidCount)
	require.Greater(t, rejectionCount, invalidCount*2/3)
}

// drawConstantKeys returns a query with constant keys of grouping sets, which may be equal or be select items, and calls of GROUPING on them.
func (g *generator) drawConstantKeys() string {
	drawConstant := g.oneOf("5", "5::int", "2 + 3", "5.0", "5::bigint", "7", "abs(-7)", "'a'", "'a'::text", "lower('A')", "NULL::int", "1 = 1", "(SELECT 5)", "date '2026-01-01'")
	items := []string{drawConstant(), drawConstant()}
	unselected := g.pick("2 + 3", "5::int", "'a'::text", "3 + 3")
	drawKey := g.oneOf("1", "1", "2", "s", unselected, strings.Replace("("+items[0]+")", "(7)", "1", 1))
	drawCall := format("grouping(%s)", g.oneOf(items[0], items[0], items[0], items[1], unselected, "s, "+items[0]))
	use := g.choose(drawCall, drawCall, format("%s + 5", drawCall), format("CASE WHEN %s = 1 THEN 7 ELSE 5 END", drawCall), format("sum(%s) OVER ()", drawCall),
		format("count(*) OVER (PARTITION BY %s)", drawCall))
	sets := fmt.Sprintf(g.pick("ROLLUP (%s, %s, %s)", "CUBE (%s, %s, %s)", "%s, ROLLUP (%s, %s)", "GROUPING SETS ((%s, %s), (%s), ())"), drawKey(), drawKey(), drawKey())
	ending := g.choose(g.oneOf(""), g.oneOf(""), format(" HAVING %s = 0", drawCall), format(" ORDER BY %s", drawCall))
	return fmt.Sprintf("SELECT %s, %s, %s, count(*) FROM %s%s GROUP BY %s%s", items[0], items[1], use, groupingSource, g.pick("", "", " WHERE s > 9"), sets, ending)
}

func TestGroupingOfConstantKeysMatchesPostgresOrIsRefused(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	earlierPostgres, validCount, answerCount := connect(t, startPostgres(t)), 0, 0
	for range 10 * getQueryCount() {
		text := g.drawConstantKeys()
		expected, expectedErr := runAsText(t, postgres, text)
		if strings.Contains(text, "WHERE s > 9") { // Only if there is no record, PostgreSQL 18 makes each literal NULL that equals a key.
			expected, expectedErr = runAsText(t, earlierPostgres, text)
		}
		if expectedErr == nil {
			validCount++
		}
		if actual, err := reference.runAsText(t.Context(), "UTC", text); err == nil && assert.NoError(t, expectedErr, text) {
			assert.ElementsMatch(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
			answerCount++
		}
	}
	t.Logf("%d of %d valid statements were answered", answerCount, validCount)
	require.Greater(t, answerCount, validCount/3)
}
