package topkscan

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Where the term index decides the patterns, a short window's matching keys cost little more to count than to sample.
// The counts then serve every later round, which would otherwise each scan the window and the late rows again.

const (
	// maxTestedRows limits the rows of a task whose codes are tested, and maxListedRows about those that may match.
	maxTestedRows, maxListedRows = 1 << 23, 1 << 18
	// listedRowBytes covers a row's code, its codePair, the sorted copy of that and its keyTotal.
	listedRowBytes = 48
)

// maybeListMatches completes the heads of the parts that have few matching rows, and makes their samples exact. Totals are counts.
func (t *Totals) maybeListMatches() {
	rowCount := 0
	for _, part := range t.parts {
		rowCount += part.rows.maxCount
	}
	if rowCount > maxTestedRows || int64(min(rowCount, maxListedRows*t.parallelism))*listedRowBytes > t.layout.maxBytes {
		return
	}
	scratch, listedCount := memory.NewAllowance(t.ctx), atomic.Int64{}
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(min(rowCount, maxListedRows*(1+t.parallelism))) * listedRowBytes))
	t.forEachPart(func(index int) {
		part := t.parts[index]
		if listedCount.Load() > maxListedRows {
			return
		}
		if !part.head.isComplete {
			part.maybeListMatches(t.ctx)
			listedCount.Add(int64(len(part.head.totals)))
		}
	})
}

func (p *totalsPart) maybeListMatches(ctx context.Context) {
	codes, isListed := p.maybeMatchLateRowsByRuns()
	if !isListed && p.areAllPatternsDecided() {
		codes, isListed = p.maybeListMatchingCodes(ctx)
	}
	defer bufferpool.Put(codes)
	if !isListed {
		return
	}
	totals := make([]keyTotal, 0, len(codes))
	for index, code := range codes {
		if index > 0 && code == codes[index-1] {
			totals[len(totals)-1].sum.Low++
		} else {
			totals = append(totals, keyTotal{value.Int128{Low: 1}, segment.Digest(code)})
		}
	}
	p.head, p.sample = keyList{totals: totals, isComplete: true}, &matchSample{rowCount: len(codes)}
	for index := range totals {
		if count := int(totals[index].sum.Low); count > maxFlatCount {
			p.sample.repeatedRowCount += count
		}
	}
	p.estimateRows(len(codes))
	p.estimate.keyCount = len(totals)
}

// maybeMatchLateRowsByRuns is maybeListMatchingCodes for a few late rows, and one pattern whose term is stored as runs of codes.
// It walks the runs beside the rows' codes, whereas a set of all matching codes would take longer to build than the rows to test.
func (p *totalsPart) maybeMatchLateRowsByRuns() (codes []uint32, isListed bool) {
	const maxRowCount = 1 << 13
	if len(p.patterns) != 1 || p.patterns[0].IsNegated || p.rows.maxCount > maxRowCount {
		return nil, false
	}
	keys, pages := p.rows.filter.MaybeScanLateCopy(p.key)
	if pages == nil {
		return nil, false
	}
	runs := p.patterns[0].MaybeScanIndexedRuns()
	if runs == nil {
		return nil, false
	}
	codes = rowfilter.ExtractCodes(keys, pages, p.rows.maxCount)
	sortCodes(codes)
	matches, remaining := codes[:0], codes
	for run := range runs {
		for ; len(remaining) > 0 && remaining[0] <= run.Max; remaining = remaining[1:] {
			if remaining[0] >= run.Min {
				matches = append(matches, remaining[0])
			}
		}
	}
	return matches, true
}

// maybeListMatchingCodes returns a pooled buffer with the key of each matching row, in ascending order,
// unless there are more than maxListedRows. All patterns are decided.
func (p *totalsPart) maybeListMatchingCodes(ctx context.Context) (codes []uint32, isListed bool) {
	keys, pages := p.rows.filter.MaybeScanLateCopy(p.key)
	if pages == nil {
		blocks := rowfilter.Condition{Matcher: keyBlockMatcher{p}, MaxRows: p.rows.segment.CountRows()}
		keys, pages = &p.key.Codes, rowfilter.New(p.rows.segment, []rowfilter.Condition{blocks, p.rows.filter.Condition}).ScanMasks(ctx)
	}
	for pageIndex, masks := range pages {
		page := keys.ReadPage(pageIndex)
		codes = bufferpool.Grow(codes, bitpack.CountSelected(masks)+bitpack.BlockSize)
		added := codes[len(codes):cap(codes)]
		count, _ := page.ExtractBlocks(bitpack.AllValues, masks, added)
		if codes = codes[:len(codes)+len(p.keepMatchingCodes(added[:count]))]; len(codes) > maxListedRows {
			return codes, false
		}
	}
	segment.RaiseReadError(ctx.Err())
	sortCodes(codes)
	return codes, true
}

// keyBlockMatcher rejects the blocks of rows whose range of keys the patterns exclude, so that the row filter need not test them.
type keyBlockMatcher struct{ part *totalsPart }

// ClassifyPage implements rowfilter.Matcher.
func (m keyBlockMatcher) ClassifyPage(pageIndex int) rowfilter.Coverage {
	return m.part.patterns[0].ClassifyPage(pageIndex)
}

// PrefetchPages implements rowfilter.Matcher.
func (m keyBlockMatcher) PrefetchPages(pageIndexes []int) {
	m.part.key.Codes.PrefetchPages(pageIndexes)
}

// MatchBlocks implements rowfilter.Matcher.
func (m keyBlockMatcher) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	blocks := m.part.key.Codes.ReadPage(firstBlock / segment.PageBlocks).Blocks[firstBlock%segment.PageBlocks:]
	for index := range masks {
		if m.part.isExcluded(blocks[index]) {
			masks[index] = bitpack.Mask{}
		}
	}
}

// sortCodes is fast for rows in key order, where only the keys that several clusters share are out of order.
func sortCodes(codes []uint32) {
	if slices.IsSorted(codes) {
		return
	}
	pairs := bufferpool.Get[codePair](2 * len(codes))[:2*len(codes)]
	defer bufferpool.Put(pairs)
	for index, code := range codes {
		pairs[index] = codePair(code) << 32
	}
	sortByKey(pairs[:len(codes)], pairs[len(codes):])
	for index := range codes {
		codes[index] = pairs[index].getKey()
	}
}

// keepMatchingCodes removes the codes that fail a pattern, all of which are decided.
func (p *totalsPart) keepMatchingCodes(codes []uint32) []uint32 {
	for _, pattern := range p.patterns {
		matches, count := pattern.Matches, 0
		for _, code := range codes {
			codes[count] = code
			count += int(matches.GetBit(code))
		}
		codes = codes[:count]
	}
	return codes
}

// boundCounts returns a count that no matching key of the part exceeds.
func (p *totalsPart) boundCounts() (maxCount uint64) {
	if !p.head.isComplete {
		return uint64(min(p.key.GetMaxCount(), p.rows.maxCount))
	}
	for index := range p.head.totals {
		maxCount = max(maxCount, p.head.totals[index].getWeight())
	}
	return maxCount
}
