package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
)

// sketchGrowth is the ratio of a sketch's capacity to the length of its result. Each cut
// to the capacity raises the residual by a weight that far down the ranking.
const sketchGrowth = 4

// sketch finds the heaviest buckets of several segments in bounded memory, as Misra and Gries do.
// The weight of a key is at most the excess of its bucket plus the residual, and an absent bucket's excess is 0.
type sketch struct {
	resultLength, capacity int
	// entries is in ascending order of bucket.
	entries  []sketchEntry
	residual uint64
	// isTruncated means that some bucket of the segments may be absent.
	isTruncated bool
}

type sketchEntry struct {
	bucket keyhash.Hash
	excess uint64
}

func newSketch(resultLength int) *sketch {
	return &sketch{resultLength: resultLength, capacity: sketchGrowth * resultLength}
}

// sketchBuffer collects weights for any one sketch, which then sorts and merges them all at once.
type sketchBuffer struct {
	// Each item is a bucket with the index of its weight.
	items, sortBuffer []radix.Item
	weights           []uint64
	merged            []sketchEntry
}

func (b *sketchBuffer) addWeight(bucket keyhash.Hash, weight uint64) {
	b.items, b.weights = append(b.items, radix.Item{Key: uint64(bucket), Index: uint32(len(b.weights))}), append(b.weights, weight)
}

// raiseResidual accounts for a weight of up to amount that was withheld from every key.
func (s *sketch) raiseResidual(amount uint64) { s.residual, s.isTruncated = s.residual+amount, true }

// drainBuffer moves the weights of buffer to the sketch.
func (s *sketch) drainBuffer(buffer *sketchBuffer) {
	buffer.sortBuffer = resize(buffer.sortBuffer, len(buffer.items))
	radix.Sort(buffer.items, buffer.sortBuffer)
	stored, remaining, merged := s.entries, s.entries, buffer.merged[:0]
	for _, item := range buffer.items {
		bucket := keyhash.Hash(item.Key)
		for ; len(remaining) > 0 && remaining[0].bucket <= bucket; remaining = remaining[1:] {
			merged = append(merged, remaining[0])
		}
		if len(merged) == 0 || merged[len(merged)-1].bucket != bucket {
			merged = append(merged, sketchEntry{bucket: bucket})
		}
		merged[len(merged)-1].excess += buffer.weights[item.Index]
	}
	merged = append(merged, remaining...)
	s.entries = merged
	s.keepHeaviest(s.capacity)
	buffer.items, buffer.weights, buffer.merged = buffer.items[:0], buffer.weights[:0], s.entries
	s.entries = append(stored[:0], s.entries...)
}

// keepHeaviest leaves at most bucketCount buckets.
func (s *sketch) keepHeaviest(bucketCount int) {
	if len(s.entries) <= bucketCount {
		return
	}
	largest := cutoff.New(bucketCount)
	for _, entry := range s.entries {
		largest.AddWeight(entry.excess)
	}
	removed := largest.GetResidual()
	s.entries = slices.DeleteFunc(s.entries, func(entry sketchEntry) bool { return entry.excess <= removed })
	for index := range s.entries {
		s.entries[index].excess -= removed
	}
	s.raiseResidual(removed)
}
