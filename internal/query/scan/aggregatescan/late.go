package aggregatescan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maybeAggregateLateRows returns the counts and sums per value of one column if filter selects only late rows, or rejects only
// late rows, and otherwise nil. Key order scatters those rows over all pages of a column, so it reads the segment's copy of them.
func maybeAggregateLateRows(
	ctx context.Context, filter *rowfilter.Filter, groupBy []plan.GroupKey, aggregates []plan.Aggregate, streams *streamer,
) (*Aggregation, error) {
	if len(groupBy) != 1 || groupBy[0].Bucket != nil || !areSubtractable(aggregates, streams) {
		return nil, nil
	}
	late, key := filter, filter.Segment.GetColumn(groupBy[0].Column.ID)
	if rowfilter.FindLateWindow(late.ListOperands()) == nil {
		late = filter.Invert()
	}
	if rowfilter.FindLateWindow(late.ListOperands()) == nil || key.DistinctCount > segment.PageValues {
		return nil, nil
	}
	// Rejected rows go to a second range of groups, which is then subtracted from the stored results in the first.
	radix, allRows := key.DistinctCount+1, rowfilter.SelectAllRows(filter.Segment)
	defer allRows.Release()
	const lateRowBytes = 24
	defer scan.ReserveScratch(ctx, 2*radix*accumulatorBytes*(len(aggregates)+1)+late.MaxRows*lateRowBytes)()
	a := newAggregation(allRows, &grouping.Numbering{Keys: []grouping.Key{{Column: key, Radix: uint32(radix)}}, GroupLimit: 2 * radix}, aggregates, streams)
	if late == filter {
		return a.keepUnlessFailed(a.addLateRows(ctx, late, 0))
	}
	if pending, err := a.addStoredResults(ctx, filter.Segment, slices.Clone(a.accumulators)); len(pending) > 0 || err != nil {
		a.Release()
		return nil, err
	}
	err := a.addLateRows(ctx, late, uint32(radix))
	for _, each := range a.accumulators {
		for group := range radix {
			each.(digitAccumulator).subtractGroup(group, radix+group)
		}
	}
	clear(a.rowCounts.counts[radix:])
	return a.keepUnlessFailed(err)
}

// keepUnlessFailed returns a, or releases it and returns err.
func (a *Aggregation) keepUnlessFailed(err error) (*Aggregation, error) {
	if err != nil {
		a.Release()
		return nil, err
	}
	return a, nil
}

// addLateRows adds each row of late to the group firstGroup plus the code of its key.
func (a *Aggregation) addLateRows(ctx context.Context, late *rowfilter.Filter, firstGroup uint32) error {
	groups := late.ReadCodes(ctx, a.Grouping.Keys[0].Column)
	defer bufferpool.Put(groups)
	for index := range groups {
		groups[index] += firstGroup
		a.rowCounts.counts[groups[index]]++
	}
	for _, each := range a.accumulators[1:] {
		target := each.(codeAccumulator)
		codes := late.ReadCodes(ctx, target.getColumn())
		if ctx.Err() == nil {
			target.addCodes(codes, groups)
		}
		bufferpool.Put(codes)
	}
	return ctx.Err()
}

// codeAccumulator is an accumulator that takes the codes of its column from any source.
type codeAccumulator interface {
	getColumn() *segment.Column
	// addCodes adds codes[i] to groups[i].
	addCodes(codes, groups []uint32)
}

func (a *countAccumulator) getColumn() *segment.Column { return a.column }

func (a *countAccumulator) addCodes(codes, groups []uint32) {
	counts, nullCode := a.counts, a.column.GetNullCode()
	for index, code := range codes {
		counts[groups[index]] += (code - nullCode) >> 31 // 1 for every code below nullCode.
	}
}

func (a *sumAccumulator) getColumn() *segment.Column { return a.Column }

func (a *sumAccumulator) addCodes(codes, groups []uint32) {
	numbers := bufferpool.Get[int64](len(codes))[:len(codes)]
	defer bufferpool.Put(numbers)
	scan.GatherNumbers(a.Column, codes, numbers)
	for index, number := range numbers {
		a.sums[groups[index]] = a.sums[groups[index]].Add(value.NewInt128(number))
	}
}
