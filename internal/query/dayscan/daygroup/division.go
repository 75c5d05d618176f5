package daygroup

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// This file divides the records of a cover into disjoint sets, each of which a smaller projection has than all of them together.

// ScanFinder returns the scans of the cells of a cover, as dayscan.Cover.FindScans does.
type ScanFinder func(*dayscan.Cover) (_ []dayscan.Scan, isCovered bool)

// appendScans appends the results of find for each of covers. It does nothing unless isCovered is set.
func appendScans(scans []dayscan.Scan, isCovered bool, find ScanFinder, covers ...*dayscan.Cover) ([]dayscan.Scan, bool) {
	for index := 0; index < len(covers) && isCovered; index++ {
		var added []dayscan.Scan
		added, isCovered = find(covers[index])
		scans = append(scans, added...)
	}
	return scans, isCovered
}

// FindDisjointScans returns the result of find for cover, or for the operands of an OR if those have fewer bytes.
// No sort order prunes an OR of a status and a customer, although one prunes each operand.
func (g *Grouping) FindDisjointScans(ctx context.Context, cover *dayscan.Cover, find ScanFinder) ([]dayscan.Scan, bool) {
	punctual, outlying := cover.SplitOutlying()
	pairs := punctual.ListDisjointPairs()
	for index, pair := range pairs {
		pairs[index] = [2]*dayscan.Cover{g.addClusterHint(ctx, pair[0], pair[0].Cells), g.addClusterHint(ctx, pair[1], pair[1].Cells)}
	}
	// Listing the pages of a large scan takes longer than reading a small one, so all ways are first tried within a limit, which grows.
	const firstLimitBytes, limitGrowth, lastLimitBytes = 512 << 10, 8, 256 << 20
	for limit := float64(firstLimitBytes); len(pairs) > 0 && limit <= lastLimitBytes; limit *= limitGrowth {
		maxBytes := limit / float64(uint64(1)<<g.Day.GetTask().SizeShift)
		scans, areFew := find(punctual.LimitBytes(maxBytes))
		for _, pair := range pairs {
			if areFew {
				maxBytes = max(dayscan.EstimateScanBytes(scans...), 1)
			}
			divided, isCovered := appendScans(nil, true, find, pair[0].LimitBytes(maxBytes), pair[1].LimitBytes(maxBytes))
			if isCovered && dayscan.EstimateScanBytes(divided...) < maxBytes {
				scans, areFew = divided, true
			}
		}
		if areFew {
			return appendScans(scans, true, find, outlying)
		}
	}
	return find(cover)
}

// addClusterHint lets the scans of cover skip the clusters that a prefix of the key excludes. filter matches all its records.
func (g *Grouping) addClusterHint(ctx context.Context, cover *dayscan.Cover, filter dayscan.Filter) *dayscan.Cover {
	hinted := cover.Restrict(dayscan.NewHint(g.Day.FindImpliedClusters(ctx, filter)))
	hinted.Remainder = cover.Remainder
	return hinted
}

// FindBucketScans serves a cover with a bound on a measure other than ignored, which may be nil. findWhole gets the buckets that lie wholly
// within the bound, with the measure, and must not read its values. findRest gets the buckets that the bound divides, and the NULLs.
func (g *Grouping) FindBucketScans(
	cover *dayscan.Cover, ignored *dayfile.Source, findWhole func(*dayscan.Cover, *dayfile.Source) ([]dayscan.Scan, bool), findRest ScanFinder,
) ([]dayscan.Scan, bool) {
	for index := range g.Day.Sources {
		measure := &g.Day.Sources[index]
		if measure.Role != dayfile.MeasureRole || measure == ignored || !cover.Cells.ReadsSource(measure.ID) {
			continue
		}
		punctual, outlying := cover.SplitOutlying()
		for _, grid := range g.ListGrids(measure) {
			whole, cut := punctual.SplitBuckets(measure, grid)
			scans, isCovered := findWhole(whole, measure)
			if scans, isCovered = appendScans(scans, isCovered, findRest, cut, punctual.Restrict(dayscan.NewRangeFilter(measure, nil, true)), outlying); isCovered {
				return scans, true
			}
		}
	}
	return findRest(cover)
}

// ListGrids returns the grids of the file's buckets of measure, the finest first.
func (g *Grouping) ListGrids(measure *dayfile.Source) (grids []logbucket.Grid) {
	for index := range g.Day.Projections {
		stored := &g.Day.Projections[index]
		if column := stored.FindColumn(dayfile.BucketKind, measure.ID); column >= 0 {
			grids = append(grids, g.Day.GetBucketGrid(stored.Columns[column]))
		}
	}
	slices.SortFunc(grids, func(a, b logbucket.Grid) int { return int(a.Shift) - int(b.Shift) })
	return slices.Compact(grids)
}
