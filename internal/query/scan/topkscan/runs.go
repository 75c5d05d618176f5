package topkscan

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A runSummer reads the rows of runs with up to maxShortRows together, about maxPendingRows at a time.
const maxShortRows, maxPendingRows = 16, 1 << 13

var runBuffers = sync.Pool{New: func() any { return new(segment.KeyRuns) }}

// sumRuns is computeTotals for keys in runs.
func (p *totalsPart) sumRuns(ctx context.Context, keys []keyTotal) []keyTotal {
	buffer := runBuffers.Get().(*segment.KeyRuns)
	defer runBuffers.Put(buffer)
	p.runs.ListRuns(listCodes(keys), buffer)
	selected := p.rows.selectRanges(ctx, buffer.Runs)
	var summer *runSummer
	if p.weight != nil {
		p.prefetchWeights(buffer.Runs, selected)
		summer = &runSummer{weight: p.weight, numbers: scan.NewNumberReader(p.weight, 0), selected: selected, totals: keys}
		summer.pendingRows, summer.pendingOwners = bufferpool.Get[uint32](maxPendingRows+maxShortRows), bufferpool.Get[uint32](maxPendingRows+maxShortRows)
		defer bufferpool.Put(summer.pendingRows)
		defer bufferpool.Put(summer.pendingOwners)
	}
	count, start := 0, 0
	for index, key := range keys {
		if index%chunkCodes == 0 {
			yield(ctx)
		}
		runs, rowCount := buffer.Runs[start:buffer.Ends[index]], 0
		for _, run := range runs {
			rowCount += countSelectedRows(selected, run)
		}
		if start = buffer.Ends[index]; rowCount == 0 {
			continue
		}
		if keys[count] = (keyTotal{value.Int128{Low: uint64(rowCount)}, key.digest}); summer != nil {
			summer.sumRuns(count, runs)
		}
		count++
	}
	if summer != nil {
		summer.addPendingRows()
	}
	return keys[:count]
}

// prefetchWeights reads in parallel the pages in which the runs with a selected row begin, and the dictionary if they are
// likely to need most of it. A key that all customers share has a run in every page, of which one customer's ranking needs one.
func (p *totalsPart) prefetchWeights(runs []segment.RowRange, selected bitpack.Set) {
	const maxCodesPerRun = 2048
	pages, runCount := make(bitpack.Set, bitpack.CountSetWords(p.rows.segment.CountPages())), 0
	for _, run := range runs {
		if selected.GetBit(run.Start) != 0 || countSelectedRows(selected, run) > 0 {
			pages.Add(run.Start / segment.PageValues)
			runCount++
		}
	}
	if p.weight.Codes.PrefetchPages(slices.Collect(pages.ScanValues())); runCount*maxCodesPerRun >= p.weight.DistinctCount {
		p.weight.PrefetchNumbers()
	}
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
	weight   *segment.Column
	numbers  scan.NumberReader
	selected bitpack.Set
	totals   []keyTotal
	codes    rowfilter.CodeBuffer
	// Each short run is a chain of cache misses, so their rows wait to be read together. The i-th belongs to totals[pendingOwners[i]].
	pendingRows, pendingOwners []uint32
}

// sumRuns sets totals[index] to the sum of runs, which is complete after the next call of addPendingRows.
func (s *runSummer) sumRuns(index int, runs []segment.RowRange) {
	s.totals[index].sum = nullSum
	for _, run := range runs {
		if run.End-run.Start > maxShortRows {
			s.addLongRun(&s.totals[index], run)
			continue
		}
		for row := run.Start; row < run.End; row++ {
			if s.selected.GetBit(row) != 0 {
				s.pendingRows, s.pendingOwners = append(s.pendingRows, row), append(s.pendingOwners, uint32(index))
			}
		}
		if len(s.pendingRows) >= maxPendingRows {
			s.addPendingRows()
		}
	}
}

func (s *runSummer) addPendingRows() {
	s.weight.Codes.Gather(s.pendingRows)
	owners := s.pendingOwners
	for codes := range slices.Chunk(s.pendingRows, bitpack.BlockSize) {
		for position, number := range s.numbers.ReadNumbers(codes) {
			if codes[position] != s.weight.GetNullCode() {
				s.totals[owners[position]].addSum(value.NewInt128(number))
			}
		}
		owners = owners[len(codes):]
	}
	s.pendingRows, s.pendingOwners = s.pendingRows[:0], s.pendingOwners[:0]
}

func (s *runSummer) addLongRun(total *keyTotal, run segment.RowRange) {
	for block := int(run.Start / bitpack.BlockSize); block*bitpack.BlockSize < int(run.End); block++ {
		mask, before := bitpack.NewMask(int(run.End)-block*bitpack.BlockSize), bitpack.NewMask(int(run.Start)-block*bitpack.BlockSize)
		for word, rows := range getBlockMask(s.selected, block) {
			mask[word] &= rows &^ before[word]
		}
		switch count := mask.Count(); {
		case count > bitpack.BlockSize/2 && s.weight.NullCount == 0:
			// The other rows of the block are fewer. The last block has fewer rows, and its padding is not in its sum.
			others := bitpack.NewMask(s.weight.CountRowsBelow(s.weight.DistinctCount) - block*bitpack.BlockSize)
			others.Remove(&mask)
			total.addSum(s.weight.GetBlockSum(block).Subtract(s.sumRows(block, &others)))
		case count > 0:
			codes := s.codes.ReadCodes(s.weight, block, &mask)
			if s.weight.NullCount == 0 || slices.ContainsFunc(codes, func(code uint32) bool { return code != s.weight.GetNullCode() }) {
				total.addSum(scan.SumNumbers(s.numbers.ReadNumbers(codes)))
			}
		}
	}
}

func (s *runSummer) sumRows(block int, mask *bitpack.Mask) value.Int128 {
	if mask.IsEmpty() {
		return value.Int128{}
	}
	return scan.SumNumbers(s.numbers.ReadNumbers(s.codes.ReadCodes(s.weight, block, mask)))
}

func (k *keyTotal) addSum(sum value.Int128) {
	if k.sum != nullSum {
		sum = sum.Add(k.sum)
	}
	k.sum = sum
}
