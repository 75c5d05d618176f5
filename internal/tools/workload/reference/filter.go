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

// selectRows returns the matches among the first rowCount rows of chunk. The result may use buffer.
func selectRows(filter *workload.Filter, chunk *chunk, rowCount int, buffer *[chunkRows]int32) []int32 {
	window := workload.CodeRange{Min: filter.StartTime, Max: cmp.Or(filter.EndTime, math.MaxInt64) - 1}
	if chunk.maxTime < window.Min || chunk.minTime > window.Max {
		return nil
	}
	rows := getAllRows()[:rowCount]
	if chunk.minTime < window.Min || chunk.maxTime > window.Max {
		rows = keepRowsInRange(rows, chunk.records[workload.TimeColumn], -1, window, buffer)
	}
	for _, condition := range filter.Conditions {
		if codes := chunk.records[condition.Column]; len(condition.Ranges) == 1 {
			rows = keepRowsInRange(rows, codes, condition.Mask, condition.Ranges[0], buffer)
		} else {
			rows = keepRowsInRanges(rows, codes, condition.Mask, condition.Ranges, buffer)
		}
	}
	return rows
}

// countInRange returns 1 if code lies in accepted, and otherwise 0. It compiles without a branch.
func countInRange(code int64, accepted workload.CodeRange) int {
	if uint64(code-accepted.Min) <= uint64(accepted.Max-accepted.Min) {
		return 1
	}
	return 0
}

func keepRowsInRange(rows []int32, codes []int64, mask int64, accepted workload.CodeRange, buffer *[chunkRows]int32) []int32 {
	keptCount := 0
	for _, row := range rows {
		buffer[uint(keptCount)%chunkRows] = row
		keptCount += countInRange(codes[row]&mask, accepted)
	}
	return buffer[:keptCount]
}

func keepRowsInRanges(rows []int32, codes []int64, mask int64, ranges []workload.CodeRange, buffer *[chunkRows]int32) []int32 {
	keptCount := 0
	for _, row := range rows {
		matchCount := 0
		for _, accepted := range ranges {
			matchCount |= countInRange(codes[row]&mask, accepted)
		}
		buffer[keptCount] = row
		keptCount += matchCount
	}
	return buffer[:keptCount]
}
