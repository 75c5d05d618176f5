package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

// describeText describes a query that has one undeclared parameter.
func describeText(t *testing.T, text string) ([]Column, Parameter) {
	t.Helper()
	columns, parameters, err := describeWithOneParameter(t, text)
	require.NoError(t, err)
	return columns, parameters[0]
}

func describeWithOneParameter(t *testing.T, text string) ([]Column, []Parameter, error) {
	t.Helper()
	statement, err := Parse(text)
	require.NoError(t, err)
	environment := newEnvironment()
	environment.Parameters = make([]Parameter, 1)
	return Describe(t.Context(), statement.(*Select), environment)
}

// PostgreSQL 15 infers numeric for $1 in each of these queries.
func TestReusedParameterHasTheTypeOfItsFirstAnalyzedUse(t *testing.T) {
	for _, text := range []string{
		"SELECT $1::numeric, count(*) FROM t WHERE size >= $1",
		"SELECT $1::int FROM (SELECT $1::numeric) s",
		"WITH w AS (SELECT $1::numeric) SELECT $1::int, (SELECT * FROM w)",
		"WITH unused AS (SELECT $1::numeric) SELECT $1::int",
		"WITH a AS (SELECT $1::numeric), b AS (SELECT $1::int) TABLE b UNION TABLE a",
		"WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < $1::numeric) SELECT $1::int, (SELECT max(n) FROM r)",
		"SELECT $1 UNION SELECT 1.5 UNION SELECT $1::int",
		"SELECT (SELECT $1::numeric FROM t WHERE size > $1 LIMIT 1)",
		"SELECT count(*) FROM t WHERE size > $1::numeric HAVING count(*) > $1",
		"SELECT count(*) FROM t GROUP BY size / $1 HAVING count(*) > $1::numeric",
		"SELECT count(*) FROM t GROUP BY size / $1 ORDER BY count(*) * $1::numeric",
		"SELECT DISTINCT ON (count(*) / $1) count(*) FROM t GROUP BY size / $1::numeric",
		"SELECT size FROM t ORDER BY 1 LIMIT $1 OFFSET $1::numeric",
		"SELECT sum(size * $1::numeric) FILTER (WHERE size > $1) FROM t",
		"SELECT max(size ORDER BY size * $1::numeric) FROM t WHERE size > $1",
		"SELECT percentile_disc($1::numeric / 2) WITHIN GROUP (ORDER BY size * $1) FROM t",
		"SELECT sum(size) OVER (ORDER BY size / $1) FROM t LIMIT $1::numeric",
		"SELECT rank() OVER (PARTITION BY size / $1 ORDER BY size * $1::numeric) FROM t LIMIT 1",
		"SELECT rank() OVER (ORDER BY size / $1) FROM t WINDOW w AS (ORDER BY size * $1::numeric) LIMIT 1",
		"SELECT count(*) FROM t WHERE size * $1 IN (SELECT $1::numeric)",
		"SELECT count(*) FROM t WHERE size * $1 > ALL (SELECT $1::numeric)",
		"SELECT count(*) FROM t WHERE size * $1::numeric = ANY (ARRAY(SELECT $1::int))",
		"SELECT count(*) FROM t WHERE (size * $1, 1) IN (SELECT $1::numeric, 1)",
		"SELECT count(*) FROM t WHERE (size, $1::numeric) > ($1, 1)",
		"SELECT count(*) FROM t WHERE size IN (length(url), $1, 2.5)",
		"SELECT count(*) FROM t HAVING 1 IN (count(*) * 1.5, $1)",
		"VALUES (1, $1::numeric), ($1::int, 2)",
	} {
		t.Run(text, func(t *testing.T) {
			columns, parameter := describeText(t, text)
			require.Equal(t, "numeric", parameter.Type.String())
			environment := newEnvironment()
			environment.Parameters = []Parameter{{Type: parameter.Type, Text: "1.5"}}
			bound, err := bindText(text, environment)
			require.NoError(t, err)
			require.Equal(t, columns, bound.Columns)
		})
	}
}

func TestSelectedParameterHasTheTypeOfItsOtherUse(t *testing.T) {
	columns, parameter := describeText(t, "SELECT $1, count(*) FROM t WHERE ts >= $1")
	require.Equal(t, "timestamptz", parameter.Type.String())
	require.Equal(t, parameter.getValueType(), columns[0].Type)
}

func TestRangeOffsetParameterHasTheTypeOfAnIntegerKey(t *testing.T) {
	_, parameter := describeText(t, "SELECT sum(n) OVER (ORDER BY n RANGE $1 PRECEDING) FROM generate_series(1, 3) n")
	require.Equal(t, "int4", parameter.Type.String())
}

func TestGroupKeyCanRepeatNullIfWithParameter(t *testing.T) {
	for _, key := range []string{"nullif(url::varchar, $1)", "nullif($1, url::varchar)"} {
		_, parameter := describeText(t, "SELECT "+key+", count(*) FROM t GROUP BY "+key)
		require.Equal(t, Text, parameter.Type)
	}
}

func TestInferenceAnalyzesNestedSubqueriesOnce(t *testing.T) {
	const depth = 25
	_, parameter := describeText(t, strings.Repeat("SELECT true IN (", depth)+"SELECT $1 > 1.5"+strings.Repeat(")", depth))
	require.Equal(t, "numeric", parameter.Type.String())
}

func TestInferenceAcceptsEveryDescribedQuery(t *testing.T) {
	for _, script := range listScripts(t) {
		for _, text := range listStatements(script) {
			statement, _ := Parse(text)
			query, isQuery := statement.(*Select)
			if !isQuery {
				continue
			}
			if _, _, err := Describe(t.Context(), query, newEnvironment()); err == nil {
				require.NoError(t, newPlaceholderBinder(t.Context(), newEnvironment(), []value.Type{}).inferParameterTypes(query), text)
			}
		}
	}
}

// PostgreSQL 15 infers numeric for $1 from each of these WITH queries.
func TestUnreferencedWithQueryImpliesTypesDespiteUnsupportedItemsAndJoins(t *testing.T) {
	for _, definition := range []string{
		"SELECT json_agg(ts) FROM t WHERE size * 1.5 = $1",
		"SELECT json_agg(ts), $1::numeric FROM t GROUP BY 2",
		"SELECT json_agg(ts)::text AS url FROM t HAVING avg(size) > $1 ORDER BY url, 1",
		"SELECT json_agg(a.ts) FROM t a JOIN t b ON a.size * 1.5 = $1",
	} {
		t.Run(definition, func(t *testing.T) {
			_, parameter := describeText(t, "WITH w AS ("+definition+") SELECT count(*) FROM t WHERE size = $1")
			require.Equal(t, "numeric", parameter.Type.String())
			_, _, err := describeWithOneParameter(t, "WITH w AS ("+definition+") SELECT count(*) FROM w")
			require.Error(t, err)
		})
	}
}
