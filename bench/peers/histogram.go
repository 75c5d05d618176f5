package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	histogramPeriod = 10 * workload.Minute
	// sizeTotals describes the sizes of one bucket.
	sizeTotals = "count(*) AS row_count, sum(response_bytes) AS byte_count, min(response_bytes) AS min_size, max(response_bytes) AS max_size"
)

// formatSizeBucket returns the bucket of a size. Each is 4.4% wide.
func formatSizeBucket(size string) string {
	return "CAST(floor(log2(" + size + " + 1) * 16) AS SMALLINT)"
}

func formatHistogramQuery() string {
	return fmt.Sprintf("SELECT ts - ts %% %d AS period, status, cache_status, directory, %s AS bucket, %s FROM by_time GROUP BY ALL",
		histogramPeriod, formatSizeBucket("response_bytes"), sizeTotals)
}

// suitsHistogram reports whether query is a count, a sum or a percentile of the sizes, whose conditions the histogram has columns for.
func suitsHistogram(query workload.Query) bool {
	column := query.Aggregates[0].Column
	return query.Limit == 0 && (column == 0 || column == workload.ValueColumn) && !fixesCustomer(query) &&
		!slices.ContainsFunc(query.Filter.Conditions, func(condition workload.Condition) bool { return condition.Operands != nil })
}

// formatBucketQuery returns the totals of each bucket in order. The histogram serves the whole periods, by_time
// the ends of the window, and by_size the bucket that a bound on the size cuts.
func (b *testBed) formatBucketQuery(dialect *tunedDialect, query workload.Query) string {
	filter := rewriteFilter(query.Filter)
	firstPeriod, endTime := (filter.StartTime+histogramPeriod-1)/histogramPeriod*histogramPeriod, cmp.Or(filter.EndTime, b.dataset.GetEndTime())
	endPeriod := max(firstPeriod, endTime/histogramPeriod*histogramPeriod)
	formatRows := func(table string, startTime, endTime int64, extraCondition string) string {
		window := workload.Filter{StartTime: startTime, EndTime: endTime, Conditions: filter.Conditions}
		return fmt.Sprintf("SELECT %s AS bucket, %s FROM %s WHERE %s%s GROUP BY 1",
			formatSizeBucket("response_bytes"), sizeTotals, table, b.dataset.FormatFilter(dialect.Dialect, window), extraCondition)
	}
	parts := []string{formatRows("by_time", filter.StartTime, min(firstPeriod, endTime), ""), formatRows("by_time", endPeriod, endTime, "")}
	conditions := []string{fmt.Sprintf("period >= %d AND period < %d", firstPeriod, endPeriod)}
	for _, condition := range filter.Conditions {
		if condition.Column != workload.ValueColumn {
			conditions = append(conditions, condition.SQL)
		}
	}
	if minSize, hasBound := getSizeBound(query); hasBound {
		cutBucket := formatSizeBucket(strconv.FormatInt(minSize, 10))
		conditions = append(conditions, "bucket > "+cutBucket)
		parts = append(parts, formatRows("by_size", firstPeriod, endPeriod,
			fmt.Sprintf(" AND response_bytes <= %d AND %s = %s", minSize+minSize/20+1, formatSizeBucket("response_bytes"), cutBucket)))
	}
	parts = append(parts, "SELECT bucket, row_count, byte_count, min_size, max_size FROM size_histogram WHERE "+strings.Join(conditions, " AND "))
	return "SELECT sum(row_count), sum(byte_count), min(min_size), max(max_size) FROM (" + strings.Join(parts, " UNION ALL ") + ") GROUP BY bucket ORDER BY bucket"
}

// runHistogramQuery finds a percentile's bucket with one statement, and selects within it with a second.
func (b *testBed) runHistogramQuery(run queryFunc, dialect *tunedDialect, query workload.Query) ([][]string, error) {
	buckets, err := run(b.formatBucketQuery(dialect, query))
	if err != nil {
		return nil, err
	}
	var recordCount, byteCount int
	for _, bucket := range buckets {
		recordCount, byteCount = recordCount+parseInteger(bucket[0]), byteCount+parseInteger(bucket[1])
	}
	switch aggregate := query.Aggregates[0]; {
	case aggregate == workload.RecordCount || recordCount == 0:
		return formatScalar(query, strconv.Itoa(recordCount), recordCount), nil
	case aggregate == workload.TotalBytes:
		return formatScalar(query, strconv.Itoa(byteCount), recordCount), nil
	}
	rank := max(1, (recordCount*query.Aggregates[0].Permille+999)/1000)
	for ; rank > parseInteger(buckets[0][0]); buckets = buckets[1:] {
		rank -= parseInteger(buckets[0][0])
	}
	rowCount, minSize, maxSize := parseInteger(buckets[0][0]), buckets[0][2], buckets[0][3]
	if minSize == maxSize {
		return [][]string{{minSize}}, nil
	}
	return run(fmt.Sprintf("SELECT %s FROM by_size WHERE %s AND response_bytes BETWEEN %s AND %s",
		dialect.formatQuantile("response_bytes", (float64(rank)-0.5)/float64(rowCount)),
		b.dataset.FormatFilter(dialect.Dialect, rewriteFilter(query.Filter)), minSize, maxSize))
}
