package reference

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// selectRows returns the matches among the first rowCount rows of chunk. The result uses buffer.
func selectRows(filter *workload.Filter, chunk *chunk, rowCount int, buffer *[chunkRows]int32) []int32 {
	window := workload.CodeRange{Min: filter.StartTime, Max: cmp.Or(filter.EndTime, math.MaxInt64) - 1}
	times, rows := chunk.records[workload.TimeColumn], buffer[:0]
	if timely := chunk.timelyRange; window.Min <= timely.Min && timely.Max <= window.Max {
		rows = append(rows, chunk.timelyRows...)
	} else if window.Min <= timely.Max && timely.Min <= window.Max {
		rows = keepRowsInRange(chunk.timelyRows, times, -1, window, buffer)
	}
	for _, row := range chunk.lateRows {
		if countInRange(times[row], window) > 0 {
			rows = append(rows, row)
		}
	}
	if rowCount < len(times) {
		rows = slices.DeleteFunc(rows, func(row int32) bool { return int(row) >= rowCount })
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

// Inlined, the loop keeps its variables on the stack, and is much slower.
//
//go:noinline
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
