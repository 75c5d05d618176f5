package overlap

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// timeSlice describes the file's unstored rows from startTime until the startTime of the next slice.
type timeSlice struct {
	startTime int64
	totals    totals
	witnesses witnessList
}

// timeSlices is sorted by startTime. The times of each rowSet are those of consecutive slices, so the
// scan of the file visits a row once, however many sets contain it. Only unbounded sets contain the first slice.
type timeSlices []timeSlice

// sliceFile scans the file's unstored rows. Those without a time belong to the first slice.
func (c *comparison) sliceFile(ctx context.Context, sets []*rowSet) (timeSlices, error) {
	startTimes := []int64{math.MinInt64}
	for _, set := range sets {
		if set.times != client.UnboundedTimes {
			startTimes = append(startTimes, set.times.Oldest, set.times.Newest+1)
		}
	}
	slices.Sort(startTimes)
	startTimes = slices.Compact(startTimes)
	sliced := make(timeSlices, len(startTimes))
	for index, startTime := range startTimes {
		sliced[index] = timeSlice{startTime: startTime, totals: newTotals()}
	}
	timeColumn, _ := c.Table.FindTimeColumn()
	integerColumns, witnessColumns := listIntegerColumns(c.file.filledColumns), c.listWitnessColumns()
	return sliced, c.Scan(ctx, func(records *batch.Batch) error {
		times, rowsBySlice := records.FindVector(timeColumn.ID), make([][]int, len(sliced))
		for row := range records.RowCount {
			index := 0
			if hasValue(times, row) {
				index = sliced.findIndex(times.Numbers[row])
			}
			rowsBySlice[index] = append(rowsBySlice[index], row)
		}
		for index, rows := range rowsBySlice {
			if len(rows) > 0 {
				sliced[index].totals.addRows(records, rows, integerColumns)
				sliced[index].witnesses.addRows(records, rows, witnessColumns)
			}
		}
		return ctx.Err()
	})
}

// findIndex returns the index of the slice that contains recordTime.
func (s timeSlices) findIndex(recordTime int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].startTime > recordTime }) - 1
}

// selectSlices returns the slices that make up the times of set.
func (s timeSlices) selectSlices(set *rowSet) timeSlices {
	return s[s.findIndex(set.times.Oldest) : s.findIndex(set.times.Newest)+1]
}

// findLargest returns the first slice with the most rows, or nil if none has a row.
func (s timeSlices) findLargest() (largest *timeSlice) {
	var maxRowCount uint64
	for index := range s {
		if rowCount := s[index].totals.rowCount; rowCount > maxRowCount {
			largest, maxRowCount = &s[index], rowCount
		}
	}
	return largest
}

func (s timeSlices) sumTotals() totals {
	sum := newTotals()
	for _, slice := range s {
		sum.rowCount += slice.totals.rowCount
		for column, columnSum := range slice.totals.sums {
			sum.sums[column] += columnSum
		}
	}
	return sum
}
