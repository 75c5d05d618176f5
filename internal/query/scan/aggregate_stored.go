package scan

import "github.com/shardstat/shardstat/internal/model/value"

// digitAccumulator is an accumulator that may find the result of each digit of a key in a segment's indexes.
type digitAccumulator interface {
	// maybeAddDigits sets group digit*step to the result of that digit, in a whole segment of rowCount rows.
	maybeAddDigits(key *groupingKey, step, rowCount int) bool
}

// findOnlyVaryingKey reports whether all keys but one have the digit 0 in every row of a whole segment, as a day has in most segments.
// It returns that key, or nil if there is none, and the difference between the groups of its adjacent digits.
func (g *grouping) findOnlyVaryingKey() (varying *groupingKey, step int, isOnly bool) {
	for index := range g.keys {
		switch key := &g.keys[index]; {
		case key.isSparse:
			return nil, 0, false
		case key.radix == 1 || key.radix == 2 && key.column.NullCount == 0:
			step *= int(key.radix)
		case varying != nil:
			return nil, 0, false
		default:
			varying, step = key, 1
		}
	}
	return varying, step, true
}

func (a *countAccumulator) maybeAddDigits(key *groupingKey, step, rowCount int) bool {
	if a.column != nil {
		return false
	}
	counts := make([]uint32, key.radix)
	key.readRowCounts(rowCount, counts)
	for digit, count := range counts {
		a.counts[digit*step] = count
	}
	return true
}

func (a *sumAccumulator) maybeAddDigits(key *groupingKey, step, _ int) bool {
	// The sums of a column by itself are stored only for blocks of codes.
	if key.buckets != nil || key.column == a.column {
		return false
	}
	nullDigit, nonNullSum := int(key.radix-1), value.Int128{}
	for digit := range nullDigit {
		total, isStored := key.column.MaybeSumRows(a.column, digit, digit+1)
		if !isStored {
			return false
		}
		a.sums[digit*step], nonNullSum = total.Sum, nonNullSum.Add(total.Sum)
	}
	a.sums[nullDigit*step] = a.column.Sum.Subtract(nonNullSum)
	return true
}
