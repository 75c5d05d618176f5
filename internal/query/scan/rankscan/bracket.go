package rankscan

import (
	"context"
	"math/rand/v2"
	"sort"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// sharedRequest is a bracket request with the buckets to which all segments add, atomically. Most segments of a live table have a value in few of them.
type sharedRequest struct {
	rank.BracketRequest
	buckets []uint64
	// allowsEstimates marks the bracket request of SampleAll, whose samples may lie between the values.
	allowsEstimates bool
}

// bracketReader answers one bracket request for one segment.
type bracketReader struct {
	*sharedRequest
	column *segment.Column
	// low and high are the codes of the bracket's bounds: one code if the column contains the bound, and otherwise none.
	low, high rowfilter.CodeInterval
}

func newBracketReader(column *segment.Column, request *sharedRequest) bracketReader {
	findBound := func(bound value.Value, unbounded int) rowfilter.CodeInterval {
		if !bound.Valid {
			return rowfilter.CodeInterval{Start: unbounded, End: unbounded}
		}
		code, found := column.FindCode(bound.Key)
		if found {
			return rowfilter.CodeInterval{Start: code, End: code + 1}
		}
		return rowfilter.CodeInterval{Start: code, End: code}
	}
	return bracketReader{request, column, findBound(request.Bracket.Low, 0), findBound(request.Bracket.High, column.DistinctCount)}
}

// getCodes returns the codes that a rankIndex must cover.
func (r *bracketReader) getCodes() rowfilter.CodeInterval {
	return rowfilter.CodeInterval{Start: min(r.low.Start, r.high.Start), End: max(r.low.End, r.high.End)}
}

// maxListedCodes is the number of codes in a bracket up to which all are reported in place
// of a sample. If every segment has so few, the round ends the search, however many rows they have.
const maxListedCodes = 64

func (r *bracketReader) readSection(ctx context.Context, index rankIndex, random *rand.Rand) rank.Section {
	getPosition := func(codes rowfilter.CodeInterval) rank.Position {
		below := index.CountRowsBelow(codes.Start)
		return rank.Position{Below: uint64(below), Equal: uint64(index.CountRowsBelow(codes.End) - below)}
	}
	section := rank.Section{Low: getPosition(r.low), High: getPosition(r.high)}
	start, end := section.Low.Below+section.Low.Equal, section.High.Below
	if start >= end {
		return section
	}
	if stride := r.Stride; stride > 0 {
		if r.high.Start-r.low.End <= maxListedCodes && !r.column.IsText() && end-start >= stride/maxListedCodes {
			stride = 1
		}
		section.Variance = rank.GetStrideVariance(stride, end-start)
		for next := start + random.Uint64N(stride); next < end; {
			code := index.FindCodeAtRank(int(next))
			// One sample stands for all the strides that fall on equal values.
			weight := ((uint64(index.CountRowsBelow(code+1))-next-1)/stride + 1) * stride
			section.Samples = append(section.Samples, rank.Sample{Key: readSampleKey(ctx, r.column, uint32(code), r.allowsEstimates && stride > 1), Weight: weight})
			next += weight
		}
	}
	if r.BucketWidth > 0 {
		r.addToBuckets(newSequentialIndex(index), int(start), int(end))
	}
	return section
}

// addToBuckets reads the dictionary in order, and asks index only where a bucket ends. The bracket has the ranks in [start, end).
func (r *bracketReader) addToBuckets(index rankIndex, start, end int) {
	counts, width := r.buckets, r.BucketWidth
	first, _ := r.Bracket.GetNumberBounds()
	// The numbers of bucket are at bucketStart <= number-first < bucketStart+width.
	var bucket, bucketStart uint64
	var buffer [bitpack.SortedBlockSize]int64
	for code := r.low.End; code < r.high.Start && start < end; {
		chunkStart, chunkBucket := code/len(buffer)*len(buffer), bucket
		numbers := buffer[:min(len(buffer), r.column.DistinctCount-chunkStart)]
		r.column.DecodeNumbers(chunkStart, numbers)
		for chunkEnd := min(chunkStart+len(numbers), r.high.Start); code < chunkEnd; code++ {
			if offset := uint64(numbers[code-chunkStart] - first); offset-bucketStart >= width {
				next := index.CountRowsBelow(code)
				atomic.AddUint64(&counts[bucket], uint64(next-start))
				bucket, start = offset/width, next
				bucketStart = bucket * width
			}
		}
		// A bucket that has filled a whole chunk may have many more codes, which a search skips.
		if bucket == chunkBucket {
			code += sort.Search(r.high.Start-code, func(offset int) bool {
				return uint64(r.column.GetNumber(uint32(code+offset))-first)-bucketStart >= width
			})
		}
	}
	atomic.AddUint64(&counts[bucket], uint64(end-start))
}

// readSampleKey reserves the memory for a long key and its copies in the report. The number of samples bounds that of short keys.
func readSampleKey(ctx context.Context, column *segment.Column, code uint32, allowsEstimate bool) value.Key {
	if allowsEstimate && !column.IsText() {
		return value.NewIntKey(column.EstimateNumber(code))
	}
	const minReservedBytes, copyCount = 256, 3
	key := column.GetKey(code)
	if len(key) >= minReservedBytes {
		segment.RaiseReadError(memory.GetReservation(ctx).Grow(ctx, copyCount*int64(len(key))))
	}
	return key
}
