package dayscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Needs is what an operator requires of a projection, apart from the columns of the filter.
type Needs struct {
	// Accepts reports whether a projection has the operator's keys and measures.
	Accepts func(*dayfile.Projection) bool
	// TimeBoundaries are the times at which a bucket of a GROUP BY begins. No selected cell has records on both sides of one.
	TimeBoundaries []int64
	// CutsAllSlots leaves all punctual records of the filter's window to the segments. Only the late ones still come from cells.
	CutsAllSlots bool
}

// Cover divides the matching records of a Day among cells and rows.
//
// A time slot of a projection is cut if the filter or a time bucket separates its records. The cells of the other slots are exact. The
// records of the cut slots come from the segments, or from the projection of the outlying rows if they are late.
type Cover struct {
	Remainder
	day *Day
	// Cells selects from the projections of all rows, and OutlyingCells from those of the outlying rows. Either may be false.
	Cells, OutlyingCells Filter
	// boundaries are the TimeBoundaries within the file's times, and cutTimes the times of the cut slots.
	boundaries []int64
	cutTimes   RangeSet
	// maxBytes is 0, or the argument of LimitBytes.
	maxBytes float64
}

// Plan returns the cover that leaves the fewest times to the segments, or nil if no projection covers the filter. It reads no cell.
func (d *Day) Plan(needs Needs) (best *Cover) {
	bestDuration := uint64(0)
	for index := range d.Projections {
		candidate := &d.Projections[index]
		if candidate.Rows != dayfile.AllRows || !needs.Accepts(candidate) {
			continue
		}
		cover := d.cutSlots(getSlotWidth(candidate), needs)
		duration := uint64(cover.cutTimes.Count())
		if _, isCovered := cover.translate(candidate); isCovered && (best == nil || duration < bestDuration) {
			best, bestDuration = cover, duration
		}
		if best != nil && bestDuration == 0 {
			break
		}
	}
	if best != nil {
		best.assignCutTimes(needs)
	}
	return best
}

// getSlotWidth returns 0 if target has no time column.
func getSlotWidth(target *dayfile.Projection) (width int64) {
	for _, column := range target.Columns {
		if column.Kind == dayfile.TimeSlotKind && (width == 0 || column.Width < width) {
			width = column.Width
		}
	}
	return width
}

// cutSlots returns the cover for slots of width, without its remainder.
func (d *Day) cutSlots(width int64, needs Needs) *Cover {
	cover, time := &Cover{day: d, Cells: d.Filter, OutlyingCells: newConstant(false)}, d.FindRole(dayfile.TimeRole)
	if time == nil {
		return cover
	}
	window := d.Filter.BoundValues(time)
	cover.boundaries = slices.DeleteFunc(slices.Clone(needs.TimeBoundaries), func(boundary int64) bool {
		return len(window) == 0 || boundary <= window[0].Min || boundary > window[len(window)-1].Max
	})
	if width == 0 {
		return cover
	}
	grid := newSlotGrid(width)
	cover.cutTimes = d.Filter.findCutCells(time, grid).Unite(grid.findCutCells(time, cover.boundaries))
	if needs.CutsAllSlots {
		cover.cutTimes = cover.cutTimes.Unite(window)
	}
	cover.Cells = d.Filter.removeValues(time, cover.cutTimes).And(NewRangeFilter(time, cover.cutTimes.Invert(), true))
	cover.cutTimes = cover.cutTimes.Intersect(window)
	return cover
}

// assignCutTimes sets the remainder and OutlyingCells.
func (c *Cover) assignCutTimes(needs Needs) {
	d := c.day
	if len(c.cutTimes) == 0 {
		c.addRows(allNumbers, nil)
		return
	}
	c.OutlyingCells = d.Filter.And(NewRangeFilter(d.FindRole(dayfile.TimeRole), c.cutTimes, false))
	if !slices.ContainsFunc(d.Projections, func(candidate dayfile.Projection) bool {
		if candidate.Rows != dayfile.OutlyingRows || !needs.Accepts(&candidate) {
			return false
		}
		_, isCovered := c.translate(&candidate)
		return isCovered
	}) {
		c.OutlyingCells = newConstant(false)
		c.addRows(allNumbers, c.cutTimes)
		return
	}
	for _, span := range d.RowSpans {
		c.addRows(convertSpans(span.Span), c.cutTimes.Intersect(NewRangeSet([]Range{{Min: span.PunctualStart, Max: span.PunctualEnd}})))
	}
}

// addRows records that the cells have all matching records of batches, except those at times.
func (c *Cover) addRows(batches, times RangeSet) {
	d := c.day
	listRanges := func(subset RangeSet) Rows {
		return Rows{Ranges: appendBatchRanges(nil, d.extent, subset.Intersect(batches)), Filter: d.task.Filter}
	}
	added, excluded := listRanges(d.includedBatches), listRanges(d.excludedBatches)
	if len(times) > 0 {
		time := d.FindRole(dayfile.TimeRole)
		column := plan.Column{ID: time.ID, Type: time.Type}
		added.Filter = restrictTimes(d.task.Filter, column, times)
		excluded.Filter = restrictToTimesOrNull(d.task.Filter, column, times.Invert())
		c.Added = appendRows(c.Added, added)
	}
	c.Excluded = appendRows(c.Excluded, excluded)
}

// restrictTimes returns the records of filter at times. It merges the ranges of the time column into one condition, because a
// segment can evaluate only such a filter on its list of late rows.
func restrictTimes(filter *plan.Predicate, column plan.Column, times RangeSet) *plan.Predicate {
	others := slices.DeleteFunc(plan.ListConjuncts(filter), func(conjunct plan.Predicate) bool {
		isWindow := conjunct.Operator == plan.InIntervals && conjunct.Column == column
		if isWindow {
			times = times.Intersect(convertIntervals(conjunct.Intervals))
		}
		return isWindow
	})
	return &plan.Predicate{Operator: plan.And, Children: append([]plan.Predicate{times.toPredicate(column)}, others...)}
}

// translate returns the condition of the cells of target that the cover selects, if its columns suffice to tell them from the others.
func (c *Cover) translate(target *dayfile.Projection) (_ projection.Condition, isCovered bool) {
	filter, width := c.Cells, getSlotWidth(target)
	if target.Rows == dayfile.OutlyingRows {
		filter = c.OutlyingCells
	}
	if len(c.boundaries) > 0 && !filter.IsFalse() {
		times := filter.BoundValues(c.day.FindRole(dayfile.TimeRole))
		if width == 0 || slices.ContainsFunc(c.boundaries, func(boundary int64) bool {
			if boundary%width == 0 {
				return false
			}
			grid := newSlotGrid(width)
			return len(times.Intersect(RangeSet{grid.GetBounds(grid.FindCell(boundary))})) > 0
		}) {
			return nil, false
		}
	}
	translated := filter.Translate(c.day.File, target)
	return translated.Outer, translated.IsExact
}

// Restrict returns the cover of the cells that also match filter. Its Remainder is empty: the caller restricts the rows itself.
func (c *Cover) Restrict(filter Filter) *Cover {
	restricted := *c
	restricted.Remainder, restricted.Cells, restricted.OutlyingCells = Remainder{}, c.Cells.And(filter), c.OutlyingCells.And(filter)
	return &restricted
}

// SplitOutlying returns the covers of only Cells and of only OutlyingCells. Their Remainder is empty.
func (c *Cover) SplitOutlying() (punctual, outlying *Cover) {
	punctual, outlying = c.Restrict(newConstant(true)), c.Restrict(newConstant(true))
	punctual.OutlyingCells, outlying.Cells = newConstant(false), newConstant(false)
	return punctual, outlying
}

// MoveToOutlying returns a cover of the same records that reads only the outlying rows, or nil unless all of them are outlying,
// as in the day that follows a window. Its Remainder is empty. FindScans fails for it if those rows lack a column.
func (c *Cover) MoveToOutlying() *Cover {
	time, punctual := c.day.FindRole(dayfile.TimeRole), make([]Range, len(c.day.RowSpans))
	for index, span := range c.day.RowSpans {
		punctual[index] = Range{Min: span.PunctualStart, Max: span.PunctualEnd}
	}
	if time == nil || !c.Cells.And(NewRangeFilter(time, NewRangeSet(punctual), true)).IsFalse() {
		return nil
	}
	moved := c.Restrict(newConstant(true))
	moved.Cells, moved.OutlyingCells = newConstant(false), combine(disjunction, []Filter{c.Cells, c.OutlyingCells})
	return moved
}

// ListCellRows returns the rows of the task's batches that Cells selected before any restriction.
func (c *Cover) ListCellRows() Rows {
	d := c.day
	rows := Rows{Ranges: appendBatchRanges(nil, d.extent, d.includedBatches), Filter: d.task.Filter}
	if len(c.cutTimes) > 0 {
		time := d.FindRole(dayfile.TimeRole)
		rows.Filter = restrictToTimesOrNull(d.task.Filter, plan.Column{ID: time.ID, Type: time.Type}, c.cutTimes.Invert())
	}
	return rows
}

// restrictToTimesOrNull returns the records of filter whose time is in times or NULL. It prefers the form of restrictTimes.
func restrictToTimesOrNull(filter *plan.Predicate, column plan.Column, times RangeSet) *plan.Predicate {
	if slices.ContainsFunc(plan.ListConjuncts(filter), func(conjunct plan.Predicate) bool {
		return conjunct.Operator == plan.InIntervals && conjunct.Column == column
	}) {
		return restrictTimes(filter, column, times)
	}
	alternatives := []plan.Predicate{times.toPredicate(column), {Operator: plan.IsNull, Column: column}}
	return &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(filter), plan.Predicate{Operator: plan.Or, Children: alternatives})}
}

// IsEmpty reports whether the cover is known to have no cell.
func (c *Cover) IsEmpty() bool { return c.Cells.IsFalse() && c.OutlyingCells.IsFalse() }

// Scan is the selected cells of one projection.
type Scan struct {
	Projection *dayfile.Projection
	Pages      projection.PageList
}

// Selector returns false if an operator cannot use candidate, and otherwise a further condition on its cells, which may be nil.
type Selector func(candidate *dayfile.Projection) (_ projection.Condition, isAccepted bool)

// FindScans returns the scans of Cells and of OutlyingCells, each of the projection that has the fewest bytes to read. It omits a scan
// without pages. It succeeds if selector accepts all that Needs.Accepts has, and any restriction tests only columns that those have.
func (c *Cover) FindScans(ctx context.Context, selector Selector) (scans []Scan, isCovered bool) {
	for _, rows := range []dayfile.Rows{dayfile.AllRows, dayfile.OutlyingRows} {
		if rows == dayfile.AllRows && c.Cells.IsFalse() || rows == dayfile.OutlyingRows && c.OutlyingCells.IsFalse() {
			continue
		}
		cheapest := c.findCheapestScan(ctx, rows, selector)
		if cheapest.Projection == nil {
			return nil, false
		}
		if cheapest.Pages.CountPages() > 0 {
			scans = append(scans, cheapest)
			if observer := c.day.task.Observer; observer != nil {
				observer.ObserveScan(cheapest)
			}
		}
	}
	return scans, true
}

func (c *Cover) findCheapestScan(ctx context.Context, rows dayfile.Rows, selector Selector) (cheapest Scan) {
	candidates := make([]*dayfile.Projection, 0, len(c.day.Projections))
	for index := range c.day.Projections {
		if c.day.Projections[index].Rows == rows {
			candidates = append(candidates, &c.day.Projections[index])
		}
	}
	slices.SortFunc(candidates, func(a, b *dayfile.Projection) int { return a.ByteCount - b.ByteCount })
	maxBytes := c.maxBytes
	for _, candidate := range candidates {
		// Comparing another projection costs two reads of directories.
		const minComparedPages = 8
		if cheapest.Projection != nil && cheapest.Pages.CountPages() < minComparedPages {
			break
		}
		restriction, isAccepted := selector(candidate)
		if !isAccepted {
			continue
		}
		condition, isCovered := c.translate(candidate)
		if !isCovered {
			continue
		}
		reader, condition := c.day.OpenProjection(candidate), projection.And(restriction, condition)
		if maxBytes == 0 {
			cheapest = Scan{candidate, reader.FindPages(ctx, condition)}
		} else if pages, areFew := reader.FindFewPages(ctx, condition, int(maxBytes/getCellBytes(candidate))-1); areFew {
			cheapest = Scan{candidate, pages}
		} else {
			continue
		}
		maxBytes = cheapest.EstimateBytes()
	}
	return cheapest
}

func getCellBytes(target *dayfile.Projection) float64 {
	return float64(max(target.ByteCount, 1)) / float64(max(target.CellCount, 1))
}

// LimitBytes returns a cover for which FindScans fails unless each scan has fewer than maxBytes > 0, and is cheap to find.
func (c *Cover) LimitBytes(maxBytes float64) *Cover {
	limited := *c
	limited.maxBytes = maxBytes
	return &limited
}

// EstimateBytes returns the size of the pages.
func (s Scan) EstimateBytes() float64 {
	return float64(s.Pages.CountCells()) * getCellBytes(s.Projection)
}

// RequireScans is FindScans for a caller that meets its conditions. Otherwise it raises ErrUnused with segment.RaiseReadError.
func (c *Cover) RequireScans(ctx context.Context, selector Selector) []Scan {
	scans, isCovered := c.FindScans(ctx, selector)
	if !isCovered {
		segment.RaiseReadError(ErrUnused)
	}
	return scans
}
