package postgres

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// drawModifiedQuery returns a query whose column m is a varchar or a numeric, which may have a length or a precision.
func (g *generator) drawModifiedQuery() string {
	drawLeaf := g.oneOf("1.5::numeric(9, 2)", "2::numeric(9, 2)", "CAST(3 AS decimal(9, 2))", "4::numeric(9)", "5.5", "6", "NULL::numeric(9, 2)", "7::numeric(9, 2)::numeric", "8::float8")
	tableColumn := "n::numeric(9, 2)"
	if g.IntN(2) == 0 {
		drawLeaf, tableColumn = g.oneOf("'a'::varchar(5)", "'b'::varchar(5)", "CAST('c' AS character varying(5))", "'d'::varchar(2)", "'e'::varchar(5)::varchar", "'f'::text"), "code"
	}
	drawValue := func(drawOperand func() string) func() string {
		return func() string {
			return g.choose(drawOperand, drawOperand, drawOperand, format("%s(%s, %s)", g.oneOf("coalesce", "greatest", "least", "nullif"), drawOperand, drawOperand),
				format("CASE WHEN 1 = 1 THEN %s ELSE %s END", drawOperand, drawOperand), format("CASE 1 WHEN 2 THEN %s END", drawOperand))
		}
	}
	drawConstant := drawValue(func() string { return g.choose(drawLeaf, drawLeaf, drawLeaf, format("(SELECT %s)", drawLeaf)) })
	drawQuery := func() string {
		return g.choose(format("SELECT %s AS m", drawValue(drawConstant)), format("SELECT * FROM (VALUES (%s), (%s)) v (m)", drawConstant, drawConstant),
			format("SELECT %s AS m FROM items GROUP BY 1", drawValue(g.oneOf(tableColumn))))
	}
	for range g.IntN(3) {
		drawSource, drawItem := drawQuery, drawValue(g.oneOf("m"))
		drawQuery = func() string {
			return g.choose(format("SELECT %s AS m FROM (%s) q %s", drawItem, drawSource, g.oneOf("", "GROUP BY m", "GROUP BY ROLLUP (m)", "ORDER BY 1 LIMIT 1")),
				format("SELECT %s AS m FROM (%s) q", g.oneOf("DISTINCT m", "max(m)", "lag(m) OVER ()"), drawSource),
				format("(%s) %s (%s)", drawSource, g.oneOf("UNION", "UNION ALL", "INTERSECT", "EXCEPT"), drawSource),
				format("SELECT %s FROM (%s) a %s JOIN (%s) b USING (m)", g.oneOf("*", "m", "a.m", "b.m"), drawSource, g.oneOf("", "LEFT", "FULL"), drawSource),
				format("WITH RECURSIVE r AS ((%s) UNION SELECT m FROM r) SELECT * FROM r", drawSource))
		}
	}
	return drawQuery()
}

// drawModifiedArrayQuery returns a query that puts a column with or without modifiers in an array, or reads it in a subquery.
func (g *generator) drawModifiedArrayQuery() string {
	drawElement := g.oneOf("m", "m", "m", "NULL", "(SELECT m)", "(SELECT (SELECT q.m))", "(VALUES (m))", "coalesce(m, m)")
	drawPlainArray := func() string {
		return g.choose(format("ARRAY[m, %s]", drawElement), format("ARRAY(SELECT %s)", g.oneOf("m", "q.m")))
	}
	drawArray := func() string {
		return g.choose(drawPlainArray, drawPlainArray, format("(%s)[1:2]", drawPlainArray), format("(SELECT %s)", drawPlainArray), format("%s || m", drawPlainArray),
			format("%s(%s, %s)", g.oneOf("coalesce", "greatest", "nullif"), drawPlainArray, drawPlainArray))
	}
	drawSource := format("(SELECT %s) q", g.oneOf("1.5::numeric(9, 2) m", "'a'::varchar(5) m", "1.5 m", "2::numeric(4) m, 'a'::varchar(3) n"))
	drawQuery := format("SELECT %s AS a FROM %s", drawArray, drawSource)
	return g.choose(drawQuery, format("SELECT %s FROM (%s) r", g.oneOf("a[1]", "a[:1]", "unnest(a)", "a::text[]", "(SELECT a[1])"), drawQuery),
		format("SELECT %s FROM %s", drawElement, drawSource), format("SELECT (SELECT m FROM (SELECT m::text::varchar(7) m) i) FROM %s", drawSource),
		format("WITH r AS (%s) SELECT a FROM r UNION ALL SELECT %s FROM r", drawQuery, g.oneOf("a", "NULL", "a || a")))
}

func TestResultHasTheTypeModifiersOfPostgres(t *testing.T) {
	compareTypeModifiers(t, (*generator).drawModifiedQuery)
}

func TestArraysAndOuterColumnsHaveTheTypeModifiersOfPostgres(t *testing.T) {
	compareTypeModifiers(t, (*generator).drawModifiedArrayQuery)
}

func compareTypeModifiers(t *testing.T, drawQuery func(*generator) string) {
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	c := &comparison{postgres: connect(t, startPostgres(t)), shardstat: connect(t, startCluster(t).connectionString)}
	c.executeOnBoth(t, "CREATE TABLE items (ts timestamptz, code varchar(5), n bigint)")
	formatType := func(fields []pgconn.FieldDescription) string {
		return fmt.Sprint(fields[0].DataTypeOID, fields[0].TypeModifier)
	}
	statementCount, modifiedCount := 2*getQueryCount(), 0
	for range statementCount {
		text := drawQuery(g)
		expected, err := c.postgres.PgConn().Prepare(t.Context(), "", text, nil)
		require.NoError(t, err, text)
		described, err := c.shardstat.PgConn().Prepare(t.Context(), "", text, nil)
		require.NoError(t, err, text)
		assert.Equal(t, formatType(expected.Fields), formatType(described.Fields), "seed %d: %s", *seed, text)
		results, err := c.shardstat.PgConn().Exec(t.Context(), text).ReadAll()
		require.NoError(t, err, text)
		if len(results[0].FieldDescriptions) > 0 { // The client keeps them only if there is a row.
			assert.Equal(t, formatType(expected.Fields), formatType(results[0].FieldDescriptions), "seed %d: %s", *seed, text)
		}
		if expected.Fields[0].TypeModifier >= 0 {
			modifiedCount++
		}
	}
	require.Greater(t, modifiedCount, statementCount/5)
}

func TestFormatTypePrintsTheTypeModifiersOfPostgres(t *testing.T) {
	postgres, shardstat := connect(t, startPostgres(t)), connect(t, startCluster(t).connectionString)
	for _, item := range []string{
		"1.5", "1::numeric(9, 2)", "1::numeric(4)", "0::numeric(1000, 1000)", "1::numeric(2, -3)", "ARRAY[1::numeric(9, 2)]",
		"'a'::varchar(5)", "ARRAY['a'::varchar(5)]", "ARRAY['a'::varchar]", "ARRAY[now()]",
	} {
		described, err := postgres.PgConn().Prepare(t.Context(), "", "SELECT "+item, nil)
		require.NoError(t, err, item)
		text := fmt.Sprintf("SELECT format_type(%d, %d)", described.Fields[0].DataTypeOID, described.Fields[0].TypeModifier)
		var expected, actual string
		require.NoError(t, postgres.QueryRow(t.Context(), text).Scan(&expected), item)
		require.NoError(t, shardstat.QueryRow(t.Context(), text).Scan(&actual), item)
		assert.Equal(t, expected, actual, item)
	}
}
