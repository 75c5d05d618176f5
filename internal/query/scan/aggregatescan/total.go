package aggregatescan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// isSubtractable reports whether the aggregate of a set of rows follows from those of a superset and of the difference.
func isSubtractable(call plan.Aggregate) bool {
	return call.Function == plan.Count || call.Function == plan.Sum && call.Column.Type == value.Bigint
}

// areSubtractable reports whether each of aggregates is subtractable, and reads a stored column or none.
func areSubtractable(aggregates []plan.Aggregate, streams *streamer) bool {
	return !slices.ContainsFunc(aggregates, func(call plan.Aggregate) bool { return !isSubtractable(call) || streams.findColumn(call) != nil })
}

// totalScanner computes the subtractable aggregates of one slice, without groups. Where the filter
// rejects few rows of a set whose total is stored, it reads only those and subtracts them.
type totalScanner struct {
	ctx         context.Context
	filter      *rowfilter.Filter
	parallelism int
	// rows is the result of filter, once it has been needed.
	rows      *rowfilter.MaskStore
	supersets []superset
}

// superset is the rows with one of codes in column, of which only few do not match the filter.
type superset struct {
	column   *segment.Column
	codes    rowfilter.CodeInterval
	rejected *rowfilter.Filter
}

// computeTotals returns the state of each of aggregates, which are subtractable.
func computeTotals(ctx context.Context, input *scan.Input, slice segment.Slice, aggregates []plan.Aggregate) []aggregate.State {
	filter, releaseMatchers := rowfilter.CompileReserved(ctx, slice, input.Filter)
	defer releaseMatchers()
	s := totalScanner{ctx: ctx, filter: filter, parallelism: input.Parallelism}
	defer func() { s.rows.Release() }()
	states := make([]aggregate.State, len(aggregates))
	if s.filter.MaxRows == 0 {
		return states
	}
	defer scan.ReserveScratch(ctx, s.filter.EstimateScratchBytes())()
	// Fewer rows are read in the time that compiling another filter takes.
	const minSupersetRows = 512
	if s.filter.MaxRows > minSupersetRows && !s.filter.IsComplete() {
		s.findSupersets(slice, input.Filter, input.Filter)
	}
	for index, call := range aggregates {
		switch column := slice.Segment.GetColumn(call.Column.ID); {
		case call.Function == plan.Sum:
			if total := s.sumColumn(column); total.ValueCount > 0 {
				states[index].AddSum(total.Sum)
			}
		case call.Column.ID == 0 || column.NullCount == 0:
			states[index].AddCount(uint64(s.countRows()))
		default:
			states[index].AddCount(uint64(countValues(s.ctx, s.loadRows(), column)))
		}
	}
	return states
}

// findSupersets tries the column of each conjunct of part, which is a part of whole.
func (s *totalScanner) findSupersets(slice segment.Slice, whole, part *plan.Predicate) {
	// Each attempt compiles the whole filter again, and with many conjuncts none is likely to succeed.
	const maxConjuncts = 4
	switch {
	case part == nil:
	case part.Operator == plan.And && len(part.Children) <= maxConjuncts:
		for index := range part.Children {
			s.findSupersets(slice, whole, &part.Children[index])
		}
	case part.Operator == plan.InIntervals && len(part.Intervals) == 1 && part.Column.ID != slice.Segment.GetTimeColumn():
		column := slice.Segment.GetColumn(part.Column.ID)
		codes, others := rowfilter.SplitInterval(whole, column)
		others = rowfilter.FitPredicate(s.ctx, slice.Segment, others)
		if rejected := rowfilter.Compile(s.ctx, slice, others).Invert(); codes.Start < codes.End && rejected.MaxRows <= rowfilter.CountSparseRows(slice.Segment) {
			s.supersets = append(s.supersets, superset{column, codes, rejected.Restrict(column, codes)})
		}
	}
}

func (s *totalScanner) loadRows() *rowfilter.MaskStore {
	if s.rows == nil {
		s.rows = s.filter.StoreMasks(s.ctx, s.parallelism)
	}
	return s.rows
}

func (s *totalScanner) countRows() int {
	switch {
	case s.rows != nil || s.filter.Cost == rowfilter.PatternCost:
		return s.loadRows().RowCount
	case len(s.supersets) == 0 || s.filter.MinRows == s.filter.MaxRows:
		return s.filter.CountRows(s.ctx)
	}
	stored := s.supersets[0]
	return stored.column.CountRowsBelow(stored.codes.End) - stored.column.CountRowsBelow(stored.codes.Start) - stored.rejected.CountRows(s.ctx)
}

func (s *totalScanner) sumColumn(column *segment.Column) segment.Total {
	for _, stored := range s.supersets {
		if total, isStored := stored.column.MaybeSumRows(column, stored.codes.Start, stored.codes.End); isStored {
			return total.Subtract(s.sumMatches(stored.rejected, column))
		}
	}
	if rowCount := s.filter.Segment.CountRows(); s.filter.MinRows > rowCount/2 {
		return segment.Total{Sum: column.Sum, ValueCount: int64(rowCount - column.NullCount)}.Subtract(s.sumMatches(s.filter.Invert(), column))
	}
	return s.sumMatches(s.filter, column)
}

// sumMatches returns the total of column over the rows that filter selects.
func (s *totalScanner) sumMatches(filter *rowfilter.Filter, column *segment.Column) (total segment.Total) {
	switch {
	case filter.MaxRows == 0:
		return total
	case filter.MaxRows <= rowfilter.CountSparseRows(filter.Segment):
		codes := filter.ReadCodes(s.ctx, column)
		defer bufferpool.Put(codes)
		values := slices.DeleteFunc(codes, func(code uint32) bool { return code == column.GetNullCode() })
		reader := scan.NewNumberReader(column, len(values))
		return segment.Total{Sum: reader.SumCodes(values), ValueCount: int64(len(values))}
	case filter == s.filter:
		return sumRows(s.ctx, s.loadRows(), column)
	}
	rows := filter.StoreMasks(s.ctx, s.parallelism)
	defer rows.Release()
	return sumRows(s.ctx, rows, column)
}

// sumRows returns the total of a bigint column. In each block it decodes the selected rows or the others, whichever are fewer.
func sumRows(ctx context.Context, rows *rowfilter.MaskStore, column *segment.Column) (total segment.Total) {
	if rows.RowCount == 0 {
		return total
	}
	// Rows in few pages fill most of their blocks, and then need few numbers.
	useCount := min(rows.RowCount, len(rows.PageRowCounts)*segment.PageValues-rows.RowCount)
	reader, buffer := scan.NewNumberReader(column, useCount), bufferpool.Get[uint32](segment.PageValues+bitpack.BlockSize)
	defer bufferpool.Put(buffer)
	sumMasks := func(pageIndex int, masks []bitpack.Mask) (sum value.Int128) {
		if !rowfilter.AreEmpty(masks) {
			page := column.Codes.ReadPage(pageIndex)
			count, _ := page.ExtractBlocks(bitpack.AllValues, masks, buffer[:cap(buffer)])
			sum = reader.SumCodes(buffer[:count])
		}
		return sum
	}
	var othersBuffer [segment.PageBlocks]bitpack.Mask
	for pageIndex, masks := range rows.ScanMasks(ctx, column) {
		others := rowfilter.AppendFullMasks(othersBuffer[:0], rows.Segment, pageIndex)
		for block := range masks {
			if others[block].Remove(&masks[block]); masks[block].Count() > bitpack.BlockSize/2 {
				total.Sum, masks[block] = total.Sum.Add(column.GetBlockSum(pageIndex*segment.PageBlocks+block)), bitpack.Mask{}
			} else {
				others[block] = bitpack.Mask{}
			}
		}
		total.Sum = total.Sum.Add(sumMasks(pageIndex, masks)).Subtract(sumMasks(pageIndex, others))
	}
	total.ValueCount = int64(countValues(ctx, rows, column))
	return total
}

// countValues returns the number of rows in which column is not NULL.
func countValues(ctx context.Context, rows *rowfilter.MaskStore, column *segment.Column) int {
	count := rows.RowCount
	if column.NullCount == 0 {
		return count
	}
	nulls := rowfilter.RangeMatcher{Column: column, Codes: &column.Codes, Ranges: rowfilter.CodeRanges{column.GetNullRange()}}
	for pageIndex, masks := range rows.ScanMasks(ctx) {
		nulls.MatchBlocks(pageIndex*segment.PageBlocks, masks)
		count -= bitpack.CountSelected(masks)
	}
	return count
}
