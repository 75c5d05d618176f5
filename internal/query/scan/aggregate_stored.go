package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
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

// storedSplit describes the groups of a whole segment in which every key but one has the same digit in most rows,
// as a day or an hour has in most segments. The result of a usual group, which has those digits, is the stored
// result for its digit of the remaining key, less those of the exceptions. So only the exceptions are read.
type storedSplit struct {
	segment *segment.Segment
	// key is the remaining key. The usual group of its digit d is firstGroup + d*step.
	key              *groupingKey
	firstGroup, step int
	// exceptions selects the rows of the other groups.
	exceptions *rowFilter
}

// maxExceptionShare is the share of a segment's rows up to which finding the exceptions costs less than it saves.
const maxExceptionShare = 0.7

// maybeSplitSegment returns nil unless the grouping of all rows of source has a storedSplit.
func (g *grouping) maybeSplitSegment(ctx context.Context, source *segment.Segment) *storedSplit {
	if len(g.keys) == 0 || slices.ContainsFunc(g.keys, func(key groupingKey) bool {
		return key.isSparse || key.buckets != nil && key.buckets.firstDigits != nil
	}) {
		return nil
	}
	rowCount, exceptionCount, remainingIndex := source.CountRows(), 0, 0
	usualCounts := make([]int, len(g.keys))
	for index := range g.keys {
		usualCounts[index] = g.keys[index].findLargestCount(rowCount)
		if exceptionCount += rowCount - usualCounts[index]; usualCounts[index] < usualCounts[remainingIndex] {
			remainingIndex = index
		}
	}
	if exceptionCount -= rowCount - usualCounts[remainingIndex]; float64(exceptionCount) > maxExceptionShare*float64(rowCount) {
		return nil
	}
	split, usual := &storedSplit{segment: source, key: &g.keys[remainingIndex]}, compileFilter(ctx, source.SliceAll(), nil)
	for index := range g.keys {
		key := &g.keys[index]
		if split.firstGroup, split.step = split.firstGroup*int(key.radix), split.step*int(key.radix); index == remainingIndex {
			split.step = 1
		} else if key.radix > 1 {
			counts := key.listRowCounts(rowCount)[:key.radix-1]
			digit := slices.Index(counts, slices.Max(counts))
			split.firstGroup, usual = split.firstGroup+digit, usual.restrict(key.column, key.findCodes(digit))
		}
	}
	split.exceptions = usual.invert()
	return split
}

func (k *groupingKey) listRowCounts(rowCount int) []uint32 {
	counts := make([]uint32, k.radix)
	k.readRowCounts(rowCount, counts)
	return counts
}

// findLargestCount returns the most rows that have one digit. That is not the digit of NULL, unless there is no other.
func (k *groupingKey) findLargestCount(rowCount int) int {
	switch {
	case k.radix == 1:
		return rowCount
	case k.buckets == nil:
		return k.column.GetMaxCount()
	}
	return int(slices.Max(k.listRowCounts(rowCount)[:k.radix-1]))
}

// findCodes returns the codes of a digit that is not NULL.
func (k *groupingKey) findCodes(digit int) codeInterval {
	switch {
	case k.buckets == nil:
		return codeInterval{digit, digit + 1}
	case digit == 0:
		return codeInterval{0, int(k.buckets.endCodes[0])}
	}
	return codeInterval{int(k.buckets.endCodes[digit-1]), int(k.buckets.endCodes[digit])}
}

// addStoredResults completes those of pending whose results follow from the indexes of the whole segment source, and returns the others.
func (a *aggregation) addStoredResults(ctx context.Context, source *segment.Segment, pending []accumulator) ([]accumulator, error) {
	rowCount := source.CountRows()
	if !slices.ContainsFunc(a.grouping.keys, func(key groupingKey) bool {
		return key.isSparse || key.radix > 2 || key.radix == 2 && key.column.NullCount > 0
	}) {
		return slices.DeleteFunc(pending, func(each accumulator) bool { return each.maybeAddSegment(rowCount) }), nil
	}
	split := a.grouping.maybeSplitSegment(ctx, source)
	var stored []accumulator
	pending = slices.DeleteFunc(pending, func(each accumulator) bool {
		if digits, hasDigits := each.(digitAccumulator); split != nil && hasDigits && digits.maybeAddDigits(split) {
			stored = append(stored, each)
		}
		return slices.Contains(stored, each)
	})
	if len(stored) == 0 || split.exceptions.maxRows == 0 {
		return pending, nil
	}
	defer reserveScratch(ctx, split.exceptions.estimateScratchBytes())()
	exceptions := split.exceptions.selectRows(ctx)
	defer exceptions.release()
	if err := scanGroups(ctx, exceptions, a.grouping, stored); err != nil {
		return nil, err
	}
	for group, count := range a.rowCounts.counts { // The row counts are always among stored.
		if usual := split.firstGroup + group/split.step%int(split.key.radix)*split.step; count > 0 && usual != group {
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
	for digit, count := range split.key.listRowCounts(split.segment.CountRows()) {
		a.counts[split.firstGroup+digit*split.step] = count
	}
	return true
}

func (a *countAccumulator) subtractGroup(target, source int) { a.counts[target] -= a.counts[source] }

func (a *sumAccumulator) maybeAddDigits(split *storedSplit) bool {
	// The sums of a column by itself are stored only for blocks of codes.
	key := split.key
	if key.buckets != nil || key.column == a.column {
		return false
	}
	nullDigit, nonNullSum := int(key.radix-1), value.Int128{}
	for digit := range nullDigit {
		total, isStored := key.column.MaybeSumRows(a.column, digit, digit+1)
		if !isStored {
			return false
		}
		a.sums[split.firstGroup+digit*split.step], nonNullSum = total.Sum, nonNullSum.Add(total.Sum)
	}
	a.sums[split.firstGroup+nullDigit*split.step] = a.column.Sum.Subtract(nonNullSum)
	return true
}

func (a *sumAccumulator) subtractGroup(target, source int) {
	a.sums[target] = a.sums[target].Subtract(a.sums[source])
}
