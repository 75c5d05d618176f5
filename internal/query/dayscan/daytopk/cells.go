package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// This file chooses the cells of some tiers, and adds them up by key.

// findScans returns the cells of cover whose keys are in the tiers [startTier, endTier).
func (d *day) findScans(ctx context.Context, cover *dayscan.Cover, startTier, endTier int) []dayscan.Scan {
	return cover.RequireScans(ctx, d.newTierSelector(startTier, endTier))
}

func (d *day) newTierSelector(startTier, endTier int) dayscan.Selector {
	return func(candidate *dayfile.Projection) (projection.Condition, bool) {
		if endTier-startTier == d.tierCount {
			return nil, d.hasTotals(candidate, dayfile.TierCount)
		}
		column := candidate.FindColumn(dayfile.TierKind, d.key.ID)
		return projection.InRanges(column, projection.Range{Min: int64(startTier), Max: int64(endTier - 1)}), column >= 0 && d.hasTotals(candidate, endTier)
	}
}

// findWholeTierScans is findScans for a caller that adds up and hashes all keys of a tier. If those are many, that costs more than
// reading their cells. So it prefers cells with hashes if the tier has no stored ones, and otherwise cells in the order of the keys.
func (d *day) findWholeTierScans(ctx context.Context, cover *dayscan.Cover, tier int) []dayscan.Scan {
	const minCellCost, unsortedCellCost = 1 << 17, 3
	scans, selectTier := d.findScans(ctx, cover, tier, tier+1), d.newTierSelector(tier, tier+1)
	isPreferred, cellCost := d.isInKeyOrder, unsortedCellCost
	if d.findStoredHashes(tier) == nil {
		cellCost = hashedTextCost
		isPreferred = func(candidate *dayfile.Projection) bool { return candidate.FindColumn(dayfile.HashKind, d.key.ID) >= 0 }
	}
	cost := cellCost * countCells(scans)
	if len(scans) != 1 || isPreferred(scans[0].Projection) || cost < minCellCost>>d.sizeShift {
		return scans
	}
	if preferred, isCovered := cover.FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		condition, isAccepted := selectTier(candidate)
		return condition, isAccepted && isPreferred(candidate)
	}); isCovered && countCells(preferred) < cost {
		return preferred
	}
	return scans
}

// isInKeyOrder reports whether the cells of one tier of stored are in the order of getID.
func (d *day) isInKeyOrder(stored *dayfile.Projection) bool {
	order := []dayfile.Column{{Kind: dayfile.TierKind, Source: d.key.ID}, {Kind: dayfile.CodeKind, Source: d.key.ID}}
	if d.group != nil {
		order = slices.Insert(order, 1, dayfile.Column{Kind: dayfile.CodeKind, Source: d.group.ID})
	}
	return d.tierCount > 1 && len(stored.Columns) >= len(order) && slices.Equal(stored.Columns[:len(order)], order)
}

// sumCells returns the totals of the keys of scans, in ascending order of getID. They have hashes only if the projection has.
func (d *day) sumCells(ctx context.Context, scans []dayscan.Scan) []keyTotal {
	table := newKeyTable(ctx)
	defer table.release()
	for _, scan := range scans {
		d.scanRuns(ctx, scan, table.addRuns)
	}
	return table.listTotals()
}

// scanTierTotals is sumCells for scans of one tier. It passes the totals to visit in chunks, which that may overwrite.
// If the cells are in the order of the totals, it needs no table.
func (d *day) scanTierTotals(ctx context.Context, scans []dayscan.Scan, visit func([]keyTotal)) {
	if len(scans) == 1 && d.isInKeyOrder(scans[0].Projection) {
		d.scanRuns(ctx, scans[0], visit)
		return
	}
	var groups projection.Range
	if d.group != nil {
		groups.Max = int64(d.group.DistinctCount)
	}
	d.scanTableTotals(ctx, scans, groups, projection.Range{Max: int64(d.key.DistinctCount)}, visit)
}

// scanTableTotals adds up the cells of scans in a table, and passes that to visit. The totals ascend only in a ranking with groups.
// If the table grows too large, it starts again with each half of groups or, for a single group, of keys. Both are ranges of codes.
func (d *day) scanTableTotals(ctx context.Context, scans []dayscan.Scan, groups, keys projection.Range, visit func([]keyTotal)) {
	const maxTableKeys = 1 << 20
	table, isFull := newKeyTable(ctx), false
	defer table.release()
	for index := 0; index < len(scans) && !isFull; index++ {
		d.scanRunsWhile(ctx, scans[index], func(runs []keyTotal) bool {
			table.addRuns(runs)
			isFull = len(table.totals) > max(maxTableKeys>>(d.sizeShift+d.sizeShift/3), 1)
			return !isFull
		})
	}
	if !isFull && d.group == nil {
		visit(table.totals)
		return
	} else if !isFull {
		visit(table.listTotals())
		return
	}
	table.release()
	source, divided := d.group, &groups
	if groups.Min == groups.Max {
		source, divided = d.key, &keys
	}
	middle := divided.Min + (divided.Max-divided.Min)/2
	for _, half := range []projection.Range{{Min: divided.Min, Max: middle}, {Min: middle + 1, Max: divided.Max}} {
		restricted := slices.Clone(scans)
		for index, scan := range scans {
			restricted[index].Pages = scan.Pages.Restrict(projection.InRanges(scan.Projection.FindColumn(dayfile.CodeKind, source.ID), half))
		}
		*divided = half
		d.scanTableTotals(ctx, restricted, groups, keys, visit)
	}
}

// scanRuns calls visit with the totals of the runs of cells that have the same group and key, in chunks that it may overwrite.
func (d *day) scanRuns(ctx context.Context, scan dayscan.Scan, visit func([]keyTotal)) {
	d.scanRunsWhile(ctx, scan, func(runs []keyTotal) bool {
		visit(runs)
		return true
	})
}

// scanRunsWhile is scanRuns until visit returns false.
func (d *day) scanRunsWhile(ctx context.Context, scan dayscan.Scan, visit func([]keyTotal) bool) {
	d.ChargeScans(ctx, scan)
	needsMore := true
	measure, _ := dayscan.NewMeasure(d.File, scan.Projection, d.weight)
	keyColumn, hashColumn, groupColumn := scan.Projection.FindColumn(dayfile.CodeKind, d.key.ID), scan.Projection.FindColumn(dayfile.HashKind, d.key.ID), -1
	if d.group != nil {
		groupColumn = scan.Projection.FindColumn(dayfile.CodeKind, d.group.ID)
	}
	finder, runs := runFinders.Get().(*runFinder), bufferpool.Get[keyTotal](intpack.MaxCount+1)
	defer runFinders.Put(finder)
	defer bufferpool.Put(runs)
	scan.Pages.Scan(ctx, func(page *projection.Page) bool {
		// runs starts with the last run of the previous page, which this one may continue.
		isContinued := len(runs) > 0
		runs = finder.appendRuns(runs, cellVectors{
			groups: readOrZeros(page, groupColumn), codes: page.ReadColumn(keyColumn), hashes: readOrZeros(page, hashColumn),
			counts: measure.ReadCounts(page), valueCounts: measure.ReadValueCounts(page), sums: measure.ReadSums(page),
		}, d.hasher)
		start, last := 0, len(runs)-1
		if isContinued && runs[0].getID() == runs[1].getID() {
			runs[1].add(runs[0].cellTotal)
			start = 1
		}
		needsMore = visit(runs[start:last])
		runs = append(runs[:0], runs[last])
		return needsMore
	})
	if needsMore {
		visit(runs)
	}
}

var zeros intpack.Buffer

// readOrZeros returns zeros if column is -1.
func readOrZeros(page *projection.Page, column int) []int64 {
	if column < 0 {
		return zeros[:page.CountSelected()]
	}
	return page.ReadColumn(column)
}

// sumAllTiers is sumCells for the cells of cover.
func (d *day) sumAllTiers(ctx context.Context, cover *dayscan.Cover) []keyTotal {
	return d.sumCells(ctx, d.findScans(ctx, cover, 0, d.tierCount))
}
