package grouped

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// NumberCount is how often a physical int64, or a value of a bucket, occurs.
type NumberCount struct {
	Number int64
	Count  uint64
}

// Histogram estimates where some values lie. Like a sample, it only chooses the next guess.
type Histogram struct {
	Grid logbucket.Grid
	// Buckets ascend, and have no count of 0.
	Buckets []NumberCount

	added, spare []NumberCount
}

// AddBuckets merges ascending buckets of the same grid into h. They may repeat, and have counts of 0.
func (h *Histogram) AddBuckets(buckets []NumberCount) {
	merged, remaining := h.spare[:0], h.Buckets
	for _, added := range buckets {
		for ; len(remaining) > 0 && remaining[0].Number <= added.Number; remaining = remaining[1:] {
			merged = append(merged, remaining[0])
		}
		merged = appendCount(merged, added)
	}
	merged = append(merged, remaining...)
	h.Buckets, h.spare = merged, h.Buckets
}

// coarsen raises the shift of the grid, and combines the adjacent buckets that are then equal.
func (h *Histogram) coarsen(shift uint8) {
	combined := h.Buckets[:0]
	for _, bucket := range h.Buckets {
		combined = appendCount(combined, NumberCount{bucket.Number >> (shift - h.Grid.Shift), bucket.Count})
	}
	h.Buckets, h.Grid.Shift = combined, shift
}

func appendCount(counts []NumberCount, added NumberCount) []NumberCount {
	if last := len(counts) - 1; last >= 0 && counts[last].Number == added.Number {
		counts[last].Count += added.Count
	} else if added.Count > 0 {
		counts = append(counts, added)
	}
	return counts
}

func sumNumberCounts(counts []NumberCount) (valueCount uint64) {
	for _, each := range counts {
		valueCount += each.Count
	}
	return valueCount
}

func (h *Histogram) countValues() uint64 { return sumNumberCounts(h.Buckets) }

// write stores the grid, the number of buckets, and each bucket's difference from the previous one and its count.
func (h *Histogram) write(writer *wire.Writer) {
	writer.PutUint(uint64(h.Grid.Shift)<<1 | getFlag(h.Grid.IsDouble, 1))
	writer.PutCount(len(h.Buckets))
	previous := int64(0)
	for _, bucket := range h.Buckets {
		writer.PutInt(bucket.Number - previous)
		writer.PutUint(bucket.Count)
		previous = bucket.Number
	}
}

// addEncoded merges what write has stored into h, on the coarser of both grids.
func (h *Histogram) addEncoded(reader *wire.Reader) {
	header := reader.ReadUint()
	grid := logbucket.Grid{IsDouble: header&1 != 0, Shift: uint8(min(header>>1, logbucket.Bits))}
	if len(h.Buckets) == 0 {
		h.Grid = grid
	} else if grid.Shift > h.Grid.Shift {
		h.coarsen(grid.Shift)
	}
	number := int64(0)
	h.added = h.added[:0]
	for range reader.ReadCount() {
		number += reader.ReadInt()
		h.added = append(h.added, NumberCount{number >> (h.Grid.Shift - grid.Shift), reader.ReadUint()})
	}
	h.AddBuckets(h.added)
}

// addSamples adds samples that together stand for valueCount values. It sorts them.
func (h *Histogram) addSamples(samples []int64, valueCount uint64) {
	slices.Sort(samples)
	h.added = h.added[:0]
	for _, sample := range samples {
		h.added = append(h.added, NumberCount{h.Grid.GetBucket(sample), max(valueCount/uint64(len(samples)), 1)})
	}
	h.AddBuckets(h.added)
}

// findBucket returns the index of the bucket that has rank, or else of the nearest one.
func (h *Histogram) findBucket(rank float64) int {
	for index, bucket := range h.Buckets {
		if rank -= float64(bucket.Count); rank <= 0 {
			return index
		}
	}
	return len(h.Buckets) - 1
}
