package postgres

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// drawUnreferencedQuery returns a statement with the parameters $1 and $2, and with unsupported functions in a WITH query that never runs.
func (g *generator) drawUnreferencedQuery() string {
	drawParameter := g.oneOf("$1", "$2")
	drawNumber := func() string {
		return g.choose(drawParameter, drawParameter, g.oneOf("s", "s * 1.5", "2", "pg_column_size(to_json(s))", "sinh(s)", "sinh(s)::int2", "sinh(s)::numeric(5, 2)",
			"(SELECT count(to_json(n)) FROM generate_series(1, 2) n)", "(SELECT sinh(s))::int8"),
			format("%s::%s", drawParameter, g.oneOf("int8", "float4")), format("sinh(%s)::int4", drawParameter))
	}
	drawTest := func() string {
		return g.choose(format("%s = %s", drawNumber, drawParameter), format("%s < %s", drawNumber, drawNumber), format("%s IN (%s, %s)", drawNumber, drawNumber, drawNumber),
			format("%s BETWEEN %s AND %s", drawNumber, drawNumber, drawNumber), format("(%s, %s) < (%s, %s)", drawNumber, drawNumber, drawNumber, drawNumber),
			format("CASE %s WHEN %s THEN c END", drawNumber, drawNumber), format("EXISTS (SELECT 1 WHERE sinh(%s) > 1)", drawNumber),
			g.oneOf("isfinite(to_json(x)::text::date)", "to_json(x) IS NULL", "c"))
	}
	condition := g.choose(drawTest, format("%s AND %s", drawTest, drawTest), format("NOT %s OR %s", drawTest, drawTest))
	ending := g.choose(g.oneOf("", "", "ORDER BY 1", "ORDER BY sinh(s)"), format("GROUP BY s, c, x, sinh(s) HAVING %s", drawTest), format("ORDER BY s + %s", drawNumber))
	return fmt.Sprintf("WITH w AS (SELECT %s FROM %s WHERE %s %s) SELECT $1 + 1::int2, $2 * 1.5",
		g.choose(g.oneOf("1", "1", "to_json(s)::text"), drawNumber), groupingSource, condition, ending)
}

func TestParametersOfAnUnreferencedWithQueryHaveTheTypesOfPostgresOrAreRefused(t *testing.T) {
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres(t)), newReferenceTable(t)
	statementCount, descriptionCount := 5*getQueryCount(), 0
	for range statementCount {
		text := g.drawUnreferencedQuery()
		expected, err := postgres.PgConn().Prepare(t.Context(), "", text, nil)
		if err != nil {
			continue
		}
		statement, err := sql.Parse(text)
		require.NoError(t, err, text)
		_, parameters, err := sql.Describe(t.Context(), statement.(*sql.Select), sql.Environment{Parameters: make([]sql.Parameter, 2)})
		if errcode.Get(err) == errcode.Unsupported || !assert.NoError(t, err, text) {
			continue
		}
		descriptionCount++
		for index, oid := range expected.ParamOIDs {
			expectedType, _ := reference.types.TypeForOID(oid)
			assert.Equal(t, expectedType.Name, parameters[index].Type.String(), "seed %d: $%d of %s", *seed, index+1, text)
		}
	}
	t.Logf("%d of %d statements were described", descriptionCount, statementCount)
	require.Greater(t, descriptionCount, statementCount/5)
}
