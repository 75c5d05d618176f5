package dayscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// GetTask returns the task that d is a part of.
func (d *Day) GetTask() *Task { return d.task }

// ListPunctualTimes returns a superset of the non-NULL times of the records that are not among the outlying rows.
func (d *Day) ListPunctualTimes() RangeSet {
	ranges := make([]Range, len(d.RowSpans))
	for index, span := range d.RowSpans {
		ranges[index] = Range{Min: span.PunctualStart, Max: span.PunctualEnd}
	}
	return NewRangeSet(ranges)
}

// SplitTimes returns the day of the matching records whose time is NULL or in times, and the rows of the other matching records.
func (d *Day) SplitTimes(times RangeSet) (_ *Day, others Rows) {
	time, narrowed, task := d.FindRole(dayfile.TimeRole), *d, *d.task
	column := plan.Column{ID: time.ID, Type: time.Type}
	task.Filter = restrictToTimesOrNull(task.Filter, column, times)
	narrowed.task, narrowed.Filter = &task, d.Filter.And(NewRangeFilter(time, times, true))
	return &narrowed, Rows{Ranges: appendBatchRanges(nil, d.extent, d.includedBatches), Filter: restrictTimes(d.task.Filter, column, times.Invert())}
}

// SplitBuckets divides the cells with a non-NULL value of a measure. cut has those in the buckets of grid whose values the
// filter separates, and whole has the others, so that a histogram can express it. The Remainder of both is empty.
func (c *Cover) SplitBuckets(measure *dayfile.Source, grid logbucket.Grid) (whole, cut *Cover) {
	cutValues := c.Cells.findCutCells(measure, newBucketGrid(grid))
	whole, cut = c.Restrict(NewRangeFilter(measure, cutValues.Invert(), false)), c.RestrictValues(measure, cutValues)
	whole.Cells = whole.Cells.removeValues(measure, cutValues)
	return whole, cut
}

// RestrictValues is Restrict to some non-NULL values of a measure. It also removes the leaves that those decide, so
// that an OR with another measure no longer needs a projection that has both.
func (c *Cover) RestrictValues(measure *dayfile.Source, values RangeSet) *Cover {
	decided := *c
	decided.Cells = c.Cells.mapLeaves(measure, func(leaf Filter) Filter {
		if len(values.Intersect(RangeSet{getDomain(measure)}).Subtract(leaf.values)) == 0 {
			return newConstant(true)
		}
		return NewRangeFilter(measure, leaf.values.Intersect(values), false)
	})
	return decided.Restrict(NewRangeFilter(measure, values, false))
}

// findCutCells returns the codes or values of source in those cells of grid that a leaf of f divides.
func (f Filter) findCutCells(source *dayfile.Source, grid Grid) RangeSet {
	var boundaries []int64
	f.mapLeaves(source, func(leaf Filter) Filter {
		for _, values := range leaf.values {
			if boundaries = append(boundaries, values.Min); values.Max < source.Max {
				boundaries = append(boundaries, values.Max+1)
			}
		}
		return leaf
	})
	return grid.findCutCells(source, boundaries)
}

// findCutCells returns the values of source in the cells that have values both below and at one of boundaries.
func (g Grid) findCutCells(source *dayfile.Source, boundaries []int64) RangeSet {
	var cut []Range
	for _, boundary := range boundaries {
		if cell := g.GetBounds(g.FindCell(boundary)); boundary > max(cell.Min, source.Min) {
			cut = append(cut, cell)
		}
	}
	return NewRangeSet(cut)
}

// removeValues returns f with leaves on source that match none of values.
func (f Filter) removeValues(source *dayfile.Source, values RangeSet) Filter {
	return f.mapLeaves(source, func(leaf Filter) Filter {
		return NewRangeFilter(source, leaf.values.Subtract(values), leaf.matchesNull)
	})
}

// SignedScans has the records of a cover: those of Added, less those of Subtracted.
type SignedScans struct{ Added, Subtracted []Scan }

// EstimateScanBytes returns the size of the pages of scans.
func EstimateScanBytes(scans ...Scan) (byteCount float64) {
	for _, scan := range scans {
		byteCount += scan.EstimateBytes()
	}
	return byteCount
}

// ChooseScans returns the result of find for c, or for an equivalent if that has fewer bytes. A window that cuts only a file's late
// records would need a projection with a time column, which can be a hundred times larger than one without. The equivalent reads
// the outlying rows instead: either alone, or, if maySubtract is set, to subtract those outside the window from the whole file.
// It calls ChargeScans for its result.
func (c *Cover) ChooseScans(ctx context.Context, maySubtract bool, find func(*Cover) (_ []Scan, isCovered bool)) SignedScans {
	chosen := c.findCheapestEquivalent(maySubtract, find)
	c.day.ChargeScans(ctx, slices.Concat(chosen.Added, chosen.Subtracted)...)
	return chosen
}

func (c *Cover) findCheapestEquivalent(maySubtract bool, find func(*Cover) (_ []Scan, isCovered bool)) SignedScans {
	direct, isCovered := find(c)
	if !isCovered {
		segment.RaiseReadError(ErrUnused)
	}
	// The late records of one window rarely have fewer bytes than this.
	const minComparedBytes = 1 << 20
	maxBytes := EstimateScanBytes(direct...)
	if maxBytes < minComparedBytes/float64(uint64(1)<<(2*c.day.task.SizeShift)) {
		return SignedScans{Added: direct}
	}
	var chosen SignedScans
	isCovered = false
	if moved := c.MoveToOutlying(); moved != nil {
		chosen.Added, isCovered = find(moved)
	} else if whole, surplus := c.RemoveWindow(); whole != nil && maySubtract {
		if chosen.Added, isCovered = find(whole); isCovered {
			chosen.Subtracted, isCovered = find(surplus)
		}
	}
	if isCovered && EstimateScanBytes(chosen.Added...)+EstimateScanBytes(chosen.Subtracted...) < maxBytes {
		return chosen
	}
	return SignedScans{Added: direct}
}

// RemoveWindow returns the cover without the window of Cells, and the records that this adds, which are all outlying. It returns nils
// unless Cells has a window that contains all other records.
func (c *Cover) RemoveWindow() (whole, surplus *Cover) {
	time, conjuncts := c.day.FindRole(dayfile.TimeRole), c.Cells.listConjuncts()
	index := slices.IndexFunc(conjuncts, func(conjunct Filter) bool { return conjunct.kind == rangeLeaf && conjunct.source == time })
	if index < 0 || len(c.boundaries) > 0 {
		return nil, nil
	}
	outside, _ := conjuncts[index].negate()
	if !outside.And(NewRangeFilter(time, c.day.ListPunctualTimes(), true)).IsFalse() {
		return nil, nil
	}
	whole, surplus = c.Restrict(newConstant(true)), c.Restrict(newConstant(false))
	whole.Cells = combine(conjunction, slices.Delete(conjuncts, index, index+1))
	surplus.OutlyingCells = whole.Cells.And(outside)
	return whole, surplus
}

// listConjuncts returns a new slice.
func (f Filter) listConjuncts() []Filter {
	if f.kind == conjunction {
		return slices.Clone(f.operands)
	}
	return []Filter{f}
}

// negate returns the filter of all other records, unless f has a leaf that is no rangeLeaf.
func (f Filter) negate() (_ Filter, isSupported bool) {
	if f.kind == rangeLeaf {
		return NewRangeFilter(f.source, f.values.Invert(), !f.matchesNull), true
	} else if f.kind != conjunction && f.kind != disjunction {
		return Filter{}, false
	}
	operands := make([]Filter, len(f.operands))
	for index, operand := range f.operands {
		if operands[index], isSupported = operand.negate(); !isSupported {
			return Filter{}, false
		}
	}
	if f.kind == conjunction {
		return combine(disjunction, operands), true
	}
	return combine(conjunction, operands), true
}

// ListDisjointPairs returns ways to divide the records of Cells in two, by an OR. For each operand b, the first cover has the records
// of the other operands a, and the second those of b AND NOT a. No projection may have the columns of both a and b, or prune their OR.
func (c *Cover) ListDisjointPairs() (pairs [][2]*Cover) {
	const maxOperandCount = 4
	conjuncts := c.Cells.listConjuncts()
	for index, conjunct := range conjuncts {
		if conjunct.kind != disjunction || len(conjunct.operands) > maxOperandCount {
			continue
		}
		rest := combine(conjunction, slices.Delete(slices.Clone(conjuncts), index, index+1))
		for position, operand := range conjunct.operands {
			others := combine(disjunction, slices.Delete(slices.Clone(conjunct.operands), position, position+1))
			if negated, isSupported := others.negate(); isSupported {
				first, second := c.Restrict(newConstant(false)), c.Restrict(newConstant(false))
				first.Cells, second.Cells = rest.And(others), rest.And(operand, negated)
				pairs = append(pairs, [2]*Cover{first, second})
			}
		}
		break // Each further OR would multiply the directories that are read.
	}
	return pairs
}
