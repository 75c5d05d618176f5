package scan

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// computeTotals sets the sums of keys, whose codes ascend, and removes those without a selected row.
// It tests no key pattern. It reads only the keys' runs, and scans the selection once for the keys that have none.
func (p *totalsPart) computeTotals(ctx context.Context, keys []keyTotal) []keyTotal {
	if p.hasStoredCounts() {
		for index := range keys {
			keys[index].sum = value.Int128{Low: uint64(p.key.CountRows(keys[index].getCode()))}
		}
		return keys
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

// sumRuns is computeTotals for keys in runs.
func (p *totalsPart) sumRuns(ctx context.Context, keys []keyTotal) []keyTotal {
	runs, ends := getBuffer[segment.RowRange](len(keys)), make([]int, len(keys))
	frequent := p.runs.ReadFrequentRuns()
	for index := range keys {
		code := keys[index].getCode()
		if rows, isListed := frequent.SeekRun(code); isListed {
			runs = append(growBuffer(runs, 1), rows)
		} else {
			runs = p.runs.AppendRuns(growBuffer(runs, p.runs.CountKeyRuns(code)), code)
		}
		ends[index] = len(runs)
	}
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
	putBuffer(runs) // This is not deferred: after a failed read, growBuffer may have recycled it already.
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

// keySubset is some keys outside runs.
type keySubset struct {
	codes  bitpack.Set
	bounds bitpack.Range
	// filter, if not nil, is a faster test that lets a few other codes pass.
	filter *bitpack.Filter
	// firstBlock is the first that has a row outside runs.
	firstBlock int
}

func (p *totalsPart) newKeySubset(keys []keyTotal) *keySubset {
	subset := &keySubset{
		codes:  getZeroedBuffer[uint64](bitpack.CountSetWords(p.key.DistinctCount + 1)),
		bounds: bitpack.Range{Min: keys[0].getCode(), Max: keys[len(keys)-1].getCode()},
	}
	// With more keys than this, a filter lets a sixth of the others pass.
	const maxFilterKeys = 800
	if p.weight == nil && len(keys) <= maxFilterKeys && bitpack.HasVectorizedFilter() {
		subset.filter = new(bitpack.Filter)
	}
	for index := range keys {
		if subset.codes.Add(keys[index].getCode()); subset.filter != nil {
			subset.filter.Add(keys[index].getCode())
		}
	}
	if p.runs != nil {
		subset.firstBlock = p.runs.RowCount / bitpack.BlockSize
	}
	return subset
}

func (s *keySubset) keepMembers(codes []uint32) []uint32 {
	count := uint64(0)
	for _, code := range codes {
		codes[count] = code
		count += s.codes.GetBit(code)
	}
	return codes[:count]
}

// sumScatteredRows is computeTotals for keys outside runs.
func (p *totalsPart) sumScatteredRows(ctx context.Context, keys []keyTotal) []keyTotal {
	subset := p.newKeySubset(keys)
	defer putBuffer(subset.codes)
	codes := subset.bounds
	var totals []keyTotal
	if p.prefersSubtraction() {
		p.countRows(ctx, p.rows.selectRejected(ctx), codes, subset, func(cells *counters) {
			for _, key := range clipTotals(keys, cells.codes) {
				if count := p.key.CountRows(key.getCode()) - int(cells.getCount(key.getCode())); count > 0 {
					totals = append(totals, keyTotal{value.Int128{Low: uint64(count)}, key.digest})
				}
			}
			cells.clearCounts()
		})
		return totals
	}
	p.countRows(ctx, p.rows.selectMatching(ctx), codes, subset, func(cells *counters) {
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
