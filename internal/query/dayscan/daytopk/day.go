package daytopk

import (
	"context"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// cellTotal is what some cells add up to. In a ranking by count, each record has the value 1.
type cellTotal struct{ recordCount, valueCount, sum int64 }

func (t *cellTotal) add(other cellTotal) {
	t.recordCount, t.valueCount, t.sum = t.recordCount+other.recordCount, t.valueCount+other.valueCount, t.sum+other.sum
}

func (t *cellTotal) getWeight() uint64 { return uint64(max(t.sum, 0)) }

// keyTotal is the total of the selected cells of one key in one day file.
type keyTotal struct {
	cellTotal
	hash keyhash.Hash
	code uint32
	// group is the code of the group, or 0 in a ranking without groups.
	group uint32
}

// getID returns a number that orders totals by group and then by code.
func (t *keyTotal) getID() uint64 { return uint64(t.group)<<32 | uint64(t.code) }

const keyTotalBytes = 40

func compareCodes(a, b keyTotal) int { return int(a.code) - int(b.code) }

// day reads the totals per key of either the whole time slots of one day file, or its outlying rows.
type day struct {
	*dayscan.Day
	hasher    keyhash.Hasher
	sizeShift uint
	// weight is nil in a ranking by count, and group in one without groups.
	key, weight, group *dayfile.Source
	// tierCount is 1 for a column without tiers, such as the customer, and for the outlying rows.
	tierCount  int
	isOutlying bool
	cells      *dayscan.Cover
	// boundFilter selects the stored bounds. It selects at least the records of cells.
	boundFilter dayscan.Filter
}

// columns names what a ranking reads. weight and group may be the zero Column.
type columns struct{ key, weight, group plan.Column }

// selectKeys returns the cells whose key is NULL, or else all others.
func (d *day) selectKeys(isNull bool) *dayscan.Cover {
	if isNull {
		return d.cells.Restrict(dayscan.NewRangeFilter(d.key, nil, true))
	}
	return d.cells.Restrict(dayscan.NewRangeFilter(d.key, dayscan.RangeSet(nil).Invert(), false))
}

// newCodeFilter returns the filter of the records that have one of codes in source, which may include that of NULL.
func newCodeFilter(source *dayfile.Source, codes []int64) dayscan.Filter {
	return dayscan.NewRangeFilter(source, dayscan.NewPointSet(codes), slices.Contains(codes, int64(source.DistinctCount)))
}

// newDays returns the readers of the cells of source. It returns false unless the projections have exact totals for all keys.
func newDays(source *dayscan.Day, read columns, task *dayscan.Task) (days []*day, _ dayscan.Remainder, isCovered bool) {
	d := day{Day: source, hasher: task.Hasher, sizeShift: task.SizeShift}
	d.key, d.weight, d.group = dayscan.FindSource(d.File, read.key), dayscan.FindSource(d.File, read.weight), dayscan.FindSource(d.File, read.group)
	// Subtracting excluded rows with negative values raises a sum, so the sum of the cells would not be an upper bound.
	if d.key == nil || read.group.ID != 0 && d.group == nil || read.weight.ID != 0 && (d.weight == nil || d.weight.Min < 0 && source.HasExcludedBatches()) {
		return nil, dayscan.Remainder{}, false
	}
	cover := source.Plan(dayscan.Needs{Accepts: func(candidate *dayfile.Projection) bool {
		isTiered := len(d.key.Tiers) == 0 || candidate.Ranked == d.key.ID || candidate.Rows == dayfile.OutlyingRows
		return isTiered && d.hasTotals(candidate, dayfile.TierCount)
	}})
	if cover == nil {
		return nil, dayscan.Remainder{}, false
	}
	addDay := func(cells *dayscan.Cover, tierCount int) {
		if added := d; !cells.IsEmpty() {
			added.cells, added.tierCount, added.isOutlying = cells, tierCount, cells.Cells.IsFalse()
			days = append(days, &added)
		}
	}
	punctual, outlying := cover.SplitOutlying()
	d.boundFilter = d.Filter
	addDay(punctual, max(len(d.key.Tiers), 1))
	addDay(outlying, 1)
	return days, cover.Remainder, true
}

// addImpliedClusters lets the scans and the bounds of d skip the clusters that a condition on the key column excludes.
func (d *day) addImpliedClusters(ctx context.Context) {
	if d.isOutlying {
		return
	}
	clusters := d.FindImpliedClusters(ctx, d.boundFilter)
	// The key column has bounds by zone, which are tighter than those by cluster.
	if d.cells = d.cells.Restrict(dayscan.NewHint(clusters)); d.key.Role != dayfile.KeyRole {
		d.boundFilter = d.boundFilter.And(clusters)
	}
}

// splitDisjunction returns d, or two days that divide its records by an OR of which only one side tests the cluster or the key column.
// No bound and no sort order serves both sides, whereas each alone has both.
func (d *day) splitDisjunction() []*day {
	if d.tierCount == 1 {
		return []*day{d}
	}
	for _, pair := range d.cells.ListDisjointPairs() {
		for _, role := range []dayfile.Role{dayfile.ClusterRole, dayfile.KeyRole} {
			if source := d.FindRole(role); source != nil && !pair[0].Cells.ReadsSource(source.ID) && pair[1].Cells.ReadsSource(source.ID) {
				first, second := *d, *d
				first.cells, first.boundFilter, second.cells, second.boundFilter = pair[0], pair[0].Cells, pair[1], pair[1].Cells
				return slices.DeleteFunc([]*day{&first, &second}, func(part *day) bool { return part.cells.IsEmpty() })
			}
		}
	}
	return []*day{d}
}

// hasTotals reports whether candidate has the key, the weight and the group of all records whose key is in a tier below endTier.
func (d *day) hasTotals(candidate *dayfile.Projection, endTier int) bool {
	hasTiers := candidate.Ranked == 0 || candidate.EndTier == dayfile.TierCount || candidate.Ranked == d.key.ID && candidate.EndTier >= endTier
	if !hasTiers || candidate.FindColumn(dayfile.CodeKind, d.key.ID) < 0 || d.group != nil && candidate.FindColumn(dayfile.CodeKind, d.group.ID) < 0 {
		return false
	}
	_, hasWeight := dayscan.NewMeasure(d.File, candidate, d.weight)
	return hasWeight
}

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
	const minCellCount, maxByteRatio = 1 << 16, 3
	scans, selectTier := d.findScans(ctx, cover, tier, tier+1), d.newTierSelector(tier, tier+1)
	isPreferred := d.isInKeyOrder
	if d.findStoredHashes(tier) == nil {
		isPreferred = func(candidate *dayfile.Projection) bool { return candidate.FindColumn(dayfile.HashKind, d.key.ID) >= 0 }
	}
	if len(scans) != 1 || countCells(scans) < minCellCount>>d.sizeShift || isPreferred(scans[0].Projection) {
		return scans
	}
	if preferred, isCovered := cover.LimitBytes(maxByteRatio*scans[0].EstimateBytes()).FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		condition, isAccepted := selectTier(candidate)
		return condition, isAccepted && isPreferred(candidate)
	}); isCovered {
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

// codeOrder is the distinct non-NULL codes of some totals, in ascending order. A key has several totals if groups share it.
type codeOrder struct {
	codes []uint32
	// items[starts[i]:starts[i+1]] has the indexes of the totals of codes[i].
	items  []radix.Item
	starts []uint32
}

func (o *codeOrder) listTotals(index int) []radix.Item {
	return o.items[o.starts[index]:o.starts[index+1]]
}

func (d *day) orderByCode(totals []keyTotal) codeOrder {
	items, isSorted := make([]radix.Item, 0, len(totals)), true
	for index := range totals {
		if code := totals[index].code; int(code) != d.key.DistinctCount {
			items, isSorted = append(items, radix.Item{Key: uint64(code), Index: uint32(index)}), isSorted && code >= totals[max(index-1, 0)].code
		}
	}
	if !isSorted {
		radix.Sort(items, make([]radix.Item, len(items)))
	}
	order := codeOrder{codes: make([]uint32, 0, len(items)), items: items, starts: make([]uint32, 0, len(items)+1)}
	for position, item := range items {
		if position == 0 || items[position-1].Key != item.Key {
			order.codes, order.starts = append(order.codes, uint32(item.Key)), append(order.starts, uint32(position))
		}
	}
	order.starts = append(order.starts, uint32(len(items)))
	return order
}

// scanTexts calls visit with each of totals whose key is not NULL, and with its value.Key.
func (d *day) scanTexts(totals []keyTotal, visit func(total *keyTotal, key []byte)) {
	if len(totals) > 0 {
		d.scanDictionary(d.OpenDictionary(d.key.ID).ScanKeys, totals, visit)
	}
}

// scanDictionary is scanTexts with the keys of scanKeys.
func (d *day) scanDictionary(scanKeys func(codes []uint32) iter.Seq2[int, []byte], totals []keyTotal, visit func(total *keyTotal, key []byte)) {
	order := d.orderByCode(totals)
	for index, key := range scanKeys(order.codes) {
		for _, item := range order.listTotals(index) {
			visit(&totals[item.Index], key)
		}
	}
}

// findProjection returns the first projection for which isMatch is true, or nil.
func (d *day) findProjection(isMatch func(*dayfile.Projection) bool) *dayfile.Projection {
	if index := slices.IndexFunc(d.Projections, func(candidate dayfile.Projection) bool { return isMatch(&candidate) }); index >= 0 {
		return &d.Projections[index]
	}
	return nil
}
