package dayrank

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/daygroup"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxGroupLimit bounds the table that translates the group numbers of a part.
const maxGroupLimit = 1 << 18

// part is the values of one day file. One goroutine uses it at a time.
type part struct {
	*daygroup.Grouping
	source *dayfile.Source
	// grid is that of the part's layer. histogramScans together have each value of the cover once.
	grid           logbucket.Grid
	histogramScans dayscan.SignedScans
	// excluded has the value and the count of each group of the excluded rows whose value is not NULL.
	excluded []daygroup.ExcludedGroup

	// taskGroups[n] is 0 until the part's group n has occurred, and then 1 plus its number in groupKeys.
	taskGroups []int32
	groupKeys  *groupKeys
	decoder    *daygroup.KeyDecoder
}

// groupKeys numbers the groups of all parts of a task.
type groupKeys struct {
	mu    sync.Mutex
	index keyindex.Index
}

// newPart returns nil unless some projection has the values of the matching records.
func newPart(ctx context.Context, day *dayscan.Day, groupBy []plan.GroupKey, column plan.Column, keys *groupKeys) *part {
	p := &part{source: dayscan.FindSource(day.File, column), groupKeys: keys}
	if p.source == nil || p.source.Role != dayfile.MeasureRole {
		return nil
	}
	if p.Grouping = daygroup.New(ctx, day, groupBy, p.hasValues); p.Grouping == nil || p.GroupLimit > maxGroupLimit || !p.planHistogram(ctx) {
		return nil
	}
	excluded, err := p.AggregateExcluded(ctx, []plan.GroupKey{{Column: column}}, []plan.Aggregate{{Function: plan.Count}})
	if err != nil {
		return nil
	}
	p.excluded = slices.DeleteFunc(excluded, func(group daygroup.ExcludedGroup) bool { return !group.Cells[0].Valid })
	const excludedGroupBytes = 128
	segment.RaiseReadError(day.GetTask().CacheMemory.Grow(ctx, 4*p.GroupLimit+excludedGroupBytes*int64(len(excluded))))
	p.taskGroups, p.decoder = make([]int32, p.GroupLimit), p.NewKeyDecoder()
	return p
}

func (p *part) hasValues(candidate *dayfile.Projection) bool {
	return candidate.FindColumn(dayfile.ValueKind, p.source.ID) >= 0 && candidate.FindColumn(dayfile.CountKind, 0) >= 0
}

func (p *part) hasBuckets(candidate *dayfile.Projection) bool {
	return candidate.FindColumn(dayfile.BucketKind, p.source.ID) >= 0
}

func (p *part) getGrid(target *dayfile.Projection) logbucket.Grid {
	return p.Day.GetBucketGrid(target.Columns[target.FindColumn(dayfile.BucketKind, p.source.ID)])
}

// planHistogram returns false if the source has no buckets.
func (p *part) planHistogram(ctx context.Context) bool {
	grids := p.ListGrids(p.source)
	if len(grids) == 0 {
		return false
	}
	cover := p.Cover.Restrict(dayscan.NewRangeFilter(p.source, dayscan.RangeSet(nil).Invert(), false))
	p.histogramScans = cover.ChooseScans(ctx, true, func(each *dayscan.Cover) ([]dayscan.Scan, bool) { return p.findHistogramScans(ctx, each, grids) })
	p.grid = grids[0]
	for _, scan := range p.histogramScans.Added {
		if !p.hasValues(scan.Projection) {
			p.grid.Shift = max(p.grid.Shift, p.getGrid(scan.Projection).Shift)
		}
	}
	return true
}

// findHistogramScans takes all that it can from stored histograms. The outlying rows, the buckets that a
// condition on the value divides, and the records under a filter that no histogram has, are counted from their values.
func (p *part) findHistogramScans(ctx context.Context, cover *dayscan.Cover, grids []logbucket.Grid) ([]dayscan.Scan, bool) {
	findStored := func(cells *dayscan.Cover, unread *dayfile.Source) ([]dayscan.Scan, bool) {
		return p.findStoredHistogram(ctx, cells, grids, unread)
	}
	findAny := func(cells *dayscan.Cover) ([]dayscan.Scan, bool) {
		punctual, outlying := cells.SplitOutlying()
		if scans, isStored := findStored(punctual, nil); isStored {
			outlyingScans, isCovered := p.findValueScans(ctx, outlying, getNoCondition)
			return append(scans, outlyingScans...), isCovered
		}
		return p.findValueScans(ctx, cells, getNoCondition)
	}
	return p.FindDisjointScans(ctx, cover, func(operand *dayscan.Cover) ([]dayscan.Scan, bool) {
		return p.FindBucketScans(operand, p.source, findStored, findAny)
	})
}

func getNoCondition(*dayfile.Projection) projection.Condition { return nil }

// findStoredHistogram returns the scan of a histogram, and that of the values in the buckets which the filter divides.
// unread is nil, or another measure whose values the histogram must lack.
func (p *part) findStoredHistogram(ctx context.Context, cover *dayscan.Cover, grids []logbucket.Grid, unread *dayfile.Source) ([]dayscan.Scan, bool) {
	hasExtremes := func(candidate *dayfile.Projection) bool {
		return candidate.FindColumn(dayfile.MinKind, p.source.ID) >= 0
	}
	for attempt := range 2 * len(grids) {
		// A histogram with extremes comes first, whatever its size, because it may spare reading any value.
		whole, cut := cover.SplitBuckets(p.source, grids[attempt/2])
		if scans, isCovered := whole.FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
			return nil, p.HasKeys(candidate) && p.hasBuckets(candidate) && !p.hasValues(candidate) && hasExtremes(candidate) == (attempt%2 == 0) &&
				(unread == nil || candidate.FindColumn(dayfile.ValueKind, unread.ID) < 0)
		}); isCovered {
			cutScans, isCutCovered := p.findValueScans(ctx, cut, getNoCondition)
			return append(scans, cutScans...), isCutCovered
		}
	}
	return nil, false
}

// findValueScans returns the scans of the values of cover. It prefers a projection that is sorted by bucket, whose pages cost half as much to count.
func (p *part) findValueScans(ctx context.Context, cover *dayscan.Cover, getCondition func(*dayfile.Projection) projection.Condition) ([]dayscan.Scan, bool) {
	findScans := func(limited *dayscan.Cover, isSorted bool) ([]dayscan.Scan, bool) {
		return limited.FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
			if !p.HasKeys(candidate) || !p.hasValues(candidate) || candidate.Rows == dayfile.AllRows && p.hasBuckets(candidate) != isSorted {
				return nil, false
			}
			return getCondition(candidate), true
		})
	}
	sorted, isCovered := findScans(cover, true)
	if !isCovered {
		return findScans(cover, false)
	}
	if len(sorted) > 0 && sorted[0].Projection.Rows == dayfile.AllRows {
		punctual, _ := cover.SplitOutlying()
		if others, isCheaper := findScans(punctual.LimitBytes(sorted[0].EstimateBytes()/2), false); isCheaper {
			return append(others, sorted[1:]...), true
		}
	}
	return sorted, true
}

// convertGroups replaces each of the part's group numbers by that of the task.
func (p *part) convertGroups(ctx context.Context, groups []int64) {
	for position, group := range groups {
		if p.taskGroups[group] == 0 {
			p.registerGroups(ctx, groups[position:])
		}
		groups[position] = int64(p.taskGroups[group] - 1)
	}
}

func (p *part) registerGroups(ctx context.Context, groups []int64) {
	groups = slices.DeleteFunc(slices.Compact(slices.Clone(groups)), func(group int64) bool { return p.taskGroups[group] != 0 })
	p.decoder.LoadKeys(groups)
	cpu.Lock(ctx, &p.groupKeys.mu)
	defer p.groupKeys.mu.Unlock()
	var key aggregate.GroupKey
	for _, group := range groups {
		key = p.decoder.AppendKey(key[:0], group, len(p.Keys))
		number, _ := p.groupKeys.index.Add(key)
		p.taskGroups[group] = int32(number + 1)
	}
}

// listExcluded returns the excluded rows as cells with negative counts, whose lows are their values.
func (p *part) listExcluded(ctx context.Context) (cells histogramCells) {
	for _, excluded := range p.excluded {
		number := excluded.Cells[0].Key.Int()
		cells.groups, cells.buckets = append(cells.groups, excluded.Group), append(cells.buckets, p.grid.GetBucket(number))
		cells.counts, cells.lows = append(cells.counts, -excluded.Cells[1].Key.Int()), append(cells.lows, number)
		cells.ends = append(cells.ends, len(cells.groups))
	}
	cells.highs = cells.lows
	p.convertGroups(ctx, cells.groups)
	return cells
}

// groupRuns is the task's groups of some cells. The cells from ends[i-1], or 0, up to ends[i] have groups[i].
type groupRuns struct {
	groups []int64
	ends   []int
}

// groupReader reads the task's group numbers from the cells of one projection.
type groupReader struct {
	*daygroup.Reader
	part *part
	ends []int
}

func (p *part) newGroupReader(target *dayfile.Projection) *groupReader {
	return &groupReader{Reader: p.NewReader(target), part: p}
}

// readRuns returns the groups of the selected cells, which are valid until the next call.
func (r *groupReader) readRuns(ctx context.Context, page *projection.Page) groupRuns {
	var groups []int64
	if group, isCommon := r.ReadCommonGroup(page); isCommon {
		groups, r.ends = []int64{group}, r.ends[:0]
	} else {
		groups, r.ends = r.ReadGroups(page), r.ends[:0]
		previous := groups[0]
		for position, group := range groups {
			if group != previous {
				r.ends = append(r.ends, position)
				groups[len(r.ends)], previous = group, group
			}
		}
	}
	r.ends = append(r.ends, page.CountSelected())
	r.part.convertGroups(ctx, groups[:len(r.ends)])
	return groupRuns{groups[:len(r.ends)], r.ends}
}
