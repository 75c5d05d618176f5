package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// drawBucket returns a time bucket. Some are unions of slots, some cut an hour or every slot, and one is a derived column.
func (g dayQueryGenerator) drawBucket() string {
	return g.choose("date_bin('5 minutes', ts, '2000-01-01')", "date_bin('5 minutes', ts, '2000-01-01')", "date_bin('7 minutes', ts, '2000-01-01')",
		"date_bin('1 hour', ts, '2000-01-01 00:00:00.000001')", "date_bin('10 seconds', ts, '2000-01-01')", "date_trunc('hour', ts)",
		"date_trunc('hour', ts, 'Asia/Kathmandu')", "date_trunc('day', ts, 'Asia/Kolkata')", "date_trunc('month', ts, 'America/New_York')")
}

// drawGroupKeys returns up to two keys that the key cells have, and their positions in the select list.
func (g dayQueryGenerator) drawGroupKeys() (keys, positions string) {
	first := g.choose("customer", "customer", "extreme", "upper(customer)", "extreme > 300")
	switch g.IntN(4) {
	case 0:
		return first + ", " + g.choose(g.drawBucket(), "extreme = 200"), "1, 2"
	case 1:
		return g.choose(g.drawBucket(), g.drawBucket(), "extract(hour FROM ts)"), "1"
	}
	return first, "1"
}

// drawCoveredFilter usually returns a filter that the key cells and the value cells of size express.
func (g dayQueryGenerator) drawCoveredFilter() (filter string, isCovered bool) {
	if g.IntN(6) == 0 {
		return g.drawFilter("customer", "url", "extreme", "size", "object", "latency"), false
	}
	if filter = g.drawFilter("customer", "url", "extreme", "size"); g.IntN(6) > 0 {
		return filter, !strings.Contains(filter, "extract(") // Before 1973 it is evaluated for each second, of which there may be too many.
	}
	// The memo of an expression has some of the sizes. Only the segments evaluate one that can fail.
	condition := g.choose("size % 16 = 3", "size % 7 NOT IN (0, -2)", "(size % 10 < 2 OR extreme = 404)", "size % 2 IS NULL", "size > latency", "size * 3 > 1000")
	// The results on the dictionary of url form few runs, or many, or include NULL.
	condition = g.choose(condition, condition, g.choose("split_part(url, '/', 3) = 'img'", "url ~ '[1-7]\\.mp4$'", "upper(url) LIKE '%.JPG'",
		"url !~* '(1|2)\\.(JPG|mp4)$'", "split_part(url, '.', -1) IN ('jpg', 'ts')", "split_part(url, '/', 3) < 'j'", "reverse(url) LIKE '4pm._1%'",
		"coalesce(right(url, 5), 'none') IN ('none', '1.jpg', '3.mp4')", "(length(url) < 16 OR length(url) > 18)", "nullif(right(url, 3), 'jpg') IS NULL"))
	if filter == "" {
		return " WHERE " + condition, condition == "size % 16 = 3"
	}
	return filter + g.choose(" AND ", " OR ") + condition, false
}

func (g dayQueryGenerator) drawAggregates() dayQuery {
	filter, isCovered := g.drawCoveredFilter()
	calls := g.choose("count(*)", "sum(size)", "count(*), sum(size)", "count(size), avg(size)")
	if g.IntN(3) == 0 {
		calls, isCovered = g.choose("min(size), max(size)", "max(latency), count(latency)", "min(latency)", "min(customer), max(extreme), count(*)",
			"count(ts), count(url), count(customer)", "max(url)", "sum(latency)", "sum(extreme), min(ts)"), false
	}
	if g.IntN(3) == 0 {
		return dayQuery{"SELECT " + calls + " FROM t" + filter, isCovered}
	}
	keys, positions := g.drawGroupKeys()
	if g.IntN(8) == 0 {
		keys, positions = g.choose("url", "object", "size", "split_part(url, '/', 3)", "split_part(url, '/', 2)", "right(url, 3)", "left(url, 1)", "substr(url, 2, 4)"), "1"
	}
	return dayQuery{"SELECT " + keys + ", " + calls + " FROM t" + filter + " GROUP BY " + positions + " ORDER BY " + positions, isCovered && keys == "customer"}
}

func (g dayQueryGenerator) drawBill() dayQuery {
	filter, isCovered := g.drawCoveredFilter()
	keys, bucket := g.choose("customer", "customer", "customer, extreme"), g.drawBucket()
	inner := "SELECT " + keys + ", " + bucket + " AS b, sum(size) AS s, count(*) AS n, count(size) AS v FROM t" + filter + " GROUP BY " + keys + ", b"
	calls := g.choose("percentile_disc(0.95) WITHIN GROUP (ORDER BY s)", "sum(s), count(s), count(*)", "max(n), min(s), sum(v)")
	return dayQuery{
		"SELECT " + keys + ", " + calls + " FROM (" + inner + ") s GROUP BY " + keys + " ORDER BY " + keys,
		isCovered && bucket == "date_bin('5 minutes', ts, '2000-01-01')",
	}
}

// drawRankedBill takes the n-th busiest interval of each customer, or the n busiest, with the bucket that ties decide.
func (g dayQueryGenerator) drawRankedBill() dayQuery {
	filter, _ := g.drawCoveredFilter()
	total := g.choose("sum(size)", "sum(size)", "count(*)")
	window := g.choose("row_number()", "row_number()", "rank()") + " OVER (PARTITION BY customer ORDER BY " + total + " DESC" + g.choose("", " NULLS LAST") + ")"
	inner := "SELECT customer, " + g.drawBucket() + " AS b, " + total + " AS total, " + g.choose("count(size)", "sum(size)") + " AS other, " + window + " AS n FROM t"
	rankTest := "n " + g.choose("= ", "= ", "<= ") + g.choose("1", "2", "7", "40")
	return dayQuery{"SELECT * FROM (" + inner + filter + " GROUP BY 1, 2) s WHERE " + rankTest + g.choose("", " AND total > 0") + " ORDER BY 1, 2", false}
}

// drawPercentileCalls returns one or two percentiles of column.
func (g dayQueryGenerator) drawPercentileCalls(column string) string {
	drawCall := func() string {
		fraction := g.choose("0", "0.001", "0.5", "0.95", "0.999", "1", fmt.Sprint(float64(g.IntN(100))/100))
		return g.choose("percentile_disc(", "percentile_disc(", "percentile_cont(") + fraction + ") WITHIN GROUP (ORDER BY " + column + g.choose("", "", " DESC") + ")"
	}
	return g.choose(drawCall(), drawCall(), drawCall()+", "+drawCall())
}

// drawPercentileInput returns a column, and the FROM and WHERE clauses.
func (g dayQueryGenerator) drawPercentileInput() (column, from string, isCovered bool) {
	filter, isCovered := g.drawCoveredFilter()
	switch g.IntN(8) {
	case 0:
		return g.choose("latency", "extreme", "object"), " FROM t" + filter, false
	case 1, 2:
		filter = g.drawFilter("customer", "extreme", "size", "latency")
		return "latency", " FROM t" + filter, !strings.Contains(filter, "extract(")
	}
	return "size", " FROM t" + filter, isCovered
}

func (g dayQueryGenerator) drawPercentiles() dayQuery {
	column, from, isCovered := g.drawPercentileInput()
	return dayQuery{"SELECT " + g.drawPercentileCalls(column) + from, isCovered}
}

func (g dayQueryGenerator) drawGroupPercentiles() dayQuery {
	column, from, isCovered := g.drawPercentileInput()
	keys, positions := g.drawGroupKeys()
	return dayQuery{"SELECT " + keys + ", " + g.drawPercentileCalls(column) + from + " GROUP BY " + positions + " ORDER BY " + positions, isCovered && keys == "customer"}
}

func TestAggregatesOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawAggregates, "5-minute totals", "5-minute totals by cluster", "5-minute totals by dimensions and cluster",
		"hourly totals", "hourly totals by zone", "totals by cluster", "totals by zone", "histogram", "value cells", "outlying rows")
}

func TestBillsOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawBill, "5-minute totals by cluster", "5-minute totals by dimensions and cluster", "outlying rows")
}

func TestRankedBillsOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawRankedBill, "5-minute totals by cluster", "outlying rows")
}

func TestPercentilesOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawPercentiles,
		"histogram", "hourly histogram", "histogram by cluster", "hourly histogram by zone", "histogram by zone", "histogram by main measure",
		"histogram of both measures", "value cells", "outlying rows")
}

func TestPercentilesOfAllGroupsOnDayFilesEqualTheReference(t *testing.T) {
	runDayQueries(t, dayQueryGenerator.drawGroupPercentiles, "hourly histogram", "histogram by cluster", "hourly histogram by cluster", "value cells", "outlying rows")
}

// forEachCompleteCluster calls run with clusters in which day files with the typical roles have all records.
func forEachCompleteCluster(t *testing.T, run func(*dayCluster)) {
	const clusterCount = 3
	for seed, foundCount := uint64(0), 0; foundCount < clusterCount; seed++ {
		cluster := newDayCluster(t, rand.New(rand.NewPCG(seed, 5)))
		isComplete := cluster.hasTypicalRoles && cluster.hasOnlyFilesOfSnapshot
		for _, extent := range cluster.store {
			isComplete = isComplete && extent.file != nil
		}
		if isComplete {
			run(cluster)
			foundCount++
		}
	}
}

// The clusters take ten times as long to build as these queries, so the subtests share them.
func TestQueriesOnCompleteDayFiles(t *testing.T) {
	forEachCompleteCluster(t, func(cluster *dayCluster) {
		t.Run("a percentile in a point mass reads no value cell", func(t *testing.T) {
			usage := cluster.assertQuery(t, "SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY size) FROM t WHERE extreme = 304", "")
			assert.Equal(t, []string{"histogram"}, slices.Compact(usage.projectionNames))
			assert.Equal(t, 1, usage.roundCount)
		})
		t.Run("text functions equal the reference", cluster.assertTextFunctions)
	})
}

func TestHistogramsGuessThePercentilesBucket(t *testing.T) {
	forEachCompleteCluster(t, func(cluster *dayCluster) {
		for _, fraction := range []string{"0", "0.25", "0.5", "0.95", "0.999"} {
			for _, column := range []string{"size", "latency"} {
				usage := cluster.assertQuery(t, "SELECT percentile_disc("+fraction+") WITHIN GROUP (ORDER BY "+column+") FROM t", "")
				assert.Empty(t, usage.failures)
				assert.LessOrEqual(t, usage.roundCount, 2, "%s of %s", fraction, column)
			}
		}
	})
}
