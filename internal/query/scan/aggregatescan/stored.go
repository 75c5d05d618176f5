package aggregatescan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// digitAccumulator is an accumulator that may find the result of each digit of a key in a segment's indexes.
type digitAccumulator interface {
	accumulator
	// maybeAddDigits sets the usual group of each digit of split.key to the result of all rows with that digit.
	maybeAddDigits(split *storedSplit) bool
	// subtractGroup removes the result of the group source from that of target.
	subtractGroup(target, source int)
}

// storedSplit lets an aggregation of a whole segment use the counts and sums that the segment stores for one column. It applies if
// each of the other keys has a single digit in most rows, as the day or the hour of a timestamp has in most segments.
//
// A usual group is one that has those digits, and an exception is a row of any other group. The result of a usual group is the stored
// result for its digit of the remaining key, minus the results of the exceptions with that digit. So only the exceptions have to be
// read.
type storedSplit struct {
	segment *segment.Segment
	// key is the remaining key. The usual group of its digit d is firstGroup + d*step.
	key              *grouping.Key
	firstGroup, step int
	// exceptions selects the rows of the other groups.
	exceptions *rowfilter.Filter
}

// maxExceptionShare is the share of a segment's rows up to which finding the exceptions costs less than it saves.
const maxExceptionShare = 0.7

// maybeSplitSegment returns nil unless the grouping of all rows of source has a storedSplit.
func maybeSplitSegment(ctx context.Context, g *grouping.Numbering, source *segment.Segment) *storedSplit {
	if len(g.Keys) == 0 || slices.ContainsFunc(g.Keys, func(key grouping.Key) bool {
		return key.IsSparse || key.Buckets != nil && key.Buckets.FirstDigits != nil
	}) {
		return nil
	}
	rowCount, exceptionCount, remainingIndex := source.CountRows(), 0, 0
	usualCounts := make([]int, len(g.Keys))
	for index := range g.Keys {
		usualCounts[index] = g.Keys[index].FindLargestCount(rowCount)
		if exceptionCount += rowCount - usualCounts[index]; usualCounts[index] < usualCounts[remainingIndex] {
			remainingIndex = index
		}
	}
	if exceptionCount -= rowCount - usualCounts[remainingIndex]; float64(exceptionCount) > maxExceptionShare*float64(rowCount) {
		return nil
	}
	split, usual := &storedSplit{segment: source, key: &g.Keys[remainingIndex]}, rowfilter.Compile(ctx, source.SliceAll(), nil)
	for index := range g.Keys {
		key := &g.Keys[index]
		if split.firstGroup, split.step = split.firstGroup*int(key.Radix), split.step*int(key.Radix); index == remainingIndex {
			split.step = 1
		} else if key.Radix > 1 {
			counts := key.ListRowCounts(rowCount)[:key.Radix-1]
			digit := slices.Index(counts, slices.Max(counts))
			split.firstGroup, usual = split.firstGroup+digit, usual.Restrict(key.Column, key.FindCodes(digit))
		}
	}
	split.exceptions = usual.Invert()
	return split
}

// addStoredResults completes those of pending whose results follow from the indexes of the whole segment source, and returns the others.
func (a *Aggregation) addStoredResults(ctx context.Context, source *segment.Segment, pending []accumulator) ([]accumulator, error) {
	rowCount := source.CountRows()
	if !slices.ContainsFunc(a.Grouping.Keys, func(key grouping.Key) bool {
		return key.IsSparse || key.Radix > 2 || key.Radix == 2 && key.Column.NullCount > 0
	}) {
		return slices.DeleteFunc(pending, func(each accumulator) bool { return each.maybeAddSegment(rowCount) }), nil
	}
	split := maybeSplitSegment(ctx, a.Grouping, source)
	var stored []accumulator
	pending = slices.DeleteFunc(pending, func(each accumulator) bool {
		if digits, hasDigits := each.(digitAccumulator); split != nil && hasDigits && digits.maybeAddDigits(split) {
			stored = append(stored, each)
		}
		return slices.Contains(stored, each)
	})
	if len(stored) == 0 || split.exceptions.MaxRows == 0 {
		return pending, nil
	}
	defer scan.ReserveScratch(ctx, split.exceptions.EstimateScratchBytes())()
	exceptions := split.exceptions.SelectRows(ctx)
	defer exceptions.Release()
	if err := scanGroups(ctx, exceptions, a.Grouping, stored); err != nil {
		return nil, err
	}
	for group, count := range a.rowCounts.counts { // The row counts are always among stored.
		if usual := split.firstGroup + group/split.step%int(split.key.Radix)*split.step; count > 0 && usual != group {
			for _, each := range stored {
				each.(digitAccumulator).subtractGroup(usual, group)
			}
		}
	}
	return pending, nil
}

func (a *countAccumulator) maybeAddDigits(split *storedSplit) bool {
	if a.column != nil {
		return false
	}
	for digit, count := range split.key.ListRowCounts(split.segment.CountRows()) {
		a.counts[split.firstGroup+digit*split.step] = count
	}
	return true
}

func (a *countAccumulator) subtractGroup(target, source int) { a.counts[target] -= a.counts[source] }

func (a *sumAccumulator) maybeAddDigits(split *storedSplit) bool {
	// The sums of a column by itself are stored only for blocks of codes.
	key := split.key
	if key.Buckets != nil || key.Column == a.Column {
		return false
	}
	nullDigit, nonNullSum := int(key.Radix-1), value.Int128{}
	for digit := range nullDigit {
		total, isStored := key.Column.MaybeSumRows(a.Column, digit, digit+1)
		if !isStored {
			return false
		}
		a.sums[split.firstGroup+digit*split.step], nonNullSum = total.Sum, nonNullSum.Add(total.Sum)
	}
	a.sums[split.firstGroup+nullDigit*split.step] = a.Column.Sum.Subtract(nonNullSum)
	return true
}

func (a *sumAccumulator) subtractGroup(target, source int) {
	a.sums[target] = a.sums[target].Subtract(a.sums[source])
}
