package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// medianBucketWidth is about the square root of the largest value, which balances the two
// queries of computeMedianByBuckets.
const medianBucketWidth = 4096

// queryFunc returns the rows of a statement.
type queryFunc func(sql string) ([][]string, error)

func (b *testBed) selectKeyType(integerType, textType string) string {
	if b.dataset.Spec.KeyType == workload.URLKeys {
		return textType
	}
	return integerType
}

// computeMedianByBuckets is the tuned median: it counts by bucket, and then by value within
// one bucket. bucketExpression is response_bytes divided by medianBucketWidth.
func (b *testBed) computeMedianByBuckets(run queryFunc, table string, query workload.Query, bucketExpression string) ([][]string, error) {
	if len(query.GroupBy) > 0 || !slices.Equal(query.Aggregates, []workload.Aggregate{workload.NewPercentile(workload.ValueColumn, 500)}) {
		return nil, errors.New("only mode and median are supported")
	}
	where := cmp.Or(b.dataset.FormatFilter(&duckDB, query.Filter), "1 = 1")
	countBy := func(expression, condition string) ([][]string, error) {
		return run(fmt.Sprintf("SELECT %s, count(*) FROM %s WHERE %s GROUP BY %[1]s ORDER BY %[1]s", expression, table, condition))
	}
	buckets, err := countBy(bucketExpression, where)
	if err != nil {
		return nil, err
	}
	total := 0
	for _, row := range buckets {
		total += parseInteger(row[1])
	}
	bucket, rank := findRank(buckets, (total+1)/2)
	values, err := countBy("response_bytes", fmt.Sprintf("%s AND response_bytes >= %d AND response_bytes < %d",
		where, bucket*medianBucketWidth, (bucket+1)*medianBucketWidth))
	median, _ := findRank(values, rank)
	return [][]string{{strconv.Itoa(median)}}, err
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
