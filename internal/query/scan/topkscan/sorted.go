package topkscan

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Where the selected rows are few beside the dictionary, nearly every one of them would miss the cache twice in
// counters. Sorting their codes costs less.

const (
	// minCodesPerSortedRow is the ratio of codes to selected rows from which sorting is faster.
	minCodesPerSortedRow = 4
	sortedRowBytes       = 28
)

// codePair is a row's key code above the index of its weight, or nullWeightIndex.
type codePair uint64

const nullWeightIndex = math.MaxUint32

func (p codePair) getKey() uint32 { return uint32(p >> 32) }

func (p *totalsPart) prefersSorting(rows rowSet, codes bitpack.Range) bool {
	return rows.maxCount <= int(codes.Max-codes.Min)/minCodesPerSortedRow && int64(rows.maxCount)*sortedRowBytes <= p.query.maxCounterBytes
}

// sumSortedRows is scanTotals for rows that prefersSorting.
func (p *totalsPart) sumSortedRows(ctx context.Context, rows rowSet, codes bitpack.Range, minWeight *uint64, visit func([]keyTotal)) {
	scratch := memory.NewAllowance(ctx)
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(rows.maxCount) * sortedRowBytes))
	buffer, totals := bufferpool.Get[codePair](2*rows.maxCount), bufferpool.Get[keyTotal](chunkCodes)
	defer bufferpool.Put(buffer)
	defer bufferpool.Put(totals)
	var weightCodes []uint32
	var weights []int64
	if p.weight != nil {
		weightCodes, weights = bufferpool.Get[uint32](rows.maxCount), bufferpool.Get[int64](rows.maxCount)
		defer bufferpool.Put(weightCodes)
		defer bufferpool.Put(weights)
	}
	pairs, weightCodes := p.appendCodePairs(ctx, buffer, weightCodes, rows, codes)
	if p.weight != nil {
		weights = weights[:len(weightCodes)]
		scan.GatherNumbers(p.weight, weightCodes, weights)
	}
	sortByKey(pairs, buffer[len(pairs):2*len(pairs)])
	chunk := totals
	for start, end := 0, 0; start < len(pairs); start = end {
		code := pairs[start].getKey()
		for end++; end < len(pairs) && pairs[end].getKey() == code; {
			end++
		}
		total := keyTotal{value.Int128{Low: uint64(end - start)}, segment.Digest(code)}
		if p.weight != nil {
			total.sum = sumPairs(pairs[start:end], weights)
		}
		if total.getWeight() >= *minWeight {
			if chunk = append(chunk, total); len(chunk) == chunkCodes {
				visit(chunk)
				chunk = totals
			}
		}
	}
	if len(chunk) > 0 {
		visit(chunk)
	}
}

func (p *totalsPart) appendCodePairs(ctx context.Context, pairs []codePair, weightCodes []uint32, rows rowSet, codes bitpack.Range) ([]codePair, []uint32) {
	reader := new(blockReader)
	for blockInPage, selected := range reader.scanBlocks(ctx, rows) {
		mask := *selected
		if rows.weights != nil {
			reader.keyPage.Match(blockInPage, codes, &mask)
			reader.weightPage.Extract(blockInPage, bitpack.AllValues, &mask, reader.weightCodes[:])
		}
		count, _ := reader.keyPage.Extract(blockInPage, codes, &mask, reader.keys[:])
		for index, key := range reader.keys[:count] {
			weightIndex := codePair(len(pairs))
			if p.weight != nil && reader.weightCodes[index] == p.weight.GetNullCode() {
				weightIndex = nullWeightIndex
			}
			pairs = append(pairs, codePair(key)<<32|weightIndex)
		}
		if p.weight != nil {
			weightCodes = append(weightCodes, reader.weightCodes[:count]...)
		}
	}
	return pairs, weightCodes
}

// sortByKey is a radix sort with two passes. It overwrites buffer, which has the length of pairs.
func sortByKey(pairs, buffer []codePair) {
	const digitBits, digitCount = codeBits / 2, 1 << (codeBits / 2)
	var offsets [2][digitCount]uint32
	for _, pair := range pairs {
		offsets[0][pair.getKey()%digitCount]++
		offsets[1][pair.getKey()>>digitBits%digitCount]++
	}
	for pass := range offsets {
		starts, start, shift := &offsets[pass], uint32(0), uint(pass*digitBits)&31
		for digit, count := range starts {
			starts[digit], start = start, start+count
		}
		for _, pair := range pairs {
			offset := &starts[pair.getKey()>>shift%digitCount]
			buffer[*offset] = pair
			*offset++
		}
		pairs, buffer = buffer, pairs
	}
}

// sumPairs returns the sum of the weights of pairs, or nullSum.
func sumPairs(pairs []codePair, weights []int64) value.Int128 {
	var sum value.Int128
	hasValue := false
	for _, pair := range pairs {
		if index := uint32(pair); index != nullWeightIndex {
			sum, hasValue = sum.Add(value.NewInt128(weights[index])), true
		}
	}
	if !hasValue {
		return nullSum
	}
	return sum
}
