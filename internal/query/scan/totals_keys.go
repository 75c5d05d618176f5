package scan

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// computeTotals sets the sums of keys, whose codes ascend, and removes those without a selected row.
// It tests no key pattern. It reads only the keys' runs, and scans the selection once for the keys that have none.
func (p *totalsPart) computeTotals(ctx context.Context, keys []keyTotal) []keyTotal {
	if len(keys) == 0 {
		return nil
	}
	if p.weight == nil && p.hasFewRejectedRows() {
		return p.subtractRejectedRows(ctx, p.readStoredCounts(keys))
	}
	if rows, isCopied := p.maybeListLateRows(p.rows.filter); isCopied {
		return p.sumSubset(ctx, rows, keys)
	}
	inRuns, outside := keys[:0], []keyTotal(nil)
	for _, key := range keys {
		if p.runs != nil && (p.runs.MinKeyCount == 1 || p.key.CountRows(key.getCode()) >= p.runs.MinKeyCount) {
			inRuns = append(inRuns, key)
		} else {
			outside = append(outside, key)
		}
	}
	if len(inRuns) > 0 {
		inRuns = p.sumRuns(ctx, inRuns)
	}
	if len(outside) == 0 {
		return inRuns
	}
	return sortByCode(append(inRuns, p.sumScatteredRows(ctx, outside)...))
}

var runBuffers = sync.Pool{New: func() any { return new(segment.KeyRuns) }}

// sumRuns is computeTotals for keys in runs.
func (p *totalsPart) sumRuns(ctx context.Context, keys []keyTotal) []keyTotal {
	codes := make([]uint32, len(keys))
	for index := range keys {
		codes[index] = keys[index].getCode()
	}
	buffer := runBuffers.Get().(*segment.KeyRuns)
	defer runBuffers.Put(buffer)
	p.runs.ListRuns(codes, buffer)
	runs, ends := buffer.Runs, buffer.Ends
	selected, summer := p.rows.selectRanges(ctx, runs), runSummer{}
	if p.weight != nil {
		summer = runSummer{weight: p.weight, numbers: newNumberReader(p.weight, 0)}
	}
	totals, start := keys[:0], 0
	for index, key := range keys {
		if index%chunkCodes == 0 {
			yield(ctx)
		}
		keyRuns, rowCount := runs[start:ends[index]], 0
		for _, run := range keyRuns {
			rowCount += countSelectedRows(selected, run)
		}
		if start, key.sum = ends[index], (value.Int128{Low: uint64(rowCount)}); rowCount == 0 {
			continue
		}
		if p.weight != nil {
			key.sum = summer.sumRuns(selected, keyRuns)
		}
		totals = append(totals, key)
	}
	return totals
}

// countSelectedRows returns the number of the rows of a non-empty run that are in selected.
func countSelectedRows(selected bitpack.Set, run segment.RowRange) int {
	first, last := run.Start/64, (run.End-1)/64
	word, count := selected[first]>>(run.Start%64)<<(run.Start%64), 0
	for _, next := range selected[first+1 : last+1] {
		count, word = count+bits.OnesCount64(word), next
	}
	return count + bits.OnesCount64(word<<(-run.End%64))
}

// runSummer sums the selected rows of runs. It must not outlive a round.
type runSummer struct {
	weight  *segment.Column
	numbers numberReader
	codes   codeBuffer
}

// sumRuns returns nullSum if no selected row has a value.
func (s *runSummer) sumRuns(selected bitpack.Set, runs []segment.RowRange) value.Int128 {
	var sum value.Int128
	hasValue := false
	for _, run := range runs {
		for block := int(run.Start / bitpack.BlockSize); block*bitpack.BlockSize < int(run.End); block++ {
			mask, before := bitpack.NewMask(int(run.End)-block*bitpack.BlockSize), bitpack.NewMask(int(run.Start)-block*bitpack.BlockSize)
			for word, rows := range getBlockMask(selected, block) {
				mask[word] &= rows &^ before[word]
			}
			if mask.IsEmpty() {
				continue
			}
			if mask.IsFull() && s.weight.NullCount == 0 {
				sum, hasValue = sum.Add(s.weight.GetBlockSum(block)), true
				continue
			}
			codes := s.codes.readCodes(s.weight, block, &mask)
			hasValue = hasValue || slices.ContainsFunc(codes, func(code uint32) bool { return code != s.weight.GetNullCode() })
			sum = sum.Add(sumNumbers(s.numbers.readNumbers(codes)))
		}
	}
	if !hasValue {
		return nullSum
	}
	return sum
}

func (p *totalsPart) readStoredCounts(keys []keyTotal) []keyTotal {
	for index := range keys {
		keys[index].sum = value.Int128{Low: uint64(p.key.CountRows(keys[index].getCode()))}
	}
	return keys
}

// subtractRejectedRows takes ascending keys with their totals in the whole segment, which are
// counts or fit a narrowCell. It returns those whose totals in the matching rows are positive.
func (p *totalsPart) subtractRejectedRows(ctx context.Context, keys []keyTotal) []keyTotal {
	if len(keys) == 0 || p.rows.isComplete() {
		return keys
	}
	subset := p.newKeySubset(keys)
	defer putBuffer(subset.codes)
	p.countRows(ctx, p.listRejectedRows(ctx), subset.bounds, subset, func(cells *counters) {
		covered := clipTotals(keys, cells.codes)
		for index := range covered {
			// Most keys have no rejected row, and the bitmap says so without a cache miss.
			if code := covered[index].getCode(); cells.touched.GetBit(code-cells.codes.Min) != 0 {
				covered[index].sum.Low -= cells.getWeight(code)
			}
		}
		cells.clearCells()
	})
	return slices.DeleteFunc(keys, func(key keyTotal) bool { return key.sum.Low == 0 })
}

// sumScatteredRows is computeTotals for keys outside runs.
func (p *totalsPart) sumScatteredRows(ctx context.Context, keys []keyTotal) []keyTotal {
	if p.prefersSubtraction() {
		return p.subtractRejectedRows(ctx, p.readStoredCounts(keys))
	}
	rows := p.newRowSet(p.rows.selectMatching(ctx))
	if p.runs != nil {
		rows.firstBlock = p.runs.RowCount / bitpack.BlockSize
	}
	return p.sumSubset(ctx, rows, keys)
}

// sumSubset is computeTotals by one scan of rows.
func (p *totalsPart) sumSubset(ctx context.Context, rows rowSet, keys []keyTotal) (totals []keyTotal) {
	subset := p.newKeySubset(keys)
	defer putBuffer(subset.codes)
	p.countRows(ctx, rows, subset.bounds, subset, func(cells *counters) {
		cells.drain(new(uint64), func(chunk []keyTotal) {
			for _, total := range chunk {
				for keys[0].getCode() != total.getCode() {
					keys = keys[1:]
				}
				totals = append(totals, keyTotal{total.sum, keys[0].digest})
			}
		})
	})
	return totals
}
