package scan

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// codeRange is the codes with start <= code < end.
type codeRange struct {
	start, end uint32
}

func (r codeRange) countCodes() int { return int(r.end - r.start) }

func (r codeRange) getBounds() bitpack.Range { return bitpack.Range{Min: r.start, Max: r.end - 1} }

// keyTotal is the total of one key in one part, or in several after merging.
type keyTotal struct {
	// digest has the key's hash in its high bits. For a number, it identifies the key.
	digest uint64
	sum    value.Int128
	code   uint32
	// partIndex has nullSumFlag set if the sum is NULL.
	partIndex uint32
}

const nullSumFlag = 1 << 31

func (t *keyTotal) getPartIndex() uint32 { return t.partIndex &^ nullSumFlag }

func (t *keyTotal) getTotal() topk.Total {
	return topk.Total{Sum: t.sum, Valid: t.partIndex&nullSumFlag == 0}
}

// table holds the totals of a range of codes over a selection.
type table interface {
	// appendTotals appends the code and the total of each of codes that occurs in the selection
	// with a weight of at least minWeight. codes has 1 to scanChunkCodes elements, and output has capacity for them.
	appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal
	release()
}

// appendCount writes in place, because append would build the element on the stack and stall on copying it.
func appendCount(output []keyTotal, code uint32, count uint64) []keyTotal {
	output = output[:len(output)+1]
	total := &output[len(output)-1]
	total.sum.High, total.sum.Low, total.code, total.partIndex = 0, count, code, 0
	return output
}

// indexTable is the counts of a complete selection, which the segment stores.
type indexTable struct {
	column *segment.Column
}

// minBlockScan is the number of codes from which decoding a whole block is faster than single values.
const minBlockScan = 8

func (t indexTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	if codes.countCodes() < minBlockScan {
		for code := codes.start; code < codes.end; code++ {
			if count := uint64(t.column.CountRows(code)); count >= minWeight {
				output = appendCount(output, code, count)
			}
		}
		return output
	}
	var buffer [bitpack.BlockSize]uint32
	for first := codes.start &^ (bitpack.BlockSize - 1); first < codes.end; first += bitpack.BlockSize {
		if uint64(t.column.BoundCounts(int(first/bitpack.BlockSize))) < minWeight {
			continue
		}
		counts := t.column.ReadCounts(int(first/bitpack.BlockSize), &buffer)
		for code := max(first, codes.start); code < min(first+bitpack.BlockSize, codes.end); code++ {
			if count := uint64(counts[code-first]); count >= minWeight {
				output = appendCount(output, code, count)
			}
		}
	}
	return output
}

func (indexTable) release() {}

// counterPadding elements follow an array of counters, because findAtLeast reads multiples of 64.
const counterPadding = 64

type matchBuffer [scanChunkCodes / 64]uint64

// findAtLeast returns, in buffer, the indexes below length of the counters that are at least minimum.
func findAtLeast[T bitpack.Counter](buffer *matchBuffer, counters []T, length int, minimum T) bitpack.Set {
	matches := buffer[:(length+63)/64]
	bitpack.MatchAtLeast(counters, minimum, matches)
	matches[len(matches)-1] &= math.MaxUint64 >> (len(matches)*64 - length)
	return matches
}

// countTable is the counts of a selection, from one scan. A tier's MaxCount
// proves that a counter of one byte is enough for most tails.
type countTable[T bitpack.Counter] struct {
	firstCode uint32
	counts    []T
}

func newCountTable[T bitpack.Counter](ctx context.Context, rows *selection, column *segment.Column, codes codeRange) *countTable[T] {
	counts := getZeroedBuffer[T](codes.countCodes() + counterPadding)
	var buffer codeBuffer
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		count, _ := column.Codes.Extract(block, codes.getBounds(), mask, buffer[:])
		for _, code := range buffer[:count] {
			counts[code-codes.start]++
		}
	}
	return &countTable[T]{firstCode: codes.start, counts: counts}
}

func (t *countTable[T]) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	minCount := T(max(minWeight, 1))
	if uint64(minCount) < minWeight {
		return output
	}
	counts := t.counts[codes.start-t.firstCode:]
	var buffer matchBuffer
	for offset := range findAtLeast(&buffer, counts, codes.countCodes(), minCount).ScanValues() {
		output = appendCount(output, codes.start+uint32(offset), uint64(counts[offset]))
	}
	return output
}

func (t *countTable[T]) release() { putBuffer(t.counts) }

// differenceTable is the counts of a selection, as the segment's counts minus those of the unselected rows.
type differenceTable[T bitpack.Counter] struct {
	all        indexTable
	unselected *countTable[T]
}

func (t *differenceTable[T]) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	start := len(output)
	candidates := t.all.appendTotals(output, codes, minWeight)[start:]
	for _, candidate := range candidates {
		count := candidate.sum.Low - uint64(t.unselected.counts[candidate.code-t.unselected.firstCode])
		if count >= max(minWeight, 1) {
			output = appendCount(output, candidate.code, count)
		}
	}
	return output
}

func (t *differenceTable[T]) release() { t.unselected.release() }

// countRows returns the table of counts of a selection that is not complete.
func countRows[T bitpack.Counter](ctx context.Context, rows *selection, column *segment.Column, codes codeRange) table {
	inverse := rows.maybeInvert()
	if inverse == nil {
		return newCountTable[T](ctx, rows, column, codes)
	}
	defer inverse.release()
	return &differenceTable[T]{all: indexTable{column}, unselected: newCountTable[T](ctx, inverse, column, codes)}
}

// appendCodes adds codes, which follow those of ranges, to that pooled buffer.
func appendCodes(ranges []codeRange, codes codeRange) []codeRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == codes.start {
		ranges[last].end = codes.end
		return ranges
	}
	return append(growBuffer(ranges, 1), codes)
}
