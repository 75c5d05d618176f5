package topkscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// computeTotals sets the sums of keys, whose codes ascend, and removes those without a selected row.
// It tests no key pattern. It reads only the keys' runs, and scans the selection once for the keys that have none.
func (p *totalsPart) computeTotals(ctx context.Context, keys []keyTotal) []keyTotal {
	if len(keys) == 0 {
		return nil
	}
	// A vector filter finds the rows of a few keys faster than a table counts all.
	const minTableKeyCount = 200
	if p.table != nil || len(keys) >= minTableKeyCount && p.maybeLoadCountTable(ctx) {
		return p.readTableTotals(keys)
	}
	if p.weight == nil && p.hasFewRejectedRows() {
		return p.subtractRejectedRows(ctx, p.readStoredCounts(keys))
	}
	if rows, isCopied := p.maybeListLateRows(p.rows.filter); isCopied {
		return p.sumSubset(ctx, rows, keys)
	}
	if p.subset == nil && p.hasFewRejectedRows() || p.subset != nil && p.subset.hasExactTotals {
		lookUpKeys := func(subset computedSubset) segment.Directory { return subset.lookUpKeys(listCodes(keys)) }
		if listed, isStored := p.openDirectory(lookUpKeys); isStored && listed.isExact {
			totals, others := p.readListedTotals(ctx, &listed, keys)
			return sortByCode(append(totals, p.sumKeyRows(ctx, others)...))
		}
	}
	return p.sumKeyRows(ctx, keys)
}

// sumKeyRows is computeTotals from the rows of the keys.
func (p *totalsPart) sumKeyRows(ctx context.Context, keys []keyTotal) []keyTotal {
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

func listCodes(keys []keyTotal) []uint32 {
	codes := make([]uint32, len(keys))
	for index := range keys {
		codes[index] = keys[index].getCode()
	}
	return codes
}

func (p *totalsPart) readStoredCounts(keys []keyTotal) []keyTotal {
	codes := listCodes(keys)
	for index, count := range p.key.AppendRowCounts(codes[:0], codes) {
		keys[index].sum = value.Int128{Low: uint64(count)}
	}
	return keys
}

// subtractRejectedRows takes ascending keys with their totals in the whole segment, which are
// counts or fit a narrowCell. It returns those whose totals in the matching rows are positive.
func (p *totalsPart) subtractRejectedRows(ctx context.Context, keys []keyTotal) []keyTotal {
	if len(keys) == 0 || p.rows.isComplete() {
		return keys
	}
	return p.subtractRows(ctx, p.listRejectedRows(ctx), keys)
}

// subtractRows takes ascending keys, at least one, with totals that include rows. It returns those whose totals stay positive.
func (p *totalsPart) subtractRows(ctx context.Context, rows rowSet, keys []keyTotal) []keyTotal {
	p.sumListedRows(ctx, rows, keys, func(index uint32, sum value.Int128) { keys[index].sum.Low -= sum.Low })
	return slices.DeleteFunc(keys, func(key keyTotal) bool { return key.sum.Low == 0 })
}

// sumScatteredRows is computeTotals for keys outside runs.
func (p *totalsPart) sumScatteredRows(ctx context.Context, keys []keyTotal) []keyTotal {
	if totals, isCounted := p.maybeCountByStrides(ctx, keys); isCounted {
		return totals
	}
	if p.prefersSubtraction() && (p.rows.rejected != nil || !p.areKeysRare(keys)) {
		return p.subtractRejectedRows(ctx, p.readStoredCounts(keys))
	}
	if p.rows.matching == nil && p.areKeysRare(keys) {
		return p.sumRareKeys(ctx, keys)
	}
	rows := p.newRowSet(p.rows.selectMatching(ctx))
	if p.runs != nil {
		rows.firstBlock = p.runs.RowCount / bitpack.BlockSize
	}
	return p.sumSubset(ctx, rows, keys)
}

// areKeysRare reports whether most pages have no row of keys.
func (p *totalsPart) areKeysRare(keys []keyTotal) bool {
	remainingCount := p.rows.segment.CountPages() / 2
	for index := 0; index < len(keys) && remainingCount >= 0; index++ {
		remainingCount -= p.key.CountRows(keys[index].getCode())
	}
	return remainingCount >= 0
}

// sumRareKeys is computeTotals by a scan of only the key column. It reads the other columns in the pages of the keys' rows.
func (p *totalsPart) sumRareKeys(ctx context.Context, keys []keyTotal) []keyTotal {
	defer scan.ReserveScratch(ctx, p.key.DistinctCount/4)()
	listed, reader, found := p.newKeySet(keys), new(blockReader), &rowfilter.Selection{Segment: p.rows.segment}
	defer found.Release()
	var pageIndexes []int
	for pageIndex := range p.rows.segment.CountPages() {
		if bounds := p.key.Codes.GetPageBounds(pageIndex); bounds.Min <= listed.bounds.Max && listed.bounds.Min <= bounds.Max &&
			p.rows.filter.ClassifyPage(pageIndex) != rowfilter.MatchesNone {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	p.key.Codes.PrefetchPages(pageIndexes)
	for _, pageIndex := range pageIndexes {
		reader.readPage(ctx, rowSet{keys: &p.key.Codes}, pageIndex)
		for blockInPage := range reader.keyPage.Blocks {
			block := pageIndex*segment.PageBlocks + blockInPage
			if mask := bitpack.NewMask(p.rows.segment.CountRows() - block*bitpack.BlockSize); len(listed.extractMembers(reader, blockInPage, &mask)) > 0 {
				reader.keyPage.MatchSet(blockInPage, listed.codes, &mask)
				found.AddBlocks(block, block+1, &mask)
			}
		}
	}
	listed.release(keys)
	matches := p.rows.filter.Refine(ctx, found)
	defer matches.Release()
	segment.RaiseReadError(ctx.Err())
	return p.sumSubset(ctx, p.newRowSet(matches), keys)
}

// sumSubset is computeTotals by one scan of rows.
func (p *totalsPart) sumSubset(ctx context.Context, rows rowSet, keys []keyTotal) (totals []keyTotal) {
	p.sumListedRows(ctx, rows, keys, func(index uint32, sum value.Int128) { totals = append(totals, keyTotal{sum, keys[index].digest}) })
	return totals
}
