package scan

import (
	"context"
	"math/rand/v2"
	"sort"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// probeReader answers one probe for one segment.
type probeReader struct {
	*rank.Probe
	column *segment.Column
	// low and high are the codes of the bracket's bounds: one code if the column contains the bound, and otherwise none.
	low, high codeInterval
}

func newProbeReader(column *segment.Column, probe *rank.Probe) probeReader {
	findBound := func(bound value.Value, unbounded int) codeInterval {
		if !bound.Valid {
			return codeInterval{unbounded, unbounded}
		}
		code, found := column.FindCode(bound.Key)
		if found {
			return codeInterval{code, code + 1}
		}
		return codeInterval{code, code}
	}
	return probeReader{probe, column, findBound(probe.Bracket.Low, 0), findBound(probe.Bracket.High, column.DistinctCount)}
}

// getCodes returns the codes that a rankIndex must cover.
func (r *probeReader) getCodes() codeInterval {
	return codeInterval{min(r.low.start, r.high.start), max(r.low.end, r.high.end)}
}

// maxListedCodes is the number of codes in a bracket up to which all are reported in place
// of a sample. If every segment has so few, the round ends the search, however many rows they have.
const maxListedCodes = 64

func (r *probeReader) readSection(ctx context.Context, index rankIndex, random *rand.Rand) rank.Section {
	getPosition := func(codes codeInterval) rank.Position {
		below := index.CountRowsBelow(codes.start)
		return rank.Position{Below: uint64(below), Equal: uint64(index.CountRowsBelow(codes.end) - below)}
	}
	section := rank.Section{Low: getPosition(r.low), High: getPosition(r.high)}
	start, end := section.Low.Below+section.Low.Equal, section.High.Below
	if start >= end {
		return section
	}
	if stride := r.Stride; stride > 0 {
		if r.high.start-r.low.end <= maxListedCodes && !r.column.IsText() && end-start >= stride/maxListedCodes {
			stride = 1
		}
		section.Variance = rank.GetStrideVariance(stride, end-start)
		for next := start + random.Uint64N(stride); next < end; {
			code := index.FindCodeAtRank(int(next))
			// One sample stands for all the strides that fall on equal values.
			weight := ((uint64(index.CountRowsBelow(code+1))-next-1)/stride + 1) * stride
			section.Samples = append(section.Samples, rank.Sample{Key: readSampleKey(ctx, r.column, uint32(code)), Weight: weight})
			next += weight
		}
	}
	if r.BucketWidth > 0 {
		section.Buckets = r.countBuckets(index, int(start), int(end))
	}
	return section
}

// countBuckets visits only the buckets in which the column has a value. The bracket has the ranks in [start, end).
func (r *probeReader) countBuckets(index rankIndex, start, end int) []uint64 {
	counts := make([]uint64, r.CountBuckets())
	first, _ := r.Bracket.GetNumberBounds()
	findBucket := func(code int) uint64 { return uint64(r.column.GetNumber(uint32(code))-first) / r.BucketWidth }
	for code, step := r.low.end, 1; start < end; {
		// Adjacent buckets have about equally many codes, so the search starts with the previous one's count.
		bucket, low := findBucket(code), code+1
		for ; low+step <= r.high.start && findBucket(low+step-1) == bucket; step *= 2 {
			low += step
		}
		endCode := low + sort.Search(min(step-1, r.high.start-low), func(offset int) bool { return findBucket(low+offset) > bucket })
		next := index.CountRowsBelow(endCode)
		if counts[bucket], code, step = uint64(next-start), endCode, endCode-code; next == start {
			code = index.FindCodeAtRank(start)
		}
		start = next
	}
	return counts
}

// readSampleKey reserves the memory for a long key and its copies in the report. The number of samples bounds that of short keys.
func readSampleKey(ctx context.Context, column *segment.Column, code uint32) value.Key {
	const minReservedBytes, copyCount = 256, 3
	key := column.GetKey(code)
	if len(key) >= minReservedBytes {
		segment.RaiseReadError(memory.GetReservation(ctx).Grow(ctx, copyCount*int64(len(key))))
	}
	return key
}
