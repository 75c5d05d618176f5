package workload

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestMonthMixHasItsProportions(t *testing.T) {
	const queryCount = 20_000
	dataset, random, shares := newTestDataset(t, "month", 1, 35*100_000_000), rand.New(rand.NewPCG(1, 2)), map[string]float64{}
	for range queryCount {
		query := dataset.DrawMonthQuery(random)
		filter, class, operandCount := query.Filter, dataset.GetQueryClass(query), len(query.Filter.Conditions)
		length, hasDisjunction := filter.EndTime-filter.StartTime, operandCount > 0 && filter.Conditions[0].Operands != nil
		require.True(t, filter.StartTime >= StartTime && filter.EndTime <= dataset.GetEndTime() && length >= 5*Minute, "%+v", filter)
		if hasDisjunction {
			operandCount++
			require.False(t, length > Day && isAcrossMeasures(filter.Conditions[0].Operands[0], filter.Conditions[0].Operands[1]))
		}
		require.LessOrEqual(t, operandCount, 3)
		if class == "flat" { // The archive has 2% of the requests, and the signed URLs more.
			require.LessOrEqual(t, 0.02*1e8*float64(length)/float64(Day), 1e5)
		}
		for name, isMatch := range map[string]bool{
			"day": length <= Day, "days": length > Day && length <= 30*Day, "month": length == 31*Day, "filter": operandCount > 0,
			"or": hasDisjunction, "client columns": class == "client" || class == "latency", "flat": class == "flat",
		} {
			if isMatch {
				shares[name] += 1.0 / queryCount
			}
		}
	}
	require.InDeltaMapValues(t,
		map[string]float64{"day": 0.65, "days": 0.23, "month": 0.12, "filter": 0.677, "or": 0.065, "client columns": 0.1, "flat": 0.03}, shares, 0.008)
}

func TestMonthLengthChangesOnlyTheWindows(t *testing.T) {
	dataset := newTestDataset(t, "month", 1, 1000)
	drawWithoutWindows := func(monthDays int) (statements []string) {
		dataset.MonthDays = monthDays
		for _, draw := range []func(*rand.Rand) Query{dataset.DrawMonthQuery, dataset.DrawMonthProductionQuery} {
			for count, random := 0, rand.New(rand.NewPCG(1, 2)); count < 500; count++ {
				statements = append(statements, dataset.FormatSQL(draw(random).withWindow(0, 0)))
			}
		}
		return statements
	}
	require.Equal(t, drawWithoutWindows(2), drawWithoutWindows(31))
}

// countDay returns the count of each code of column on one day of a dataset with one shard.
func countDay(dataset *Dataset, day int, column schema.ColumnID) map[int64]int {
	var records Records
	dailyRows, counts := dataset.GetRowCount(0)/dataset.Spec.Days, map[int64]int{}
	dataset.FillRecords(&records, 0, day*dailyRows, (day+1)*dailyRows)
	for _, code := range records[column] {
		counts[code]++
	}
	return counts
}

func TestPopularityDriftsAndCustomersStartAndStop(t *testing.T) {
	dataset := newTestDataset(t, "month", 1, 35*300_000)
	countCommonLeaders := func(day int) (commonCount int) {
		var leaders [2][]int64
		for index, counts := range []map[int64]int{countDay(dataset, 0, KeyColumn), countDay(dataset, day, KeyColumn)} {
			leaders[index] = slices.SortedFunc(maps.Keys(counts), func(a, b int64) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })[:100]
		}
		return len(slices.DeleteFunc(leaders[0], func(key int64) bool { return !slices.Contains(leaders[1], key) }))
	}
	require.InDelta(t, 85, countCommonLeaders(1), 10)
	require.InDelta(t, 55, countCommonLeaders(30), 15)

	first, last := countDay(dataset, 0, CustomerColumn), countDay(dataset, 20, CustomerColumn)
	var startCount, stopCount int
	for customer := range int64(500) { // Each of these has dozens of records on an active day.
		if first[customer] == 0 && last[customer] > 0 {
			startCount++
		} else if first[customer] > 0 && last[customer] == 0 {
			stopCount++
		}
	}
	require.InDelta(t, 33, startCount, 12)
	require.InDelta(t, 33, stopCount, 12)
}

func TestLiveAndRetractedRowsPartitionEachShard(t *testing.T) {
	dataset, retractedCount := newTestDataset(t, "month", 3, 35*10_000), 0
	for shard, rowCount := range dataset.ListRowCounts() {
		retractedCount += len(dataset.ListRetractedRows(shard))
		ranges := slices.Concat(dataset.ListRetractedRows(shard),
			dataset.SplitLiveRows(shard, RowRange{0, 123_456}, 999), dataset.SplitLiveRows(shard, RowRange{123_456, rowCount}, 999))
		slices.SortFunc(ranges, func(a, b RowRange) int { return a.StartRow - b.StartRow })
		nextRow := 0
		for _, rows := range ranges {
			require.True(t, rows.StartRow == nextRow && rows.EndRow > nextRow && rows.EndRow <= nextRow+999, "%+v after row %d", rows, nextRow)
			nextRow = rows.EndRow
		}
		require.Equal(t, rowCount, nextRow)
	}
	require.Equal(t, dataset.Spec.Days, retractedCount)
}
