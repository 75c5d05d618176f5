package daytopk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// tierBounds limits the weights that the keys of one group have in the matching records of a day.
type tierBounds struct {
	// residuals[t] is at least the weight of every key in the tiers from t on. It is 0 from the day's tierCount on.
	residuals [dayfile.TierCount + 1]uint64
	// isEmpty[t] states that the tier has no matching record.
	isEmpty [dayfile.TierCount]bool
}

// maxima is, for each tier, a bound on the count and on the positive sum of one key.
type maxima [dayfile.TierCount]struct{ count, sum uint64 }

func (m *maxima) lower(other *maxima) {
	for tier := range m {
		m[tier].count, m[tier].sum = min(m[tier].count, other[tier].count), min(m[tier].sum, other[tier].sum)
	}
}

// readBounds returns the bounds of each of groups, which are ascending codes of d.group, or only 0 if that is nil.
func (d *day) readBounds(ctx context.Context, groups []int64) []tierBounds {
	byGroup := slices.Repeat([]maxima{d.newUnknownMaxima()}, len(groups))
	for _, scan := range d.findBoundScans(ctx, groups) {
		found := d.scanBounds(ctx, scan, groups)
		for group := range byGroup {
			byGroup[group].lower(&found[min(group, len(found)-1)])
		}
	}
	bounds := make([]tierBounds, len(groups))
	for group := range bounds {
		bounds[group] = d.convertMaxima(&byGroup[group])
	}
	return bounds
}

func (d *day) newUnknownMaxima() (unknown maxima) {
	for tier := range d.tierCount {
		unknown[tier].count, unknown[tier].sum = math.MaxUint64, math.MaxUint64
	}
	return unknown
}

func (d *day) convertMaxima(byTier *maxima) (bounds tierBounds) {
	for tier, limits := range slices.Backward(byTier[:]) {
		if d.weight == nil || limits.count == 0 {
			limits.sum = limits.count
		}
		bounds.residuals[tier], bounds.isEmpty[tier] = max(limits.sum, bounds.residuals[tier+1]), limits.count == 0
	}
	return bounds
}

// findBoundScans returns the cells of the stored bounds that apply to groups, with the shortest scan first. It reads only directories.
func (d *day) findBoundScans(ctx context.Context, groups []int64) (scans []dayscan.Scan) {
	filter := d.boundFilter
	if d.group != nil {
		filter = filter.And(newCodeFilter(d.group, groups))
	}
	for index := range d.Projections {
		if stored := &d.Projections[index]; d.tierCount > 1 && d.hasUsefulBounds(stored) {
			scans = append(scans, dayscan.Scan{Projection: stored, Pages: d.OpenProjection(stored).FindPages(ctx, filter.Translate(d.File, stored).Outer)})
		}
	}
	slices.SortStableFunc(scans, func(a, b dayscan.Scan) int { return a.Pages.CountCells() - b.Pages.CountCells() })
	return scans
}

// hasUsefulBounds is false for bounds that are divided by columns among whose values the query does not select.
// Another projection has the same bounds in fewer cells, or tighter ones.
func (d *day) hasUsefulBounds(stored *dayfile.Projection) bool {
	if stored.Ranked != d.key.ID || !stored.HasAllRecords() || stored.FindColumn(dayfile.MaxCountKind, 0) < 0 {
		return false
	}
	hasDimension, selectsDimension := false, false
	for _, column := range stored.Columns[:stored.SortColumnCount] {
		isSelected := d.boundFilter.ReadsSource(column.Source) || d.group != nil && d.group.ID == column.Source && column.Kind == dayfile.CodeKind
		switch {
		case column.Kind == dayfile.TierKind:
		case d.FindSource(column.Source).Role == dayfile.DimensionRole:
			hasDimension, selectsDimension = true, selectsDimension || isSelected
		case !isSelected:
			return false
		}
	}
	return hasDimension == selectsDimension
}

// findMinValue returns a positive number if every matching record has at least that value in measure. A key with a small positive
// sum then has few matching records, or none.
func (d *day) findMinValue(measure *dayfile.Source) int64 {
	if values := d.boundFilter.BoundValues(measure); len(values) > 0 && d.boundFilter.And(dayscan.NewRangeFilter(measure, nil, true)).IsFalse() {
		return values[0].Min
	}
	return 0
}

// scanBounds returns what one projection proves of each of groups, or a single element if it does not tell them apart.
// A key may have records in each cell of its zone and group, so the bounds of those cells add up.
func (d *day) scanBounds(ctx context.Context, scan dayscan.Scan, groups []int64) []maxima {
	stored := scan.Projection
	tierColumn, zoneColumn := stored.FindColumn(dayfile.TierKind, d.key.ID), stored.FindColumn(dayfile.ZoneKind, d.key.ID)
	countColumn, groupColumn := stored.FindColumn(dayfile.MaxCountKind, 0), -1
	sumColumn := slices.IndexFunc(stored.Columns, func(column dayfile.Column) bool { return column.Kind == dayfile.MaxSumKind })
	minValue, hasWeight := int64(0), false
	if sumColumn >= 0 {
		measure := d.FindSource(stored.Columns[sumColumn].Source)
		minValue, hasWeight = d.findMinValue(measure), d.weight != nil && d.weight.ID == measure.ID
	}
	if d.group != nil {
		groupColumn = stored.FindColumn(dayfile.CodeKind, d.group.ID)
	}
	if groupColumn < 0 {
		groups = []int64{0}
	}
	// The zone is the first column, so the sums of one zone are complete when the next begins.
	largest, sums, zone := make([]maxima, len(groups)), make([]maxima, len(groups)), int64(0)
	scan.Pages.Scan(ctx, func(page *projection.Page) bool {
		zones, codes, counts, weights := readOrZeros(page, zoneColumn), readOrZeros(page, groupColumn), page.ReadColumn(countColumn), readOrZeros(page, sumColumn)
		for cell, tier := range page.ReadColumn(tierColumn) {
			if zoneColumn == 0 && zones[cell] != zone {
				zone = zones[cell]
				clear(sums)
			}
			group, _ := slices.BinarySearch(groups, codes[cell])
			sum, limits := &sums[group][tier], &largest[group][tier]
			count := counts[cell]
			if minValue > 0 {
				count = min(count, weights[cell]/minValue)
			}
			if sum.count += uint64(count); !hasWeight {
				sum.sum = math.MaxUint64
			} else if count > 0 {
				sum.sum = saturating.Add(sum.sum, uint64(weights[cell]))
			}
			limits.count, limits.sum = max(limits.count, sum.count), max(limits.sum, sum.sum)
		}
		return true
	})
	return largest
}
