package topkscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// reserveMatchers reserves the matchers of all slices of inputs, which the parts keep for all rounds.
// If those exceed what cacheMemory should retain, it first replaces each Filter by the result of rowfilter.MergePatterns.
func reserveMatchers(ctx context.Context, cacheMemory *memory.Reservation, inputs []scan.Input) error {
	byteCount := estimateMatcherBytes(inputs)
	if byteCount > cacheMemory.GetRetainableBytes() {
		for index := range inputs {
			inputs[index].Filter = rowfilter.MergePatterns(inputs[index].Filter)
		}
		byteCount = estimateMatcherBytes(inputs)
	}
	return cacheMemory.Grow(ctx, byteCount)
}

func estimateMatcherBytes(inputs []scan.Input) (byteCount int64) {
	for index := range inputs {
		for _, slice := range inputs[index].Slices {
			byteCount += int64(rowfilter.EstimateMatcherBytes(slice.Segment, inputs[index].Filter))
		}
	}
	return byteCount
}
