package postgres

// The methods in this file draw queries at the limits of the planner's rewrites, which journal/planner-rewrites.md lists.

// drawRoundedTotal returns a total, or a function of one that makes different totals tie.
func (g *generator) drawRoundedTotal() string {
	scaled := format("%s * %s", g.oneOf("count(*)", "sum(port)", "sum(hops - 4)", "sum(id)"), g.oneOf("0.001", "0.05", "0.5", "2", "2.0", "-1", "0"))
	return g.choose(format("(%s)", scaled), format("(%s)::%s", scaled, g.oneOf("bigint", "bigint", "int", "numeric", "numeric(12)", "real")),
		format("%s(%s)", g.oneOf("round", "floor", "sign"), scaled), format("((%s)::bigint * 1.5)", scaled), format("(count(*) / %s)", g.oneOf("4", "100")))
}

func (g *generator) drawRoundedRanking() string {
	key := g.oneOf("port", "object_id", "customer", "path")
	return g.choose(
		format("SELECT %s AS a, %s AS n FROM %s GROUP BY 1 ORDER BY n DESC %s %s", key, g.drawRoundedTotal, g.drawSource, g.oneOf("{, a}", ", a", "NULLS LAST, a DESC"), g.drawLimit),
		format("SELECT * FROM (SELECT %s AS a, %s AS n FROM %s GROUP BY 1 ORDER BY n DESC FETCH FIRST 2 ROWS WITH TIES) q ORDER BY a", key, g.drawRoundedTotal, g.drawSource),
		format("SELECT %s FROM %s GROUP BY 1 HAVING %s >= %s ORDER BY 1", key, g.drawSource, g.drawRoundedTotal, g.oneOf("0", "1", "2", "10")),
		format("SELECT * FROM (SELECT hops, %[1]s AS a, %[2]s OVER (PARTITION BY hops ORDER BY %[3]s DESC, %[1]s) r FROM %[4]s GROUP BY 1, 2) q WHERE r <= 2 ORDER BY 1, 2",
			key, g.oneOf("rank()", "row_number()"), g.drawRoundedTotal, g.drawSource))
}

// drawTiedLimit compares several uses of a subquery that cuts a tie, in a way that does not depend on the records that it picks.
func (g *generator) drawTiedLimit() string {
	key := g.oneOf("is_cached", "hops", "customer", "status", "ts::date")
	chosen := func() string {
		return g.choose(format("SELECT * FROM requests ORDER BY %s %s LIMIT 150 OFFSET 5", key, g.drawDirection), format("SELECT * FROM requests LIMIT 99"),
			format("SELECT DISTINCT ON (%s) * FROM requests", key),
			format("SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY %s ORDER BY %s) r FROM requests) q WHERE r <= 3", key, key))
	}
	return g.choose(
		format("WITH chosen AS (%s) SELECT sum(n) - (SELECT sum(id) FROM chosen) FROM (SELECT sum(id) AS n FROM chosen GROUP BY %s) q", chosen, g.drawSmallKey),
		format("WITH chosen AS (%s) SELECT count(*) FROM (SELECT id FROM chosen EXCEPT SELECT min(id) FROM chosen GROUP BY id, %s) q", chosen, g.drawSmallKey),
		format("SELECT count(DISTINCT total) FROM (SELECT sum(n) AS total FROM (SELECT grouping(%[2]s, port) AS g, sum(id) AS n FROM (%[1]s) chosen "+
			"GROUP BY CUBE (%[2]s, port)) q GROUP BY g) q", chosen, g.drawSmallKey))
}

// drawRepeatedSubqueries returns two correlated subqueries that differ only at their ends, if at all.
func (g *generator) drawRepeatedSubqueries() string {
	lookup := format("(SELECT max(price) FROM rates WHERE n >= rates.lower_bound AND n < rates.lower_bound + 100000 AND rates.price <> %s)", g.oneOf("2", "5", "7"))
	return format("WITH rates (lower_bound, price) AS (VALUES (0, 2), (0, 5), (200, 7)) SELECT %s FROM (SELECT count(*) AS n FROM %s GROUP BY %s UNION ALL SELECT 1) q ORDER BY 1, 2",
		func() string {
			return g.choose(format("sum(n * %s), sum(n * %s)", lookup, lookup), format("DISTINCT %s, %s", lookup, lookup), format("n, nullif(%s, %s)", lookup, lookup))
		}, g.drawSource, g.drawSmallKey)()
}

// drawGroupingSets sorts in an outer query, because PostgreSQL 15 drops a sort key that is constant or repeated before the grouping.
func (g *generator) drawGroupingSets() string {
	key := func() string {
		return g.choose(g.drawSmallKey, g.oneOf("hops", "hops", "7", "date '2026-01-01'", "unnest(ARRAY[hops, 1])"))
	}
	sets := g.oneOf("ROLLUP (a, b)", "ROLLUP (b, a)", "CUBE (a, b)", "GROUPING SETS (a, b, ())", "a, ROLLUP (b)")
	return format("WITH lines AS MATERIALIZED (%s) SELECT * FROM lines ORDER BY 1, 2, 3", func() string {
		return g.choose(format("SELECT %s AS a, %s AS b, %s FROM %s GROUP BY %s", key, key, g.drawTotal, g.drawSource, sets),
			format("SELECT a, b, count(a) + 10000 * grouping(a, b) FROM (SELECT %s AS a, %s AS b FROM %s OFFSET 0) q GROUP BY %s %s",
				key, key, g.drawSource, sets, g.oneOf("", "HAVING a IS NULL", "HAVING b IS NOT NULL")))
	})()
}

// drawEqualValues uses keys whose equal values print differently, and returns only what does not depend on their text.
func (g *generator) drawEqualValues() string {
	scalar := g.oneOf("age(ts, timestamptz '2021-01-31Z')", "make_interval(days => hops, hours => 24 * (port % 3))", "(hops * interval '1 mon' + port % 3 * interval '30 days')",
		"(ts - date_trunc('year', ts))", "round(hops / 2.0, port % 3)")
	key := func() string { return g.choose(scalar, scalar, format("ARRAY[%s, NULL]", scalar)) }
	return g.choose(
		format("SELECT min(id), count(*) FROM %s GROUP BY %s ORDER BY 2 DESC, 1 %s", g.drawSource, key, g.drawLimit),
		format("SELECT is_cached, %s FROM %s GROUP BY 1 ORDER BY 1", func() string {
			return g.choose(format("count(DISTINCT %s)", key), format("cardinality(array_agg(DISTINCT %s))", scalar),
				format("extract(epoch FROM mode() WITHIN GROUP (ORDER BY make_interval(days => hops, hours => 24 * (port %% 3)) %s))", g.oneOf("", "DESC")))
		}, g.drawSource),
		format("SELECT id FROM %s ORDER BY %s %s, id %s", g.drawSource, key, g.drawDirection, g.drawLimit),
		format("SELECT DISTINCT ON (%[1]s) id FROM %[2]s ORDER BY %[1]s, id DESC", key, g.drawSource),
		format("SELECT count(*) FROM (SELECT %[1]s FROM %[2]s %[3]s SELECT %[1]s FROM %[4]s) q", key, g.drawSource, g.oneOf("UNION", "INTERSECT", "EXCEPT ALL"), g.drawSource))
}

// drawStage returns a query on source. Both have the integer columns a, b and n, and rows that SQL determines.
func (g *generator) drawStage(source func() string) string {
	column := g.oneOf("a", "b", "n")
	item := g.oneOf("a", "b", "a", "b", "n", "a / 2", "b % 3", "coalesce(a, 0)", "(n * 0.1)::bigint", "nullif(b, a)", "(SELECT 2)")
	condition := format("%s %s", item, g.oneOf("> 1", "<= 2", "= 1", "IS NULL", "IS NOT NULL", "NOT IN (0, 3)", "IN ((SELECT hops FROM requests WHERE id < 5))"))
	order := format("%s %s, a, b, n", item, g.drawDirection)
	aggregate := g.oneOf("count(*)", "count(*)", "sum(n)::bigint", "min(n)", "count(DISTINCT b)", "sum(DISTINCT n)::bigint", "count(*) FILTER (WHERE n > 2)",
		"mode() WITHIN GROUP (ORDER BY n)", "percentile_disc(2 / 3.0) WITHIN GROUP (ORDER BY n / 2)", "cardinality(array_agg(DISTINCT b))")
	partition := g.oneOf("", "PARTITION BY a", "PARTITION BY b", "PARTITION BY a / 2")
	return g.choose(
		format("SELECT %s AS a, %s AS b, n FROM (%s) q WHERE %s", item, item, source, condition),
		format("SELECT * FROM (%s) q WHERE %s %s %s", source, condition, g.oneOf("AND", "OR"), condition),
		format("SELECT %s AS a, %s AS b, %s AS n FROM (%s) q GROUP BY 1, 2 %s", item, item, aggregate, source, g.oneOf("", "", "HAVING count(*) > 2")),
		format("SELECT a, b, %s AS n FROM (%s) q GROUP BY %s OFFSET 0", aggregate, source, g.oneOf("a, b", "b, a", "ROLLUP (a, b)")),
		format("SELECT * FROM (%s) q ORDER BY %s %s", source, order, g.oneOf("", "LIMIT 5", "LIMIT 40 OFFSET 2", "OFFSET 3")),
		format("SELECT * FROM (%s) q ORDER BY %s DESC FETCH FIRST 3 ROWS WITH TIES", source, column),
		format("SELECT DISTINCT ON (%[1]s) * FROM (%[2]s) q ORDER BY %[1]s, %[3]s", column, source, order),
		format("SELECT DISTINCT %s AS a, b, %s AS n FROM (%s) q", item, item, source),
		format("SELECT a, %s OVER (%s %s) AS b, n FROM (%s) q", g.oneOf("rank()", "dense_rank()", "count(*)", "max(n)"), partition, g.oneOf("", "ORDER BY n DESC", "ORDER BY b"), source),
		format("SELECT a, b, %s OVER (%s ORDER BY %s) AS n FROM (%s) q", g.oneOf("row_number()", "lag(n)"), partition, order, source),
		format("SELECT a, (sum(n) OVER ())::bigint AS b, n FROM (%s) q", source),
		format("SELECT a, unnest(ARRAY[b, 1]) AS b, n FROM (%s) q", source),
		format("WITH q AS (%s) SELECT * FROM q %s SELECT * FROM q WHERE %s", source, g.oneOf("UNION", "UNION ALL", "EXCEPT ALL", "INTERSECT"), condition),
		format("WITH q AS (%s) SELECT a, x.b, y.n FROM (SELECT a, 1 AS b FROM q GROUP BY 1) x %s JOIN (SELECT a, count(*) AS n FROM q WHERE %s GROUP BY 1) y USING (a)",
			source, g.oneOf("", "LEFT", "RIGHT", "FULL"), condition))
}

// drawPipeline nests stages, which the planner merges into one list of steps.
func (g *generator) drawPipeline() string {
	text := format("SELECT hops AS a, port %% 7 AS b, %s FROM requests %s", g.oneOf("port AS n", "id % 50 AS n"), g.oneOf("", "WHERE is_cached"))()
	for range 2 + g.IntN(3) {
		text = g.drawStage(g.oneOf(text))
	}
	return "WITH result AS MATERIALIZED (" + text + ") SELECT * FROM result ORDER BY a, b, n"
}

func (g *generator) drawRewrite() string {
	return g.choose(g.drawRoundedRanking, g.drawTiedLimit, g.drawRepeatedSubqueries, g.drawGroupingSets, g.drawEqualValues, g.drawPipeline, g.drawPipeline)
}
