package postgres

// The methods in this file draw queries over expressions. Each orders its rows completely, or does so with the text in braces.

// drawKey excludes the types in which equal values can print differently, because PostgreSQL shows an arbitrary one of a group.
func (g *generator) drawKey() string {
	expression := g.choose(g.drawInteger, g.drawText, g.drawText, g.drawBoolean, format("%s::inet", g.drawInet), g.drawTimestamp, g.drawFloat,
		format("round(%s, 1)", g.drawNumeric), format("extract(%s FROM ts)", g.drawField), format("%s::date", g.drawTimestamp),
		format("floor(extract(epoch FROM ts) / %[1]s) * %[1]s", g.oneOf("600", "86400")), g.oneOf(columnNames...), g.oneOf(columnNames...),
		format("CASE WHEN %[1]s < 1 THEN 0 WHEN %[1]s IN (2, 3, %[2]s) THEN 1 WHEN NOT %[1]s BETWEEN 2.5 AND 300 THEN 2 END", g.oneOf("latency", "port", "status / 100"), g.oneOf("4", "NULL")))
	return "(" + expression + ")"
}

func (g *generator) drawSmallKey() string {
	return g.pick("customer", "status", "hops", "is_cached", "host", "lower(customer)", "status / 100", "extract(dow FROM ts)", "ts::date", "extension")
}

func (g *generator) drawFilteredSource() string {
	return g.choose(format("requests"), g.drawSource, format("requests WHERE %s", g.drawBoolean),
		format("requests WHERE %s AND (%s)", g.drawBoolean, g.drawCondition))
}

// drawExpressionAggregate sums only doubles that PostgreSQL adds exactly in any order.
func (g *generator) drawExpressionAggregate() string {
	summand := func() string {
		return g.choose(g.drawInteger, g.drawNumeric, g.oneOf("latency", "ratio", "latency * 8"))
	}
	direction := g.oneOf("", "", "DESC")
	aggregate := g.choose(format("count(*)"), format("count(%s)", g.drawScalar), format("count(DISTINCT %s)", g.drawScalar),
		format("%s(%s)", g.oneOf("sum", "avg"), summand), format("%s(%s)", g.oneOf("sum", "avg"), summand),
		format("%s(%s)", g.oneOf("min", "max"), func() string { return g.choose(g.drawInteger, g.drawFloat, g.drawText, g.drawTimestamp, g.drawInet) }),
		format("%s(%s)", g.oneOf("bool_and", "bool_or"), g.drawBoolean),
		format("mode() WITHIN GROUP (ORDER BY %s %s)", g.drawKey, direction),
		format("percentile_disc(%s) WITHIN GROUP (ORDER BY %s %s)", g.oneOf("0.5", "0.95", "ARRAY[0.25, 0.5, 1]", "ARRAY[0, NULL]"), g.drawKey, direction),
		format("percentile_cont(%s) WITHIN GROUP (ORDER BY %s %s)", g.oneOf("0.5", "0.9", "0.333", "ARRAY[0.1, 0.99]"), g.drawNumber, direction))
	if g.IntN(4) == 0 {
		return aggregate + " FILTER (WHERE " + g.choose(g.drawBoolean, g.drawCondition) + ")"
	}
	return aggregate
}

func (g *generator) drawTotal() string {
	return g.pick("count(*)", "count(*)", "sum(response_bytes)", "sum(port)", "sum(hops) * 8", "sum(status) FILTER (WHERE is_cached)")
}

// drawWindowCall returns a call on rows that have the columns a, b and n, and that a and b identify.
func (g *generator) drawWindowCall() string {
	partition := g.oneOf("", "PARTITION BY a")
	frame := g.oneOf("", "", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING", "ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING",
		"ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING")
	aggregate := g.oneOf("sum(n)", "avg(n)", "min(b)", "max(n)", "count(b)", "count(*)", "sum(n) FILTER (WHERE n > 2)", "sum(n / 3.0)")
	return g.choose(
		format("%s OVER (%s ORDER BY n %s)", g.oneOf("rank()", "dense_rank()", "percent_rank()", "cume_dist()"), partition, g.drawDirection),
		format("%s OVER (%s ORDER BY n %s, a, b)", g.oneOf("row_number()", "ntile(7)", "lag(n)", "lead(b, 2)", "lag(n, -1, 0)"), partition, g.drawDirection),
		format("%s OVER (%s ORDER BY a, b %s)", g.oneOf("first_value(n)", "last_value(b)", "nth_value(n, 2)"), partition, frame),
		format("%s OVER (%s ORDER BY a, b %s)", aggregate, partition, frame),
		format("%s OVER (%s ORDER BY n %s)", aggregate, partition, g.oneOf("", "GROUPS 1 PRECEDING", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")),
		format("%s OVER (%s)", aggregate, partition))
}

// drawPairs returns a query with the columns a, b and n.
func (g *generator) drawPairs() string {
	return format("SELECT %s AS a, %s AS b, %s AS n FROM %s GROUP BY 1, 2",
		g.drawSmallKey, g.oneOf("object_id", "port", "path", "date_trunc('hour', ts)"), g.drawTotal, g.drawFilteredSource)()
}

func (g *generator) drawRanking() string {
	nulls := g.oneOf("", "", "NULLS LAST")
	return g.choose(
		format("SELECT %s AS a, %s AS n, %s FROM %s GROUP BY 1 ORDER BY n DESC %s {, a} %s",
			g.drawKey, g.drawTotal, g.drawExpressionAggregate, g.drawFilteredSource, nulls, g.drawLimit),
		format("%s ORDER BY n DESC %s %s %s", g.drawPairs, nulls, g.oneOf("{, a, b}", ", a {, b}", ", b, a", ", a DESC, b", ", max(id), a, b"), g.drawLimit),
		format("SELECT %s, %[2]s FROM %[3]s GROUP BY 1 HAVING %[2]s %[4]s ORDER BY 2 DESC, 1 %[5]s", g.drawKey, g.drawTotal, g.drawFilteredSource,
			g.oneOf("> 20", ">= 2.5", "> 3 AND min(id) > 10", "BETWEEN 5 AND 500", "> -1"), g.oneOf("", "", "LIMIT 4")),
		format("SELECT * FROM (SELECT *, %s r FROM (%s) pairs) ranked WHERE r %s ORDER BY a, r, b",
			format("%s)", g.oneOf("row_number() OVER (PARTITION BY a ORDER BY n DESC {, b}", "row_number() OVER (PARTITION BY a ORDER BY n DESC NULLS LAST, b DESC",
				"rank() OVER (PARTITION BY a ORDER BY n DESC", "dense_rank() OVER (PARTITION BY a ORDER BY n DESC", "row_number() OVER (PARTITION BY b ORDER BY n DESC, a")),
			g.drawPairs, g.oneOf("<= 3", "= 1", "< 3 AND n > 1", "BETWEEN 2 AND 3", "<= 2 AND a IS NOT NULL")),
		format("SELECT DISTINCT ON (a) * FROM (%s) pairs ORDER BY a, n DESC, b", g.drawPairs),
		format("SELECT %s, %[2]s, round(100.0 * %[2]s / nullif(sum(%[2]s) OVER (), 0), 2), rank() OVER (ORDER BY %[2]s DESC) FROM %[3]s GROUP BY 1 ORDER BY 2 DESC, 1 %[4]s",
			g.drawKey, g.drawTotal, g.drawFilteredSource, g.drawLimit))
}

func (g *generator) drawAnalysis() string {
	outerAggregate := g.oneOf("count(*)", "sum(n)", "avg(n)", "max(b)", "count(DISTINCT n)", "mode() WITHIN GROUP (ORDER BY n)",
		"percentile_disc(0.95) WITHIN GROUP (ORDER BY n * 8 / 300 / 1e6)", "percentile_cont(0.5) WITHIN GROUP (ORDER BY n)", "array_agg(n ORDER BY b, a)")
	return g.choose(g.drawRanking, g.drawRanking, g.drawRanking,
		format("SELECT count(*), sum(id) FROM requests WHERE %s", g.drawBoolean),
		format("SELECT %s, %s FROM %s", g.drawExpressionAggregate, g.drawExpressionAggregate, g.drawFilteredSource),
		format("SELECT %s AS a, %s FROM %s GROUP BY 1 ORDER BY 1", g.drawSmallKey, g.drawExpressionAggregate, g.drawFilteredSource),
		format("SELECT %s AS a, count(*) FROM %s GROUP BY 1 ORDER BY 1", g.drawKey, g.drawFilteredSource),
		format("SELECT count(*), sum(n * n) FROM (SELECT %s AS a, count(*) AS n FROM requests GROUP BY 1) q", g.drawNumeric),
		format("SELECT DISTINCT %s AS a, %s AS b FROM %s ORDER BY 1 %s, 2 %s", g.drawSmallKey, g.drawKey, g.drawFilteredSource, g.drawDirection, g.drawLimit),
		format("SELECT a, b, %s FROM (%s) pairs ORDER BY a, b", g.drawWindowCall, g.drawPairs),
		format("WITH pairs AS (%s) SELECT a, %s FROM pairs %s GROUP BY a ORDER BY a", g.drawPairs, outerAggregate, g.oneOf("", "WHERE n > 1", "WHERE a IS NOT NULL")),
		format("WITH pairs AS (%s) SELECT %s, (SELECT max(n) FROM pairs) FROM pairs", g.drawPairs, outerAggregate),
		format("SELECT * FROM (SELECT %[1]s AS a, count(*) FROM %[2]s GROUP BY 1) x %[3]s JOIN (SELECT %[1]s AS a, sum(port) FROM %[4]s GROUP BY 1) y USING (a) ORDER BY 1, 2, 3",
			g.drawSmallKey, g.drawFilteredSource, g.oneOf("", "LEFT", "RIGHT", "FULL"), g.drawFilteredSource),
		format("SELECT hops, count(*) FROM %s GROUP BY 1 UNION %s SELECT status, 1 FROM %s GROUP BY 1 ORDER BY 1, 2", g.drawFilteredSource, g.oneOf("", "ALL"), g.drawSource),
		format("SELECT count(*) FROM requests WHERE %[1]s %[2]s (SELECT percentile_disc(0.75) WITHIN GROUP (ORDER BY %[1]s) FROM %[3]s)",
			g.drawKey, g.oneOf(">", "=", "<="), g.drawFilteredSource),
		format("SELECT count(*) FROM requests WHERE %[1]s %[2]s IN (SELECT %[1]s FROM %[3]s GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 3)",
			g.drawKey, g.oneOf("", "NOT"), g.drawFilteredSource),
		format("SELECT %s FROM %s ORDER BY coalesce(%s) %s, id %s", g.oneOf("*", "id, client", "id, upper(object_id), port + 1"), g.drawFilteredSource, g.drawKey, g.drawDirection, g.drawLimit),
		format("SELECT customer, status FROM %s ORDER BY 1, 2 %s", g.drawFilteredSource, g.oneOf("", "LIMIT 700")))
}

// drawRecordExpression evaluates an expression on a few records, so that it mostly succeeds and any error must occur in both systems.
func (g *generator) drawRecordExpression() string {
	return format("SELECT %s FROM requests WHERE id BETWEEN %[2]s AND %[2]s + 5 ORDER BY id + 0", g.drawScalar, g.drawIdentifier)()
}
