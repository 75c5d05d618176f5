package reference

import (
	"cmp"
	"math"
	"sync"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

var getAllRows = sync.OnceValue(func() []int32 {
	rows := make([]int32, chunkRows)
	for row := range rows {
		rows[row] = int32(row)
	}
	return rows
})

// filter evaluates a workload.Filter, one condition at a time.
type filter struct {
	workload.Filter
	dataset         *workload.Dataset
	isCustomerMatch [workload.CustomerCount]bool
	buffer          [chunkRows]int32
}

func newFilter(dataset *workload.Dataset, conditions workload.Filter) *filter {
	result := &filter{Filter: conditions, dataset: dataset}
	result.EndTime = cmp.Or(result.EndTime, math.MaxInt64)
	for _, customer := range conditions.Customers {
		result.isCustomerMatch[customer] = true
	}
	return result
}

// selectRows returns the matches among the first rowCount rows of chunk. The result is
// valid until the next call.
func (f *filter) selectRows(chunk *chunk, rowCount int) []int32 {
	if chunk.maxTime < f.StartTime || chunk.minTime >= f.EndTime {
		return nil
	}
	rows, records := getAllRows()[:rowCount], &chunk.records
	if len(f.Customers) > 0 {
		rows = f.keepRows(rows, func(row int32) bool { return f.isCustomerMatch[records.Customers[row]] })
	}
	if f.MinValue != 0 {
		rows = f.keepRows(rows, func(row int32) bool { return records.Values[row] >= f.MinValue })
	}
	if f.Section != 0 {
		rows = f.keepRows(rows, func(row int32) bool { return f.dataset.GetSection(records.KeyIDs[row]) == f.Section-1 })
	}
	if chunk.minTime < f.StartTime || chunk.maxTime >= f.EndTime {
		rows = f.keepRows(rows, func(row int32) bool { return records.Times[row] >= f.StartTime && records.Times[row] < f.EndTime })
	}
	return rows
}

func (f *filter) keepRows(rows []int32, isMatch func(row int32) bool) []int32 {
	keptCount := 0
	for _, row := range rows {
		f.buffer[keptCount] = row
		if isMatch(row) {
			keptCount++
		}
	}
	return f.buffer[:keptCount]
}
