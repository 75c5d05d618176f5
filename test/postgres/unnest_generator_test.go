package postgres

import (
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// drawUnnestGrouping returns a query whose arrays the workers group before they are expanded.
func (g *generator) drawUnnestGrouping() string {
	array := g.oneOf("ARRAY[hops, 1, hops]", "string_to_array(object_id, '/')", "ARRAY[1, 2, 1]", "NULL::int[]", "ARRAY[customer]", "(ARRAY[port % 3, 7])[1:hops]")
	element := func() string {
		return g.choose(format("unnest(%s)", array), format("unnest(%s)", array), format("generate_subscripts(%s, 1)", array))
	}
	second := func() string {
		return g.choose(element, g.drawSmallKey, g.oneOf("date_trunc('month', ts)", "7", "ARRAY[customer]"))
	}
	direction, column := g.oneOf("", "DESC"), g.oneOf("port", "hops", "status", "customer", "latency", "ts", "1", "round(hops / 3.0, 1)")
	aggregate := format("%s %s", func() string {
		return g.choose(format("count(*)"), format("%s(%s)", g.oneOf("count", "min", "max"), column), format("count(DISTINCT %s)", column),
			format("sum(%s %s)", g.oneOf("", "DISTINCT"), g.oneOf("port", "hops / 4::float8", "hops * 0.5", "2::float8")),
			format("mode() WITHIN GROUP (ORDER BY %s %s)", column, direction), format("array_agg(DISTINCT %s)", g.oneOf("hops", "host", "1")),
			format("percentile_disc(%s) WITHIN GROUP (ORDER BY %s %s)", g.oneOf("0", "0.25", "0.5", "1"), column, direction),
			format("percentile_cont(0.75) WITHIN GROUP (ORDER BY port %s)", direction))
	}, g.oneOf("", "", "FILTER (WHERE is_cached)", "FILTER (WHERE false)"))
	return format("WITH lines (a, b, c) AS MATERIALIZED (%s) SELECT * FROM lines ORDER BY 1, 2, 3", func() string {
		return g.choose(
			format("SELECT %s, %s, %s FROM %s GROUP BY 1", element, aggregate, aggregate, g.drawSource),
			format("SELECT %s, %s, %s FROM %s GROUP BY 1, 2 %s", element, second, aggregate, g.drawSource, g.oneOf("", "HAVING count(*) > 3")),
			format("SELECT %s, %s, %s FROM %s GROUP BY %s", element, g.drawSmallKey, aggregate, g.drawSource, g.oneOf("ROLLUP (1, 2)", "CUBE (1, 2)")),
			format("SELECT * FROM (SELECT %s, hops, %s FROM %s GROUP BY 1, 2) q WHERE hops > 2", element, aggregate, g.drawSource),
			format("SELECT unnest(%[1]s), cardinality(%[1]s), %[2]s FROM %[3]s GROUP BY 1, object_id, hops, customer, port", array, aggregate, g.drawSource),
			format("SELECT DISTINCT %s, %s, %s FROM %s", element, second, second, g.drawSource),
			format("SELECT array_agg(DISTINCT hops), %s, %s FROM %s", aggregate, aggregate, g.drawSource))
	})()
}

func TestSameAnswersOnUnnestKeys(t *testing.T) {
	shorttest.Skip(t)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 7))}
	newComparison(t, g).compareFamilies(t, g, []queryFamily{{"groupings", g.drawUnnestGrouping, 0, mustSucceed}})
}
