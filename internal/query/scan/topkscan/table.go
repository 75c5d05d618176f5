package topkscan

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Without runs, each list and each lookup of a search would scan the key column again. At one byte per key, the counts
// of all keys of a segment take a few megabytes. One scan fills them, and they serve every later round.

// countTable has the number of matching rows, or of rejected ones, for each code of a part.
type countTable struct {
	isOfRejectedRows bool
	// cells is a pooled buffer of whole words. A cell is its code's count, or fullCell if that is larger.
	cells []uint8
	// overflows has the counts above fullCell, in ascending order of code.
	overflows []codeCount
}

const (
	fullCell     = math.MaxUint8
	cellsPerWord = 8
)

// maybeLoadCountTable sets p.table and returns true, unless the part has a cheaper way to its totals.
func (p *totalsPart) maybeLoadCountTable(ctx context.Context) bool {
	if p.table != nil {
		return true
	}
	// Few rows are sorted faster than a table is cleared, and few keys would overflow all the time.
	const maxCodeCount, maxCodesPerRow, maxRowsPerCode = 1 << 23, 128, 64
	codeCount, segmentRowCount := p.key.DistinctCount, p.rows.segment.CountRows()
	rowCount := min(p.rows.maxCount, segmentRowCount-p.rows.minCount)
	if p.weight != nil || p.runs != nil || int64(codeCount) > min(maxCodeCount, p.query.maxCounterBytes) ||
		rowCount <= codeCount/maxCodesPerRow || codeCount < segmentRowCount/maxRowsPerCode {
		return false
	}
	scratch := memory.NewAllowance(ctx)
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(bufferpool.GetAllocatedBytes(codeCount + cellsPerWord))))
	table := &countTable{isOfRejectedRows: p.prefersSubtraction(), cells: bufferpool.GetZeroed[uint8]((codeCount/cellsPerWord + 1) * cellsPerWord)}
	if table.isOfRejectedRows {
		table.addRows(ctx, p.listRejectedRows(ctx))
	} else {
		table.addRows(ctx, p.listMatchingRows(ctx))
	}
	p.table = table
	return true
}

func (t *countTable) addRows(ctx context.Context, rows rowSet) {
	reader := new(blockReader)
	var carries []uint32
	for block, mask := range reader.scanBlocks(ctx, rows) {
		carries = append(carries, incrementCells(t.cells, reader.extractKeys(block, mask))...)
	}
	segment.RaiseReadError(ctx.Err())
	t.addCarries(carries)
}

// addCarries moves the counts whose cells have wrapped to overflows. carries has a code once for each wrap.
func (t *countTable) addCarries(carries []uint32) {
	slices.Sort(carries)
	for index, code := range carries {
		if index == 0 || code != carries[index-1] {
			t.overflows, t.cells[code] = append(t.overflows, codeCount{code, uint32(t.cells[code])}), fullCell
		}
		t.overflows[len(t.overflows)-1].count += fullCell + 1
	}
}

// incrementCells returns, in the memory of codes, each code whose cell has wrapped around to 0.
//
//go:noinline
func incrementCells(cells []uint8, codes []uint32) (carries []uint32) {
	carryCount := 0
	for _, code := range codes {
		count := cells[code] + 1
		if cells[code] = count; count == 0 {
			codes[carryCount] = code
			carryCount++
		}
	}
	return codes[:carryCount]
}

func (t *countTable) getCount(code uint32) uint64 {
	if t.cells[code] < fullCell {
		return uint64(t.cells[code])
	}
	return t.getLargeCount(code)
}

func (t *countTable) subtractFrom(keys []keyTotal) {
	for index := range keys {
		keys[index].sum.Low -= t.getCount(keys[index].getCode())
	}
}

func (t *countTable) getLargeCount(code uint32) uint64 {
	index, isFound := slices.BinarySearchFunc(t.overflows, code, func(overflow codeCount, code uint32) int { return cmp.Compare(overflow.code, code) })
	if !isFound {
		return fullCell
	}
	return uint64(t.overflows[index].count)
}

// readTableTotals is computeTotals for a part with a table.
func (p *totalsPart) readTableTotals(keys []keyTotal) []keyTotal {
	for index := range keys {
		code := keys[index].getCode()
		count := p.table.getCount(code)
		if p.table.isOfRejectedRows {
			count = uint64(p.key.CountRows(code)) - count
		}
		keys[index].sum = value.Int128{Low: count}
	}
	return slices.DeleteFunc(keys, func(key keyTotal) bool { return key.sum.Low == 0 })
}

// scanTableTotals is scanTotals for a part with a table.
func (p *totalsPart) scanTableTotals(ctx context.Context, codes bitpack.Range, minWeight *uint64, visit func([]keyTotal)) {
	if p.table.isOfRejectedRows {
		p.scanStoredCounts(ctx, codes, p.table.subtractFrom, minWeight, visit)
		return
	}
	buffer := bufferpool.Get[keyTotal](chunkCodes + cellsPerWord)
	defer bufferpool.Put(buffer)
	for start := codes.Min; start <= codes.Max; {
		var totals []keyTotal
		if totals, start = p.table.appendTotals(buffer, bitpack.Range{Min: start, Max: codes.Max}, max(*minWeight, 1)); len(totals) > 0 {
			visit(totals)
		}
	}
}

// appendTotals appends about chunkCodes of the first counts in codes that reach minCount, and returns the code that follows those it has read.
func (t *countTable) appendTotals(totals []keyTotal, codes bitpack.Range, minCount uint64) (_ []keyTotal, nextCode uint32) {
	// The addend carries each cell that reaches minCount into its high bit, so one test covers a word.
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	addend, first := (0x80-min(minCount, 0x80))*lowBits, codes.Min/cellsPerWord*cellsPerWord
	for ; first <= codes.Max && len(totals) < chunkCodes; first += cellsPerWord {
		word := binary.LittleEndian.Uint64(t.cells[first:])
		for found := (word&^highBits + addend | word) & highBits; found != 0; found &= found - 1 {
			code := first + uint32(bits.TrailingZeros64(found)/8)
			if count := t.getCount(code); count >= minCount && codes.Min <= code && code <= codes.Max {
				totals = append(totals, keyTotal{value.Int128{Low: count}, segment.Digest(code)})
			}
		}
	}
	return totals, first
}

// countBytes and release allow a nil table.
func (t *countTable) countBytes() int {
	if t == nil {
		return 0
	}
	return bufferpool.CountBytes(t.cells) + bufferpool.CountBytes(t.overflows)
}

func (t *countTable) release() {
	if t != nil {
		bufferpool.Put(t.cells)
	}
}
