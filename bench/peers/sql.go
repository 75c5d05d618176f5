package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// medianBucketWidth is about the square root of the largest value, which balances the two
// queries of computeMedianByBuckets.
const medianBucketWidth = 4096

// queryFunc returns the rows of a statement.
type queryFunc func(sql string) ([][]string, error)

// formatWhere returns the condition of filter. Peers store ts as an integer.
func (b *testBed) formatWhere(filter workload.Filter) string {
	conditions := []string{"1 = 1"}
	if filter.StartTime != 0 {
		conditions = append(conditions, fmt.Sprintf("ts >= %d AND ts < %d", filter.StartTime, filter.EndTime))
	}
	for _, customer := range filter.Customers {
		conditions = append(conditions, "customer = "+b.dataset.FormatCustomerLiteral(customer))
	}
	return strings.Join(conditions, " AND ")
}

func (b *testBed) selectKeyType(integerType, textType string) string {
	if b.dataset.Spec.KeyType == workload.URLKeys {
		return textType
	}
	return integerType
}

func formatModeSQL(table, where string) string {
	return fmt.Sprintf("SELECT object_id, count(*) AS total FROM %s WHERE %s GROUP BY object_id ORDER BY total DESC, object_id LIMIT 1",
		table, where)
}

// runPlainQuery runs a mode, or a median with the engine's exact aggregate.
func (b *testBed) runPlainQuery(run queryFunc, query workload.Query, table, medianExpression string) (string, error) {
	where := b.formatWhere(query.Filter)
	if query.Kind == workload.Mode {
		return getFirstValue(run(formatModeSQL(table, where)))
	}
	return getFirstValue(run(fmt.Sprintf("SELECT %s FROM %s WHERE %s", medianExpression, table, where)))
}

func getFirstValue(rows [][]string, err error) (string, error) {
	if err != nil || len(rows) == 0 {
		return "", err
	}
	return rows[0][0], nil
}

// computeMedianByBuckets is the tuned median: it counts by bucket, and then by value within
// one bucket. bucketExpression is response_bytes divided by medianBucketWidth.
func computeMedianByBuckets(run queryFunc, table, where, bucketExpression string) (string, error) {
	countBy := func(expression, condition string) ([][]string, error) {
		return run(fmt.Sprintf("SELECT %s, count(*) FROM %s WHERE %s GROUP BY %[1]s ORDER BY %[1]s", expression, table, condition))
	}
	buckets, err := countBy(bucketExpression, where)
	if err != nil {
		return "", err
	}
	total := 0
	for _, row := range buckets {
		total += parseInteger(row[1])
	}
	bucket, rank := findRank(buckets, (total+1)/2)
	values, err := countBy("response_bytes", fmt.Sprintf("%s AND response_bytes >= %d AND response_bytes < %d",
		where, bucket*medianBucketWidth, (bucket+1)*medianBucketWidth))
	median, _ := findRank(values, rank)
	return strconv.Itoa(median), err
}

// findRank returns the value whose row of (value, count) contains rank, and the rank within that row.
func findRank(rows [][]string, rank int) (value, remainingRank int) {
	for _, row := range rows {
		if rank <= parseInteger(row[1]) {
			return parseInteger(row[0]), rank
		}
		rank -= parseInteger(row[1])
	}
	return -1, 0
}

// parseInteger returns 0 for a malformed number, which then shows as a wrong answer.
func parseInteger(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

// splitRows parses tab-separated lines. Generated keys need no escaping.
func splitRows(text string) (rows [][]string) {
	for line := range strings.Lines(text) {
		rows = append(rows, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
	}
	return rows
}
