package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// Peers store ts as an integer, which spares them all calendar arithmetic.
func newDialect(formatPercentile func(column string, permille int) string) workload.Dialect {
	return workload.Dialect{
		FormatTime: func(microseconds int64) string { return strconv.FormatInt(microseconds, 10) },
		FormatBucket: func(key workload.GroupKey) string {
			return fmt.Sprintf("ts - (ts - %d) %% %d", key.BucketOffset, key.BucketWidth)
		},
		FormatPercentile: formatPercentile,
	}
}

var (
	duckDB = newDialect(func(column string, permille int) string {
		return fmt.Sprintf("quantile_disc(%s, %g)", column, float64(permille)/1000)
	})
	// quantileExact takes the element at floor(level*n). A slightly lower level gives that of percentile_disc.
	embeddedClickHouse = newDialect(func(column string, permille int) string {
		return fmt.Sprintf("quantileExact(%.13f)(%s)", float64(permille)/1000-1e-13, column)
	})
	distributedClickHouse = newDialect(func(column string, permille int) string {
		return fmt.Sprintf("quantileExactWeighted(%g)(%s, 1)", float64(permille)/1000, column)
	})
)

func isMode(query workload.Query) bool { return query.Aggregates[0].Function == workload.Mode }

func (b *testBed) formatSelect(dialect *workload.Dialect, table string, query workload.Query) string {
	renamed := *b.dataset
	renamed.TableName = table
	return renamed.FormatSelect(dialect, query)
}

// formatKeyCounts returns the count of each key of an ungrouped mode, as the column total.
func (b *testBed) formatKeyCounts(dialect *workload.Dialect, table string, mode workload.Query) string {
	count := workload.Query{Filter: mode.Filter, Aggregates: []workload.Aggregate{workload.RecordCount}}
	key := b.dataset.GetColumn(mode.Aggregates[0].Column).Name
	return strings.Replace(b.formatSelect(dialect, table, count), "count(*)", key+", count(*) AS total", 1) + " GROUP BY " + key
}

// runPlainQuery runs query with the engine's exact aggregates, and returns the rows as shardstat would.
func (b *testBed) runPlainQuery(run queryFunc, dialect *workload.Dialect, table string, query workload.Query) (rows [][]string, err error) {
	switch keyCount := len(query.GroupBy); {
	case isMode(query): // No peer's mode breaks ties toward the smallest key.
		ranking := workload.NewTopKQuery(query.Aggregates[0].Column, 1, workload.RecordCount)
		ranking.Filter, ranking.GroupBy = query.Filter, slices.Concat(query.GroupBy, ranking.GroupBy)
		rows, err = run(b.formatSelect(dialect, table, ranking))
		for index := range rows {
			rows[index] = rows[index][:keyCount+1]
		}
		if keyCount == 0 && len(rows) == 0 {
			rows = [][]string{{reference.Null}}
		}
	case query.OuterPermille > 0:
		rows, err = run(b.formatSelect(dialect, table, query))
		return computeOuterPercentile(query, rows), err
	case query.Limit > 0 && len(query.Aggregates) > 2: // Computing all aggregates for every key takes 7 times as long, or too much memory.
		rows, err = b.runRankingFirst(run, dialect, table, query)
	default:
		rows, err = run(b.formatSelect(dialect, table, query))
	}
	b.normalizeRows(query, rows)
	return rows, err
}

func (b *testBed) runRankingFirst(run queryFunc, dialect *workload.Dialect, table string, query workload.Query) ([][]string, error) {
	ranking, key := query, b.dataset.GetColumn(query.GroupBy[0].Column)
	ranking.Aggregates = query.Aggregates[:1]
	leaders, err := run(b.formatSelect(dialect, table, ranking))
	if err != nil || len(leaders) == 0 {
		return nil, err
	}
	codes := make([]int64, len(leaders))
	for index, row := range leaders {
		codes[index], _ = key.ParseValue(row[0]) // A malformed key shows as a wrong answer.
	}
	query.Filter.Conditions = append(slices.Clip(query.Filter.Conditions), b.dataset.NewMembership(key.ID, codes...))
	return run(b.formatSelect(dialect, table, query))
}

func computeOuterPercentile(query workload.Query, rows [][]string) [][]string {
	totals := make([]int, (query.Filter.EndTime-query.Filter.StartTime)/query.GroupBy[0].BucketWidth)
	for index, row := range rows {
		totals[index] = parseInteger(row[1])
	}
	slices.Sort(totals)
	return [][]string{{strconv.Itoa(totals[(len(totals)*query.OuterPermille+999)/1000-1])}}
}

// normalizeRows rewrites times and doubles in PostgreSQL's text.
func (b *testBed) normalizeRows(query workload.Query, rows [][]string) {
	for _, row := range rows {
		for index, key := range query.GroupBy {
			if key.Column == workload.TimeColumn {
				row[index] = workload.FormatTime(int64(parseInteger(row[index])))
			}
		}
		for index, aggregate := range query.Aggregates {
			if cell := &row[len(query.GroupBy)+index]; aggregate.Column != 0 && b.dataset.GetColumn(aggregate.Column).Type == value.Double {
				*cell = strings.TrimSuffix(*cell, ".0")
			}
		}
	}
}
