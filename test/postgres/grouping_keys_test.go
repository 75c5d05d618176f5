package postgres

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// groupingSource has the columns that equivalentKeys read.
const groupingSource = "(VALUES (true, false, 1, 'a'), (false, true, 2, 'B'), (true, true, 3, NULL), (NULL, false, NULL, ' a'), (false, NULL, 1, 'ab')) v (c, d, s, x)"

// postgresDefect is in an internal error of PostgreSQL 18 on some windows over grouping sets.
const postgresDefect = "wrong phnullingrels"

// equivalentKeys has families of expressions that are equal, negations or parts of each other. The first has the columns that the others read.
var equivalentKeys = [][]string{
	{"c", "c", "c = true", "c <> false", "true = c", "c AND true", "c OR false", "NOT c", "NOT NOT c", "c = false", "c::boolean", "coalesce(c)", "coalesce(NULL, c)",
		"CASE WHEN true THEN c END", "c IN (true)", "c NOT IN (false)", "c = (1 = 1)", "c AND c", "c = ANY (ARRAY[true])", "c = 't'", "c OR true", "c AND NULL"},
	{"c", "c IS TRUE", "c IS NOT TRUE", "NOT (c IS TRUE)", "NOT (c IS NOT TRUE)", "c IS NOT DISTINCT FROM true", "c IS DISTINCT FROM true", "NOT (c IS DISTINCT FROM true)",
		"c IS UNKNOWN", "c IS NULL", "c IS NOT UNKNOWN", "c IS NOT NULL", "(c = true) IS TRUE", "(NOT c) IS FALSE"},
	{"c, d", "c AND d", "d AND c", "NOT (c AND d)", "NOT c OR NOT d", "c AND true AND d", "c = true AND d", "(c AND d) AND c", "c AND d AND c", "c AND (d AND c)",
		"c OR d", "c OR d OR NULL", "c AND d OR c AND c", "d OR c", "c AND d OR c", "NOT c", "c", "d", "c = d", "NOT (c <> d)", "(c, d) = (true, true)", "(c, d) IS NULL", "c IS NULL AND d IS NULL", "c IS NULL"},
	{"s", "s IS NULL", "s ISNULL", "s IS NOT NULL", "s NOTNULL", "NOT (s IS NULL)", "NOT (s IS NOT NULL)", "(s IS NULL) = false", "s IS DISTINCT FROM NULL", "s IS NOT DISTINCT FROM NULL"},
	{"s", "s = 1", "s <> 1", "s != 1", "NOT (s = 1)", "s IN (1)", "s NOT IN (1)", "NOT (s IN (1))", "s = 0 + 1", "s = '1'", "1 = s", "s = 1::bigint", "s = ANY (ARRAY[1])", "s = 1.0"},
	{"s", "s IN (1, 2)", "s NOT IN (1, 2)", "NOT (s IN (1, 2))", "s = ANY (ARRAY[1, 2])", "s = ANY ('{1,2}')", "s <> ALL (ARRAY[1, 2])", "s IN (2, 1)", "s = 1 OR s = 2", "s = 1", "s IN (1, s + 1)", "s IN (1, s + 1, 2)"},
	{"s", "s BETWEEN 1 AND 2", "s >= 1 AND s <= 2", "s NOT BETWEEN 1 AND 2", "NOT (s BETWEEN 1 AND 2)", "s < 1 OR s > 2", "s <= 2", "s > 2", "NOT (s > 2)", "s BETWEEN SYMMETRIC 1 AND 2", "s > ANY (ARRAY[2, 3])"},
	{"s", "round(s / 2.0) = 1", "round(s / 2.0, 0) = 1", "round(s / 2.0) <> 1", "trunc(s / 2.0) = 1", "trunc(s / 2.0, 0) = 1", "log(s * 1.0) > 0", "log10(s * 1.0) > 0", "log(10, s * 1.0) > 0"},
	{"s", "s + date '2026-01-01' > '2026-01-02'", "date '2026-01-01' + s > '2026-01-02'", "to_timestamp(s) + interval '1 s' IS NULL", "interval '1 s' + to_timestamp(s) IS NULL",
		"s || 'a' = '1a'", "s::text || 'a' = '1a'", "lpad(s::text, 2) = ' 1'", "lpad(s::text, 2, ' ') = ' 1'", "mod(s, 2) = 1", "s % 2 = 1", "nullif(s, 1) = 2", "+s = 1", "s = 1"},
	{"x", "x LIKE 'a%'", "x ~~ 'a%'", "x NOT LIKE 'a%'", "NOT (x LIKE 'a%')", "x !~~ 'a%'", "x LIKE 'a%' ESCAPE '!'", "x ~ 'a'", "x !~ 'a'", "NOT (x ~ 'a')", "x::varchar LIKE 'a%'", "NOT (x::varchar ~ 'a')"},
	{"x", "x", "trim(x)", "btrim(x)", "substring(x FROM 2)", "substring(x, 2)", "substr(x, 2)", "CASE x WHEN 'a' THEN 'b' END", "CASE WHEN x = 'a' THEN 'b' END", "coalesce(x)",
		"x::varchar", "CASE WHEN NOT (x <> 'a') THEN 'b' END", "CASE WHEN x = 'a' THEN 'b' ELSE NULL END", "CASE WHEN false THEN 'b' ELSE x END"},
}

var (
	booleanKeyUses = []string{"%s", "%s", "%s", "NOT (%s)", "(%s) AND true", "(%s) IS NULL", "coalesce(%s, false)", "CASE WHEN %s THEN true ELSE false END", "(%s) = true", "(%s) OR count(*) > 2"}
	textKeyUses    = []string{"%s", "%s", "upper(%s)", "coalesce(%s, 'all')"}
	// groupingLayouts have three keys, and the columns that they read.
	groupingLayouts = []string{"ROLLUP (%s, %s, %s, (%s))", "CUBE (%s, %s, %s, (%s))", "%[4]s, ROLLUP (%[1]s, %[2]s)", "%[4]s, ROLLUP (%[1]s)", "ROLLUP (%[1]s, (%[4]s))",
		"GROUPING SETS ((%s, %s, %s, %s), (%[2]s))", "ROLLUP (%s, (%s, %s, %s))", "ROLLUP ((%[1]s, %[2]s, %[4]s))"}
)

// drawEquivalentKeys returns a query whose keys of grouping sets, and whose uses of them, are of one family of equivalentKeys.
func (g *generator) drawEquivalentKeys() string {
	familyIndex := g.IntN(len(equivalentKeys))
	columns, family := equivalentKeys[familyIndex][0], equivalentKeys[familyIndex][1:]
	uses, condition := booleanKeyUses, "%s"
	if familyIndex == len(equivalentKeys)-1 {
		uses, condition = textKeyUses, "%s IS NULL"
	}
	keys := []string{g.pick(family...), g.pick(family...), g.pick(family...)}
	drawUse := func() string {
		return fmt.Sprintf(g.pick(uses...), g.pick(keys[0], keys[0], keys[1], g.pick(family...)))
	}
	items := g.choose(drawUse, drawUse, format("%s, %s", drawUse, drawUse), format("grouping(%s)", g.oneOf(keys[:2]...)), g.oneOf(keys[1]+", "+keys[0]),
		format("count(*) OVER (PARTITION BY %s)", drawUse), format("count(%s) OVER ()", drawUse))
	having := ""
	if g.IntN(5) == 0 {
		items, having = g.pick("1", items), " HAVING "+fmt.Sprintf(condition, drawUse())
	}
	sets := fmt.Sprintf(g.pick(groupingLayouts...), keys[0], keys[1], keys[2], columns)
	return fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY %s%s", items, groupingSource, sets, having)
}

// drawNestedLogic returns a query with a tree of NOT, AND and OR over conditions, some of which are keys of grouping sets.
func (g *generator) drawNestedLogic() string {
	drawCondition := g.oneOf("s IS NULL", "s IS NULL", "s IS NOT NULL", "s < 2", "s >= 2", "c", "c IS NULL", "c = true", "c IS TRUE",
		"c AND s IS NULL", "s IS NULL OR s < 2", "coalesce(s, 0) = 1")
	keys := []string{drawCondition(), drawCondition(), drawCondition()}
	drawTree := func() string { return g.pick(keys[0], keys[1], drawCondition()) }
	for range 1 + g.IntN(3) {
		drawOperand := drawTree
		drawTree = func() string {
			return g.choose(format("NOT (%s)", drawOperand), format("(%s) AND (%s)", drawOperand, drawOperand), format("(%s) OR (%s)", drawOperand, drawOperand),
				format("(%s) %s", drawOperand, g.oneOf("IS NULL", "IS NOT NULL", "= false", "= c")))
		}
	}
	sets := fmt.Sprintf(g.pick(g.pick(groupingLayouts...), "ROLLUP ((%[1]s, %[2]s, %[4]s))"), keys[0], keys[1], keys[2], "c, s")
	return fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY %s HAVING %s", drawTree(), groupingSource, sets, g.pick("true", "true", "true", drawTree()))
}

func TestEquivalentKeysOfGroupingSetsMatchPostgresOrAreRefused(t *testing.T) {
	assertMatchOrRefusal(t, (*generator).drawEquivalentKeys)
}

func TestNestedLogicOverKeysOfGroupingSetsMatchesPostgresOrIsRefused(t *testing.T) {
	assertMatchOrRefusal(t, (*generator).drawNestedLogic)
}

// drawCollatedKeys returns a query whose keys of grouping sets differ in COLLATE, which may repeat the collation of their column.
func (g *generator) drawCollatedKeys() string {
	drawKey := g.oneOf("x", `x COLLATE "C"`, `x COLLATE "POSIX"`, `lower(x COLLATE "C")`, "lower(x)", `lower(x) COLLATE "C"`)
	keys := []string{drawKey(), drawKey(), drawKey()}
	drawUse := func() string {
		return fmt.Sprintf(g.pick("%s", "%s", "upper(%s)", "coalesce(%s, 'all')", "%s = 'a'"), g.pick(keys[0], keys[0], keys[1], drawKey()))
	}
	items := g.choose(drawUse, drawUse, format("%s, %s", drawUse, drawUse), format("grouping(%s)", g.oneOf(keys[:2]...)), g.oneOf(keys[1]+", "+keys[0]),
		format("count(*) OVER (PARTITION BY %s)", drawUse))
	source := g.pick(groupingSource, groupingSource, `(SELECT x COLLATE "C" AS x FROM `+groupingSource+") q")
	sets := fmt.Sprintf(g.pick(groupingLayouts...), keys[0], keys[1], keys[2], "x")
	return fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY %s%s", items, source, sets, g.pick("", "", " HAVING ("+drawUse()+") IS NULL"))
}

func TestCollatedKeysOfGroupingSetsMatchPostgresOrAreRefused(t *testing.T) {
	assertMatchOrRefusal(t, (*generator).drawCollatedKeys)
}

func assertMatchOrRefusal(t *testing.T, drawQuery func(*generator) string) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	statementCount, answerCount := 10*getQueryCount(), 0
	for range statementCount {
		text := drawQuery(g)
		expected, err := runAsText(t, postgres, text)
		if err != nil {
			require.Regexp(t, "arguments to GROUPING|"+postgresDefect, err.Error(), text)
			continue
		}
		actual, err := reference.runAsText(t.Context(), "UTC", text)
		isRefused := errcode.Get(err) == errcode.Unsupported || err != nil && strings.Contains(err.Error(), "each of them a key of GROUP BY")
		if !isRefused && assert.NoError(t, err, text) {
			assert.ElementsMatch(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
			answerCount++
		}
	}
	t.Logf("%d of %d statements were answered", answerCount, statementCount)
	require.Greater(t, answerCount, statementCount/3)
}

// drawOrdinaryKeys returns a query that spells each key of grouping sets alike everywhere.
func (g *generator) drawOrdinaryKeys() string {
	drawKey := g.oneOf("s", "x", "c", "s / 2", "s * 1.5", "round(s / 2.0)", "s >= 2", "s IN (1, 3)", "x IS NOT NULL", "d IS TRUE", "x NOT LIKE 'a%'", "lower(x)", "trim(x)",
		"coalesce(x, 'none')", "substring(x FROM 1 FOR 1)", "CASE WHEN s BETWEEN 0 AND 1 THEN 'low' ELSE 'high' END", "CASE s WHEN 1 THEN 'one' END",
		"CASE WHEN c = true AND NOT d THEN 1 ELSE 0 END", "extract(day FROM to_timestamp(s * 50000) AT TIME ZONE 'UTC')")
	keys := []string{drawKey(), drawKey(), drawKey()}
	key := g.oneOf(keys...)
	item := func() string {
		return g.choose(key, key, format("coalesce((%s)::text, 'all')", key), format("grouping(%s)", key), format("count(%s) OVER ()", key),
			format("CASE WHEN grouping(%s) = 1 THEN 'all' ELSE (%s)::text END", key, key), format("sum(count(*)) OVER (PARTITION BY %s)", key))
	}
	sets := fmt.Sprintf(g.pick("ROLLUP (%s, %s, %s)", "CUBE (%s, %s, %s)", "%s, ROLLUP (%s, %s)", "GROUPING SETS ((%s, %s), (%s), ())"), keys[0], keys[1], keys[2])
	condition := g.choose(g.oneOf("true", "count(*) > 1"), format("grouping(%s) = 0 OR count(*) > 1", key), format("(%s) IS NOT NULL AND count(*) > 0", key))
	return fmt.Sprintf("SELECT %s, %s, count(*) FROM %s GROUP BY %s HAVING %s", item(), item(), groupingSource, sets, condition)
}

func TestOrdinaryKeysOfGroupingSetsMatchPostgres(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres18(t)), newReferenceTable(t)
	statementCount, skippedCount := 5*getQueryCount(), 0
	for range statementCount {
		text := g.drawOrdinaryKeys()
		actual, actualErr := reference.runAsText(t.Context(), "UTC", text)
		require.NoError(t, actualErr, text)
		expected, err := runAsText(t, postgres, text)
		if err != nil {
			require.ErrorContains(t, err, postgresDefect, text)
			skippedCount++
			continue
		}
		assert.ElementsMatch(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
	}
	t.Logf("PostgreSQL failed on %d of %d statements", skippedCount, statementCount)
	require.Less(t, skippedCount, statementCount/100)
}

// drawLogicOverKeysOfDifferentSets returns a query in which a condition on columns that are keys may hide which key another one reads.
func (g *generator) drawLogicOverKeysOfDifferentSets() string {
	drawCondition := g.oneOf("s IS NULL", "s IS NOT NULL", "s > 2", "s <= 2", "s = 1", "s <> 1", "c", "c IS NULL", "c = d", "c AND s > 2", "d OR s IS NULL", "x < 'b'", "x IS NULL")
	keys := []string{g.pick("s > 2", "s <= 2", "s = 1", "s <> 1"), g.pick("s >= 2", "s < 2", drawCondition())}
	drawUse := func() string {
		return fmt.Sprintf(g.pick("NOT (%s)", "NOT (%s)", "(%s) = false", "(%s)"), g.pick(keys...))
	}
	drawJunction := func() string {
		return g.pick("s IS NULL AND ", "s IS NOT NULL OR ", "s IS NULL AND ", "s IS NOT NULL OR ", "("+drawCondition()+g.pick(") AND ", ") OR ")) + drawUse()
	}
	item := g.choose(drawJunction, drawJunction, format("(%s) IS NULL", drawJunction), format("NOT (%s) OR %s", drawJunction, drawUse), format("(%s) AND (%s)", drawJunction, drawJunction))
	sets := g.pick("s, c, d, x, ROLLUP (%s, %s)", "s, c, d, x, CUBE (%s, %s)", "ROLLUP ((s, c, d, x), %s, %s)", "ROLLUP (%s, s, (c, d, x), %s)", "c, d, x, CUBE (s, %s, %s)")
	return fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY %s", item, groupingSource, fmt.Sprintf(sets, keys[0], keys[1]))
}

func TestLogicOverKeysOfDifferentSetsMatchesPostgresOrIsRefused(t *testing.T) {
	shorttest.Skip(t)
	assertMatchOrRefusal(t, (*generator).drawLogicOverKeysOfDifferentSets)
}
