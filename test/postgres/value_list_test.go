package postgres

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// valueListFamily has expressions that can be compared with each other, but whose equality depends on the type of the comparison.
type valueListFamily struct {
	// source is a query with the columns a, b and c, and the constant columns low and high.
	source    string
	constants []string
}

var valueListFamilies = []valueListFamily{
	{
		"SELECT *, 0.1 AS low, 16777217 AS high FROM (VALUES (0.1::real, 0.3, 16777217), (0.3, 0.1, 16777216), (16777216, 16777217, 1), (NULL, 1, NULL), (1, NULL, 2)) v (a, b, c)",
		[]string{"0.1", "0.1", "0.3", "16777217", "16777216", "0.1::real", "16777216::real", "0.3::float8", "'1'", "'16777217'", "NULL"},
	},
	{
		"SELECT *, date '2026-01-02' AS low, timestamptz '2026-01-01 00:00Z' AS high FROM (VALUES (date '2026-01-01', timestamp '2026-01-01 05:00', timestamptz '2026-01-02 05:00Z'), " +
			"('2026-01-02', '2026-01-01', '2026-01-01 00:00Z'), (NULL, '2026-01-02', NULL)) v (a, b, c)",
		[]string{"'2026-01-01 00:00Z'", "'2026-01-01 05:00Z'", "'2026-01-02 05:00'", "date '2026-01-02'", "timestamp '2026-01-01 05:00'", "timestamptz '2026-01-01 00:00Z'", "NULL"},
	},
}

// drawMixedValueList returns a query with an IN list of constants, columns, subqueries, aggregates or window functions.
func (g *generator) drawMixedValueList() string {
	family := valueListFamilies[g.IntN(len(valueListFamilies))]
	constant, column := g.oneOf(family.constants...), g.oneOf("a", "b", "c", "low", "high")
	typedConstant := func() string {
		for {
			if text := constant(); text != "NULL" && !strings.HasPrefix(text, "'") {
				return text
			}
		}
	}
	operand := func() string { return g.choose(typedConstant, column) }
	elements := []func() string{constant, constant, constant, column, format("(SELECT %s)", operand), format("(SELECT (SELECT %s))", operand),
		format("CASE WHEN true THEN %s ELSE %s END", typedConstant, column)}
	layout := g.pick("SELECT a, b, %s FROM (%s) q", "SELECT a, b FROM (%[2]s) q WHERE %[1]s", "SELECT a, b, (SELECT %s) FROM (%s) q",
		"SELECT a, b, %s FROM (%s) q GROUP BY a, b, c, low, high")
	if strings.Contains(layout, "GROUP BY") {
		elements = append(elements, format("min(%s)", operand), format("min(%s) FILTER (WHERE c IS NOT NULL)", typedConstant),
			format("min(%s ORDER BY a)", typedConstant), format("max(%s) OVER (PARTITION BY a)", operand))
	}
	list := make([]string, 1+g.IntN(5))
	for index := range list {
		list[index] = g.choose(elements...)
	}
	condition := fmt.Sprintf("%s %s (%s)", g.choose(column, g.oneOf("a"), typedConstant), g.pick("IN", "NOT IN"), strings.Join(list, ", "))
	return fmt.Sprintf(layout, condition, family.source)
}

func TestMixedValueListsMatchPostgres(t *testing.T) {
	const zone = "America/New_York"
	g, postgres, reference := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, connect(t, startPostgres(t)+" timezone="+zone), newReferenceTable(t)
	for range 10 * getQueryCount() {
		text := g.drawMixedValueList()
		expected, err := runAsText(t, postgres, text)
		require.NoError(t, err, text)
		if actual, err := reference.runAsText(t.Context(), zone, text); assert.NoError(t, err, text) {
			assert.ElementsMatch(t, expected[1:], actual[1:], "seed %d: %s", *seed, text)
		}
	}
}
