package scan

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/topk"
	"github.com/shardstat/shardstat/internal/value"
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
	counts *bitpack.Array
}

// minBlockScan is the number of codes from which decoding a whole block is faster than single values.
const minBlockScan = 8

func (t indexTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	if codes.countCodes() < minBlockScan {
		for code := codes.start; code < codes.end; code++ {
			if count := uint64(t.counts.Get(int(code))); count >= minWeight {
				output = appendCount(output, code, count)
			}
		}
		return output
	}
	bounds := bitpack.Range{Min: uint32(min(minWeight, bitpack.MaxValue)), Max: bitpack.MaxValue}
	var counts codeBuffer
	for first := int(codes.start) &^ (bitpack.BlockSize - 1); first < int(codes.end); first += bitpack.BlockSize {
		block := first / bitpack.BlockSize
		if !t.counts.Blocks[block].Overlaps(bounds) {
			continue
		}
		mask, skipped := bitpack.NewMask(int(codes.end)-first), bitpack.NewMask(int(codes.start)-first)
		mask.Remove(&skipped)
		t.counts.Match(block, bounds, &mask)
		t.counts.Unpack(block, counts[:])
		for offset := range bitpack.Set(mask[:]).ScanValues() {
			output = appendCount(output, uint32(first+offset), uint64(counts[offset]))
		}
	}
	return output
}

func (indexTable) release() {}

// countTable is the counts of a selection, from one scan. A tier's MaxCount
// proves that a counter of one byte is enough for most tails.
type countTable[T bitpack.Counter] struct {
	firstCode uint32
	counts    []T
}

func newCountTable[T bitpack.Counter](rows *selection, column *segment.Column, codes codeRange) *countTable[T] {
	counts := getZeroedBuffer[T](codes.countCodes() + 64) // MatchAtLeast reads multiples of 64 counters.
	var buffer codeBuffer
	for block, mask := range rows.scanBlocks() {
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
	var storage [scanChunkCodes / 64]uint64
	matches := bitpack.Set(storage[:(codes.countCodes()+63)/64])
	bitpack.MatchAtLeast(counts, minCount, matches)
	matches[len(matches)-1] &= math.MaxUint64 >> (len(matches)*64 - codes.countCodes())
	for offset := range matches.ScanValues() {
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
func countRows[T bitpack.Counter](rows *selection, column *segment.Column, codes codeRange) table {
	inverse := rows.maybeInvert()
	if inverse == nil {
		return newCountTable[T](rows, column, codes)
	}
	defer inverse.release()
	return &differenceTable[T]{all: indexTable{counts: &column.Counts}, unselected: newCountTable[T](inverse, column, codes)}
}

// sumCell is a sum of at most segment.MaxRows int64 values, which fits in 96 bits.
type sumCell struct {
	low  uint64
	high int32
	// state has the bits hasRow and hasValue.
	state uint32
}

const (
	hasRow = 1 << iota
	hasValue

	sumCellBytes = 16
)

// sumTable is the sums of a weight column over a selection, from one scan.
type sumTable struct {
	firstCode uint32
	cells     []sumCell
}

func newSumTable(rows *selection, key, weight *segment.Column, codes codeRange) *sumTable {
	cells := getZeroedBuffer[sumCell](codes.countCodes())
	var keyBuffer, weightBuffer codeBuffer
	var numbers [bitpack.BlockSize]int64
	for block, mask := range rows.scanBlocks() {
		matches := *mask
		if key.Codes.Match(block, codes.getBounds(), &matches); matches.IsEmpty() {
			continue
		}
		weightCodes := weightBuffer.readCodes(weight, block, &matches)
		weight.ReadNumbers(weightCodes, numbers[:])
		for index, code := range keyBuffer.readCodes(key, block, &matches) {
			cell := &cells[code-codes.start]
			low, carry := bits.Add64(cell.low, uint64(numbers[index]), 0)
			cell.low, cell.high = low, cell.high+int32(numbers[index]>>63)+int32(carry)
			cell.state |= hasRow
			if weightCodes[index] != weight.GetNullCode() {
				cell.state |= hasValue
			}
		}
	}
	return &sumTable{firstCode: codes.start, cells: cells}
}

func (t *sumTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	for offset, cell := range t.cells[codes.start-t.firstCode : codes.end-t.firstCode] {
		sum := value.Int128{High: int64(cell.high), Low: cell.low}
		if sum.Clamp() < minWeight || cell.state == 0 {
			continue
		}
		total := keyTotal{code: codes.start + uint32(offset), sum: sum}
		if cell.state&hasValue == 0 {
			total.partIndex = nullSumFlag
		}
		output = append(output, total)
	}
	return output
}

func (t *sumTable) release() { putBuffer(t.cells) }

func addSaturating(a, b uint64) uint64 {
	if sum := a + b; sum >= a {
		return sum
	}
	return math.MaxUint64
}

func multiplySaturating(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
