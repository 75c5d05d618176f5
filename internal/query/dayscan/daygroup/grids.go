package daygroup

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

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
