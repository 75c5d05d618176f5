package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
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
}

const keyTotalBytes = 40

func compareCodes(a, b keyTotal) int { return int(a.code) - int(b.code) }

// day reads the totals per key of either the whole time slots of one day file, or its outlying rows.
type day struct {
	*dayscan.Day
	hasher keyhash.Hasher
	// weight is nil in a ranking by count.
	key, weight *dayfile.Source
	// tierCount is 1 for a column without tiers, such as the customer, and for the outlying rows.
	tierCount int
	// keyCells and nullKeyCells divide the cover by whether the key is NULL.
	keyCells, nullKeyCells *dayscan.Cover
}

// newDays returns the readers of the cells of source. It returns false unless the projections have exact totals for all keys.
func newDays(source *dayscan.Day, key, weight plan.Column, hasher keyhash.Hasher) (days []*day, _ dayscan.Remainder, isCovered bool) {
	d := day{Day: source, hasher: hasher, key: dayscan.FindSource(source.File, key), weight: dayscan.FindSource(source.File, weight)}
	// Subtracting excluded rows with negative values raises a sum, so the sum of the cells would not be an upper bound.
	if d.key == nil || weight.ID != 0 && (d.weight == nil || d.weight.Min < 0 && source.HasExcludedBatches()) {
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
			added.keyCells = cells.Restrict(dayscan.NewRangeFilter(d.key, dayscan.RangeSet(nil).Invert(), false))
			added.nullKeyCells, added.tierCount = cells.Restrict(dayscan.NewRangeFilter(d.key, nil, true)), tierCount
			days = append(days, &added)
		}
	}
	punctual, outlying := cover.SplitOutlying()
	addDay(punctual, max(len(d.key.Tiers), 1))
	addDay(outlying, 1)
	return days, cover.Remainder, true
}

// hasTotals reports whether candidate has the key and the weight of all records whose key is in a tier below endTier.
func (d *day) hasTotals(candidate *dayfile.Projection, endTier int) bool {
	hasTiers := candidate.Ranked == 0 || candidate.EndTier == dayfile.TierCount || candidate.Ranked == d.key.ID && candidate.EndTier >= endTier
	if !hasTiers || candidate.FindColumn(dayfile.CodeKind, d.key.ID) < 0 {
		return false
	}
	_, hasWeight := dayscan.NewMeasure(d.File, candidate, d.weight)
	return hasWeight
}

// findScans returns the cells of cover whose keys are in the tiers [startTier, endTier).
func (d *day) findScans(ctx context.Context, cover *dayscan.Cover, startTier, endTier int) []dayscan.Scan {
	return cover.RequireScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		if endTier-startTier == d.tierCount {
			return nil, d.hasTotals(candidate, dayfile.TierCount)
		}
		column := candidate.FindColumn(dayfile.TierKind, d.key.ID)
		return projection.InRanges(column, projection.Range{Min: int64(startTier), Max: int64(endTier - 1)}), column >= 0 && d.hasTotals(candidate, endTier)
	})
}

// sumCells returns the totals of the keys of scans, in ascending order of code. They have hashes only if the projection has.
func (d *day) sumCells(ctx context.Context, scans []dayscan.Scan) []keyTotal {
	table := newKeyTable(ctx)
	defer table.release()
	for _, scan := range scans {
		measure, _ := dayscan.NewMeasure(d.File, scan.Projection, d.weight)
		keyColumn, hashColumn := scan.Projection.FindColumn(dayfile.CodeKind, d.key.ID), scan.Projection.FindColumn(dayfile.HashKind, d.key.ID)
		scan.Pages.Scan(ctx, func(page *projection.Page) bool {
			table.addCells(page.ReadColumn(keyColumn), measure.ReadCounts(page), measure.ReadValueCounts(page), measure.ReadSums(page))
			if hashColumn >= 0 {
				codes := page.ReadColumn(keyColumn)
				for index, hash := range page.ReadColumn(hashColumn) {
					table.findTotal(uint32(codes[index])).hash = d.convertHash(hash)
				}
			}
			return true
		})
	}
	return table.listTotals()
}

// sumAllTiers is sumCells for the cells of cover.
func (d *day) sumAllTiers(ctx context.Context, cover *dayscan.Cover) []keyTotal {
	return d.sumCells(ctx, d.findScans(ctx, cover, 0, d.tierCount))
}

// scanTexts calls visit with each of totals, whose codes ascend, and its value.Key.
func (d *day) scanTexts(totals []keyTotal, visit func(total *keyTotal, key []byte)) {
	if len(totals) == 0 {
		return
	}
	codes := make([]uint32, len(totals))
	for index := range totals {
		codes[index] = totals[index].code
	}
	for index, key := range d.OpenDictionary(d.key.ID).ScanKeys(codes) {
		visit(&totals[index], key)
	}
}

// findProjection returns the first projection for which isMatch is true, or nil.
func (d *day) findProjection(isMatch func(*dayfile.Projection) bool) *dayfile.Projection {
	if index := slices.IndexFunc(d.Projections, func(candidate dayfile.Projection) bool { return isMatch(&candidate) }); index >= 0 {
		return &d.Projections[index]
	}
	return nil
}
