package daytopk

import (
	"context"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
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
	// isSideOfDisjunction states that cells has only some matching records of its time slots.
	isSideOfDisjunction bool
	cells               *dayscan.Cover
	// boundFilter selects the stored bounds. It selects at least the records of cells.
	boundFilter dayscan.Filter
}

// columns names what a ranking reads. weight and group may be the zero Column.
type columns struct {
	key, weight, group plan.Column
	// cutsAllSlots is as in dayscan.Needs.
	cutsAllSlots bool
}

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
	cover := source.Plan(dayscan.Needs{CutsAllSlots: read.cutsAllSlots, Accepts: func(candidate *dayfile.Projection) bool {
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
				first.isSideOfDisjunction, second.isSideOfDisjunction = true, true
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
