package dayscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// FindImpliedClusters returns a filter on the cluster column that every record of the projections satisfies that matches filter,
// because that selects few zones, as a prefix of the key does. Otherwise it returns the filter of all records.
//
// Most projections are sorted by the cluster before the key or the zone. One key that all clusters share, such as /favicon.ico,
// widens the bounds of every page, so a condition on the key alone skips few of them.
func (d *Day) FindImpliedClusters(ctx context.Context, filter Filter) Filter {
	const maxKeyRanges = 16
	maxClusters := max(int64(64)>>(d.task.SizeShift/2), 2)
	key, cluster := d.FindRole(dayfile.KeyRole), d.FindRole(dayfile.ClusterRole)
	if key == nil || cluster == nil || !filter.ReadsSource(key.ID) || len(filter.BoundValues(key)) > maxKeyRanges {
		return newConstant(true)
	}
	index := slices.IndexFunc(d.Projections, func(candidate dayfile.Projection) bool {
		return candidate.HasAllRecords() && candidate.FindColumn(dayfile.ZoneKind, key.ID) == 0 && candidate.FindColumn(dayfile.CodeKind, cluster.ID) == 1 &&
			candidate.FindColumn(dayfile.CountKind, 0) >= 0
	})
	if index < 0 {
		return newConstant(true)
	}
	var codes RangeSet
	stored := &d.Projections[index]
	pages := d.OpenProjection(stored).FindPages(ctx, filter.Translate(d.File, stored).Outer)
	if d.task.Observer != nil {
		d.task.Observer.ObserveScan(Scan{stored, pages})
	}
	pages.Scan(ctx, func(page *projection.Page) bool {
		codes = codes.Unite(NewPointSet(page.ReadColumn(1)))
		return codes.Count() <= maxClusters
	})
	if codes.Count() > maxClusters {
		return newConstant(true)
	}
	return NewRangeFilter(cluster, codes, codes.Contains(int64(cluster.DistinctCount)))
}

// isExcludedByHistogram reports whether a small histogram proves that no record of the projections matches the day's filter. A
// dimension often determines a measure, as an error status does the size, and no bound of a page or of a tier relates the two.
func (d *Day) isExcludedByHistogram(ctx context.Context) bool {
	const maxCellCount = 1 << 14
	for index := range d.Projections {
		stored := &d.Projections[index]
		last := stored.Columns[stored.SortColumnCount-1]
		// The columns before the bucket are dimensions, of which the filter tests some.
		leading := stored.Columns[:stored.SortColumnCount-1]
		if last.Kind != dayfile.BucketKind || !stored.HasAllRecords() || stored.CellCount > maxCellCount || !d.Filter.ReadsSource(last.Source) ||
			slices.ContainsFunc(leading, func(column dayfile.Column) bool { return d.FindSource(column.Source).Role != dayfile.DimensionRole }) ||
			!slices.ContainsFunc(leading, func(column dayfile.Column) bool { return d.Filter.ReadsSource(column.Source) }) {
			continue
		}
		hasCell := false
		d.OpenProjection(stored).Scan(ctx, d.Filter.Translate(d.File, stored).Outer, func(*projection.Page) bool {
			hasCell = true
			return false
		})
		if !hasCell {
			return true
		}
	}
	return false
}
