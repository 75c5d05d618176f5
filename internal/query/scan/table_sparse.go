package scan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

// A tier whose table does not fit in memory is read one window of codes at a time, each
// with a scan of its own. The types here reduce that to one scan when few codes matter.

// sparseTable is the counts or sums of scattered codes, from one scan.
type sparseTable struct {
	codes rankedSet
	// The cell of a code is at its rank.
	cells []sumCell
}

// newSparseTable counts rows if rows.weight is nil. ranges has codeCount codes.
func newSparseTable(ctx context.Context, rows weightedRows, ranges []codeRange, codeCount int) *sparseTable {
	t := &sparseTable{cells: getZeroedBuffer[sumCell](codeCount), codes: newRankedSet(rows.key, func(set bitpack.Set) {
		for _, codes := range ranges {
			set.AddRange(codes.getBounds())
		}
	})}
	var keyBuffer, weightBuffer codeBuffer
	var weights [bitpack.BlockSize]int64
	for block, matches := range rows.scanMatches(ctx, rows.key, t.codes.codes) {
		if rows.weight != nil {
			rows.weight.ReadNumbers(weightBuffer.readCodes(rows.weight, block, matches), weights[:])
		}
		for index, code := range keyBuffer.readCodes(rows.key, block, matches) {
			if cell := t.findCell(code); rows.weight == nil {
				cell.addWeight(1, true)
			} else {
				cell.addWeight(weights[index], weightBuffer[index] != rows.weight.GetNullCode())
			}
		}
	}
	return t
}

func (t *sparseTable) findCell(code uint32) *sumCell {
	return &t.cells[t.codes.getRank(code)]
}

func (t *sparseTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	for code := codes.start; code < codes.end; code++ {
		output = t.findCell(code).appendTotal(output, code, minWeight)
	}
	return output
}

func (t *sparseTable) release() {
	t.codes.release()
	putBuffer(t.cells)
}

// groupBounds is the sums of groups of 1<<shift adjacent codes, for a column that
// hasNarrowSums. No key's sum exceeds that of its group.
type groupBounds struct {
	firstCode, shift uint32
	sums             []uint64
}

func newGroupBounds(ctx context.Context, rows weightedRows, codes codeRange, shift uint32) *groupBounds {
	sums := getZeroedBuffer[uint64]((codes.countCodes()-1)>>shift + 1)
	rows.scanWeights(ctx, codes, func(block weightedBlock) {
		sums, firstCode, shift, weights := sums, codes.start, shift&31, block.weights[:len(block.codes)]
		for index, code := range block.codes {
			sums[(code-firstCode)>>shift] += uint64(weights[index])
		}
	})
	return &groupBounds{firstCode: codes.start, shift: shift, sums: sums}
}

// pruneRanges returns, in a pooled buffer, the parts of ranges in which a key may reach minWeight.
func (b *groupBounds) pruneRanges(ranges []codeRange, minWeight uint64) []codeRange {
	var pruned []codeRange
	for _, codes := range ranges {
		for group := (codes.start - b.firstCode) >> b.shift; b.firstCode+group<<b.shift < codes.end; group++ {
			if start := b.firstCode + group<<b.shift; b.sums[group] >= minWeight {
				pruned = appendCodes(pruned, codeRange{max(start, codes.start), min(start+1<<b.shift, codes.end)})
			}
		}
	}
	return pruned
}

func (b *groupBounds) release() { putBuffer(b.sums) }
